package workload

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const minimal = `{"schema":1,"name":"m","seed":1,"rate":10,"validators":4,"accounts":1000,
"network":{"regions":1,"rtt_ms":0},"duration_s":30,
"streams":{"s":{"mix":{"ledger":1},"senders":{"zipf":1},"retry":{"tries":2}}},
"phases":[{"name":"a","seconds":10,"load":{"s":[0,2]},"advisory":true},
{"name":"b","seconds":20,"long":true,"min_heights":9,"load":{"s":1},"faults":[{"action":"kill","at_s":10}]}],
"pass":[{"phases":["a"],"p99_ms":1},{"min_answered":1}]}`

func mustParse(t *testing.T) *Workload {
	t.Helper()
	w, err := Parse([]byte(minimal))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestEveryShippedWorkloadParses(t *testing.T) {
	files, _ := filepath.Glob("../../../../workloads/*.json")
	nested, _ := filepath.Glob("../../../../workloads/*/*.json")
	files = append(files, nested...)
	if len(files) == 0 {
		t.Fatal("no workloads found")
	}
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err == nil {
			_, err = Parse(data)
		}
		if err != nil {
			t.Errorf("%s: %v", file, err)
		}
	}
}

func TestDefaults(t *testing.T) {
	w := mustParse(t)
	s := w.Streams["s"]
	if w.Drain != 30 || s.Depth != 10 || s.Timetable() != (Retry{3000, 2}) || s.Senders.Range != [2]float64{0, 1} {
		t.Errorf("drain %v, stream %+v", w.Drain, s)
	}
	if got := w.Phases[0].Load["s"]; got != (Load{0, 2}) {
		t.Errorf("ramp = %v", got)
	}
}

