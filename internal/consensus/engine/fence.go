package engine

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/rejoin"
	"tidewater.example/megablock/internal/mesh"
)

// This file has the chain remember that a key has started on a machine without a [Memo], so that no peer needs to.
//
// Each header has the validators' [certificate.Fences]. A key without a memo asks for a new fence, and signs
// only above a block that has it. To sign at the same height, another machine with that key needs the certificate
// of the height below, and there it finds a fence that its own memo does not know. docs/design/rejoining.md has the argument.
//
// A request travels in the precommits, in the digits of their time below the millisecond. A proposer could leave anything
// else out, but each block holds a quorum's precommits for the one below, and its voters check the fences against those.

// requestLife is for how many heights a request for a fence is carried. Its key repeats it while it runs.
const requestLife = 2

// fenceRequests are those that this validator has heard, its own included.
type fenceRequests struct {
	mu          sync.Mutex
	byValidator map[int]fenceRequest
}

// A fenceRequest asks for a fence above one height, and is carried through another.
type fenceRequest struct {
	above, through format.Height
	mark           int
}

func (f *fenceRequests) add(validator int, request fenceRequest) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.byValidator[validator] = request
}

func (f *fenceRequests) of(validator int) fenceRequest {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byValidator[validator]
}

// next returns the fence whose request the precommits for a block carry, given its height and its fences. Each slot has the first claim at
// the heights that it leaves as a remainder, so the honest agree there whatever a liar has asked of some of them.
func (f *fenceRequests) next(height format.Height, fences certificate.Fences, slots int) (_ certificate.Fence, found bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range slots {
		validator := (int(height%format.Height(slots)) + i) % slots
		if r := f.byValidator[validator]; fences.Of(validator).Height <= r.above && r.above <= height && height <= r.through {
			return certificate.Fence{Validator: validator, Mark: r.mark}, true
		}
	}
	return certificate.Fence{}, false
}

// withRequest returns the time of a precommit for a block, in the same millisecond.
func (e *Engine) withRequest(at time.Time, block *types.Block) time.Time {
	at = at.Truncate(time.Millisecond)
	if fence, found := e.voter.requests.next(format.Height(block.Height), certificate.FencesIn(block.AppHash), e.size()); found {
		return at.Add(time.Duration(1 + fence.Validator + fence.Mark*format.MaxValidators))
	}
	return at
}

// fencesAbove returns those of a block that stands on a parent, and holds precommits for that or for a block just below.
// A request counts if a blocking share carries it, of which some is honest, and no block since those precommits has served it.
func (all *rosters) fencesAbove(below parent, commit *types.Commit) certificate.Fences {
	if below.height == 0 {
		return nil
	}
	r, fences, carried := all.at(format.Height(commit.Height)), below.fences, map[int]int64{}
	for _, voter := range r.Index {
		if precommit := r.precommitIn(commit, voter); precommit != nil {
			carried[precommit.Timestamp.Nanosecond()%int(time.Millisecond)-1] += r.power(voter)
		}
	}
	for _, request := range slices.Sorted(maps.Keys(carried)) {
		fence := certificate.Fence{Validator: request % format.MaxValidators, Height: below.height + 1, Mark: request / format.MaxValidators}
		if carried[request] >= r.blocking && request >= 0 && fence.Mark <= certificate.MaxFenceMark && below.fences.Of(fence.Validator).Height <= format.Height(commit.Height) {
			fences = fences.With(fence)
		}
	}
	return fences
}

// newestFences returns those of the newest certificate.
func (e *Engine) newestFences() certificate.Fences {
	if newest := e.ahead.last(); newest != nil {
		return newest.Fences
	}
	return nil
}

// fencing is what a memo holds of its key's fences.
type fencing struct {
	// Known is a decided height. A fence above it is another machine's, unless it is the one that is owed.
	Known format.Height
	// Owed, unless it is zero, says that the key signs although the chain has yet to give it a fence above this height.
	// That is so after a recovery, since the chain had halted without the key. Until then only its stint guards it.
	Owed format.Height
}

// owedSinceUpgrade is [fencing.Owed] for the memo of a release whose headers had no fences. Such a key may have left
// another machine behind, which only a fence would show. No recovery of it has relied on any peer.
const owedSinceUpgrade = 1

// isRecovered reports whether the key owes its fence for a recovery. It goes on greeting its peers meanwhile,
// since they may lose its stint, and only they can show it another machine's.
func (v *voter) isRecovered() bool { return v.owed.Load() > owedSinceUpgrade }

