package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

func TestAPowerLossOfAllEndsByItself(t *testing.T) {
	t.Parallel()
	for _, powers := range [][]int64{{1}, {1, 1}, {1, 1, 1}, {1, 1, 1, 1}, {7, 1, 1, 1}, {4, 3, 2, 1}} {
		for _, remote := range []bool{false, true} {
			t.Run(fmt.Sprint(powers, remote), func(t *testing.T) {
				inArena(t, 0, powers, func(t *testing.T, a *arena) {
					var all []int
					for i := range powers {
						if all = append(all, i); remote {
							a.guard(i)
						}
					}
					a.start(all...)
					must.Get(a.seats[0].Await(t.Context(), 3))
					began := time.Now()
					if a.reboot(all...); !a.advancesWithin(5 * time.Second) {
						t.Fatal(a.seats[0].Status().Reason)
					}
					t.Logf("three heights have taken %v", time.Since(began))
					for flicker := range 6 { // The power fails again at each stage of the recoveries.
						a.reboot(all...)
						time.Sleep(time.Duration(flicker) * (repairTick + 3*a.delay))
					}
					if !a.advancesWithin(time.Minute) || len(a.twice) > 0 {
						t.Errorf("the chain does not go on (%s), or a key has signed twice (%v)", a.seats[0].Status().Reason, a.twice)
					}
				})
			})
		}
	}
}

// This is the price of recovering after every reboot: the idle one may be a liar that saw the key sign.
func TestARebootBesideAQuarterThatAnswersAndDoesNotVoteGivesTheCommand(t *testing.T) {
	t.Parallel()
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.seats[3].chain.unready.Store(true)
		a.start(0, 1, 2, 3)
		must.Get(a.seats[0].Await(t.Context(), 5))
		if a.reboot(1); a.advancesWithin(2 * witnessPatience) {
			t.Error("it has not waited")
		}
		if reason := a.seats[1].Status().Reason; !strings.Contains(reason, "'megablock recover-signer --gone "+a.genesis.Validators[3].Name+"'") {
			t.Errorf("it says: %s", reason)
		}
		a.stop(1)
		check(t, signer.Recover(a.seats[1].fs, "signer", []int{3}))
		if a.start(1); !a.advancesWithin(time.Minute) {
			t.Errorf("after that command it says: %s", a.seats[1].Status().Reason)
		}
	})
}

// The wiped one has fixed its abstention before the reboot, so it never answers without a record.
func TestARebootDoesNotWaitForTheVoteOfAValidatorThatAbstains(t *testing.T) {
	t.Parallel()
	const rebooted, wiped = 1, 3
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.start(0, 1, 2)
		must.Get(a.seats[0].Await(t.Context(), 5))
		a.seats[rebooted].chain.unready.Store(true)
		a.seats[wiped].fs = vfs.NewMem()
		a.start(wiped)
		time.Sleep(time.Second)
		a.stop(rebooted)
		a.seats[rebooted].chain.unready.Store(false)
		if a.reboot(rebooted); !a.advancesWithin(witnessPatience) {
			t.Error(a.seats[rebooted].Status().Reason)
		}
	})
}

func TestARebootComesToBelieveAKeyThatHasRebootedManyTimes(t *testing.T) {
	t.Parallel()
	alone(t, func(t *testing.T, a *arena, others []*plug) {
		others[1].show(9, 0)
		if a.reboot(0); !a.within(witnessPatience, func() bool { return a.seats[0].voter.signer.Record().BarredRounds[0] > 9 }) {
			t.Error(a.seats[0].Status().Reason)
		}
	})
}

// Each of the two sees a quorum of openings without the other's, and so goes on to the next round.
func TestAPowerLossOfAllEndsAlthoughTwoMissEachOthersOpenings(t *testing.T) {
	t.Parallel()
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.start(0, 1, 2, 3)
		must.Get(a.seats[0].Await(t.Context(), 3))
		a.stop(0, 1, 2, 3)
		a.setWithhold(func(from, to int, s signer.Statement) bool { return s.IsOpening() && from%2 == 1 && to%2 == 1 })
		a.reboot(0, 1, 2, 3)
		for _, s := range a.seats {
			honest, began := newResponder(s.Engine), time.Now()
			s.plug.Serve(wire.AskTopic, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
				reply, err := honest.answer(ctx, from, request)
				if answer, _ := wire.ParseAnswer(reply); err == nil && time.Since(began) < 3*time.Second { // as if those had come before the openings
					answer.Votes = slices.DeleteFunc(answer.Votes, func(v wire.Vote) bool { return v.IsOpening() })
					reply = answer.Append(nil)
				}
				return reply, err
			})
		}
		if !a.advancesWithin(time.Minute) {
			t.Error(a.seats[1].Status().Reason)
		}
	})
}
