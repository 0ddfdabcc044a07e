package engine

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
)

// The council changes the powers and restores them. A node that knows neither change can verify the newest
// certificates by the first roster. It then gets the links one at a time, so for a while its book is wrong about its tip.
func TestANodeReturnsAfterARosterHasChangedAndChangedBack(t *testing.T) {
	const validator, follower = 4, 5
	const changed, restored = genesis.Notice + 2, genesis.Notice + 4
	usual := []int64{2, 2, 2, 2, 1}
	for name, between := range map[string][]int64{
		"one had no power": {2, 0, 2, 2, 1}, "one had more power": {2, 2, 2, 3, 1}, "all had more power": {4, 4, 4, 4, 2},
	} {
		t.Run(name, func(t *testing.T) {
			inArena(t, 1, usual, func(t *testing.T, a *arena) {
				amend := func(start format.Height, powers []int64, seats ...int) {
					for _, i := range seats {
						reweigh(a.seats[i].book, start, powers)
					}
				}
				for _, s := range a.seats {
					s.book = genesis.NewBook(a.genesis)
				}
				amend(changed, between, 0, 1, 2, 3)
				amend(restored, usual, 0, 1, 2, 3)
				a.start(0, 1, 2, 3)
				must.Get(a.seats[0].Await(t.Context(), restored+5))
				a.start(validator, follower)
				if !a.decidesWithin(time.Minute, restored+5, validator, follower) {
					t.Fatal("the script has failed: they have not reached the tip by the first roster")
				}

				amend(changed, between, validator, follower)
				time.Sleep(time.Second)
				late := a.seats[validator]
				if _, signers, err := late.verifier.Roll(late.store.tip()); !errors.Is(err, certificate.ErrUnknownRoster) {
					t.Errorf("by the wrong roster, the tip's signers are %v, %v", signers, err)
				}

				amend(restored, usual, validator, follower)
				next := a.seats[0].Newest() + 5
				if !a.decidesWithin(time.Minute, next, validator, follower) || !a.within(time.Minute, func() bool { return late.Status().LastSigned > next }) {
					t.Errorf("with both links it is at height %d of %d, and says: %s", late.Newest(), next, late.Status().Reason)
				}
			})
		})
	}
}
