package engine

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

var (
	surveySize     = flag.Int("pace-validators", 0, "how many validators TestSurveyOfThePace has; with none it is skipped")
	surveySeed     = flag.Uint64("pace-seed", 1, "draws its hosts")
	surveyGaps     = flag.Bool("pace-gaps", false, "has it list the slow heights")
	surveyInterval = flag.Duration("pace-interval", shortInterval, "its block interval")
)

// A host takes a machine's cores away for a share of the time, in stalls whose lengths are lognormal. A nil one takes nothing.
type host struct {
	share  float64
	median time.Duration // of its stalls

	mu    sync.Mutex
	dice  *rand.Rand
	edges []time.Time // the starts and ends of its stalls, in turn
}

// after returns when some work is done that is begun at a moment.
func (h *host) after(at time.Time, work time.Duration) time.Time {
	if h == nil {
		return at.Add(work)
	}
	const sigma = 1.0
	median := float64(h.median)
	h.mu.Lock()
	defer h.mu.Unlock()
	for {
		for !h.edges[len(h.edges)-2].After(at) {
			running := h.dice.ExpFloat64() * median * math.Exp(sigma*sigma/2) * (1 - h.share) / h.share
			start := h.edges[len(h.edges)-1].Add(time.Duration(running)).Truncate(time.Millisecond).Add(time.Millisecond)
			h.edges = append(h.edges, start, start.Add(time.Duration(median*math.Exp(sigma*h.dice.NormFloat64()))+time.Millisecond).Truncate(time.Millisecond))
		}
		next, _ := slices.BinarySearchFunc(h.edges, at.Add(1), time.Time.Compare)
		if left := h.edges[next].Sub(at); next%2 == 0 {
			if work <= left {
				return at.Add(work)
			}
			work -= left
		}
		at = h.edges[next]
	}
}

func (h *host) work(d time.Duration) { time.Sleep(time.Until(h.after(time.Now(), d))) }

// crowd puts a third of a rig's machines on hosts that take 15 to 60% of their time, and has the others lose 4%.
// That gives about the steps of journal/runs/heights-in-flight-on-100-machines.md.
func (r *rig) crowd(dice *rand.Rand) {
	for rank, i := range dice.Perm(len(r.players)) {
		h := &host{share: 0.04, median: 5 * time.Millisecond, dice: rand.New(rand.NewPCG(dice.Uint64(), 0)), edges: []time.Time{time.Now(), time.Now()}}
		if rank < len(r.players)/3 {
			h.share, h.median = 0.15+0.45*math.Pow(dice.Float64(), 2), 15*time.Millisecond
		}
		r.hosts[i].Store(h)
	}
}

// survey returns how some time goes for receipts, as far as consensus has a part in that.
func (r *rig) survey(length time.Duration) string {
	from := time.Now()
	heights := r.watch(length + 2*time.Second)
	waits, rounds := latencies(heights, from, from.Add(length)), 0
	var flights []time.Duration
	for _, h := range heights {
		flights, rounds = append(flights, h.decided.Sub(h.began)), rounds+h.round
	}
	for i := 1; i < len(heights); i++ {
		if h, below := heights[i], heights[i-1]; *surveyGaps && (h.decided.Sub(below.began) > 400*time.Millisecond || h.round > 0) {
			r.t.Logf("height %d, round %d, by %d (%.2f) after %d and %v: cut after %v, decided %v later", h.height, h.round, h.builder, r.hosts[h.builder].Load().share,
				below.builder, h.failed, h.began.Sub(below.began).Round(time.Millisecond), h.decided.Sub(h.began).Round(time.Millisecond))
		}
	}
	slices.Sort(flights)
	return fmt.Sprintf("p50 %d p99 %d height %d flight %d failed %d", waits[len(waits)/2].Milliseconds(), waits[len(waits)*99/100].Milliseconds(),
		time.Since(from).Milliseconds()/int64(len(heights)), flights[len(flights)/2].Milliseconds(), rounds)
}

// This ranks rules for the pace of heights without a cluster: see journal/decisions/pace.md.
func TestSurveyOfThePace(t *testing.T) {
	n := *surveySize
	if n == 0 {
		t.Skip("it is a measurement, which -pace-validators asks for")
	}
	inRegionsAt(t, *surveyInterval, 4, slices.Repeat([]int64{1}, n), func(t *testing.T, r *rig) {
		dice := rand.New(rand.NewPCG(*surveySeed, 0))
		r.work.Store(int64(25 * time.Millisecond))
		r.crowd(dice)
		r.watch(6 * time.Second)
		t.Log("calm", r.survey(25*time.Second))
		r.strike(fault{paused: true}, dice.Perm(n)[:(n-1)/3]...)
		t.Log("edge", r.survey(2*time.Second))
		t.Log("paused", r.survey(40*time.Second))
	})
}
