package store

// This file checks the ranges that peers send, and puts them on the stage.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/durable"
)

// Building a state anew costs each record about a thirtieth of what a write to a cold one does. So the stage's branch takes writes to
// one record in branchShare, or to one for each branchBytes of the state's memory if that is more. At 700 bytes each, maxBranch take 3 GB.
const branchShare, branchBytes, maxBranch = 32, 256, 4 << 20

var errNotHeld = fmt.Errorf("%w: the ranges have changed since they were listed", protocol.ErrUnknownVersion)

// HeldRanges is [protocol.Ranges.HeldRanges], but for the reach.
func (s *Store) HeldRanges() (protocol.Held, error) {
	g := &s.stage
	g.use.Lock()
	defer g.use.Unlock()
	g.busy.Store(true) // First, so that no commit goes unnoticed.
	if err := s.checkMaySkip(); err != nil {
		return protocol.Held{}, err
	}
	head, err := s.rebaseStage()
	if err != nil {
		return protocol.Held{}, err
	}
	if g.base.tree != nil {
		head.tree.Release()
	} else if g.base = head; g.isEmpty() {
		g.branch = head.tree.Hold()
	}
	held := protocol.Held{Height: head.height, Root: head.tree.Hash()}
	for _, part := range g.parcels {
		held.Ranges = append(held.Ranges, ranges.Part[format.Height]{Range: part.Range, Value: g.heightOf(part.Value)})
	}
	if _, err := g.fs.Stat(g.dir); err != nil {
		return held, durable.MakeDir(g.fs, g.dir)
	}
	return held, nil
}

// head returns the committed state, whose tree the caller must release.
func (s *Store) head() (state, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.committed == nil {
		return state{}, errClosed
	}
	return state{s.height(), s.committed.tree.Hold()}, nil
}

// rebaseStage drops what commits have made useless, and returns [Store.head]. [stage.use] is held exclusively.
func (s *Store) rebaseStage() (state, error) {
	g := &s.stage
	head, err := s.head()
	if err == nil && head != g.base {
		g.release()
		g.drop(func(p *parcel) bool { return p.writes || p.height <= head.height })
	}
	return head, err
}

// tidyStage follows a commit.
func (s *Store) tidyStage() {
	g := &s.stage
	g.use.Lock()
	defer g.use.Unlock()
	if head, err := s.rebaseStage(); err == nil {
		head.tree.Release()
	}
	if g.base.tree != nil || !g.isEmpty() {
		g.busy.Store(true)
	}
}

// ImportRange is [protocol.Ranges.ImportRange]. Calls for ranges that do not overlap may run together.
func (s *Store) ImportRange(want ranges.Want, root trie.Hash, data []byte) (tooLarge bool, _ error) {
	reply, err := trie.ParseRange(root, want.Range, data)
	if err == nil && reply.Kind != trie.RangeLarge {
		err = s.take(want, reply)
	}
	if errors.Is(err, trie.ErrNotTheRange) {
		return false, fmt.Errorf("%w: %w", protocol.ErrBadChunk, err)
	}
	return err == nil && reply.Kind == trie.RangeLarge, err
}

func (s *Store) take(want ranges.Want, reply trie.RangeReply) error {
	g := &s.stage
	g.use.RLock()
	defer g.use.RUnlock()
	if g.base.tree == nil {
		return errNotHeld
	}
	parts, end, ok := g.begin(want.Range)
	if !ok {
		return errNotHeld
	}
	defer end()
	next := &parcel{Range: want.Range, height: want.Height}
	keepWhole := func(entries []trie.Change) error {
		g.endBranch()
		s.founding.noteRange()
		return g.keep(next, entries)
	}
	if want.Since == 0 && reply.Kind == trie.RangeWrites {
		return fmt.Errorf("%w: writes that were not asked for", trie.ErrNotTheRange)
	} else if want.Since == 0 {
		return keepWhole(reply.Changes)
	}

	held := parts[0].Value
	if len(parts) > 1 || g.heightOf(held) != want.Since {
		return errNotHeld
	}
	onWhole := held != nil && !held.writes
	if reply.Kind != trie.RangeWrites {
		// A large range that has lost most of its keys would not fit in memory.
		if large, err := g.base.tree.Reader().IsLarge(want.Range); err != nil {
			return err
		} else if large || onWhole {
			return keepWhole(reply.Changes)
		}
	}
	entries, err := g.read(held)
	if err != nil {
		g.endBranch() // It has the writes that were dropped.
		return err
	}
	if entries = within(entries, want.Range); onWhole {
		entries, effective := trie.Merged(entries, reply.Changes)
		if entries = trie.WithoutDeletions(entries); !effective || trie.HashOf(entries) != reply.Hash {
			return errWrongWrites
		}
		return keepWhole(entries)
	}

	changes, err := s.checkWrites(want.Range, entries, reply)
	if err != nil {
		return err
	}
	entries, _ = trie.Merged(entries, changes)
	next.writes = true
	if err := g.keep(next, entries); err != nil {
		g.endBranch() // It is ahead of the parcels.
		return err
	}
	return nil
}

// A write that changes nothing counts as false too, so that a peer cannot pad a true reply.
var errWrongWrites = fmt.Errorf("%w: the writes do not lead to its hash, or one changes nothing", trie.ErrNotTheRange)

// checkWrites returns the changes that a true reply makes to a range of the base, which has had some earlier writes. It adds them to the branch while that has room.
func (s *Store) checkWrites(r ranges.Range, earlier []trie.Change, reply trie.RangeReply) ([]trie.Change, error) {
	g := &s.stage
	g.branchMu.Lock()
	if g.branch == nil {
		g.branchMu.Unlock()
		before := g.base.tree.Apply(earlier)
		defer before.Release()
		after, changes, err := applyReply(before, r, reply)
		if err == nil {
			after.Release()
		}
		return changes, err
	}
	defer g.branchMu.Unlock()
	after, changes, err := applyReply(g.branch, r, reply)
	if err != nil {
		return nil, err
	}
	g.branch.Release()
	g.branch, g.written = after, g.written+int64(len(changes))
	if g.written > min(max(g.base.tree.Size().Records/branchShare, cmp.Or(s.options.Memory/branchBytes, maxBranch)), maxBranch) {
		g.branch.Release()
		g.branch = nil
	}
	return changes, nil
}

// applyReply returns the tree in which a range is as a reply says, which the caller must release, and the changes that lead there.
func applyReply(before *trie.Tree, r ranges.Range, reply trie.RangeReply) (*trie.Tree, []trie.Change, error) {
	changes := reply.Changes
	if reply.Kind != trie.RangeWrites {
		own, err := before.Reader().RangeEntries(r)
		if err != nil {
			return nil, nil, err
		}
		changes = trie.Difference(own, changes)
	}
	if slices.ContainsFunc(changes, func(c trie.Change) bool { return string(c.Key) == proof.AnchorKey }) {
		return nil, nil, fmt.Errorf("%w: a write to the store's own key", trie.ErrNotTheRange)
	}
	after := before.Apply(changes)
	hash, err := after.Reader().RangeHash(r)
	// After a failed read the tree is worthless, and the peer is not to blame.
	if err = cmp.Or(err, after.Err()); err == nil && (hash != reply.Hash || len(changes) > 0 && after.Changed() != len(changes)) {
		err = errWrongWrites
	}
	if err != nil {
		after.Release()
		return nil, nil, err
	}
	return after, changes, nil
}
