package plan

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/mesh"
)

var anySet = rapid.Custom(func(t *rapid.T) heights.Set {
	var set heights.Set
	for range rapid.IntRange(0, 3).Draw(t, "ranges") {
		base := format.Height(rapid.IntRange(0, 60).Draw(t, "base"))
		set = set.Plus(heights.Above(base, base+format.Height(rapid.IntRange(1, 30).Draw(t, "length"))))
	}
	return set
})

// Peer 0 is honest once it has healed. The others list anything, and decline it or fail.
func TestNoPeerKeepsAWantFromItsKeeper(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			p     Planner
			w     Wants
			now   = time.Unix(0, 0)
			peers = []mesh.Peer{0, 1, 2}
			class = rapid.SampledFrom([]Class{Damaged, Results, Blocks}).Draw(t, "class")
			kept  = anySet.Draw(t, "kept")
			heals = now.Add(time.Duration(rapid.IntRange(0, 300).Draw(t, "heals")) * time.Second)
		)
		w.Sets[class] = anySet.Draw(t, "wants")
		p.Hear(0, kept, 1000)
		for end := heals.Add(10 * time.Minute); now.Before(end); now = now.Add(time.Second) {
			if now.Second() == 0 {
				p.Hear(rapid.SampledFrom(peers[1:]).Draw(t, "liar"), anySet.Draw(t, "lie"), 1000)
			}
			if open, _ := p.Open(w, 0); len(w.Sets[class].Within(kept).Minus(open.Sets[class])) > 0 {
				t.Fatalf("of %v only %v is open, and the keeper has %v", w.Sets[class], open.Sets[class], kept)
			}
			job, found := p.Next(now, w, peers, 1)
			if !found {
				continue
			}
			top := heights.Only(job.Last)
			switch isKept := slices.Contains(job.Members, 0) && kept.Has(job.Last); {
			case !w.Sets[class].Has(job.Last) || len(job.Members) == 0:
				t.Fatalf("the job is %+v", job)
			case !isKept:
				p.Done(job, top, []mesh.Peer{1})
			case now.Before(heals):
				p.Done(job, top, []mesh.Peer{0, 1})
			default:
				w.Sets[class] = w.Sets[class].Minus(top)
				p.Done(job, nil, nil)
			}
		}
		if left := w.Sets[class].Within(kept); len(left) > 0 {
			t.Fatalf("%v is still wanted", left)
		}
	})
}

func TestAnAnchoredRangeIsFetchedOnlyFromItsTop(t *testing.T) {
	var p Planner
	w := Wants{Anchored: true}
	w.Sets[Blocks] = heights.Of(heights.Range{Base: 0, Last: 10}, heights.Range{Base: 20, Last: 40})
	p.Hear(0, heights.Above(0, 30), 100)
	if job, _ := p.Next(time.Time{}, w, []mesh.Peer{0}, 4); job.Range != (heights.Range{Base: 6, Last: 10}) {
		t.Errorf("the job is %+v", job)
	}
}

func TestAPeerThatHasNotBeenHeardMayHaveAnything(t *testing.T) {
	var p Planner
	var w Wants
	w.Sets[Blocks] = heights.Above(0, 10)
	for i, step := range []struct {
		do   func()
		want format.Height
	}{
		{func() {}, 10},
		{func() { p.Hear(0, nil, 8) }, 3}, // The node has jumped since it asked.
		{func() { p.Hear(0, nil, 11) }, 0},
		{func() { p.Unheard(0) }, 10},
	} {
		step.do()
		if open, _ := p.Open(w, 0); open.Sets[Blocks].Count() != step.want {
			t.Errorf("after step %d, %v is open", i, open.Sets[Blocks])
		}
	}
}

// The liar alone has the heights of a gap, and serves every other one. The keeper comes late.
func TestALiarLeavesABackfillAStretchForAnHonestKeeper(t *testing.T) {
	const liar, keeper, kept, crowd = 0, 1, 100, 256
	var p Planner
	var w Wants
	w.Sets[Blocks] = heights.Above(10, 10_000)
	p.Hear(liar, heights.Above(kept, 10_000), 20_000)
	p.Hear(keeper, heights.Above(0, kept), 20_000)
	for _, reach := range [][]mesh.Peer{{liar}, {liar, keeper}} {
		for job, found := p.Next(time.Time{}, w, reach, 1); found; job, found = p.Next(time.Time{}, w, reach, 1) {
			if top := heights.Only(job.Last); job.Last > kept && job.Last%2 == 0 {
				p.Done(job, top, nil)
			} else {
				w.Sets[Blocks] = w.Sets[Blocks].Minus(top)
				w.Crowded = len(w.Sets[Blocks]) >= crowd
				p.Done(job, nil, nil)
			}
		}
	}
	if gaps := w.Sets[Blocks]; gaps[0].Base < kept || len(gaps) > crowd+2*startsEach {
		t.Errorf("it has %d gaps, and the lowest is %v", len(gaps), gaps[0])
	}
}
