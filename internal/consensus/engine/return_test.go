package engine

import (
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh/blame"
)

func TestASignerThatHangsDoesNotPassForVoting(t *testing.T) {
	onRig(t, []int64{1, 1, 1, 1}, func(t *testing.T, r *rig) {
		r.strike(fault{signing: 2 * hangsAfter}, 1)
		if time.Sleep(hangsAfter + time.Second); !strings.Contains(r.seats[1].Status().Reason, "hung") {
			t.Errorf("it says %q", r.seats[1].Status().Reason)
		}
	})
}

// silentWitnesses seats three validators that answer every greeting, and have seen nothing.
func (a *arena) silentWitnesses() (victim int) {
	a.start(0)
	victim = a.seats[0].proposers.of(wire.Turn{Height: 1})
	a.stop(0)
	for _, other := range without([]int{0, 1, 2, 3}, victim) {
		a.traitor(other)
	}
	return victim
}

// signsInRoundZero runs a validator for a minute at most.
func (a *arena) signsInRoundZero(validator int) bool {
	a.start(validator)
	defer a.stop(validator)
	return a.within(time.Minute, func() bool {
		last := a.seats[validator].voter.signer.Record().Last()
		return last.Height == 1 && last.Round == 0
	})
}

func TestARolledBackKeyDoesNotSignAgainWhatNoWitnessShows(t *testing.T) {
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		victim := a.silentWitnesses()
		image := a.seats[victim].fs.CrashClone(vfs.CrashCloneCfg{})
		if !a.signsInRoundZero(victim) {
			t.Fatal("the script has failed")
		}
		if a.seats[victim].fs = image; a.signsInRoundZero(victim) {
			t.Error("it has signed there again")
		}
	})
}

func TestALaunchGoesOnAfterAThirdHaveMovedTheirRecordsAside(t *testing.T) {
	bug := knownbug.Expect(t, "keys that have run another chain pass for lost ones, and the launch waits for recover-signer")
	inArena(t, 0, []int64{1, 1, 1, 1}, func(_ *testing.T, a *arena) {
		a.seats[2].fs, a.seats[3].fs = vfs.NewMem(), vfs.NewMem()
		if a.start(0, 1, 2, 3); !a.advancesWithin(2 * witnessPatience) {
			bug.Errorf("%s", a.seats[3].Status().Reason)
		}
	})
}

func TestAnEquivocatorCannotHaveItsFirstStatementForgotten(t *testing.T) {
	bug := knownbug.Expect(t, "other statements push the first half of a conflict out")
	e := must.Get(openEvidence(vfs.NewMem(), "evidence", newRoster(testGenesis(1, 1)).rosters, nil, nil, nil))
	first := signer.Statement{Position: signer.Position{Height: 1, Step: signer.Prevote}, Block: signer.Block{Parts: 1}}
	e.hear(1, first)
	for round := range maxHeard {
		e.hear(1, signer.Statement{Position: signer.Position{Height: 1, Round: 1 + round}})
	}
	if e.hear(1, signer.Statement{Position: first.Position}) != first {
		bug.Errorf("the conflict goes unnoticed")
	}
}

func TestADamagedProofOfEquivocationShowsNoOtherHeight(t *testing.T) {
	r, disk := newRoster(testGenesis(1, 1)), vfs.NewMem()
	path := must.Get(openEvidence(disk, "evidence", r.rosters, nil, nil, nil)).path(1)
	vote := func(block signer.Block) Signed {
		return r.proof(resign(r, 1, signer.Statement{Position: signer.Position{Height: 5, Step: signer.Prevote}, Block: block, Time: 1}))
	}
	damaged := Equivocation{Validator: 1, Height: 7, Step: "prevote", Proof: [2]Signed{vote(signer.Block{}), vote(signer.Block{Parts: 1})}}
	check(t, durable.ReplaceFile(disk, path, must.Get(json.Marshal(damaged))))
	if caught := must.Get(openEvidence(disk, "evidence", r.rosters, nil, nil, nil)).list(); len(caught) != 1 || caught[0].Height != 5 {
		t.Errorf("it shows %d offences, and not the one at height 5", len(caught))
	}
}

func TestAnEquivocationOutlastsTheLossOfItsProof(t *testing.T) {
	r, disk := newRoster(testGenesis(1, 1)), vfs.NewMem()
	open := func() *evidence {
		log := slog.New(slog.DiscardHandler)
		return must.Get(openEvidence(disk, "evidence", r.rosters, blame.New(r.genesis, log, nil), log, newMetrics(nil, nil)))
	}
	check(t, durable.ReplaceFile(disk, open().path(1), []byte("{\x00")))
	e := open()
	if caught := e.list(); len(caught) != 1 || caught[0].Validator != 1 {
		t.Fatalf("it shows %v", caught)
	}
	e.report(1, signer.Position{Height: 5}, [2]Signed{})
	if caught := e.list(); len(caught) != 1 || caught[0].Height != 5 {
		t.Errorf("after another offence it shows %v", caught)
	}
}
