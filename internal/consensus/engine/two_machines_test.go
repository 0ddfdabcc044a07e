package engine

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/signer"
)

// announceMove announces new keys for a slot, and returns the clean machine that has them.
func (a *arena) announceMove(slot int) *seat {
	a.announceKeys(slot)
	old := a.seats[slot]
	clean := &seat{fs: old.fs.CrashClone(vfs.CrashCloneCfg{}), chain: &fakeChain{self: slot}, book: old.book, keys: nextKeys}
	check(a.t, NoteUnused(clean.memo()))
	a.announceKeys(slot) // so that each machine has a book of its own
	return clean
}

// moveTo has a slot's address lead to another machine.
func (a *arena) moveTo(slot int, machine *seat) {
	a.stop(slot)
	a.place(slot, machine)
	a.start(slot)
}

// The victim signs with the old machine and a traitor, and is wiped. By then the validator's address
// leads to its clean machine, whose keys the mesh admits from their announcement.
func TestAKeyThatIsYetToStartDoesNotVouchForTheOneInForce(t *testing.T) {
	const victim, moved, laggard, traitor = 0, 1, 2, 3
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		s, old, clean := a.seats[victim], a.seats[moved], a.announceMove(moved)
		a.start(victim, moved, laggard, traitor)
		must.Get(a.seats[laggard].Await(t.Context(), 5))
		a.stop(laggard)
		must.Get(old.Await(t.Context(), 30))
		a.stop(victim, moved, traitor)
		signed := s.Status().LastSigned
		time.Sleep(time.Second)

		s.fs = vfs.NewMem()
		a.moveTo(moved, clean)
		a.traitor(traitor)
		a.start(laggard, victim)
		if a.within(2*witnessPatience, func() bool { return s.voter.sitsOutThrough() > 0 || s.Status().Voting }) {
			t.Fatalf("the key has signed at height %d, and may again above %d", signed, s.voter.sitsOutThrough())
		}
		if a.moveTo(moved, old); !a.within(time.Minute, func() bool { return s.voter.sitsOutThrough() >= signed }) {
			t.Errorf("once the old machine has answered, it abstains through %d of %d, and says: %s", s.voter.sitsOutThrough(), signed, s.Status().Reason)
		}
	})
}

// A clean machine has followed the chain from an empty disk. The old one goes on with a traitor and one
// other, and the clean one restarts where it reaches only that traitor and a laggard.
func TestAKeyThatIsYetToStartDoesNotVouchToItself(t *testing.T) {
	const other, moved, laggard, traitor = 0, 1, 2, 3
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		old, clean := a.seats[moved], a.announceMove(moved)
		clean.fs = vfs.NewMem()
		a.start(other, moved, laggard, traitor)
		a.moveTo(moved, clean)
		must.Get(clean.Await(t.Context(), 10))
		a.stop(laggard)
		a.moveTo(moved, old)
		must.Get(old.Await(t.Context(), 30))
		a.stop(other, moved, traitor)
		time.Sleep(time.Second)

		a.moveTo(moved, clean)
		a.traitor(traitor)
		a.start(laggard)
		knows := func() bool { _, known := clean.Current(); return known }
		if a.within(2*witnessPatience, knows) {
			t.Fatalf("it is current at height %d, and the old machine is at %d", clean.Newest(), old.Newest())
		}
		a.start(other)
		a.within(time.Minute, knows)
		if found, _ := clean.Current(); found+1 < old.Newest() {
			t.Errorf("once a quorum of others has answered, it has found height %d of %d", found, old.Newest())
		}
	})
}

// The old machine and a laggard are cut off as the last height of the old keys is decided. The victim goes on with
// the successor and a traitor, is rolled back to that height, and reaches all but the successor.
func TestAKeyThatIsAboutToRetireIsNoWitnessForItsSuccessor(t *testing.T) {
	const victim, moved, laggard, traitor = 0, 1, 2, 3
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		s, old, clean := a.seats[victim], a.seats[moved], a.announceMove(moved)
		var image atomic.Pointer[vfs.MemFS]
		var healed atomic.Bool
		a.withhold = func(from, to int, said signer.Statement) bool {
			last := said.Height == keyChange-1 && said.Step == signer.Precommit && !healed.Load()
			if last && from == victim && image.Load() == nil {
				image.Store(s.fs.CrashClone(vfs.CrashCloneCfg{}))
			}
			return last && (to == moved || to == laggard)
		}
		for _, other := range a.seats[1:] {
			other.chain.work = 5 * a.delay // so that the victim precommits first
		}
		a.start(victim, moved, laggard, traitor)
		must.Get(s.Await(t.Context(), keyChange-1))
		a.stop(moved, laggard)
		if tip := max(old.Newest(), a.seats[laggard].Newest()); tip != keyChange-2 {
			t.Fatalf("the script has failed: those who are cut off are at height %d", tip)
		}
		a.moveTo(moved, clean)
		must.Get(clean.Await(t.Context(), keyChange+12))
		a.stop(victim, moved, traitor)
		signed := s.Status().LastSigned
		time.Sleep(time.Second)

		healed.Store(true)
		s.fs = image.Load()
		a.moveTo(moved, old)
		a.traitor(traitor)
		a.start(laggard, victim)
		if a.within(2*witnessPatience, func() bool { return s.Status().LastSigned >= keyChange }) {
			t.Errorf("the key has signed up to height %d, and now again at %d", signed, s.Status().LastSigned)
		}
	})
}

// The clean machine has no memo, and its peers admit it from the announcement. It must still vote from its first height.
func TestTheFenceOfAKeyThatIsYetToStartDoesNotSilenceTheOneInForce(t *testing.T) {
	const moved, absent = 1, 3
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		old, clean := a.seats[moved], a.announceMove(moved)
		clean.fs = vfs.NewMem()
		a.start(0, 1, 2, 3)
		a.moveTo(moved, clean)
		must.Get(clean.Await(t.Context(), 20))
		a.stop(absent)
		if a.moveTo(moved, old); !a.decidesWithin(time.Minute, keyChange-12, moved) {
			t.Fatalf("the old machine says: %s", old.Status().Reason)
		}
		a.start(absent)
		a.moveTo(moved, clean)
		must.Get(clean.Await(t.Context(), keyChange-1))
		if a.stop(absent); !a.decidesWithin(time.Minute, keyChange+3, moved) {
			t.Errorf("the clean machine says %q beside the fences %v", clean.Status().Reason, clean.newestFences())
		}
	})
}
