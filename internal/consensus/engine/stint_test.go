package engine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// A failBack has a validator move to a spare machine, which casts a vote that reaches nobody. Then the
// first machine starts again, with its disk and its memo, and reaches only a liar and one honest validator.
type failBack struct {
	skew       time.Duration // of the spare's clock
	unused     bool          // the first machine has never run
	unreached  bool          // the spare never reaches that honest validator
	format     uint64        // the charter's, unless it is zero
	unrecorded bool          // the chain has yet to record the spare's fence
	emptied    bool          // that validator loses the engine's directory before the first machine starts
	gone       bool          // the spare's operator recovers it, and names that validator as gone
}

func (f failBack) signsAgain(t *testing.T) (again bool) {
	const honest, victim, absent, liar = 0, 1, 2, 3
	const last format.Height = 30
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		if f.format > 0 {
			a.useFormat(f.format)
		}
		first, spare := a.seats[victim], &seat{fs: vfs.NewMem(), chain: &fakeChain{self: victim}}
		var healed atomic.Bool
		a.mute = func(_ int, topic mesh.Topic) bool { return f.unrecorded && topic == wire.FenceTopic && !healed.Load() }
		var voted atomic.Bool // the victim's key, in the first round of the last height
		a.withhold = func(from, _ int, s signer.Statement) bool {
			if from == victim && s.Height == last && s.Round == 0 && s.Step != signer.Propose {
				voted.Store(true)
			}
			return s.Height == last && !healed.Load()
		}
		for _, slow := range []int{absent, liar} { // Repair must not get that height decided before the spare has voted there.
			a.seats[slow].chain.doubts = func(r Round) bool {
				if r.Height == last && !healed.Load() {
					time.Sleep(2 * time.Second)
				}
				return false
			}
		}
		if a.start(honest, absent, liar); !f.unused {
			a.start(victim)
		}
		must.Get(a.seats[honest].Await(t.Context(), 5))
		a.stop(victim)
		a.setCut(func(from, to int) bool { return f.unreached && from == victim && to == honest })
		if f.gone {
			check(t, signer.Recover(spare.fs, "signer", []int{honest}))
		}
		a.place(victim, spare)
		spare.skew = f.skew
		run := a.open(victim)
		spare.voter.stint.stint = stintAfter(0, spare.clock.wall())
		run()
		if !a.within(time.Minute, func() bool { return voted.Load() && a.seats[honest].Newest() == last-1 }) {
			t.Fatalf("the script has failed: %s", spare.Status().Reason)
		}

		synced := a.seats[honest].fs.CrashClone(vfs.CrashCloneCfg{})
		a.stop(honest, victim, absent, liar)
		a.seats[honest].fs, a.seats[honest].boot.fs = synced, synced
		if f.emptied {
			check(t, synced.RemoveAll("engine"))
		}
		voted.Store(false)
		a.setCut(nil)
		a.traitor(liar)
		a.start(honest)
		a.moveTo(victim, first)
		again = a.within(2*witnessPatience, voted.Load)
		a.moveTo(victim, first) // A kill must not end the doubt.
		if again = again || a.within(2*witnessPatience, voted.Load); again {
			return
		}
		healed.Store(true)
		if a.start(absent, liar); !a.within(time.Minute, func() bool { return first.Status().LastSigned > last+2 }) {
			t.Errorf("once all are back, it says: %s", first.Status().Reason)
		}
		a.stop(victim, absent)
		if a.start(victim); !a.advancesWithin(witnessPatience) {
			t.Errorf("its next memo is not believed: %s", first.Status().Reason)
		}
	})
	return again
}

func TestAKeyDoesNotSignAgainWhatItHasSignedOnASpareMachine(t *testing.T) {
	t.Parallel()
	for _, f := range []failBack{{}, {skew: -time.Hour}, {unused: true}, {emptied: true}, {format: genesis.Format3}} {
		if f.signsAgain(t) {
			t.Errorf("%+v: it has signed there again", f)
		}
	}
}

func TestALiarCannotVoidAMemoWithAStint(t *testing.T) {
	t.Parallel()
	const restarted, liar = 1, 3
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.start(0, 1, 2, 3)
		s := a.seats[restarted]
		must.Get(s.Await(t.Context(), 3))
		old := s.voter.signedStint()
		a.reboot(restarted)
		must.Get(s.Await(t.Context(), 10))
		a.stop(restarted, liar)
		answer := wire.Answer{Stints: []wire.Stint{old, {Number: math.MaxUint64, Signature: old.Signature}, s.voter.signedStint()}}
		a.traitor(liar).Serve(wire.AskTopic, func(context.Context, mesh.Peer, []byte) ([]byte, error) { return answer.Append(nil), nil })
		if a.start(restarted); !a.advancesWithin(witnessPatience) {
			t.Error(s.Status().Reason)
		}
	})
}

func TestARolledBackKeyThatIsAQuorumByItselfDoesNotSignTwice(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a key that is a quorum by itself needs no witness, so none may know of its later votes")
	inArena(t, 0, []int64{1}, func(t *testing.T, a *arena) {
		s := a.seats[0]
		image := s.fs.CrashClone(vfs.CrashCloneCfg{})
		for range 2 {
			a.start(0)
			must.Get(s.Await(t.Context(), 5))
			a.stop(0)
			s.fs = image
		}
		if len(a.twice) > 0 {
			bug.Errorf("it has signed twice")
		}
	})
}

