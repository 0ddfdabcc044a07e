package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

func reweigh(book *genesis.Book, start format.Height, powers []int64) {
	next := book.Newest().Clone()
	next.Format, next.Previous, next.Start = genesis.Format, book.HashOf(book.Newest()), start
	for slot, power := range powers {
		next.Roster[slot].Power = power
	}
	must.Do(book.Add(next))
}

// Those that have retired were a quorum by themselves. They cannot know what the key has signed among their successors.
func TestAWipedValidatorSignsNothingOnTheWordOfRetiredOnes(t *testing.T) {
	const wiped, start = 0, genesis.Notice + 2
	retired, successors := []int{1, 2, 3}, []int{4, 5, 6}
	inArena(t, 0, []int64{1, 10, 10, 10, 1, 1, 1}, func(t *testing.T, a *arena) {
		for i, s := range a.seats {
			s.book = genesis.NewBook(a.genesis)
			reweigh(s.book, start, []int64{1, 0, 0, 0, 1, 1, 1})
			if !slices.Contains(successors, i) {
				a.start(i)
			}
		}
		if !a.decidesWithin(time.Hour, start-1, retired...) {
			t.Fatal("the first era has not ended")
		}
		a.stop(wiped)
		s := a.seats[wiped]
		s.fs = vfs.NewMem()
		a.start(wiped)
		signs := func() bool { return s.Status().LastSigned > 0 }
		if a.within(time.Minute, func() bool { _, current := s.Current(); return current || signs() }) {
			t.Errorf("it takes itself for current, and has signed up to height %d", s.Status().LastSigned)
		}
		if a.start(successors...); !a.within(2*time.Minute, signs) {
			t.Errorf("it does not vote beside the successors: %s", s.Status().Reason)
		}
	})
}

// The powers change twice, which one validator learns only afterwards. The first change keeps
// the keys and the seats, so that it takes the others' votes for true meanwhile.
func TestTheStateMachineFollowsTheBook(t *testing.T) {
	slowtest.SkipIfShort(t)
	const late = 4
	c := newCluster(t, 0, 2, 2, 2, 2, 1)
	for _, n := range c.nodes {
		n.book = genesis.NewBook(c.genesis)
	}
	amend := func(start format.Height, powers []int64, nodes ...int) {
		for _, i := range nodes {
			reweigh(c.nodes[i].book, start, powers)
		}
	}
	const first, second = genesis.Notice + 2, genesis.Notice + 8
	for _, i := range c.all()[:late] {
		amend(first, []int64{4, 4, 4, 4, 2}, i)
		amend(second, []int64{0, 1, 1, 0, 1}, i)
	}
	c.start(c.all()...)
	c.await("the first era to end", func() bool { return c.top() == second-1 })
	if height := c.nodes[late].store.height(); height >= first {
		t.Fatalf("a node without the charter has decided height %d", height)
	}

	amend(first, []int64{4, 4, 4, 4, 2}, late)
	amend(second, []int64{0, 1, 1, 0, 1}, late)
	c.advance(5, c.all()...)
	e := c.nodes[0].Engine
	if _, signers, err := e.verifier.Roll(e.store.tip()); err != nil || !slices.Equal(signers, []int{1, 2, late}) || e.Status().LastSigned >= second {
		t.Errorf("the signers are %v, %v, and one without power has signed at height %d", signers, err, e.Status().LastSigned)
	}
}
