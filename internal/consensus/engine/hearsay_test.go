package engine

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/mesh"
)

// Of seven validators the last two lie. The first machine of the moved one hears them, and these other two.
const unmetPeer, movedKey, forgetfulPeer = 0, 1, 2

// signsAgainBesideLiars has a script run the spare, which then signs at a height that stays open, and gives way to the first machine.
func signsAgainBesideLiars(t *testing.T, script func(a *arena, spare *seat)) (again bool) {
	slowtest.SkipIfShort(t)
	inArena(t, 0, slices.Repeat([]int64{1}, 7), func(t *testing.T, a *arena) {
		a.useFormat3()
		first, spare := a.seats[movedKey], &seat{fs: vfs.NewMem(), chain: &fakeChain{self: movedKey}}
		a.start(0, 1, 2, 3, 4, 5, 6)
		must.Get(first.Await(t.Context(), 5))
		a.stop(movedKey)
		spare.chain.unready.Store(true)
		script(a, spare)
		a.stop(3, 4, 5, 6)
		time.Sleep(5 * time.Second) // or a late vote would give it away
		last := spare.Newest() + 1
		a.setCut(func(from, _ int) bool { return from == movedKey })
		spare.chain.unready.Store(false)
		hasSigned := func(s *seat) func() bool { return func() bool { return s.Status().LastSigned == last } }
		if !a.within(time.Minute, hasSigned(spare)) {
			t.Fatalf("the script has failed: %s", spare.Status().Reason)
		}

		a.stop(movedKey)
		a.setCut(nil)
		a.traitor(5)
		a.traitor(6)
		a.moveTo(movedKey, first)
		again = a.within(2*witnessPatience, hasSigned(first))
	})
	return again
}

// hideFrom keeps the moved key away from some peers.
func (a *arena) hideFrom(peers ...int) {
	a.setCut(func(from, to int) bool { return from == movedKey && slices.Contains(peers, to) })
}

func (a *arena) wipeForgetful() {
	a.stop(forgetfulPeer)
	a.seats[forgetfulPeer].fs = vfs.NewMem()
	a.start(forgetfulPeer)
}

func (a *arena) awaitSecured(s *seat) {
	if !a.within(time.Minute, s.voter.secured.Load) {
		a.t.Fatalf("the script has failed: %s", s.Status().Reason)
	}
}

func TestAFailBackIsNoticedAfterItsOnlyWitnessHasBeenWiped(t *testing.T) {
	t.Parallel()
	if signsAgainBesideLiars(t, func(a *arena, spare *seat) {
		a.hideFrom(unmetPeer)
		a.moveTo(movedKey, spare)
		must.Get(spare.Await(a.t.Context(), 15))
		a.wipeForgetful()
		must.Get(spare.Await(a.t.Context(), 30))
	}) {
		t.Error("it has signed there again")
	}
}

// The wiped one has answered the spare, and comes back on the word of those who have yet to meet that.
func TestAFailBackIsNoticedAfterAWitnessHasBeenWipedAmidTheGreeting(t *testing.T) {
	t.Parallel()
	if signsAgainBesideLiars(t, func(a *arena, spare *seat) {
		a.hideFrom(unmetPeer, 3, 4, 5, 6)
		a.moveTo(movedKey, spare)
		time.Sleep(time.Second)
		a.hideFrom(unmetPeer, forgetfulPeer, 3, 4, 5, 6)
		a.wipeForgetful()
		a.awaitSecured(a.seats[forgetfulPeer])
		a.hideFrom(unmetPeer, forgetfulPeer)
		a.awaitSecured(spare)
	}) {
		t.Error("it has signed there again")
	}
}

// The wiped one hears only the liars, who pass nothing on, and the peer that has never met the spare.
func TestAFailBackIsNoticedAfterItsWitnessHasComeBackByAFreshBlock(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a validator that comes back by a fresh block need not learn the others' stints")
	if signsAgainBesideLiars(t, func(a *arena, spare *seat) {
		a.hideFrom(unmetPeer)
		a.moveTo(movedKey, spare)
		a.awaitSecured(spare)
		for _, liar := range []int{5, 6} {
			check(a.t, a.seats[liar].stints.change(a.t.Context(), func() bool {
				a.seats[liar].stints.heard.stints[movedKey] = nil
				return true
			}))
		}
		a.setCut(func(from, to int) bool {
			return from == movedKey && to == unmetPeer || from == forgetfulPeer && slices.Contains([]int{movedKey, 3, 4}, to)
		})
		a.wipeForgetful()
		a.awaitSecured(a.seats[forgetfulPeer])
	}) {
		bug.Errorf("it has signed there again")
	}
}

func TestALiarCannotPassOnAStintThatItHasMadeUp(t *testing.T) {
	t.Parallel()
	const restarted, slandered, liar = 1, 2, 3
	inFencedArena(t, restarted, func(t *testing.T, a *arena, s *seat) {
		a.stop(restarted, liar)
		forged := wire.Stint{Number: math.MaxInt64}
		a.traitor(liar).Serve(wire.AskTopic, func(context.Context, mesh.Peer, []byte) ([]byte, error) {
			return wire.Answer{Vouches: true, Hearsay: []wire.Hearsay{{Validator: slandered, Stint: forged}, {Validator: 50, Stint: forged}}}.Append(nil), nil
		})
		if a.start(restarted); !a.advancesWithin(witnessPatience) || !s.greeting.hasAnswered(liar) || s.stints.newest(slandered) == forged {
			t.Errorf("it holds %v, and says %q", s.stints.newest(slandered), s.Status().Reason)
		}
	})
}

func TestALiarThatChangesItsStintProlongsNoWait(t *testing.T) {
	t.Parallel()
	const rebooted, liar = 1, 3
	inFencedArena(t, rebooted, func(t *testing.T, a *arena, s *seat) {
		a.stop(0, liar)
		lying, number := a.seats[liar].voter, uint64(math.MaxInt64)
		a.traitor(liar).Serve(wire.AskTopic, func(_ context.Context, from mesh.Peer, _ []byte) ([]byte, error) {
			if from != rebooted {
				return wire.Answer{}.Append(nil), nil
			}
			old := lying.signedStint()
			number++
			lying.stint.Number = number
			said := []wire.Hearsay{{Validator: liar, Stint: lying.signedStint()}}
			if number%2 == 0 {
				said = slices.Insert(said, 0, wire.Hearsay{Validator: liar, Stint: old})
			}
			return wire.Answer{Hearsay: said}.Append(nil), nil
		})
		a.reboot(rebooted)
		if !a.within(2*witnessPatience, func() bool { return s.greeting.sinceLastJoined() > witnessPatience }) {
			t.Error("it waits for the rest anew at each answer")
		}
	})
}
