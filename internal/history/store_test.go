package history

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
)

const window = 10

// A fixture is a store with its batch log.
type fixture struct {
	*Store
	t     testing.TB
	log   *batchlog.Log
	close func()
}

func open(t testing.TB, g *genesis.Genesis, fs vfs.FS, retention Retention) *fixture {
	t.Helper()
	return openWithFiles(t, g, fs, retention, 256<<10)
}

func openWithFiles(t testing.TB, g *genesis.Genesis, fs vfs.FS, retention Retention, logFileBytes int64) *fixture {
	t.Helper()
	dir := ""
	if fs == vfs.Default {
		dir = t.TempDir()
	}
	log := must.Get(batchlog.Open(dir+"/batches", batchlog.Options{FS: fs, FileBytes: logFileBytes}))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = log.Run(ctx) })
	s, err := Open(Config{Genesis: g, Dir: dir + "/history", FS: fs, Log: log, Retention: retention, Stopwatch: historytest.Leaping()})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{s, t, log, sync.OnceFunc(func() {
		cancel()
		running.Wait()
		_, _ = s.Close(), log.Close()
	})}
	t.Cleanup(f.close)
	return f
}

func start(t testing.TB) (*historytest.Chain, *fixture) {
	g := historytest.Genesis(4, 3, window)
	return historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{})
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) add(h *historytest.Height, late ...format.Part) *historytest.Height {
	f.t.Helper()
	h.Log(f.t, f.log)
	h.Write(f.t, f.Store, late...)
	return h
}

// expect looks a transaction up, and verifies its receipt if it has one.
func (f *fixture) expect(id format.ID, want State) Fate {
	f.t.Helper()
	fate, err := f.Lookup(id)
	if err != nil || fate.State != want {
		f.t.Fatalf("transaction with expiry %d is %v as of height %d (%v), want %v", id.Expiry(), fate.State, fate.AsOf, err, want)
	}
	if want == Final {
		receipt, plain := fate.Receipt(true), fate.Receipt(false)
		f.check(receipt.Verify(must.Get(f.Certificate(fate.Height)).Manifest))
		if plain.Path = receipt.Path; receipt.ID != id || !bytes.Equal(plain.Append(nil), receipt.Append(nil)) {
			f.t.Fatalf("receipts of %s: %+v and %+v", id, receipt, plain)
		}
	}
	return fate
}

func wantPruned(t *testing.T, err error, oldest format.Height) {
	t.Helper()
	if pruned, ok := errors.AsType[*PrunedError](err); !ok || pruned.Oldest != oldest {
		t.Fatalf("got %v, want an error that names height %d as the oldest", err, oldest)
	}
}

func TestMegablockListsWhatAHeightSettled(t *testing.T) {
	chain, f := start(t)
	early, late, both, stray := chain.Tx(5, 1), chain.Tx(5, 1), chain.Tx(5, 0, 1), chain.Tx(5, 9)
	f.add(chain.Next([]*format.Tx{early, both}, 1))
	second := f.add(chain.Next([]*format.Tx{stray, late, early}), 1)
	if _, err := f.Megablock(t.Context(), 2, false); !errors.Is(err, ErrNotYet) {
		t.Fatalf("without an application's results: %v", err)
	}
	f.check(f.AddResults(2, 1, second.Results[1]))

	m := must.Get(f.Megablock(t.Context(), 2, true))
	var got [][]byte
	for _, sub := range m.Parts {
		for i, segment := range sub.Segments {
			if segment.Ordered != sub.Results[i].Ordered || len(segment.Txs) != len(sub.Results[i].List) {
				t.Errorf("segment %d of part %d does not match its results", i, sub.Part)
			}
			got = append(got, segment.Txs...)
		}
	}
	if want := [][]byte{early.Bytes, late.Bytes, nil, both.Bytes}; !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("got transactions %x, want %x", got, want)
	}
	if !bytes.Equal(m.Transcript, second.Transcript) {
		t.Error("another transcript")
	}
	if _, err := f.Megablock(t.Context(), 3, false); !errors.Is(err, ErrNotYet) {
		t.Errorf("a future height: %v", err)
	}
}

func TestResultsAreAnnouncedOnceWhenTheyCanBeRead(t *testing.T) {
	chain, f := start(t)
	var parts []format.Part
	cancel := f.Subscribe(func(s Settled) {
		parts = append(parts, s.Part)
		for _, segment := range s.Results {
			f.expect(segment.List[0].ID, Final)
		}
	})
	grown := f.Grown()
	h := f.add(chain.Next([]*format.Tx{chain.Tx(5, 2)}))
	f.check(f.AddResults(1, 2, h.Results[2]))
	<-grown
	if f.Durable() != 0 {
		t.Error("the announcement waited for a sync")
	}
	cancel()
	f.add(chain.Next(nil))
	if want := []format.Part{format.NodePart, 2}; !slices.Equal(parts, want) {
		t.Errorf("announced parts %v, want %v", parts, want)
	}
}

func TestStoreRefusesAnotherGenesisAndAGap(t *testing.T) {
	g, fs := historytest.Genesis(4, 3, window), vfs.NewMem()
	chain, f := historytest.NewChain(g), open(t, g, fs, Retention{})
	chain.Next(nil)
	if h := chain.Next(nil); f.Append(h.Megablock, h.Record, nil) == nil {
		t.Error("height 2 was appended before height 1")
	}
	f.close()
	_, err := Open(Config{Genesis: historytest.Genesis(5, 3, window), Dir: "/history", FS: fs})
	if err == nil || !strings.Contains(err.Error(), "belongs to the genesis") {
		t.Errorf("opened with another genesis: %v", err)
	}
}

func TestCacheLoadsOnceAndKeepsItsBounds(t *testing.T) {
	c, loads := newCache[int](3, 10, func(v int) int { return v }), 0
	get := func(key int) { must.Get(c.get(key, func() (int, error) { loads++; return key, nil })) }
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() { get(4) })
	}
	readers.Wait()
	for _, key := range []int{1, 2, 4, 3, 4, 50, 50} {
		if get(key); c.byUse.Len() > 3 || c.bytes > 10 && c.byUse.Len() > 1 {
			t.Fatalf("%d values of %d bytes", c.byUse.Len(), c.bytes)
		}
	}
	if loads != 5 {
		t.Errorf("%d loads of 5 keys", loads)
	}
}
