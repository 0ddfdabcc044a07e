package engine

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// Of seven validators the last two lie. The first machine of the moved one hears them, and these other two.
const unmetPeer, movedKey, forgetfulPeer = 0, 1, 2

// signsAgainBesideLiars has a script run the spare, which then signs at a height that stays open, and gives way to the first machine.
func signsAgainBesideLiars(t *testing.T, script func(a *arena, spare *seat)) (again bool) {
	slowtest.SkipIfShort(t)
	inArena(t, 0, slices.Repeat([]int64{1}, 7), func(t *testing.T, a *arena) {
		a.useFormat(genesis.Format4)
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
	if signsAgainBesideLiars(t, func(a *arena, spare *seat) {
		a.hideFrom(unmetPeer)
		a.moveTo(movedKey, spare)
		a.awaitSecured(spare)
		a.forgetStints(movedKey, 5, 6)
		a.setCut(func(from, to int) bool {
			return from == movedKey && to == unmetPeer || from == forgetfulPeer && slices.Contains([]int{movedKey, 3, 4}, to)
		})
		a.wipeForgetful()
		a.awaitSecured(a.seats[forgetfulPeer])
	}) {
		t.Error("it has signed there again")
	}
}

// forgetStints has some running peers lose all that they know of a validator's machines, and nothing else.
func (a *arena) forgetStints(validator int, peers ...int) {
	for _, peer := range peers {
		f := a.seats[peer].stints
		f.mu.Lock()
		f.heard.stints[validator], f.saved.stints[validator] = nil, nil
		f.mu.Unlock()
	}
}

func TestAFailBackIsNoticedAlthoughNoPeerRemembersTheSpare(t *testing.T) {
	t.Parallel()
	if signsAgainBesideLiars(t, func(a *arena, spare *seat) {
		a.moveTo(movedKey, spare)
		a.awaitSecured(spare)
		a.forgetStints(movedKey, 0, 2, 3, 4, 5, 6)
	}) {
		t.Error("it has signed there again")
	}
}

// inRecoveredArena has a key recover, and keeps its requests for a fence from all of its three peers.
func inRecoveredArena(t *testing.T, test func(t *testing.T, a *arena, recovered *seat)) {
	inFencedArena(t, movedKey, func(t *testing.T, a *arena, s *seat) {
		a.muteRequests()
		a.stop(movedKey, 3)
		check(t, signer.Recover(s.fs, "signer", nil))
		if a.start(movedKey, 3); !a.within(time.Minute, func() bool { return s.Status().Voting }) || !a.advancesWithin(time.Minute) || s.voter.owed.Load() == 0 {
			t.Fatalf("the script has failed: %s", s.Status().Reason)
		}
		test(t, a, s)
	})
}

// The wiped peer comes back by a fresh block, and could then tell the first machine that there has been no spare.
func TestAKeyThatOwesItsFenceSignsOnlyWhileItsPeersKnowOfIt(t *testing.T) {
	t.Parallel()
	inRecoveredArena(t, func(t *testing.T, a *arena, s *seat) {
		a.hideFrom(forgetfulPeer)
		a.wipeForgetful()
		a.awaitSecured(a.seats[forgetfulPeer])
		back := a.seats[forgetfulPeer].newestFences().Of(forgetfulPeer).Height
		must.Get(s.Await(t.Context(), back+10))
		if status := s.Status(); status.LastSigned > back || !strings.Contains(status.Reason, a.genesis.Validators[forgetfulPeer].Name) {
			t.Errorf("its peer is back from height %d, and it has signed at %d and says %q", back, status.LastSigned, status.Reason)
		}
		if a.setCut(nil); !a.within(time.Second, func() bool { return s.Status().Voting }) || !a.seats[forgetfulPeer].stints.hasMet(movedKey) {
			t.Errorf("once they have met, it says %q", s.Status().Reason)
		}
	})
}

func TestAValidatorThatWasNamedAsGoneDoesNotPauseARecoveredKey(t *testing.T) {
	t.Parallel()
	inFencedArena(t, movedKey, func(t *testing.T, a *arena, s *seat) {
		a.muteRequests()
		a.stop(movedKey, forgetfulPeer)
		check(t, signer.Recover(s.fs, "signer", []int{forgetfulPeer}))
		a.start(movedKey)
		a.hideFrom(forgetfulPeer)
		a.seats[forgetfulPeer].fs = vfs.NewMem()
		a.start(forgetfulPeer)
		a.awaitSecured(a.seats[forgetfulPeer])
		if a.stop(forgetfulPeer); !a.advancesWithin(time.Second) || s.voter.owed.Load() == 0 {
			t.Errorf("it has its fence, or says %q", s.Status().Reason)
		}
	})
}

func TestARecoveredKeyKnowsTheFenceThatItHadAskedToWaitFor(t *testing.T) {
	t.Parallel()
	inRecoveredArena(t, func(t *testing.T, a *arena, s *seat) {
		before, request := s.voter.stint.get(), wire.FenceRequest{Above: s.Newest() + 1, Mark: s.voter.waitingMark()}
		for _, peer := range a.seats {
			peer.voter.hearRequest(movedKey, request.Append(nil))
		}
		if !a.within(time.Second, func() bool { return s.voter.owed.Load() == 0 }) || s.voter.stint.get() != before {
			t.Errorf("it has dropped its memo, or still owes a fence beside %v", s.newestFences())
		}
	})
}

// While it is stopped, the wiped peer could let the first machine sign.
func TestAKeyThatOwesItsFenceDropsItsMemoIfAPeerWasWipedWhileItWasStopped(t *testing.T) {
	t.Parallel()
	inRecoveredArena(t, func(t *testing.T, a *arena, s *seat) {
		a.hideFrom(forgetfulPeer)
		a.wipeForgetful()
		a.awaitSecured(a.seats[forgetfulPeer])
		a.stop(movedKey)
		a.setCut(nil)
		before := s.voter.stint.get()
		if a.start(movedKey); !a.within(time.Minute, func() bool { return s.Status().Voting }) || s.voter.stint.get() == before {
			t.Errorf("it goes by its memo, or says %q", s.Status().Reason)
		}
	})
}

func TestAKeyThatOwesItsFenceGetsItAfterARestart(t *testing.T) {
	t.Parallel()
	inRecoveredArena(t, func(t *testing.T, a *arena, s *seat) {
		a.stop(movedKey, 3)
		a.mu.Lock()
		a.mute = nil
		a.mu.Unlock()
		for range 2 { // The chain needs it, so a start that counted as a reboot would halt.
			if a.start(movedKey); !a.decidesWithin(witnessPatience, a.seats[0].Newest()+6, movedKey) {
				t.Fatal(s.Status().Reason)
			}
			if s.voter.owed.Load() > 0 || s.newestFences().Of(movedKey).Height == 0 {
				t.Errorf("the chain has the fences %v", s.newestFences())
			}
			a.stop(movedKey)
		}
	})
}

// The first machine is stopped while it owes its fence. The spare waits for one, and never reaches a laggard.
// That and a liar make the first machine current below the spare's fence, which it must not take for its own.
func TestAKeyThatOwesItsFenceDoesNotTakeThatOfASpare(t *testing.T) {
	t.Parallel()
	const laggard, liar = 0, 3
	inRecoveredArena(t, func(t *testing.T, a *arena, first *seat) {
		a.stop(movedKey)
		a.mu.Lock()
		a.mute = nil
		a.mu.Unlock()
		old := a.seats[laggard].store.tip()
		spare := &seat{fs: vfs.NewMem(), chain: &fakeChain{self: movedKey}}
		a.moveTo(movedKey, spare)
		a.awaitSecured(spare)
		a.stop(0, 1, 2, 3)
		for _, peer := range []int{laggard, liar} { // The one has yet to get any further, and the other pretends so.
			a.traitor(peer).Serve(wire.AskTopic, func(context.Context, mesh.Peer, []byte) ([]byte, error) {
				return wire.Answer{Vouches: true, Certificates: [][]byte{old.Bytes}}.Append(nil), nil
			})
		}
		if a.moveTo(movedKey, first); !a.within(time.Second, func() bool { return first.Status().Voting }) {
			t.Fatalf("the script has failed: %s", first.Status().Reason)
		}
		last := spare.store.tip()
		first.Learn(last)
		if a.within(time.Minute, func() bool { return first.Status().LastSigned > last.Height }) {
			t.Errorf("it signs above the spare's fence %+v", last.Fences.Of(movedKey))
		}
	})
}

// It has lost the file in which a spare has left its stint.
func TestAValidatorWithoutItsPeersStintsStartsAsAfterAReboot(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(fs vfs.FS, path string) error{
		"missing":    vfs.FS.Remove,
		"unreadable": func(fs vfs.FS, path string) error { return durable.ReplaceFile(fs, path, []byte("junk")) },
	} {
		t.Run(name, func(t *testing.T) {
			inFencedArena(t, forgetfulPeer, func(t *testing.T, a *arena, s *seat) {
				a.stop(0, 1, 2, 3)
				check(t, errors.Join(lose(s.fs, "signer/stints.0"), lose(s.fs, "signer/stints.1")))
				for range 2 { // A kill must not end the doubt.
					if a.start(forgetfulPeer); s.waitedForWitnesses() {
						t.Error("it vouches before it has heard anybody")
					}
					a.stop(forgetfulPeer)
				}
				if a.start(0, 1, 2, 3); !a.within(time.Minute, func() bool { return s.Status().Voting }) {
					t.Error(s.Status().Reason)
				}
			})
		})
	}
}

// Whichever of the two has greeted the other, a wiped validator knows the stint of each peer whose answer it counts.
func TestAnAnswerLeavesThePeersStint(t *testing.T) {
	t.Parallel()
	inFencedArena(t, forgetfulPeer, func(t *testing.T, a *arena, s *seat) {
		a.wipeForgetful()
		a.awaitSecured(s)
		if !s.stints.hasMet(movedKey) {
			t.Error("it has not saved the stint of a peer that has answered it")
		}
	})
}

func (f *stintFile) hasMet(validator int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.heard.stints[validator]) > 0
}