func TestAKeyThatIsAQuorumByItselfAsksItsPeersAfterAFailBack(t *testing.T) {
	t.Parallel()
	inArena(t, 0, []int64{10, 1, 1, 1}, func(t *testing.T, a *arena) {
		first, spare := a.seats[0], &seat{fs: vfs.NewMem(), chain: a.seats[0].chain}
		a.start(0, 1, 2, 3)
		must.Get(first.Await(t.Context(), 5))
		check(t, errors.Join(signer.Recover(spare.fs, "signer", nil), signer.Void(spare.fs, "signer", 0)))
		a.moveTo(0, spare)
		if !a.decidesWithin(time.Minute, 15, 0, 1, 2, 3) || len(a.twice) > 0 {
			t.Fatalf("the script has failed: %s, %v", spare.Status().Reason, a.twice)
		}
		a.setCut(func(from, _ int) bool { return from == 0 })
		a.moveTo(0, first)
		time.Sleep(4 * witnessPatience)
		a.setCut(nil)
		if !a.within(time.Second, func() bool { return strings.Contains(first.Status().Reason, "recover-signer") }) {
			t.Errorf("once its peers have shown the spare's votes, it says: %s", first.Status().Reason)
		}
		a.stop(0)
		check(t, errors.Join(signer.Recover(first.fs, "signer", nil), signer.Void(first.fs, "signer", 0)))
		if a.start(0); !a.decidesWithin(time.Minute, 20, 0, 1, 2, 3) || len(a.twice) > 0 {
			t.Fatalf("the chain does not go on (%s), or a key has signed %d times again", first.Status().Reason, len(a.twice))
		}
		a.stop(0, 1)
		if a.start(0); !a.advancesWithin(2 * time.Second) {
			t.Error("a restart waits for one dead peer of three")
		}
		a.stop(0, 2, 3)
		a.start(0)
		if a.advancesWithin(time.Hour) || !strings.Contains(first.Status().Reason, "'megablock recover-signer --gone ") {
			t.Errorf("alone, it goes on or says: %s", first.Status().Reason)
		}
		a.stop(0)
		check(t, signer.Recover(first.fs, "signer", []int{1, 2, 3}))
		if a.start(0); !a.advancesWithin(2*time.Second) || len(a.twice) > 0 {
			t.Errorf("once its peers are named as gone, it says %q, or has signed %d times again", first.Status().Reason, len(a.twice))
		}
	})
}

// The spare has decided heights that the first machine could decide anew alone. Those who know of it are out of reach.
func TestAKeyThatIsAQuorumByItselfTakesNoLossOfMemoryForAnAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		powers []int64
		lose   func(a *arena, first *seat, image *vfs.MemFS) // the image is of the largest peer, from before the move
	}{
		"its largest peer is wiped": {[]int64{80, 12, 4, 4}, func(a *arena, _ *seat, _ *vfs.MemFS) { a.seats[1].fs = vfs.NewMem(); a.start(1) }},
		"all its peers are wiped": {[]int64{80, 12, 4, 4}, func(a *arena, _ *seat, _ *vfs.MemFS) {
			for i := 1; i < 4; i++ {
				a.seats[i].fs = vfs.NewMem()
				a.start(i)
			}
		}},
		"its largest peer is rolled back": {[]int64{80, 12, 4, 4}, func(a *arena, _ *seat, image *vfs.MemFS) { a.seats[1].fs = image; a.start(1) }},
		"it has lost its stints": {[]int64{90, 4, 3, 3}, func(a *arena, first *seat, _ *vfs.MemFS) {
			check(a.t, errors.Join(first.fs.Remove("signer/stints.0"), first.fs.Remove("signer/stints.1")))
		}},
	} {
		for _, rebooted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", rebooted: ", rebooted), func(t *testing.T) {
				inArena(t, 0, c.powers, func(t *testing.T, a *arena) {
					first, spare := a.seats[0], &seat{fs: vfs.NewMem(), chain: a.seats[0].chain}
					a.start(0, 1, 2, 3)
					must.Get(first.Await(t.Context(), 5))
					image := a.seats[1].fs.CrashClone(vfs.CrashCloneCfg{})
					check(t, errors.Join(signer.Recover(spare.fs, "signer", nil), signer.Void(spare.fs, "signer", 0)))
					if a.moveTo(0, spare); !a.decidesWithin(time.Minute, 25, 0, 1, 2, 3) {
						t.Fatalf("the script has failed: %s", spare.Status().Reason)
					}
					a.stop(0, 1, 2, 3)
					if c.lose(a, first, image); rebooted {
						first.boot = boot{}
					}
					a.moveTo(0, first)
					time.Sleep(4 * witnessPatience)
					if twice := slices.DeleteFunc(a.signedTwice(), func(s signing) bool { return s.validator != 0 }); len(twice) > 0 || first.Newest() > 10 {
						t.Errorf("it has come to height %d alone, and has signed %d times again", first.Newest(), len(twice))
					}
					if reason := first.Status().Reason; !strings.Contains(reason, "'megablock recover-signer --gone ") {
						t.Errorf("it says: %s", reason)
					}
				})
			})
		}
	}
}

func TestAnUpgradeAfterGoingBackToAnEarlierReleaseIsNoReboot(t *testing.T) {
	t.Parallel()
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		s := a.seats[1]
		a.start(0, 1, 2)
		must.Get(s.Await(t.Context(), 3))
		a.stop(1)
		earlier := must.Get(parseReminder(s.memo().Read()))
		earlier.Stint = stint{}
		must.Get(earlier.write(s.memo()))
		if a.start(1); !a.advancesWithin(2 * witnessPatience) {
			t.Error("the chain stands")
		}
	})
}
