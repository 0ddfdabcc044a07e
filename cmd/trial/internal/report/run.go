package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
)

const (
	// exposureReach is how near to trouble in its application a request is exposed.
	exposureReach = 3 * time.Second
	never         = time.Duration(math.MaxInt64)
)

// A span is a stretch of the run, without its end.
type span struct{ from, to time.Duration }

func (s span) holds(t time.Duration) bool { return s.from <= t && t < s.to }

// A run is the merged records, indexed for questions.
type run struct {
	*workload.Workload
	rec      *record.Record
	streams  []string
	findings record.Findings

	planned      []time.Duration // the edges by the clock
	spans        []span          // the phases, with their edges moved by faults
	advisoryFrom time.Duration
	cells        []record.Cell   // by slot
	newest       []format.Height // by tick
	struck       map[schedule.Entry]span
	stalls       []record.Spike
	exposure     [workload.AppCount][]span // disjoint and in order
}

func newRun(w *workload.Workload, rec *record.Record, remoteApplications bool) *run {
	rec = withApplications(rec)
	r := &run{Workload: w, rec: rec, streams: w.StreamNames(), advisoryFrom: never, struck: map[schedule.Entry]span{}}
	r.findings.Add(rec.Findings)
	for _, c := range rec.Clients {
		r.findings.Add(c.Findings)
		r.cells = append(r.cells, c.Cells...)
		if c.Share == 0 {
			r.planned = c.Edges
		}
	}
	slices.SortFunc(r.cells, bySlot)
	for _, v := range rec.Nodes() {
		r.findings.Add(v.Findings)
		r.stalls = append(r.stalls, v.Spikes...)
	}
	r.callRoll(remoteApplications)
	r.findStrikes()
	r.findNewest()
	if r.whole() {
		r.moveEdges()
		r.findExposure()
	}
	return r
}

func bySlot(a, b record.Cell) int { return cmp.Compare(a.Slot, b.Slot) }

// withApplications returns the records with the costs and findings of remote
// applications added to their validators'.
func withApplications(original *record.Record) *record.Record {
	rec := *original
	rec.Validators, rec.Findings = slices.Clone(rec.Validators), record.Findings{}
	rec.Add(original.Findings)
	for _, a := range rec.Applications {
		rec.Add(a.Findings)
		i := slices.IndexFunc(rec.Validators, func(v record.Validator) bool { return v.Index == a.Index })
		if i < 0 {
			continue
		}
		// Either machine may have missed a tick.
		samples, theirs, memory := slices.Clone(rec.Validators[i].Samples), a.Samples, uint32(0)
		for s := range samples {
			for ; len(theirs) > 0 && theirs[0].Tick <= samples[s].Tick; theirs = theirs[1:] {
				samples[s].AppsMillis, memory = samples[s].AppsMillis+theirs[0].AppsMillis, theirs[0].MemoryMiB
			}
			samples[s].MemoryMiB += memory
		}
		rec.Validators[i].Samples = samples
	}
	return &rec
}

func (r *run) lapse(at time.Duration, format string, args ...any) {
	r.findings.NotRun = append(r.findings.NotRun, record.Lapse{At: at, Detail: fmt.Sprintf(format, args...)})
}

// whole reports whether the run got far enough to have phases.
func (r *run) whole() bool { return len(r.planned) == len(r.Phases)+1 }

