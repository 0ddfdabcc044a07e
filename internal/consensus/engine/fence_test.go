package engine

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/mesh"
)

func TestAFailBackIsNoticedAlthoughOnlyALiarHasMetBothMachines(t *testing.T) {
	t.Parallel()
	for _, f := range []failBack{{}, {unused: true}, {emptied: true}} {
		if f.unreached, f.format3 = true, true; f.signsAgain(t) {
			t.Errorf("%+v: it has signed there again", f)
		}
	}
	if !(failBack{unreached: true}).signsAgain(t) {
		t.Error("the script has failed: it needs no fence")
	}
}

// The first machine and its honest peer see just what they would if the spare had never run.
func TestAFailBackIsNoticedByAValidatorThatWasNamedAsGone(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a spare that is recovered without a validator leaves no trace there")
	if (failBack{unreached: true, format3: true, gone: true}).signsAgain(t) {
		bug.Errorf("it has signed there again")
	}
}

// inFencedArena has four validators decide some heights under format 3, and hands a test one of them.
func inFencedArena(t *testing.T, validator int, test func(*testing.T, *arena, *seat)) {
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.useFormat3()
		a.start(0, 1, 2, 3)
		must.Get(a.seats[validator].Await(t.Context(), 5))
		test(t, a, a.seats[validator])
	})
}

func TestAKeyIsNotHeldBackByItsOwnFence(t *testing.T) {
	t.Parallel()
	const returning, silent = 1, 3
	inFencedArena(t, returning, func(t *testing.T, a *arena, s *seat) {
		a.snub(silent, returning)
		s.chain.unready.Store(true) // so that it has a memo, and has yet to sign
		if a.reboot(returning); !a.within(time.Minute, s.voter.secured.Load) || a.seats[0].stints.fence(returning) == 0 {
			t.Fatalf("the script has failed: %s", s.Status().Reason)
		}
		a.stop(returning, silent)
		s.chain.unready.Store(false)
		if a.start(returning); !a.advancesWithin(witnessPatience) {
			t.Error(s.Status().Reason)
		}
	})
}

// It makes one up in its precommits, and in its answer.
func TestALiarCannotVoidAMemoWithAFence(t *testing.T) {
	t.Parallel()
	const restarted, liar = 1, 3
	inFencedArena(t, restarted, func(t *testing.T, a *arena, s *seat) {
		a.stop(restarted)
		check(t, a.seats[liar].stints.raise(t.Context(), restarted, math.MaxInt64))
		must.Get(a.seats[0].Await(t.Context(), 20))
		a.stop(liar)
		a.traitor(liar).Serve(wire.AskTopic, func(context.Context, mesh.Peer, []byte) ([]byte, error) {
			return wire.Answer{Fence: 20}.Append(nil), nil
		})
		if a.start(restarted); !a.advancesWithin(witnessPatience) {
			t.Error(s.Status().Reason)
		}
	})
}

func TestStintsInTheEnginesDirectoryAreTakenOver(t *testing.T) {
	t.Parallel()
	config := Config{FS: vfs.NewMem(), Dir: "engine", SignerDir: "signer"}
	earlier, _, err := durable.OpenRegister(config.FS, "engine/stints")
	check(t, err)
	check(t, errors.Join(earlier.Save(wire.AppendStints([]wire.Stint{{Number: 5}}, []byte{1})), earlier.Close()))
	f := must.Get(openStintFile(config, 2))
	if !f.hasMet(0) || f.hasMet(1) {
		t.Errorf("it has read %v", f.heard)
	}
	check(t, f.register.Close())
}
