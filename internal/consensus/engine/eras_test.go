package engine

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/rejoin"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// announcePowers gives the validators other powers from keyChange on.
func (a *arena) announcePowers(powers ...int64) {
	for _, s := range a.seats {
		s.book = genesis.NewBook(a.genesis)
		reweigh(s.book, keyChange, powers)
	}
}

// loseLinks leaves a seat the book of an empty disk, and has it execute nothing.
func (a *arena) loseLinks(s *seat) {
	s.book, s.executed = genesis.NewBook(a.genesis), func() format.Height { return 0 }
}

// holdLastHeight cuts every link as the height before keyChange begins, until the test releases it.
func (a *arena) holdLastHeight() (release func()) {
	var released atomic.Bool
	a.setOverhear(func(mesh.Topic, int, []byte) {
		for key := range a.signed {
			if key.Height == keyChange-1 && !released.Load() {
				a.cut = func(int, int) bool { return true }
			}
		}
	})
	return func() { released.Store(true); a.setCut(nil) }
}

func TestAMemoShowsARestoreToBeforeTheKeyHadPower(t *testing.T) {
	const newcomer, dropped = 3, 2
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		powerless := func() *genesis.Book {
			book := genesis.NewBook(a.genesis)
			reweigh(book, dropped, []int64{1, 1, 1, 0})
			return book
		}
		for _, s := range a.seats {
			s.book = powerless()
			reweigh(s.book, keyChange, []int64{1, 1, 1, 1})
		}
		s := a.seats[newcomer]
		image := s.fs.CrashClone(vfs.CrashCloneCfg{})
		a.start(0, 1, 2, newcomer)
		must.Get(s.Await(t.Context(), keyChange+3))
		a.stop(0, 1, 2, newcomer)
		s.fs, s.boot.fs, s.book = image, image, powerless()
		if a.start(newcomer); !s.voter.signer.Record().Lost {
			t.Error("the record passes for whole")
		}
	})
}

func TestARebootAtAnErasLastHeightWaitsForAValidatorThatIsLeaving(t *testing.T) {
	const leaving = 3
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.announcePowers(1, 1, 1, 0)
		s, release := a.seats[0], a.holdLastHeight()
		a.start(0, 1, 2, leaving)
		must.Get(s.Await(t.Context(), keyChange-2))
		time.Sleep(time.Second)
		a.stop(0, leaving)
		release()
		if a.reboot(0); a.within(2*witnessPatience, func() bool { return s.Status().Voting }) {
			t.Fatal("it votes without the word of a validator that may have seen it sign there")
		}
		if awaited := s.Status().Awaited; !slices.Equal(awaited, []string{a.genesis.Validators[leaving].Name}) {
			t.Errorf("it says: %s", s.Status().Reason)
		}
		if a.start(leaving); !a.advancesWithin(time.Minute) {
			t.Errorf("once that is back, it says: %s", s.Status().Reason)
		}
	})
}

// Every quorum needs validator 0, so no quorum of others ever vouches to it.
func TestARebootThatIsLongOverWaitsForNoNewcomer(t *testing.T) {
	const dead, newcomer = 2, 4
	inArena(t, 0, []int64{8, 6, 4, 2, 1}, func(t *testing.T, a *arena) {
		for _, s := range a.seats {
			s.book = genesis.NewBook(a.genesis)
			reweigh(s.book, 2, []int64{4, 3, 2, 1, 0})
			reweigh(s.book, keyChange, []int64{4, 3, 0, 1, 2})
		}
		a.start(0, 1, dead, 3)
		must.Get(a.seats[0].Await(t.Context(), 5))
		a.reboot(0)
		must.Get(a.seats[0].Await(t.Context(), 20))
		if a.stop(dead, newcomer); !a.decidesWithin(time.Minute, keyChange+3, 0) {
			t.Errorf("at height %d: %s", a.seats[0].Newest(), a.seats[0].Status().Reason)
		}
	})
}