// callRoll insists on exactly one record from each part.
func (r *run) callRoll(remoteApplications bool) {
	shares, validators := make([]int, 1), make([]int, r.Nodes()+r.Followers)
	for _, c := range r.rec.Clients {
		if c.Shares != r.rec.Clients[0].Shares {
			r.lapse(-1, "client share %d divided the load by %d, and another by %d", c.Share, c.Shares, r.rec.Clients[0].Shares)
		}
		shares = append(shares, make([]int, max(0, c.Shares-len(shares)))...)
		shares[c.Share]++
	}
	for _, v := range r.rec.Nodes() {
		validators[v.Index]++
	}
	var applications []int
	if remoteApplications {
		applications = make([]int, r.Validators)
		for _, a := range r.rec.Applications {
			applications[a.Index]++
		}
	}
	for _, part := range []struct {
		name   string
		counts []int
	}{{"client shares", shares}, {"validators", validators[:r.Nodes()]}, {"followers", validators[r.Nodes():]}, {"the applications of validators", applications}} {
		var wrong []int
		for i, count := range part.counts {
			if count != 1 {
				wrong = append(wrong, i)
			}
		}
		if len(wrong) > 0 && len(r.rec.NotRun) == 0 {
			r.lapse(-1, "%s %v have no record, or more than one", part.name, wrong)
		}
	}
	if !r.whole() && len(r.findings.NotRun) == 0 {
		r.lapse(-1, "the run ended before its last phase")
	}
}

// findStrikes finds when each fault held on every machine at once.
func (r *run) findStrikes() {
	for _, v := range r.rec.Nodes() {
		for _, s := range v.Strikes {
			entry := schedule.Entry{Phase: s.Phase, Index: s.Index}
			all, known := r.struck[entry]
			if !known {
				all = span{s.Began, s.Ended}
			}
			r.struck[entry] = span{max(all.from, s.Began), min(all.to, s.Ended)}
		}
	}
}

// moveEdges gives a phase the edges of the faults that span it. Its neighbours
// follow, unless they have such faults of their own.
func (r *run) moveEdges() {
	moved := make([]bool, len(r.Phases))
	for p, phase := range r.Phases {
		s := span{r.planned[p], r.planned[p+1]}
		for i, f := range phase.Faults {
			if real, happened := r.struck[schedule.Entry{Phase: p, Index: i}]; happened && f.SpansPhase() {
				if !moved[p] {
					s, moved[p] = real, true
				}
				s = span{max(s.from, real.from), min(s.to, real.to)}
			}
		}
		r.spans = append(r.spans, s)
		if phase.Advisory {
			r.advisoryFrom = min(r.advisoryFrom, r.planned[p])
		}
	}
	for p := range r.spans {
		if !moved[p] && p > 0 {
			r.spans[p].from = r.spans[p-1].to
		}
		if !moved[p] && p+1 < len(r.spans) {
			r.spans[p].to = r.spans[p+1].from
		}
	}
}

// requests returns the cells of the requests that were meant to be sent in a
// phase, after skipping its start. Every request belongs to exactly one phase.
func (r *run) requests(p int, skip time.Duration) []record.Cell { return r.inPhase(r.cells, p, skip) }

// inPhase is [run.requests] among any cells, in the order of their slots.
func (r *run) inPhase(cells []record.Cell, p int, skip time.Duration) []record.Cell {
	from, to := r.spans[p].from+skip, never
	if p == 0 && skip == 0 {
		from = 0
	}
	if p+1 < len(r.spans) {
		to = r.spans[p+1].from
	}
	// Near an edge slots are fine, and one goes where its middle is.
	index := func(t time.Duration) int {
		i, _ := slices.BinarySearchFunc(cells, t, func(c record.Cell, t time.Duration) int {
			return cmp.Compare(c.Slot+record.Grain/2, t)
		})
		return i
	}
	return cells[index(min(from, to)):index(to)]
}

func (r *run) findNewest() {
	for _, v := range r.rec.Validators {
		for _, s := range v.Samples {
			for len(r.newest) <= s.Tick {
				r.newest = append(r.newest, 0)
			}
			if r.lying(v, s.At()) {
				continue
			}
			// A late answer may be of a later height, so it speaks for a later tick.
			if tick := s.Tick + 2; s.Prompt {
				r.newest[s.Tick] = max(r.newest[s.Tick], s.Height)
			} else if s.Height > 0 {
				r.newest = append(r.newest, make([]format.Height, max(0, tick+1-len(r.newest)))...)
				r.newest[tick] = max(r.newest[tick], s.Height)
			}
		}
	}
	for tick := 1; tick < len(r.newest); tick++ {
		r.newest[tick] = max(r.newest[tick], r.newest[tick-1])
	}
}

