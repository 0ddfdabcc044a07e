package catchup

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/order"
)

// storeOf returns a history of some heights, each with so many transactions.
func storeOf(t testing.TB, txs ...int) *history.Store { return storeOn(t, vfs.NewMem(), txs...) }

func storeOn(t testing.TB, disk vfs.FS, txs ...int) *history.Store {
	g := historytest.Genesis(validators, 3, window)
	chain, log := historytest.NewChain(g), must.Get(batchlog.Open("batches", batchlog.Options{FS: disk}))
	store := must.Get(history.Open(history.Config{Genesis: g, Dir: "history", FS: disk, Log: log}))
	t.Cleanup(func() { _, _ = store.Close(), log.Close() })
	for _, count := range txs {
		h := chain.Next(chain.Traffic(count))
		h.Log(t, log)
		h.Write(t, store)
	}
	return store
}

// The second peer calls eight times as often as the first, hangs up at once, and asks for
// the empty page behind an object that is many times larger.
func TestPeersShareTheServingRateByBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, seconds = 8 << 20, 20
		store := storeOf(t, 20, 10_000)
		server := newServer(Config{History: store, ServeRate: limit}, newMetrics(nil, nil))
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var (
			spent   [2]atomic.Int64
			callers sync.WaitGroup
		)
		call := func(peer mesh.Peer, q request, patience time.Duration) {
			cost := int64(len(must.Get(store.Record(q.height)).Encode()) + requestCost)
			for ctx.Err() == nil {
				call, hangUp := context.WithTimeout(ctx, patience)
				if _, err := server.answer(call, peer, q.encode()); err == nil {
					spent[peer].Add(cost)
				}
				hangUp()
			}
		}
		for range turnsEach {
			callers.Go(func() { call(0, request{kind: kindRecord, height: 1}, time.Hour) })
			for range 8 {
				callers.Go(func() { call(1, request{kind: kindRecord, height: 2, cursor: 1 << 30}, 20*time.Millisecond) })
			}
		}
		callers.Wait()
		modest, greedy := spent[0].Load(), spent[1].Load()
		if modest+greedy > limit*seconds+burstBytes+2*turnsEach<<20 || modest < limit*seconds*45/100 {
			t.Errorf("the peers spent %d and %d MiB in %d s", modest>>20, greedy>>20, seconds)
		}
	})
}

// An exporter has a snapshot of one chunk, unless it hangs.
type exporter struct {
	protocol.Application
	hangs bool
}

func (e exporter) Export(ctx context.Context, _ format.Height, _, _ int) (protocol.Chunk, error) {
	if e.hangs {
		<-ctx.Done()
		return protocol.Chunk{}, ctx.Err()
	}
	return protocol.Chunk{Data: []byte("chunk"), Count: 1}, nil
}

func TestAnApplicationThatHangsInAnExportHoldsUpNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := storeOf(t, make([]int, 2*freshHeights)...)
		server := newServer(Config{History: store, Applications: []protocol.Application{exporter{hangs: true}, exporter{}}}, newMetrics(nil, nil))
		expect := func(q request, want verdict) {
			if got := must.Get(parsePage(must.Get(server.answer(t.Context(), 0, q.encode())))).verdict; got != want {
				t.Errorf("%+v has the verdict %d", q, got)
			}
		}
		var hung sync.WaitGroup
		defer hung.Wait()
		for range 2 * turnsEach {
			hung.Go(func() { expect(request{kind: kindChunk, height: 1}, notYet) })
		}
		synctest.Wait()
		began := time.Now()
		expect(request{kind: kindChunk, height: 1, part: 1}, served)
		expect(request{kind: kindRecord, height: 1}, served)
		if took := time.Since(began); took > 0 {
			t.Errorf("the peer's other requests waited %v", took)
		}
	})
}

func FuzzAnswer(f *testing.F) {
	store := storeOf(f, 20, 20, 20)
	for k := range kinds {
		f.Add(request{kind: k, height: 2}.encode())
	}
	server := newServer(Config{History: store, ServeRate: 1 << 40}, newMetrics(nil, nil))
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
	f.Add(codec.AppendBytes(nil, h.Batches[1].Bytes), codec.AppendBytes(nil, h.Batches[0].Bytes))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		g := newGathering(h.Manifest)
		if batches, err := g.parse(slices.Concat(first, second), g.deal(1)[0]); err == nil {
			slices.Reverse(batches)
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
	if s := p.status(began, 450, 1000, 3); s.Phase != Replaying || s.TimeLeft != 11*time.Second {
		t.Errorf("gaining 50 heights a second: %+v", s)
	}
	p.begin(1, "ledger", began)
	p.step(1, 3)
	if s := p.status(began.Add(time.Second), 450, 1000, 3); s.Phase != Restoring || s.TimeLeft != 3*time.Second || s.Detail != "restoring ledger" {
		t.Errorf("with one chunk of four after a second: %+v", s)
	}
}