// A validator moves to a clean machine. Its old one and a laggard are cut off before the last height of the old keys is
// decided. The victim goes on with the successor and a traitor, loses its disk, and reaches all but the successor.
func wipeBesideAnOldMachine(t *testing.T, prepare func(a *arena, victim *seat), says string) {
	const victim, moved, laggard, traitor = 0, 1, 2, 3
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		s, old, clean := a.seats[victim], a.seats[moved], a.announceMove(moved)
		var wiped atomic.Bool
		a.withhold = func(_, to int, said signer.Statement) bool {
			return (to == moved || to == laggard || wiped.Load()) && said.Height == keyChange-1 && said.Step == signer.Precommit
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

		wiped.Store(true)
		s.fs = vfs.NewMem()
		prepare(a, s)
		a.moveTo(moved, old)
		a.traitor(traitor)
		a.start(laggard, victim)
		record := s.voter.signer.Record
		if a.within(2*witnessPatience, func() bool { return !record().Lost || s.voter.sitsOutThrough() > 0 }) {
			t.Fatalf("the key has signed at height %d, and may again above %d", signed, s.voter.sitsOutThrough())
		}
		if reason := s.Status().Reason; !strings.Contains(reason, says) {
			t.Errorf("it says: %s", reason)
		}
	})
}

func TestAWipedValidatorFixesNoAbstentionWhileItMayLackACharter(t *testing.T) {
	wipeBesideAnOldMachine(t, (*arena).loseLinks, rejoin.AwaitsRosters)
}

func TestNoRecoveryBeginsWhileTheValidatorMayLackACharter(t *testing.T) {
	wipeBesideAnOldMachine(t, func(a *arena, s *seat) {
		a.loseLinks(s)
		check(a.t, signer.Recover(s.fs, "signer", nil))
	}, rejoin.AwaitsRosters)
}

func TestAnOldMachineEndsNoRecovery(t *testing.T) {
	wipeBesideAnOldMachine(t, func(a *arena, s *seat) { check(a.t, signer.Recover(s.fs, "signer", nil)) }, "the machine that has the keys of")
}

// The others may decide the last height before one validator has ended its recovery. That one then recovers at the next, where it needs the new key's vote.
func TestABlackoutAtTheLastHeightOfAKeyThatIsReplacedInPlaceNeedsNoOperator(t *testing.T) {
	const renewed = 1
	for name, late := range map[string]int{"all recover together": nobody, "another is late": 2, "the renewed one is late": renewed} {
		t.Run(name, func(t *testing.T) {
			inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
				a.announceKeys(renewed)
				s, release := a.seats[renewed], a.holdLastHeight()
				s.waitingKey = func() (format.Address, bool) { return format.AddressOf(certificatetest.Key(nextKeys)), true }
				a.start(0, 1, 2, 3)
				must.Get(a.seats[0].Await(t.Context(), keyChange-2))
				time.Sleep(time.Second)
				a.stop(0, 1, 2, 3)
				release()
				a.setOverhear(func(_ mesh.Topic, from int, _ []byte) {
					if from == late { // From its opening on, it answers but cannot ask.
						a.seats[late].plug.frozen.Store(true)
					}
				})
				a.reboot(0, 1, 2, 3)
				deadline := time.Now().Add(witnessPatience)
				reach := func(i int, height format.Height) {
					if !a.within(time.Until(deadline), func() bool { return a.seats[i].Newest() >= height }) {
						t.Fatalf("validator %d has not decided height %d: %s", i, height, a.seats[i].Status().Reason)
					}
				}
				reach(0, keyChange-1)
				a.setOverhear(nil)
				for _, each := range a.seats {
					each.plug.frozen.Store(false)
				}
				// A node that had no time to take up its new keys opens its engine again with them.
				reach(renewed, keyChange-1)
				a.stop(renewed)
				s.keys, s.waitingKey, s.continues = nextKeys, nil, s.Continuity()
				a.start(renewed)
				reach(0, keyChange+1)
				for i, each := range a.seats {
					if !a.within(time.Until(deadline), func() bool { return each.Status().LastSigned > keyChange }) {
						t.Errorf("validator %d does not vote: %s", i, each.Status().Reason)
					}
				}
				if late != nobody && a.seats[late].voter.signer.Record().Abstain < keyChange-1 {
					t.Error("the script has failed: the late one has recovered with the others")
				}
				if twice := a.signedTwice(); len(twice) > 0 {
					t.Errorf("a key has signed twice: %v", twice)
				}
			})
		})
	}
}

