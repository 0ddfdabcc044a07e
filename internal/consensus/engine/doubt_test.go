package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/signer"
)

// These show what it costs that a machine cannot tell whether its key has run elsewhere.

func TestAKeyThatIsAQuorumByItselfAsksItsPeersEvenIfItsMachineHasNeverSigned(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a validator with over two thirds forks the chain if its first machine starts only after its spare")
	inArena(t, 0, []int64{10, 1, 1, 1}, func(t *testing.T, a *arena) {
		first, spare := a.seats[0], emptySeat(0)
		check(t, errors.Join(signer.Recover(spare.fs, "signer", nil), signer.Void(spare.fs, "signer", 0)))
		a.place(0, spare)
		if a.start(0, 1, 2, 3); !a.decidesWithin(time.Minute, 15, 0, 1, 2, 3) || len(a.signedTwice()) > 0 {
			t.Fatalf("the script has failed: %s, %v", spare.Status().Reason, a.signedTwice())
		}
		a.stop(1, 2, 3)
		a.moveTo(0, first)
		time.Sleep(time.Second)
		if len(a.signedTwice()) > 0 {
			bug.Errorf("it has signed twice")
		}
	})
}

func TestARestoredValidatorAsksItsFollower(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a restored validator signs twice although its follower has later heights")
	inArena(t, 1, []int64{1}, func(t *testing.T, a *arena) {
		validator, follower := a.seats[0], a.seats[1]
		a.start(0, 1)
		must.Get(validator.Await(t.Context(), 5))
		a.stop(0)
		backup := validator.fs.CrashClone(vfs.CrashCloneCfg{})
		a.start(0)
		must.Get(follower.Await(t.Context(), 30))
		if a.stop(0); len(a.signedTwice()) > 0 {
			t.Fatalf("the script has failed: %v", a.signedTwice())
		}
		validator.fs = backup
		a.reboot(0)
		time.Sleep(time.Second)
		if len(a.signedTwice()) > 0 {
			bug.Errorf("it has signed twice")
		}
	})
}

func TestAQuickRestartBesideSilentValidatorsIsNoHalt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		powers    []int64
		restarted []int
	}{
		"three of four":            {[]int64{1, 1, 1, 1}, []int{0, 1, 2}},
		"one with over two thirds": {[]int64{10, 1, 1, 1}, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			bug := knownbug.Expect(t, "the chain stands after a restart of "+name+" while the rest are silent")
			inArena(t, 0, c.powers, func(t *testing.T, a *arena) {
				a.start(0, 1, 2, 3)
				must.Get(a.seats[0].Await(t.Context(), 5))
				a.stop(0, 1, 2, 3)
				a.setCut(func(from, _ int) bool { return from >= len(c.restarted) })
				if a.start(c.restarted...); !a.advancesWithin(10 * time.Second) {
					bug.Errorf("no height for 10 s")
				}
			})
		})
	}
}
