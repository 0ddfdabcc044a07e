package engine

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/rules/order"
)

// A tillRoll is the history of one node, which notes how long each transaction that it expects has waited for its result.
type tillRoll struct {
	execute.History
	*expected
}

type expected struct {
	mu    sync.Mutex
	sent  map[format.ID]time.Time
	waits []time.Duration
}

func (h tillRoll) Append(block *order.Megablock, record *order.Record, results format.Results) error {
	h.note(results)
	return h.History.Append(block, record, results)
}

func (h tillRoll) AddResults(height format.Height, part format.Part, results format.Results) error {
	h.note(results)
	return h.History.AddResults(height, part, results)
}

func (h *expected) note(results format.Results) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, segment := range results {
		for _, result := range segment.List {
			if sent, ok := h.sent[result.ID]; ok {
				h.waits = append(h.waits, time.Since(sent))
				delete(h.sent, result.ID)
			}
		}
	}
}

// waitsOf submits some transactions to validator 1 every 20 ms of a span, and returns the median and the 99th percentile of their waits.
func (w *town) waitsOf(span time.Duration, txs ...[]format.Leg) (p50, p99 time.Duration) {
	n := w.nodes[1]
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for _, legs := range txs {
			tx := w.sign(n.Height()+400, legs...)
			n.expected.mu.Lock()
			n.expected.sent[tx.ID] = time.Now()
			n.expected.mu.Unlock()
			go n.lanes.Submit(w.t.Context(), []*format.Tx{tx})
		}
	}
	var waits []time.Duration
	if !w.within(20*time.Second, func() bool {
		n.expected.mu.Lock()
		defer n.expected.mu.Unlock()
		waits = slices.Clone(n.expected.waits)
		return len(n.expected.sent) == 0
	}) {
		w.t.Fatal("some transactions have not settled within 20 s")
	}
	n.expected.waits = nil
	return percentile(waits, 50), percentile(waits, 99)
}

// flood submits a transaction to validator 2 at each period.
func (w *town) flood(ctx context.Context, period time.Duration, legs ...format.Leg) {
	for wait.Sleep(ctx, period) {
		go w.nodes[2].lanes.Submit(ctx, []*format.Tx{w.sign(w.nodes[2].Height()+400, legs...)})
	}
}

func TestCostlyBundlesDelayNoOtherApplication(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, c := range map[string]struct {
		delay, period time.Duration
		milliseconds  uint64
	}{
		"that take a fifth of the time":    {wan, 50 * time.Millisecond, 10},
		"that take twice the time":         {wan, 5 * time.Millisecond, 10},
		"smaller, and take twice the time": {wan, time.Millisecond, 2},
		"among validators in one building": {lan, 10 * time.Millisecond, 3},
	} {
		t.Run(name, func(t *testing.T) {
			inTownOver(t, c.delay, genesis.DefaultBlockInterval, 4, func(t *testing.T, w *town) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				w.buildsEarly = true
				for i := range w.nodes {
					w.start(i, nil)
				}
				time.Sleep(3 * time.Second)
				calm50, calm := w.waitsOf(3*time.Second, []format.Leg{work("main", 0)})
				go w.flood(ctx, c.period, work("side", c.milliseconds), work("side", 0))
				time.Sleep(2 * time.Second)
				p50, p99 := w.waitsOf(5*time.Second, []format.Leg{work("main", 0)})
				t.Logf("p50 and p99: %v and %v in calm, %v and %v in the flood; %d bundles wait", calm50, calm, p50, p99, w.nodes[1].Status().Applications[1].Bundles)
				if p99 > calm*6/5 {
					t.Error("the p99 has risen by over a fifth")
				}
			})
		})
	}
}
