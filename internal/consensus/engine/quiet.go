package engine

import (
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/consensus/signer"
)

// This file keeps a validator from making two first prevotes at one height. Those are signed by the node key, up to
// [contract.Depth] heights above the tip, and are never saved. So the memo notes the last, and a key that
// has started without a memo stays quiet wherever another run may have made one, or may yet.

// A keptMemo is the voter's [Memo], in which the session notes first prevotes too.
type keptMemo struct {
	Memo

	mu       sync.Mutex
	last     *reminder // nil while the key has no memo
	prevoted format.Height
}

// keep is [reminder.write].
func (m *keptMemo) keep(r reminder) (written bool, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r.Prevoted, m.last = m.prevoted, &r
	return r.write(m.Memo)
}

func (m *keptMemo) Erase() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.last = nil
	return m.Memo.Erase()
}

// claim notes a first prevote, if it lies above the last and the memo allows it.
func (m *keptMemo) claim(height format.Height, allows func(reminder) bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.last == nil || height <= m.prevoted || !allows(*m.last) {
		return false
	}
	m.prevoted, m.last.Prevoted = height, height
	_, err := m.last.write(m.Memo)
	return err == nil
}

// quietThrough returns the last height at which a first prevote could meet one of another run.
//
// No height above an owed fence's bound was decided when a recovery began, so no earlier run had prevoted further above that.
// And a machine that is left behind learns of a fence from its tip, which may be that far below what it prevotes.
func (f fencing) quietThrough() format.Height {
	switch {
	case f.Owed > owedSinceUpgrade:
		return f.Owed + contract.Depth
	case f.Known > 0:
		return f.Known + contract.Depth - 1
	}
	return 0
}

// claimFirst reports whether this run may make a first prevote at a height, which is at most [contract.Depth] above the tip.
// If so, no run ever may again. It waits for no disk. A refusal is final only for the open height.
func (v *voter) claimFirst(height format.Height) bool {
	e, record := v.engine, v.signer.Record()
	if record.Lost || record.Recovering || record.Last().Height >= height || record.Bars(signer.Position{Height: height, Step: signer.Prevote}) {
		return false
	}
	// A key that owes its fence must see each peer's before it signs above that: see [voter.remembers].
	watchful := height <= e.Newest()+1 && e.inForce().namesBut(v.remembers) == nil
	fence, current := e.newestFences().Of(v.self), v.stint.get()
	return v.memo.claim(height, func(r reminder) bool {
		f := r.Fencing
		return r.Stint == current && fence.Height <= max(f.Known, f.Owed) && height > f.quietThrough() && (f.Owed == 0 || watchful)
	})
}