func (v *voter) setFencing(f fencing) {
	v.fencing = f
	v.owed.Store(uint64(f.Owed))
}

// heedFence comes before each signature. It voids the memo if the newest certificate has another machine's fence.
func (v *voter) heedFence() error {
	fence, f := v.engine.newestFences().Of(v.self), v.fencing
	if !v.hasMemo || v.signer.Record().Lost || v.stint.get() != v.notedStint {
		return nil
	}
	if fence.Height <= max(f.Known, f.Owed) {
		// While this machine was stopped, the other one may have run on the word of a peer that has forgotten this one.
		if v.notedStint == v.recalled && f.Owed > 0 && v.engine.inForce().namesBut(v.remembers) != nil {
			v.dropMemo()
		}
		return nil
	}
	// A run may have asked to wait for a fence, and then have recovered.
	own := f.Owed > 0 && fence.Mark == certificate.MarkOf(v.notedStint.Number, fence.WasOwed()) && (fence.WasOwed() || v.notedStint != v.recalled)
	// The fence of a key that this one replaces says nothing of a machine that has yet to sign.
	inherited := f == fencing{} && v.noted.Height == 0 && !v.isAnnounced(fence.Height)
	if own || inherited {
		v.setFencing(fencing{Known: fence.Height})
		return v.noteRecord()
	}
	v.heedTwin(fence)
	v.dropMemo()
	return nil
}

func (v *voter) dropMemo() {
	v.stint.mu.Lock()
	defer v.stint.mu.Unlock()
	v.voidMemo(0)
}

func (v *voter) waitingMark() int { return certificate.MarkOf(v.stint.get().Number, false) }

// askForFence tells every validator, once in a [repairTick], which fence the key waits for or owes.
func (v *voter) askForFence(wanted format.Height, now time.Time) {
	e, request := v.engine, wire.FenceRequest{Above: wanted, Mark: v.waitingMark()}
	if wanted == 0 {
		request = wire.FenceRequest{Above: v.fencing.Owed, Mark: certificate.MarkOf(v.notedStint.Number, true)}
	}
	if request.Above == 0 || now.Sub(v.asked) < repairTick {
		return
	}
	// A fence is a slot's. One that came while the slot's former key still signs would silence the machine that has that key.
	newest := e.Newest()
	for carried := newest; carried <= newest+requestLife; carried++ {
		if v.isAnothers(carried + 2) {
			request.Above = max(request.Above, carried+1)
		}
	}
	if request.Above > newest+requestLife {
		return
	}
	v.asked = now
	message := request.Append(nil)
	for validator := range mesh.Peer(e.size()) {
		if validator == e.network.Self() {
			v.hearRequest(validator, message)
		} else {
			e.network.Send(validator, wire.FenceTopic, message)
		}
	}
}

// isAnothers reports whether this validator votes at a height with a key that this machine lacks.
func (v *voter) isAnothers(height format.Height) bool {
	return v.engine.at(height).power(v.self) > 0 && !v.isSeated(height)
}

func (v *voter) hearRequest(from mesh.Peer, message []byte) {
	if request, err := wire.ParseFenceRequest(message); err == nil && int(from) < v.engine.size() {
		v.requests.add(int(from), fenceRequest{request.Above, v.engine.Newest() + requestLife, request.Mark})
	}
}

// remembers is false for a validator that may have lost the stint of a key which owes its fence: it has waited
// for a fence of its own, and got that so long after its last answer that it may have been wiped in between.
func (v *voter) remembers(validator int) bool {
	owed := format.Height(v.owed.Load())
	if owed <= owedSinceUpgrade || validator == v.self {
		return true
	}
	kept, reliedOn := v.lastKeptBy(validator)
	fence := v.engine.newestFences().Of(validator)
	return !reliedOn || fence.WasOwed() || fence.Height <= max(owed-rejoin.BlindHeights, kept)+1
}

// forgetful names the validators that may have lost the stint, if the rest are too few for every quorum to know of it.
// The key then signs nothing until it has greeted them again, or has its fence.
func (v *voter) forgetful() []string {
	e := v.engine
	names := e.inForce().namesBut(v.remembers)
	if names == nil || e.inForce().hidesNoQuorum(func(i int) bool { return i == v.self || e.greeting.hasAnswered(i) && v.remembers(i) }) {
		return nil
	}
	return names
}
