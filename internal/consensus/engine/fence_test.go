package engine

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

func TestAFailBackIsNoticedAlthoughOnlyALiarHasMetBothMachines(t *testing.T) {
	t.Parallel()
	for _, f := range []failBack{{}, {unused: true}, {emptied: true}, {gone: true}} {
		if f.unreached, f.format = true, genesis.Format4; f.signsAgain(t) {
			t.Errorf("%+v: it has signed there again", f)
		}
	}
	if !(failBack{unreached: true, gone: true, unrecorded: true}).signsAgain(t) {
		t.Error("the script has failed: it needs no fence")
	}
}

func TestAFailBackBesideALiarIsNoticedUnderEveryFormat(t *testing.T) {
	t.Parallel()
	for number := range uint64(genesis.Format4) {
		if (failBack{unreached: true, format: number + 1}).signsAgain(t) {
			t.Errorf("under format %d it has signed there again", number+1)
		}
	}
}

// A machine that the key left under that release finds this fence when it comes back.
func TestTheMemoOfAnEarlierReleaseGetsItsKeyAFence(t *testing.T) {
	t.Parallel()
	const upgraded, absent = 1, 3
	inFencedArena(t, upgraded, func(t *testing.T, a *arena, s *seat) {
		a.stop(upgraded, absent)
		content := s.memo().Read()
		earlier := content[:len(content)-binary.Size(fencing{})]
		check(t, s.memo().Write(earlier))
		if a.start(upgraded); !a.decidesWithin(witnessPatience, s.Newest()+6, upgraded) || !s.newestFences().Of(upgraded).WasOwed() || s.voter.owed.Load() > 0 {
			t.Fatalf("it says %q, and the chain has the fences %v", s.Status().Reason, s.newestFences())
		}

		a.stop(upgraded)
		left := must.Get(parseReminder(s.memo().Read()))
		left.Stint = stint{left.Stint.Number + 1, math.MaxUint64} // so that no peer's word voids it
		must.Get(left.write(s.memo()))
		check(t, s.memo().Write(s.memo().Read()[:len(earlier)]))
		if a.start(upgraded); a.advancesWithin(time.Minute) {
			t.Error("a machine with another stint has taken that fence for its own")
		}
	})
}

// The first machine and its honest peer see just what they would if the spare had never run.
func TestAFailBackIsNoticedByAValidatorThatWasNamedAsGone(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a spare that is recovered without a validator leaves no trace there until the chain has its fence")
	if (failBack{unreached: true, format: genesis.Format4, gone: true, unrecorded: true}).signsAgain(t) {
		bug.Errorf("it has signed there again")
	}
}

// inFencedArena has four validators decide some heights under format 4, and hands a test one of them.
func inFencedArena(t *testing.T, validator int, test func(*testing.T, *arena, *seat)) {
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.useFormat(genesis.Format4)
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
		if a.reboot(returning); !a.within(time.Minute, s.voter.secured.Load) || s.newestFences().Of(returning).Height == 0 {
			t.Fatalf("the script has failed: %s", s.Status().Reason)
		}
		a.stop(returning, silent)
		s.chain.unready.Store(false)
		if a.start(returning); !a.advancesWithin(witnessPatience) {
			t.Error(s.Status().Reason)
		}
	})
}

// It carries a request that nobody has made.
func TestALiarCannotVoidAMemoWithAFence(t *testing.T) {
	t.Parallel()
	const restarted, liar = 1, 3
	inFencedArena(t, restarted, func(t *testing.T, a *arena, s *seat) {
		a.stop(restarted)
		a.seats[liar].voter.requests.add(restarted, fenceRequest{above: 1, through: math.MaxInt64})
		must.Get(a.seats[0].Await(t.Context(), 20))
		a.stop(liar)
		a.traitor(liar)
		if a.start(restarted); !a.advancesWithin(witnessPatience) || s.newestFences() != nil {
			t.Errorf("it says %q, and the chain has the fences %v", s.Status().Reason, s.newestFences())
		}
	})
}