func TestADeadFollowerHaltsNoChainWhoseValidatorsAllRun(t *testing.T) {
	const rebooted, wiped = 2, 3
	inArena(t, 1, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.admitted = map[int]int{wiped: 1}
		a.start(0, 1, rebooted, wiped)
		must.Get(a.seats[0].Await(t.Context(), 5))
		a.stop(rebooted, wiped)
		a.seats[wiped].fs = vfs.NewMem()
		if a.reboot(rebooted, wiped); !a.advancesWithin(witnessPatience) {
			t.Error(a.seats[rebooted].Status().Reason)
		}
	})
}

func TestAnEquivocationByAValidatorsNextKeyIsKeptToo(t *testing.T) {
	const offender = 1
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.announceKeys(offender)
		a.start(0)
		for _, height := range []format.Height{5, 6, keyChange, keyChange + 1} {
			a.seats[0].evidence.report(offender, signer.Position{Height: height, Step: signer.Prevote}, [2]Signed{})
			a.stop(0)
			a.start(0)
		}
		if caught := a.seats[0].Status().Equivocations; len(caught) != 2 || caught[0].Height+caught[1].Height != 5+keyChange {
			t.Errorf("it keeps %+v", caught)
		}
	})
}

func TestAPeerThatTakesAValidatorForAFollowerDoesNotTestify(t *testing.T) {
	inArena(t, 0, []int64{1, 1}, func(t *testing.T, a *arena) {
		a.start(1)
		a.seats[1].plug.Serve(wire.AskTopic, func(ctx context.Context, _ mesh.Peer, request []byte) ([]byte, error) {
			reply, err := newResponder(a.seats[1].Engine).answer(ctx, 2, request)
			if err != nil {
				return nil, mesh.RemoteError(err.Error())
			}
			return reply, nil
		})
		if a.reboot(0); a.within(time.Second, func() bool { return a.seats[0].Status().Voting }) {
			t.Error("it votes")
		}
	})
}

// Nobody dials the clean machine before its keys start, and the old one is no witness for it.
func TestRebootsAtTheLastHeightBeforeAMoveNeedNoOperator(t *testing.T) {
	const moved = 3
	for name, c := range map[string]struct{ rebooted, killed []int }{
		"two reboots": {[]int{0, 1}, nil}, "two reboots and a kill": {[]int{0, 1}, []int{2}}, "a blackout": {[]int{0, 1, 2, moved}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
				clean := a.announceMove(moved)
				s, release := a.seats[0], a.holdLastHeight()
				a.start(0, 1, 2, moved)
				must.Get(s.Await(t.Context(), keyChange-2))
				time.Sleep(time.Second)
				a.stop(slices.Concat(c.rebooted, c.killed)...)
				release()
				a.start(c.killed...)
				if a.reboot(c.rebooted...); !a.decidesWithin(witnessPatience+5*time.Second, keyChange-1, 0, 1, 2) {
					t.Fatalf("the chain stands: %s", s.Status().Reason)
				}
				if a.moveTo(moved, clean); !a.advancesWithin(5*time.Second) || len(a.twice) > 0 {
					t.Errorf("the next era does not begin (%s), or a key has signed twice (%v)", s.Status().Reason, a.twice)
				}
			})
		})
	}
}
