package load

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
)

// A book counts the requests of a few workers. There are several, so that
// workers seldom meet at a lock.
type book struct {
	mu     sync.Mutex
	closed bool
	cells  record.Cells
	phases []page
	lapses []record.Lapse
	recent record.Tally // transactions since the last look at the progress
}

// A page is what a book says of one phase beside its cells.
type page struct {
	sent, late uint64
	setbacks   map[string]uint64
	routes     record.Routes
}

func (b *book) open(phases int) {
	b.cells, b.phases = record.Cells{}, make([]page, phases)
	for i := range b.phases {
		b.phases[i].setbacks = map[string]uint64{}
	}
}

func (b *book) sent(r *request, now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	page := &b.phases[r.worker.phase]
	if page.sent++; now > r.due+late {
		page.late++
	}
	if r.exempt {
		return
	}
	r.cell = b.cells.Of(r.class(r.worker.stream, r.slot))
	if r.cell.Sent++; r.read == "" {
		b.recent.Sent++
	}
}

func (b *book) attempt(r *request, validator int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !r.attempted {
		r.attempted = true
		r.firstTried = validator
	}
	if !b.closed && r.cell != nil {
		r.cell.Attempts++
	}
}

func (b *book) setback(r *request, reason string, refusal bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed || r.cell == nil {
		return
	}
	if r.read != "" {
		reason = "read " + reason
	}
	b.phases[r.worker.phase].setbacks[reason]++
	if refusal && !r.refused {
		r.refused = true
		r.cell.Refused++
	}
}

// An answer is what ended a request. That of a read is empty.
type answer struct {
	outcome  format.Outcome
	proposer int // of the megablock that settled it
}

func (b *book) answered(r *request, a answer, now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed || r.cell == nil {
		return
	}
	r.cell.Answer(r.due, now)
	if r.refused {
		r.cell.Refused--
	}
	if r.read == "" {
		b.recent.Answered++
		b.recent.Latency.Add(now - r.due)
		b.phases[r.worker.phase].routes.Add(r.firstTried, a.proposer, now-r.due)
	}
	if a.outcome.Status == format.Rejected {
		r.cell.Reject(strings.Clone(a.outcome.Code), 1)
	}
	if r.builtToSucceed() {
		if r.cell.Sound++; a.outcome.Status == format.Rejected {
			if a.outcome.Code != format.CodeSuspended { // The checker judges those.
				r.cell.Rejected++
			}
			b.phases[r.worker.phase].setbacks[fmt.Sprintf("rejected by %s: %s", r.legs[int(a.outcome.Leg)%len(r.legs)].App, a.outcome.Code)]++
		}
	}
	r.cell = nil // a late setback must not count against an answered request
}

// lapse notes a failure of the generator. A book keeps only its first.
func (b *book) lapse(at time.Duration, detail string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.lapses) == 0 {
		b.lapses = append(b.lapses, record.Lapse{At: at, Detail: detail})
	}
}

// Progress returns the tally of transactions since it was last called, and how
// many requests are waiting now, at which height.
func (g *Generator) Progress() (recent record.Tally, pending int64, height format.Height) {
	for i := range g.books {
		b := &g.books[i]
		b.mu.Lock()
		recent.Merge(b.recent)
		b.recent = record.Tally{}
		b.mu.Unlock()
	}
	return recent, g.pending.Load(), g.height()
}

// shutBooks ends the counting of answers and setbacks.
func (g *Generator) shutBooks() {
	for i := range g.books {
		b := &g.books[i]
		b.mu.Lock()
		b.closed = true
		b.mu.Unlock()
	}
}

// closeBooks adds up the books, which are shut.
func (g *Generator) closeBooks() record.Client {
	var total book
	total.open(len(g.Workload.Phases))
	for i := range g.books {
		b := &g.books[i]
		total.cells.Merge(b.cells)
		for _, lapse := range b.lapses {
			if !slices.ContainsFunc(total.lapses, func(l record.Lapse) bool { return l.Detail == lapse.Detail }) {
				total.lapses = append(total.lapses, lapse)
			}
		}
		for phase, page := range b.phases {
			total.phases[phase].sent += page.sent
			total.phases[phase].late += page.late
			total.phases[phase].routes.Merge(page.routes)
			for reason, count := range page.setbacks {
				total.phases[phase].setbacks[reason] += count
			}
		}
	}
	result := record.Client{Share: g.Share, Shares: g.Shares, Edges: g.Timeline.Edges(), Cells: total.cells.List(), Probes: g.probes}
	result.NotRun = total.lapses
	for phase, page := range total.phases {
		result.Setbacks = append(result.Setbacks, page.setbacks)
		result.Routes = append(result.Routes, page.routes)
		if float64(page.late) > lateShare*float64(page.sent) {
			detail := fmt.Sprintf("the generator sent %d of %d requests of phase %s over %v late: give it more cores",
				page.late, page.sent, g.Workload.Phases[phase].Name, late)
			result.NotRun = append(result.NotRun, record.Lapse{At: result.Edges[phase], Detail: detail})
		}
	}
	return result
}