func TestAProposerCannotChooseTheFences(t *testing.T) {
	t.Parallel()
	const wiped, voter = 1, 0
	inFencedArena(t, wiped, func(t *testing.T, a *arena, s *seat) {
		a.stop(wiped)
		s.fs = vfs.NewMem()
		a.start(wiped)
		a.awaitSecured(s)
		a.stop(0, 1, 2, 3)
		e := a.seats[voter].Engine
		tip, turn := e.store.tip(), wire.Turn{Height: e.store.height() + 1}
		proposer, held := e.proposers.of(turn), tip.Fences
		for name, fences := range map[string]certificate.Fences{
			"": held, "none": nil, "another": held.With(certificate.Fence{Validator: 2, Height: turn.Height}),
			"a later one": held.With(certificate.Fence{Validator: wiped, Height: turn.Height}),
		} {
			m := &format.Manifest{Height: turn.Height, Draw: e.roster().order.Draw(tip.Manifest, certificatetest.Key(proposer))}
			m.Root = m.CombinedRoot()
			below, commit, _ := e.parentOf(tip)
			m.Time = below.time.UnixMilli()
			made := e.makeBlock(below, m.Encode(), commit, e.roster().addressOf(proposer))
			made.AppHash = fences.AppHash(below.manifest.Root[:])
			block := must.Get(hold(made))
			judge := &session{Engine: e, sound: map[*heldBlock]format.Height{}}
			_, err := judge.check(below, turn, Round{Height: turn.Height, Time: m.Time, Proposer: mesh.Peer(proposer)}, block)
			if (err == nil) != (name == "") {
				t.Errorf("%q: %v", name, err)
			}
		}
	})
}

// The liar's slot comes just before that of the wiped validator, and it asks for a fence at every height.
func TestALiarsRequestsKeepNoKeyFromItsFence(t *testing.T) {
	t.Parallel()
	const liar, wiped = 0, 1
	inFencedArena(t, wiped, func(t *testing.T, a *arena, s *seat) {
		a.stop(wiped)
		s.fs = vfs.NewMem()
		a.start(wiped)
		if !a.within(3*time.Second, func() bool {
			request := wire.FenceRequest{Above: a.seats[liar].Newest() + 1}
			a.seats[liar].voter.hearRequest(liar, request.Append(nil))
			a.seats[liar].plug.Send(2, wire.FenceTopic, request.Append(nil))
			return s.Status().Voting
		}) || s.newestFences().Of(liar).Height == 0 {
			t.Errorf("it says %q, and the chain has the fences %v", s.Status().Reason, s.newestFences())
		}
	})
}

func TestAnOperatorRecoversAKeyWhoseFenceAHaltKeepsBack(t *testing.T) {
	t.Parallel()
	const wiped, crashing = 1, 3
	inFencedArena(t, wiped, func(t *testing.T, a *arena, s *seat) {
		a.stop(wiped)
		s.fs = vfs.NewMem()
		a.start(wiped)
		if !a.within(time.Minute, func() bool { return s.voter.lastStep.Load().Wanted > 0 }) {
			t.Fatalf("the script has failed: %s", s.Status().Reason)
		}
		if a.stop(crashing); a.advancesWithin(time.Minute) || !strings.Contains(s.Status().Reason, "recover-signer") {
			t.Fatalf("it votes without its fence, or says %q", s.Status().Reason)
		}
		a.stop(wiped)
		check(t, signer.Recover(s.fs, "signer", []int{crashing}))
		if a.start(wiped); !a.within(time.Minute, func() bool { return s.newestFences().Of(wiped).WasOwed() }) || len(a.twice) > 0 {
			t.Errorf("it says %q, or has signed %d times again", s.Status().Reason, len(a.twice))
		}
	})
}

func TestEveryKeyGetsItsFenceAfterABlackout(t *testing.T) {
	t.Parallel()
	all := []int{0, 1, 2, 3, 4, 5, 6}
	inArena(t, 0, slices.Repeat([]int64{1}, len(all)), func(t *testing.T, a *arena) {
		a.useFormat(genesis.Format4)
		a.start(all...)
		must.Get(a.seats[0].Await(t.Context(), 5))
		a.reboot(all...)
		if !a.decidesWithin(3*time.Second, 20, all...) || len(a.seats[0].newestFences()) != len(all) {
			t.Fatalf("at height %d the chain has the fences %v", a.seats[0].Newest(), a.seats[0].newestFences())
		}
		a.stop(all...)
		if a.start(all[:5]...); !a.advancesWithin(2 * time.Second) {
			t.Errorf("a restart counts as a reboot: %s", a.seats[0].Status().Reason)
		}
	})
}

// sitsOutThrough returns the height through which a key has found that it may have signed, or zero while nothing bounds that.
// Its record shows such a height only once the fence has come, which a halted chain keeps back.
func (v *voter) sitsOutThrough() format.Height {
	return max(v.signer.Record().Abstain, max(v.lastStep.Load().Wanted, 1)-1)
}