// newestAt returns the newest height at the last tick up to t.
func (r *run) newestAt(t time.Duration) format.Height {
	if len(r.newest) == 0 {
		return 0
	}
	return r.newest[min(max(0, int(t/record.SamplePeriod)), len(r.newest)-1)]
}

func (r *run) faultOf(s record.Strike) workload.Fault { return r.Phases[s.Phase].Faults[s.Index] }

// under reports whether a sample at t may have met one of the validator's faults.
func under(v record.Validator, t time.Duration, which func(record.Strike) bool) bool {
	return slices.ContainsFunc(v.Strikes, func(s record.Strike) bool {
		return s.Victim && t >= s.Due && t <= s.Ended && which(s)
	})
}

func (r *run) lying(v record.Validator, t time.Duration) bool {
	return under(v, t, func(s record.Strike) bool { return r.faultOf(s).Action == workload.Byzantine })
}

func (r *run) findExposure() {
	var trouble [workload.AppCount][]span
	for _, s := range r.stalls {
		trouble[s.App] = append(trouble[s.App], span{s.Began, s.Ended})
	}
	for _, v := range r.rec.Validators {
		for _, s := range v.Strikes {
			if app := r.faultOf(s).App; app != nil {
				trouble[*app] = append(trouble[*app], span{s.Began, s.Ended})
			}
		}
	}
	for app, spans := range trouble {
		slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
		var merged []span
		for _, s := range spans {
			s = span{s.from - exposureReach, s.to + exposureReach}
			if last := len(merged) - 1; last >= 0 && s.from <= merged[last].to {
				merged[last].to = max(merged[last].to, s.to)
			} else {
				merged = append(merged, s)
			}
		}
		r.exposure[app] = merged
	}
}

func (r *run) exposed(c record.Class) bool {
	at := c.Slot + record.Grain/2
	for app := range c.Apps.All() {
		spans := r.exposure[app]
		i, _ := slices.BinarySearchFunc(spans, at, func(s span, t time.Duration) int { return cmp.Compare(s.to, t) })
		if i < len(spans) && spans[i].holds(at) {
			return true
		}
	}
	return false
}

// compareRoots checks that every honest validator, and the verified chain as
// each client saw it, gave the same roots for each height.
func (r *run) compareRoots() {
	const mostReported = 5
	claims := map[format.Height]map[uint64][]string{}
	claim := func(who string, roots []record.Root) {
		for _, root := range roots {
			if claims[root.Height] == nil {
				claims[root.Height] = map[uint64][]string{}
			}
			claims[root.Height][root.Digest] = append(claims[root.Height][root.Digest], who)
		}
	}
	for _, c := range r.rec.Clients {
		claim(record.ClientName(c.Share), c.Roots)
	}
	heard := false
	for _, v := range r.rec.Nodes() {
		claim(r.NodeName(v.Index), v.Roots)
		heard = heard || len(v.Roots) > 0
	}
	if !heard && r.whole() {
		r.lapse(-1, "no validator reported any roots")
	}
	reported := 0
	for _, height := range slices.Sorted(maps.Keys(claims)) {
		if len(claims[height]) == 1 || reported == mostReported {
			continue
		}
		reported++
		camps := slices.SortedFunc(maps.Values(claims[height]), slices.Compare)
		tick, _ := slices.BinarySearch(r.newest, height)
		r.findings.Violations = append(r.findings.Violations, record.Violation{
			Rule: record.RuleAgreement, At: time.Duration(tick) * record.SamplePeriod,
			Detail: fmt.Sprintf("the roots of height %d differ between %v", height, camps),
		})
	}
}
