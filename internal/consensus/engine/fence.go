package engine

import (
	"time"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
)

// This file commits the trace of a key that comes in by a fresh block. Too few may have saved its stint.
//
// A validator's fence is a height at which it has run without being able to go by its record. A memo from below
// that is another machine's. Once the key has passed the fresh block it tells its peers its tip, and they put that into
// their precommits. The key waits for a polka for a block with a blocking share of those. Whoever prevotes for such a
// block has saved the fence, so every quorum can show it to the machine that comes back.
//
// The fence travels in a precommit's time, below the millisecond, since a builder can leave out all else that
// the honest have said. The validators take turns by height. Before format 3 those digits mean nothing.

// fencedAt returns the validator whose fence the precommits of a height carry.
func (all *rosters) fencedAt(height format.Height) int {
	return int(height % format.Height(len(all.book.At(height).Roster)))
}

// withFence returns the time of a precommit, in the same millisecond. A fence that is a million heights old is left out.
func (e *Engine) withFence(at time.Time, height format.Height) time.Time {
	if !e.hasFormat3(height) {
		return at
	}
	fence := min(e.stints.fence(e.fencedAt(height)), height)
	at = at.Truncate(time.Millisecond)
	if age := time.Duration(height + 1 - fence); fence > 0 && age < time.Millisecond {
		return at.Add(age)
	}
	return at
}

// fenceIn returns the highest fence that a blocking share of a block's precommits carries, or zero, and whose it is.
func (all *rosters) fenceIn(commit *types.Commit) (validator int, fence format.Height) {
	height := format.Height(commit.Height)
	if height == 0 || !all.hasFormat3(height) {
		return 0, 0
	}
	r := all.at(height)
	return all.fencedAt(height), format.Height(r.sharedBy(r.blocking, func(signer int) int64 {
		if precommit := r.precommitIn(commit, signer); precommit != nil {
			if age := int64(precommit.Timestamp.Nanosecond()) % int64(time.Millisecond); age > 0 {
				return max(commit.Height+1-age, 0)
			}
		}
		return 0
	}))
}

// savesFence comes before a prevote for a new block, and fails only if the session ends.
func (s *session) savesFence(block *types.Block) bool {
	validator, fence := s.fenceIn(block.LastCommit)
	return s.stints.raise(s.ctx, validator, fence) == nil
}

// hearFence takes the one that a peer shows, and reports whether that peer's word must not count. It may be
// lying, so only a blocking share voids the memo. Every block brings more of them the fence.
func (v *voter) hearFence(peer int, fence format.Height) bool {
	e, record := v.engine, v.signer.Record()
	signed := max(record.Last().Height, record.Abstain)
	// The fence of a key that this one replaces says nothing of a machine that has yet to sign.
	if fence <= signed || record.Lost || signed == 0 && !v.isSeated(fence) {
		return false
	}
	v.stint.mu.Lock()
	defer v.stint.mu.Unlock()
	fenced, credible := e.greeting.hearOfFence(peer, fence)
	if credible {
		v.voidMemo(0)
	}
	return fenced
}

// hearOfFence reports whether a fence lies above all that the memo allows for, and whether a blocking share has shown such.
func (g *greeting) hearOfFence(validator int, fence format.Height) (fenced, credible bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if fence <= g.witnessedThrough {
		return false, false
	}
	g.fences[validator] = true
	r := g.inForce()
	return true, r.weigh(func(i int) bool { return g.fences[i] }) >= r.blocking
}
