package engine

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
)

// dayClients are a plain model of the shipped client. A request goes to a validator of its region, by
// that one's conduct. It is sent again when it is refused or not admitted, or when later ones overtake it.
type dayClients struct {
	day *day

	mu       sync.Mutex
	dice     *rand.Rand
	doubt    []float64   // by validator
	lost     []time.Time // by validator: when a survey last found that it had lost a transaction
	hedges   float64     // that may be spent
	all      []*dayRequest
	open     []*dayRequest
	byID     map[format.ID]*dayRequest
	settled  time.Time   // when the latest first attempt that has its receipt was sent
	frontier []time.Time // that, at each tick
}

type dayRequest struct {
	tx                  *format.Tx
	region              int
	entries             []int
	known               []bool // by validator: it has the receipt
	first, last, answer time.Time
	again               time.Time // when to try another, if it has not been admitted
}

const clientTick, surveyPeriod = 5 * time.Millisecond, 250 * time.Millisecond

// survey asks everyone about one transaction of each validator. It is lost unless half of them hold it.
func (c *dayClients) survey(now time.Time) {
	asked := make([]bool, len(c.doubt))
	for _, r := range slices.Backward(c.open) {
		entry := r.entries[len(r.entries)-1]
		if asked[entry] || now.Sub(r.last) < surveyPeriod || !r.again.IsZero() || r.known != nil {
			continue
		}
		holders := 0
		for _, node := range c.day.nodes {
			if node.lanes.MayBeOnItsWay(r.tx.ID) || node.down.Load() != nil {
				holders++
			}
		}
		if asked[entry] = true; 2*holders < len(asked) && !c.day.wasOrdered(r.tx.ID) {
			c.doubt[entry], c.lost[entry] = 8, now
		}
	}
}

func (d *day) wasOrdered(id format.ID) bool {
	_, ordered := d.ordered.Load(id)
	return ordered
}

func (c *dayClients) run(ctx context.Context) {
	observer := c.day.nodes[c.day.observer].engine
	for wait.Sleep(ctx, clientTick) {
		now, expiry := time.Now(), observer.Newest()+c.day.genesis.Window/2
		c.mu.Lock()
		for i := range c.doubt {
			c.doubt[i] = max(c.doubt[i]-clientTick.Seconds()/4, 0)
		}
		c.frontier = append(c.frontier, c.settled)
		overtaken := c.frontier[max(len(c.frontier)-1-int(125*time.Millisecond/clientTick), 0)].Add(-100 * time.Millisecond)
		c.open = slices.DeleteFunc(c.open, func(r *dayRequest) bool { return !r.answer.IsZero() })
		if len(c.frontier)%int(surveyPeriod/clientTick) == 0 {
			c.survey(now)
		}
		for _, r := range c.open {
			entry := r.entries[len(r.entries)-1]
			due := r.last.Before(overtaken) || r.last.Before(c.lost[entry]) || !r.again.IsZero() && now.After(r.again)
			if c.day.plan.patient && r.again.IsZero() {
				continue
			}
			if due && len(r.entries) < 8 && c.hedges >= 1 || now.Sub(r.last) > 3*time.Second && (due || !r.again.IsZero()) {
				c.hedges = max(c.hedges-1, 0)
				c.doubt[entry] = min(c.doubt[entry]+2, 8)
				c.attempt(ctx, r, now)
			}
		}
		for range dayRate / int(time.Second/clientTick) {
			r := &dayRequest{tx: costedTx(c.day.hash, len(c.all)+1, expiry), region: len(c.all) % 4, first: now}
			c.hedges = min(c.hedges+0.3, dayRate)
			c.all, c.open, c.byID[r.tx.ID] = append(c.all, r), append(c.open, r), r
			c.attempt(ctx, r, now)
		}
		c.mu.Unlock()
	}
}

func (c *dayClients) attempt(ctx context.Context, r *dayRequest, now time.Time) {
	entry, total := r.region, 0.0
	for i := r.region; i < len(c.doubt); i += 4 {
		if down := c.day.outlets[i].down.Load(); i != c.day.lame() && !slices.Contains(r.entries, i) && (down == nil || now.Sub(*down) < 250*time.Millisecond) {
			weight := math.Exp2(-c.doubt[i])
			if total += weight; c.dice.Float64()*total < weight {
				entry = i
			}
		}
	}
	r.entries, r.last, r.again = append(r.entries, entry), now, now.Add(250*time.Millisecond)
	if node, attempts := c.day.nodes[entry], len(r.entries); r.known != nil && r.known[entry] && node.down.Load() == nil {
		r.answer = now
	} else if node.down.Load() == nil {
		go func() {
			verdicts, leave := node.lanes.Enter("", [][]byte{r.tx.Bytes})
			refusal := verdicts[0]
			if refusal == nil {
				refusal = node.lanes.Submit(ctx, []*format.Tx{r.tx})[0]
			}
			leave()
			c.mu.Lock()
			defer c.mu.Unlock()
			if len(r.entries) == attempts {
				if r.again = (time.Time{}); refusal != nil {
					r.again = time.Now().Add(30 * time.Millisecond << min(attempts, 6))
				}
			}
		}()
	}
}

func (c *dayClients) settle(validator int, results format.Results) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, segment := range results {
		for _, result := range segment.List {
			r := c.byID[result.ID]
			if r == nil {
				c.day.t.Errorf("validator %d settles %v, which no client has signed", validator, result.ID)
				continue
			} else if r.known == nil {
				r.known = make([]bool, len(c.doubt))
			}
			if r.known[validator] = true; r.answer.IsZero() && slices.Contains(r.entries, validator) {
				r.answer, c.settled = time.Now(), later(c.settled, r.first)
				if time.Since(c.lost[validator]) > 4*time.Second {
					c.doubt[validator] *= 0.75
				}
			}
		}
	}
}

// owes reports whether the p99 of what was sent before a moment is still open.
func (c *dayClients) owes(before time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.open) > len(c.all)/1000 && c.open[len(c.all)/1000].first.Before(before)
}

func (c *dayClients) figures(from, to time.Time) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	var all, honest []time.Duration
	attempts, open := 0, 0
	for _, r := range c.all {
		if r.first.Before(from) || !r.first.Before(to) {
			continue
		}
		took := r.answer.Sub(r.first)
		if r.answer.IsZero() {
			took, open = time.Since(r.first), open+1
		}
		if all, attempts = append(all, took), attempts+len(r.entries); !c.day.faulty[r.entries[0]].Load() {
			honest = append(honest, took)
		}
	}
	c.day.p99 = percentile(all, 99)
	if c.day.plan.trace {
		c.traceTail(from, to)
	}
	return fmt.Sprintf("p50 %d p99 %d (honest entry %d), %.2f attempts, %d unanswered",
		percentile(all, 50).Milliseconds(), c.day.p99.Milliseconds(), percentile(honest, 99).Milliseconds(), float64(attempts)/float64(len(all)), open)
}

// traceTail logs when the slowest hundredth of the requests were answered, and where they had entered.
func (c *dayClients) traceTail(from, to time.Time) {
	when, where := map[int64]int{}, map[string]int{}
	for _, r := range c.all {
		if !r.first.Before(from) && r.first.Before(to) && r.answer.Sub(r.first) >= c.day.p99 {
			when[r.answer.Sub(c.day.attack).Truncate(100*time.Millisecond).Milliseconds()]++
			where[fmt.Sprintf("%d/%.0f%%", r.entries[0], 100*c.day.outlets[r.entries[0]].steal)]++
		}
	}
	c.day.t.Logf("the tail, by ms: %v; by entry: %v", when, where)
}
