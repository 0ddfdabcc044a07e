package report_test

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/rules/report"
)

var input = format.Hash{1}

func newTally(powers ...int64) *report.Tally {
	g := new(genesis.Genesis)
	for _, power := range powers {
		g.Validators = append(g.Validators, genesis.Validator{Power: power})
	}
	return report.NewTally(g.Roster())
}

func result(root byte) report.Result { return report.Result{Root: format.Hash{root}} }

func says(input format.Hash, root byte) report.Standing {
	return report.Standing{Reports: []report.Report{{Input: input, Result: result(root)}}}
}

func TestAgreementCountsPowerOnce(t *testing.T) {
	tally := newTally(1, 1, 1, 3)
	for _, validator := range []int{0, 1, 2, 2, 2} {
		tally.Add(validator, says(input, 7))
	}
	if _, ok := tally.Agreed(input); ok {
		t.Fatal("three heads of four with half the power agree")
	}
	if !tally.Add(3, says(input, 7)) {
		t.Error("the report that made the quorum is not announced")
	}
	if got, ok := tally.Agreed(input); !ok || got != result(7) {
		t.Errorf("agreed %v, %t", got, ok)
	}
}

func TestExactlyTwoThirdsIsNoQuorum(t *testing.T) {
	tally := newTally(1, 1, 1)
	tally.Add(0, says(input, 7))
	tally.Add(1, says(input, 7))
	if _, ok := tally.Agreed(input); ok {
		t.Error("two of three agree")
	}
	if tally.Add(2, says(input, 8)); len(tally.Disputed()) != 1 {
		t.Error("a third that differs is no dispute")
	}
}

func TestDisputeEndsWhenTheMendedRestart(t *testing.T) {
	tally := newTally(1, 1, 1, 1)
	for validator, root := range []byte{7, 7, 8} {
		tally.Add(validator, says(input, root))
	}
	if len(tally.Disputed()) > 0 {
		t.Fatal("disputed while the last validator can still make a quorum")
	}
	tally.Add(3, report.Standing{Dissenting: true})
	if !slices.Equal(tally.Disputed(), []format.Hash{input}) {
		t.Fatal("not disputed although the last validator dissents")
	}
	if got := tally.Opponents(input, result(8)); !slices.Equal(got, []int{0, 1}) {
		t.Errorf("opponents %v", got)
	}
	if tally.Add(2, report.Standing{Epoch: 1}); len(tally.Disputed()) > 0 {
		t.Error("still disputed after the wrong report was withdrawn")
	}
}

func TestLiarsUnderAThirdDecideNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const liars = 2
		tally, honest := newTally(2, 1, 3, 2, 1, 1), map[int]bool{}
		for range rapid.IntRange(1, 300).Draw(t, "messages") {
			validator, standing := rapid.IntRange(0, 5).Draw(t, "validator"), says(input, 7)
			if validator < liars {
				standing = says(format.Hash{rapid.Byte().Draw(t, "input")}, rapid.ByteRange(8, 9).Draw(t, "root"))
				standing.Epoch, standing.Dissenting = rapid.Uint64Range(0, 1).Draw(t, "epoch"), rapid.Bool().Draw(t, "dissenting")
			} else {
				honest[validator] = true
			}
			tally.Add(validator, standing)
			got, ok := tally.Agreed(input)
			if ok != (len(honest) == 4) || ok && got != result(7) || len(tally.Disputed()) > 0 {
				t.Fatalf("agreed %v, %t; disputed %v", got, ok, tally.Disputed())
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(report.Encode([]report.Standing{says(input, 7), {Part: 3, Epoch: 1 << 60, Dissenting: true, Late: true, Missed: 9}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		standings, err := report.Parse(b)
		if err != nil {
			return
		}
		if !bytes.Equal(report.Encode(standings), b) {
			t.Fatalf("accepted %x, which is not canonical", b)
		}
		tally := newTally(1, 1)
		for i, standing := range standings {
			tally.Add(i%2, standing)
		}
		tally.Disputed()
	})
}

func TestANewRosterReweighsReportsAndForgetsThoseOfOldKeys(t *testing.T) {
	roster := genesis.Roster{{Power: 1, NodeKey: format.Address{1}}, {Power: 1, NodeKey: format.Address{2}}, {Power: 1, NodeKey: format.Address{3}}, {}}
	tally := report.NewTally(roster)
	want := func(agreed bool, when string) {
		t.Helper()
		if got, ok := tally.Agreed(input); ok != agreed || ok && got != result(7) {
			t.Errorf("%s: agreed %v, %t", when, got, ok)
		}
	}
	reweigh := func(slot int, v genesis.Validator) {
		roster = slices.Clone(roster)
		roster[slot] = v
		tally.Reweigh(roster)
	}
	reweigh(3, genesis.Validator{NodeKey: format.Address{4}})
	tally.Add(3, says(input, 7))
	tally.Add(2, says(input, 8))
	tally.Add(0, says(input, 7))
	want(false, "a newcomer has no power")
	reweigh(3, genesis.Validator{Power: 4, NodeKey: format.Address{4}})
	want(true, "the newcomer has power")
	reweigh(0, genesis.Validator{Power: 1, NodeKey: format.Address{5}})
	want(false, "a key has been replaced")
	tally.Add(0, says(input, 7))
	want(true, "its successor has reported")
}
