package catchup

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/order"
)

func TestThrottleKeepsItsRateAndSharesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, cost, seconds = 8 << 20, 1<<20 - requestCost, 100
		throttle := newThrottle(limit)
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var (
			mu      sync.Mutex
			served  [2]int
			callers sync.WaitGroup
		)
		// The second peer calls eight times as often, and hangs up at once.
		for peer, calls := range []int{turnsEach, 8 * turnsEach} {
			for range calls {
				callers.Go(func() {
					for ctx.Err() == nil {
						call, hangUp := context.WithCancel(ctx)
						_ = throttle.do(call, mesh.Peer(peer), func() (int, error) {
							mu.Lock()
							defer mu.Unlock()
							if served[peer]++; peer == 1 {
								hangUp()
							}
							return cost, nil
						})
						hangUp()
					}
				})
			}
		}
		callers.Wait()
		if total := served[0] + served[1]; total > 8*seconds+burstBytes>>20+2*turnsEach || served[0] < total*45/100 {
			t.Errorf("served %v MiB in %d s", served, seconds)
		}
	})
}

func FuzzAnswer(f *testing.F) {
	g, disk := historytest.Genesis(validators, 3, window), vfs.NewMem()
	chain, log := historytest.NewChain(g), must.Get(batchlog.Open("batches", batchlog.Options{FS: disk}))
	store := must.Get(history.Open(history.Config{Genesis: g, Dir: "history", FS: disk, Log: log}))
	f.Cleanup(func() { _, _ = store.Close(), log.Close() })
	for range 3 {
		h := chain.Next(chain.Traffic(20))
		h.Log(f, log)
		h.Write(f, store)
	}
	for k := range kinds {
		f.Add(request{kind: k, height: 2}.encode())
	}
	server := newServer(Config{History: store, Log: log, ServeRate: 1 << 40}, newMetrics(nil, nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if reply, err := server.answer(ctx, 0, message); err == nil {
			must.Get(parsePage(reply))
		}
	})
}

func FuzzParsePage(f *testing.F) {
	f.Add(page{oldest: 300, next: 7, payload: []byte("payload")}.encode())
	f.Add(page{verdict: gone}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if p, err := parsePage(b); err == nil && !bytes.Equal(p.encode(), b) {
			t.Errorf("%x is encoded as %x", b, p.encode())
		}
	})
}

func FuzzParseBatches(f *testing.F) {
	chain := historytest.NewChain(historytest.Genesis(2, 3, window))
	h := chain.Next(chain.Traffic(3))
	f.Add(codec.AppendBytes(nil, h.Batches[0].Bytes), codec.AppendBytes(nil, h.Batches[1].Bytes))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if batches, err := parseBatches([][]byte{first, second}, h.Manifest.Cut); err == nil {
			block := *h.Megablock
			block.Batches = batches
			if err := same(&block, h.Megablock); err != nil {
				t.Error(err)
			}
		}
	})
}

func FuzzRecord(f *testing.F) {
	g := historytest.Genesis(validators, 3, window)
	chain := historytest.NewChain(g)
	h := chain.Next(chain.Traffic(20), 2)
	f.Add(h.Record.Encode())
	f.Fuzz(func(_ *testing.T, b []byte) {
		if record, err := order.ParseRecord(b); err == nil {
			_, _ = record.Verify(g, h.Manifest)
		}
	})
}

func TestTimeLeft(t *testing.T) {
	var p progress
	began := time.Unix(1000, 0)
	for second := range 10 {
		p.advance(began.Add(time.Duration(second)*time.Second), format.Height(1000-50*second))
	}
	if s := p.status(began, 450, 1000); s.Phase != Replaying || s.TimeLeft != 11*time.Second {
		t.Errorf("gaining 50 heights a second: %+v", s)
	}
	p.begin(1, "ledger", began)
	p.step(1, 3)
	if s := p.status(began.Add(time.Second), 450, 1000); s.Phase != Restoring || s.TimeLeft != 3*time.Second || s.Detail != "restoring ledger" {
		t.Errorf("with one chunk of four after a second: %+v", s)
	}
}
