package report

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/internal/base/steps"
)

func TestStepsCountFromTheLastProposalsBuildAndLeaveOutVictims(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	at := func(ms int) int64 { return start.Add(15*second + time.Duration(ms)*time.Millisecond).UnixMicro() }
	r := scenario{
		phase: `,"faults":[{"action":"pause","who":{"from":0.75,"upto":0.25}}]`,
		change: func(rec *record.Record) {
			rec.Run.Start = start
			for i, times := range [][steps.Count]int64{
				{steps.Building: at(-900), steps.Proposed: at(-800), steps.Prevoted: at(60), steps.Applied: at(150)}, // Its round failed.
				{steps.Building: at(0), steps.Proposed: at(20), steps.Prevoted: at(30), steps.Applied: at(140)},
				{steps.Applied: at(400)},
				{steps.Applied: at(9000)},
			} {
				rec.Validators[i].Steps = []steps.Times{{Height: 15, At: times}}
			}
			rec.Validators[3].Strikes = []record.Strike{{Phase: 1, Victim: true, Due: 10 * second, Began: 10 * second, Ended: 30 * second, Count: 1}}
		},
	}.judge(t)

	if len(r.Phases[0].Steps) > 0 {
		t.Errorf("a phase without a proposal has the steps %v", r.Phases[0].Steps)
	}
	for _, want := range []Step{{"prevoted", Number(2.0 / 3), 30, 60, 60, 60}, {"applied", 1, 150, 150, 400, 400}} {
		if !slices.Contains(r.Phases[1].Steps, want) {
			t.Errorf("the steps %#v lack %#v", r.Phases[1].Steps, want)
		}
	}
	if got, want := r.Phases[1].Stragglers, []Straggler{{"validator 2", 1}}; !slices.Equal(got, want) {
		t.Errorf("the stragglers are %v, want %v", got, want)
	}
}
