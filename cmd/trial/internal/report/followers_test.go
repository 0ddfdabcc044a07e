package report

import (
	"testing"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
)

// The chain gains a height at every tick. One follower is ever two behind, which is just a second.
// The other stands still from tick 2 to tick 10, so it is behind from tick 5.
func TestAFollowerIsBehindAfterASecondUnlessAFaultExcusesIt(t *testing.T) {
	const end = 21 * record.SamplePeriod
	followers := make([]record.Validator, 2)
	r := &run{Workload: &workload.Workload{Followers: 2}, rec: &record.Record{Followers: followers}, planned: []time.Duration{0, end}, spans: []span{{0, end}}}
	for tick := range 21 {
		tip := format.Height(10 + tick)
		stalled := tip
		if tick <= 10 {
			stalled = min(tip, 12)
		}
		r.newest = append(r.newest, tip)
		for i, height := range []format.Height{tip - 2, stalled} {
			followers[i].Samples = append(followers[i].Samples, record.Sample{Tick: tick, Height: height, Serving: true, Prompt: true})
		}
	}
	if f := r.followers(0, 0); f.Abreast != 34.0/40 || f.LongestBehind != 3 || f.LagP99 != 8 {
		t.Errorf("got %+v", f)
	}
	followers[1].Strikes = []record.Strike{{Victim: true, Due: time.Second, Ended: 5 * time.Second}}
	if f := r.followers(0, 0); f.Abreast != 1 || f.LongestBehind != 0 {
		t.Errorf("under a fault, got %+v", f)
	}
}
