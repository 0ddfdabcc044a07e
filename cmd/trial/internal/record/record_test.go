package record

import (
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

func TestQuantilesNeverFlatterAndAreExactAtRoundLimits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		micros := rapid.SliceOfN(rapid.Int64Range(1, 60e6), 1, 300).Draw(t, "latencies")
		var halves [2]Histogram
		for i, m := range micros {
			halves[i%2].Add(time.Duration(m) * time.Microsecond)
		}
		halves[0].Merge(halves[1])
		slices.Sort(micros)
		want := float64(micros[(99*len(micros)+99)/100-1]) / 1000
		got := halves[0].Quantile(0.99, uint64(len(micros)))
		if got < want || got > max(want+1, want*1.02) {
			t.Fatalf("p99 = %v, really %v", got, want)
		}
		for _, limit := range []float64{500, 1000, 2000, 2500, 2800, 8000, 16000} {
			if (got <= limit) != (want <= limit) {
				t.Fatalf("p99 = %v, really %v: on the wrong side of %v", got, want, limit)
			}
		}
	})
}

func TestNoAnswerIsInfiniteLatency(t *testing.T) {
	cell := Cell{Tally: Tally{Sent: 100}}
	for range 99 {
		cell.Answer(0, time.Second)
	}
	if p99, worst := cell.Quantile(0.99), cell.Quantile(1); p99 != 1000 || !math.IsInf(worst, 1) {
		t.Errorf("p99 %v, worst %v", p99, worst)
	}
}

func TestRecordsOfOneRunMerge(t *testing.T) {
	run := Run{File: []byte("{}"), Start: time.Unix(100, 0)}
	cells := Cells{}
	cells.Of(Class{Slot: time.Second}).Answer(time.Second, 2*time.Second)
	save := func(r Record) string {
		path := filepath.Join(t.TempDir(), "record")
		if err := r.Save(path); err != nil {
			t.Fatal(err)
		}
		return path
	}
	want := &Record{Run: run, Clients: []Client{{Cells: cells.List()}}, Validators: []Validator{{Index: 3}}}
	client := save(Record{Run: run, Clients: want.Clients})
	got, err := Load(client, save(Record{Run: run, Validators: want.Validators}))
	if diff := cmp.Diff(want, got); err != nil || diff != "" {
		t.Fatalf("%v\n%s", err, diff)
	}
	run.Start = time.Unix(101, 0)
	if _, err := Load(client, save(Record{Run: run})); err == nil {
		t.Error("merged the records of two runs")
	}
}