func TestBadFilesAreRejected(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"zipf":1`, `"zipff":1`, `streams.s.senders: unknown field "zipff"`},
		{`"rate"`, `"Rate"`, `unknown field "Rate"`},
		{`"seed":1,`, ``, `missing field "seed"`},
		{`"seed":1`, `"seed":null`, `is null`},
		{`"zipf":1`, `"range":[0,1,2]`, `want 2 elements`},
		{`"ledger"`, `"ledgers"`, `unknown application`},
		{`"duration_s":30`, `"duration_s":31`, `the phases last 30`},
		{`"s":1}`, `"t":1}`, `unknown stream "t"`},
		{`"at_s":10`, `"loss":0.1`, `takes no loss`},
		{`"at_s":10`, `"delay_ms":1`, `takes no delay_ms`},
		{`"kill"`, `"slow_disk"`, `needs a delay_ms`},
		{`"seed":1`, `"seed":1,"seed":2`, `seed`},
		{`"kill"`, `"slow_cpu"`, `needs a share`},
		{`"at_s":10`, `"share":0.5`, `takes no share`},
		{`"seed":1`, `"seed":1,"client":"fast"`, `client must be`},
		{`"kill"`, `"wrong_clock"`, `needs a skew_s`},
		{`"at_s":10`, `"who":{"from":0}`, `either upto or atleast`},
		{`"at_s":10`, `"who":{"upto":0.5}`, `needs a from`},
		{`"at_s":10`, `"who":{"region":0}`, `needs schema 2`},
		{`"at_s":10`, `"who":{"region":1}`, `no region 1`},
		{`"at_s":10`, `"who":{"scattered":0.3,"from":0}`, `no other field`},
		{`"advisory":true`, `"faults":[{"action":"wipe","at_s":10}]`, `begins after`},
		{`"kill"`, `"diverge"`, `needs an app`},
		{`,"p99_ms":1`, ``, `needs a limit`},
		{`"retry"`, `"reads":{"roots":1},"retry"`, `apply to reads`},
		{`"retry"`, `"bundles":{"share":1,"shapes":[{"weight":1,"legs":["names","names"]}]},"retry"`, `distinct`},
	} {
		_, err := Parse([]byte(strings.Replace(minimal, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s -> %s: got %v, want %q", c.old, c.new, err, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimal))
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = Parse(data) })
}

func TestOverride(t *testing.T) {
	w := mustParse(t)
	if reduced, err := w.Override(Overrides{Validators: new(7)}); reduced || err != nil || w.Validators != 7 {
		t.Fatalf("reduced %v, validators %d, err %v", reduced, w.Validators, err)
	}
	if reduced, err := w.Override(Overrides{Shorten: new(5.0), Only: []string{"b"}}); !reduced || err != nil {
		t.Fatalf("reduced %v, err %v", reduced, err)
	}
	b := w.Phases[0]
	if b.Seconds != 5 || b.MinHeights != 0 || !b.Advisory || *b.Faults[0].At != 2.5 || len(w.Pass) != 1 {
		t.Errorf("phase %+v, pass %+v", b, w.Pass)
	}
}

func TestMembers(t *testing.T) {
	for _, c := range []struct {
		validators int
		zipf       float64
		set        *Set
		want       []int
		whole      bool
	}{
		{4, 0, nil, []int{0, 1, 2, 3}, true},
		{4, 0, &Set{From: new(0.75), UpTo: new(0.01)}, []int{3}, true},
		{4, 0, &Set{From: new(0.0), UpTo: new(0.5)}, []int{0, 1}, true},
		{4, 0, &Set{From: new(0.5), AtLeast: new(0.34)}, []int{2, 3}, true},
		{4, 0, &Set{From: new(0.75), AtLeast: new(0.5)}, []int{3}, false},
		{100, 0, &Set{From: new(0.29), UpTo: new(0.03)}, []int{29, 30, 31}, true},
		{16, 0.5, &Set{From: new(0.0), UpTo: new(0.33)}, []int{0, 1}, true},
		{10, 0, &Set{Region: new(2)}, []int{2, 6}, true},
		{4, 0, &Set{Scattered: new(0.2)}, nil, false},
	} {
		w := &Workload{Validators: c.validators, PowerZipf: c.zipf}
		w.Network.Regions = 4
		if got, whole := w.Members(c.set, "a"); !slices.Equal(got, c.want) || whole != c.whole {
			t.Errorf("%+v: got %v, %v", c, got, whole)
		}
	}
}

func TestAScatteredSetFillsItsShareAndChangesWithThePhase(t *testing.T) {
	w := &Workload{Validators: 100}
	third := &Set{Scattered: new(0.33)}
	first, _ := w.Members(third, "a")
	again, _ := w.Members(third, "a")
	other, _ := w.Members(third, "b")
	if len(first) != 33 || first[32]-first[0] < 50 || !slices.Equal(first, again) || slices.Equal(first, other) {
		t.Errorf("phase a has %v, and then %v; phase b has %v", first, again, other)
	}

	w.PowerZipf = 1
	members, _ := w.Members(third, "a")
	shares := w.shares()
	var taken float64
	for _, i := range members {
		taken += shares[i]
	}
	for i, share := range shares {
		if taken > 0.33 || !slices.Contains(members, i) && taken+share <= 0.33 {
			t.Fatalf("the set has %v of the power, and validator %d has %v", taken, i, share)
		}
	}
}

func TestZipfFollowsItsLawWithinItsRange(t *testing.T) {
	const draws, keys = 400_000, 100
	w := mustParse(t)
	for _, zipf := range []float64{0, 0.5, 0.99, 1, 2} {
		picker, r := w.Picker(Keys{Range: [2]float64{0.2, 0.3}, Zipf: zipf}, "senders"), w.Rand()
		counts := make([]float64, keys)
		for range draws {
			counts[picker.Pick(r, 0)-200]++
		}
		total := 0.0
		for rank := range keys {
			total += math.Pow(float64(rank+1), -zipf)
		}
		for rank := range keys {
			want := draws * math.Pow(float64(rank+1), -zipf) / total
			if got := counts[shuffle(rank, keys, picker.key)]; math.Abs(got-want) > 5*math.Sqrt(want) {
				t.Errorf("zipf %v, rank %d: %v draws, want %.0f", zipf, rank, got, want)
			}
		}
	}
}

func TestHotKeysMove(t *testing.T) {
	w := mustParse(t)
	picker := w.Picker(Keys{Range: [2]float64{0, 1}, Hot: &Hot{Count: 3, Share: 1, MoveEvery: 10}}, "targets")
	hot := func(at time.Duration) (keys []int) {
		r := w.Rand()
		for range 200 {
			keys = append(keys, picker.Pick(r, at))
		}
		slices.Sort(keys)
		return slices.Compact(keys)
	}
	first, same, later := hot(0), hot(9*time.Second), hot(10*time.Second)
	if len(first) != 3 || !slices.Equal(first, same) || slices.Equal(first, later) {
		t.Errorf("hot keys %v, then %v, then %v", first, same, later)
	}
}
