package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/rules/order"
)

// fetch puts a height's data in the store's logs, as a backfill would.
func (f *fixture) fetch(h *historytest.Height) Whole {
	whole := Whole{
		Past:    Past{Certificate: must.Get(certificate.Parse(h.Certificate)), Record: h.Record},
		Results: map[format.Part]format.Results{format.NodePart: h.NodeResults}, DataBytes: len(h.Transcript),
	}
	for part, results := range h.Results {
		whole.Results[format.Part(part)] = results
	}
	f.check(f.Logs().Put(batchlog.Entry{Digest: h.Manifest.Transcript, Bytes: h.Transcript, Until: h.Manifest.Height}))
	for _, batch := range h.Batches {
		whole.Batches = append(whole.Batches, batch.Digest)
		whole.DataBytes += len(batch.Bytes)
		f.check(f.Logs().Put(batchlog.Entry{Digest: batch.Digest, Bytes: batch.Bytes, Until: h.Manifest.Height}))
	}
	return whole
}

// A Gap is the top range of the wanted results, or else of the wanted blocks.
type Gap struct {
	Wants
	Bottom, Top, Left format.Height
	ResultsOnly       bool
}

func gapOf(w Wants) Gap {
	top := cmp.Or(w.Results.Top(), w.Blocks.Top())
	return Gap{w, top.Base, top.Last, w.Results.Count() + w.Blocks.Count(), len(w.Results) > 0}
}

func (f *fixture) Gap() (Gap, error) {
	w, err := f.Wants()
	if len(w.Blocks) > 0 { // The results below a gap come last.
		w.Results = w.Results.Within(heights.From(f.Base() + 1))
	}
	return gapOf(w), err
}

// prepare fetches at most so many heights of a gap, and returns what adds them.
func (f *fixture) prepare(chain []*historytest.Height, gap Gap, most format.Height) func() error {
	base := gap.Top - min(most, gap.Top-gap.Bottom)
	if gap.ResultsOnly {
		for _, h := range chain[base:gap.Top] {
			for part, results := range h.Results {
				f.check(f.AddResults(h.Manifest.Height, format.Part(part), results))
			}
		}
		return func() error { return f.Reclaim(gap.Wants, heights.Above(base, gap.Top)) }
	}
	var run []Whole
	for _, h := range chain[base:gap.Top] {
		run = append(run, f.fetch(h))
	}
	below := Snapshot{}
	if base > 0 {
		needs := must.Get(f.Needs(chain[base-1].Record))
		if !needs[base] {
			needs[base] = false
		}
		for height, withBatches := range needs {
			h := chain[height-1]
			below[height] = Past{Certificate: must.Get(certificate.Parse(h.Certificate)), Record: h.Record}
			if withBatches {
				below[height] = f.fetch(h).Past
			}
		}
	}
	return func() error { return f.Extend(gap.Wants, run, below) }
}

// backfill takes one step, and reports whether there was one to take.
func (f *fixture) backfill(chain []*historytest.Height, most format.Height) bool {
	f.t.Helper()
	gap := must.Get(f.Gap())
	if gap.Left > 0 {
		f.check(f.prepare(chain, gap, most)())
	}
	return gap.Left > 0
}

// backfillInVain is backfill where no peer has the applications' results of the step's top height.
func (f *fixture) backfillInVain(chain []*historytest.Height, most format.Height) {
	f.t.Helper()
	w := must.Get(f.Wants())
	w.Results = nil
	if gap := gapOf(w); gap.Left > 0 {
		lacking := *chain[gap.Top-1]
		lacking.Results = nil
		f.check(f.prepare(append(slices.Clone(chain[:gap.Top-1]), &lacking), gap, most)())
	}
}

// A model is a chain, and what has become of each of its transactions.
type model struct {
	chain            *historytest.Chain
	heights          []*historytest.Height
	ids              []format.ID
	ordered, settled map[format.ID]format.Height
}

func (m *model) grow(r *rapid.T, slow []format.Part) *historytest.Height {
	shapes := rapid.SampledFrom([][]format.Part{{0}, {1}, {0, 1}, {7}})
	var txs []*format.Tx
	for range 2 {
		tx := m.chain.Tx(m.chain.Height()+format.Height(rapid.IntRange(0, 5).Draw(r, "expiry")), shapes.Draw(r, "legs")...)
		txs = append(txs, tx)
		m.ids = append(m.ids, tx.ID)
	}
	h := m.chain.Next(txs, slow...)
	m.heights = append(m.heights, h)
	m.noteSettled()
	return h
}

// noteSettled notes what the newest height has ordered and settled.
func (m *model) noteSettled() {
	h := m.heights[len(m.heights)-1]
	for _, id := range slices.Concat(append(slices.Clone(h.Record.Placement.Segments), h.Record.Placement.Node)...) {
		m.ordered[id] = m.chain.Height()
	}
	for _, segment := range slices.Concat(append(slices.Clone(h.Results), h.NodeResults)...) {
		for _, result := range segment.List {
			m.settled[result.ID] = m.chain.Height()
		}
	}
}

// compare checks every answer of a store. Only what ended below its oldest height may be pruned.
func (m *model) compare(f *fixture) {
	oldest := f.Oldest()
	for _, id := range m.ids {
		want, ended := Unknown, id.Expiry()+1
		if m.settled[id] > 0 {
			want, ended = Final, m.settled[id]
		} else if m.ordered[id] > 0 {
			want, ended = Pending, oldest
		}
		if ended >= oldest || must.Get(f.Lookup(id)).State != Pruned {
			f.expect(id, want)
		}
	}
	if base := f.Base(); base > 0 {
		must.Get(order.Restore(f.genesis, m.heights[base-1].Manifest, f))
	}
	var volume int64
	for height := m.chain.Height(); height >= oldest; height-- {
		must.Get(f.Megablock(f.t.Context(), height, true))
		volume += must.Get(f.summary(height)).bytes
	}
	if got := must.Get(f.Volume(oldest - 1)); got != volume {
		f.t.Fatalf("the volume from height %d is %d, want %d", oldest, got, volume)
	}
}

func TestNoAnswerIsWrongAmongSnapshotsBackfillsAndPruning(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		g, disk := historytest.Genesis(2, 2, 4), vfs.NewMem()
		retention := Retention{Age: time.Duration(rapid.SampledFrom([]int{0, 1, 90}).Draw(r, "age")) * time.Second}
		f := open(t, g, disk, retention)
		defer func() { f.close() }()
		m := &model{chain: historytest.NewChain(g), ordered: map[format.ID]format.Height{}, settled: map[format.ID]format.Height{}}
		slow, count := rapid.SliceOfN(rapid.SampledFrom([]format.Part{0, 1}), 0, 1), rapid.IntRange(1, 40)
		jump := func() {
			slow := slow.Draw(r, "slow")
			for range count.Draw(r, "skipped") {
				m.grow(r, slow)
			}
			f.check(f.Install(f.stage(m.heights)))
			_, err := f.Transcript(m.chain.Height())
			wantPruned(t, err, m.chain.Height()+1)
		}
		prepared := func() error { return nil }
		actions := []func(){
			jump,
			func() {
				slow := slow.Draw(r, "slow")
				for range count.Draw(r, "heights") {
					f.add(m.grow(r, slow))
				}
			},
			func() { f.add(m.grow(r, nil), 1); jump() },
			func() { f.add(m.grow(r, nil), 1); f.check(f.Abandon(m.chain.Height())) },
			func() { f.backfill(m.heights, format.Height(count.Draw(r, "step"))) },
			func() { f.backfill(m.heights, 1) },
			func() { f.backfillInVain(m.heights, format.Height(count.Draw(r, "step"))) },
			func() { // No peer has the top of the gap.
				w := must.Get(f.Wants())
				w.Results, w.Blocks = nil, w.Blocks.Minus(heights.From(f.Base()-min(f.Base(), format.Height(count.Draw(r, "unserved")))))
				if gap := gapOf(w); gap.Left > 0 && !w.Tight {
					f.check(f.prepare(m.heights, gap, 3)())
				}
			},
			func() { // An application has lost its data.
				f.Retain(0)
				f.check(f.Reopen(0))
			},
			func() { // Anything may happen while a step is being fetched.
				if err := prepared(); !errors.Is(err, ErrMoved) {
					f.check(err)
				}
				prepared = func() error { return nil }
				if gap := must.Get(f.Gap()); gap.Left > 0 {
					prepared = f.prepare(m.heights, gap, 3)
				}
			},
			func() {
				f.Retain(m.chain.Height())
				for part := range format.Part(2) {
					must.Get(f.Missing(part, 1))
				}
				f.check(f.Prune())
			},
			func() {
				f.close()
				f = open(t, g, disk, retention)
				prepared = func() error { return nil }
			},
		}
		for range rapid.IntRange(1, 16).Draw(r, "actions") {
			actions[rapid.IntRange(0, len(actions)-1).Draw(r, "action")]()
			m.compare(f)
		}

		for f.backfill(m.heights, 7) {
		}
		m.compare(f)
		covered := max(minHeights, format.Height(retention.Age/time.Second))
		if retention.Age == 0 || covered > m.chain.Height() {
			covered = m.chain.Height()
		}
		if f.Oldest() > m.chain.Height()-covered+1 {
			t.Fatalf("history starts at %d of %d, and its retention covers %d", f.Oldest(), m.chain.Height(), covered)
		}
	})
}

// Were late batches to lie among new ones, pruning would free no file until it had
// taken all that the backfill brought.
func TestABackfillFillsItsRetentionAndIsPrunedInItsTurn(t *testing.T) {
	slowtest.SkipIfShort(t)
	const retention = 96 << 20
	g := historytest.Genesis(4, 3, window)
	chain, f := historytest.NewChain(g), openWithFiles(t, g, vfs.Default, Retention{Bytes: retention}, 4<<20)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = f.logs.late.Run(ctx) })
	defer running.Wait()
	defer cancel()

	var heights []*historytest.Height
	grow := func() *historytest.Height {
		heights = append(heights, chain.Next(chain.Traffic(1000)))
		return heights[len(heights)-1]
	}
	settle := func() {
		// Without this the size would depend on how busy the machine is.
		f.check(f.db.pebble.Flush())
		f.Retain(chain.Height())
		for range 4 { // A node prunes far more often than its history turns over.
			f.check(f.Prune())
			f.db.pebble.TestOnlyWaitForCleaning()
		}
		if size := f.Size(); size > retention*5/4 {
			t.Fatalf("%d MiB at height %d, from height %d", size>>20, chain.Height(), f.Oldest())
		}
	}
	// The old disk is full, and the gap alone is more than the retention.
	for chain.Height() < 200 {
		f.add(grow())
	}
	for chain.Height() < 600 {
		grow()
	}
	f.check(f.Install(f.stage(heights)))
	for f.backfill(heights, 10) {
		f.add(grow())
		settle()
	}
	fetched := chain.Height() - f.Oldest()
	if f.Oldest() <= 201 || fetched < 2*minHeights {
		t.Fatalf("history starts at %d of %d", f.Oldest(), chain.Height())
	}
	for range 22 { // until about the last of them is due
		for range 10 {
			f.add(grow())
		}
		if settle(); chain.Height()-f.Oldest() < fetched*3/4 {
			t.Fatalf("of %d heights, pruning has left %d", fetched, chain.Height()-f.Oldest())
		}
	}
	if gap := must.Get(f.Gap()); gap.Left > 0 {
		t.Errorf("it would fetch again what it has pruned: %+v", gap)
	}
}

// Work that has waited for long takes the floor far down, past heights that nobody
// has fetched. The store once held those, and must not think that it still does.
func TestABackfillFetchesAgainWhatWasPrunedAMomentAgo(t *testing.T) {
	const window, old, tip, stuck = 4, 10, 76, format.Part(1)
	g := historytest.Genesis(2, 2, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: minHeights * time.Second})
	paid := chain.Tx(old+window-1, 0)
	txs := map[format.Height][]*format.Tx{5: {chain.Tx(5, stuck)}, old: {paid}}
	var heights []*historytest.Height
	for height := format.Height(1); height <= tip; height++ {
		var slow []format.Part
		if height <= 20 {
			slow = []format.Part{stuck}
		}
		heights = append(heights, chain.Next(txs[height], slow...))
	}
	for _, h := range heights[:old] {
		f.add(h)
	}
	f.expect(paid.ID, Final)

	f.check(f.Install(f.stage(heights)))
	f.Retain(tip)
	f.check(f.Prune())
	f.expect(paid.ID, Pruned)
	for f.backfill(heights, 60) {
		f.expect(paid.ID, Pruned)
	}
	if base := f.Base(); base > paid.ID.Expiry() {
		t.Fatalf("the backfill ended at height %d", base)
	}
}

// A step leaves out what an older stretch still holds. If that is pruned meanwhile, the
// step is incomplete: it must be taken again, and neither fail the node nor be added.
func TestAStepIsTakenAgainIfPruningRemovesWhatItCountedOn(t *testing.T) {
	const old, tip, stuck = 20, 200, format.Part(1)
	g := historytest.Genesis(2, 2, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: 100 * time.Second})
	var heights []*historytest.Height
	for chain.Height() < tip-1 {
		txs := []*format.Tx{chain.Tx(chain.Height()+1, 0)}
		if chain.Height() == 0 {
			txs = append(txs, chain.Tx(1, stuck))
		}
		heights = append(heights, chain.Next(txs, stuck))
	}
	heights = append(heights, chain.Next(nil))
	for _, h := range heights[:old] {
		f.add(h)
	}
	f.check(f.Install(f.stage(heights)))

	gap := must.Get(f.Gap())
	add := f.prepare(heights, gap, 5)
	f.Retain(tip)
	f.check(f.Prune())
	if held := f.held(); held.base() != gap.Top || held.floor <= 1 {
		t.Fatalf("pruning was to move the floor alone: %+v", held.layout)
	}
	if err := add(); !errors.Is(err, ErrMoved) {
		t.Fatalf("the step ended with %v", err)
	}
	for f.backfill(heights, 20) {
	}
	must.Get(f.Megablock(t.Context(), tip, true))
}

func TestARestartLeavesNothingToBackfill(t *testing.T) {
	chain, f := start(t)
	for chain.Height() < 50 {
		f.add(chain.Next(chain.Traffic(6)))
	}
	if f.check(f.Skip(0, 50)); f.Unchecked() != 0 {
		t.Errorf("%d heights are said to be skipped, and none is", f.Unchecked())
	}
	f.add(chain.Next(chain.Traffic(6)), 0)
	if f.check(f.Skip(0, 51)); f.Unchecked() != 1 {
		t.Errorf("%d heights are said to be skipped, and one is", f.Unchecked())
	}
}

// A pruning first moves the floor, and then deletes. A step that begins in between finds batches that are about to go.
func TestAStepIsTakenAgainIfItBeganDuringAPruning(t *testing.T) {
	var (
		f     *fixture
		armed atomic.Bool
		gaps  = make(chan Gap, 1)
	)
	disk := historytest.WatchedDisk(func(*vfs.MemFS) {
		if armed.Load() && f.held().floor > 1 && armed.Swap(false) {
			gaps <- must.Get(f.Gap())
		}
	})
	g := historytest.Genesis(2, 2, window)
	chain := historytest.NewChain(g)
	f = open(t, g, disk, Retention{Age: 100 * time.Second})
	var heights []*historytest.Height
	for chain.Height() < 200 {
		heights = append(heights, chain.Next(chain.Traffic(2)))
	}
	for _, h := range heights[:20] {
		f.add(h)
	}
	f.check(f.Install(f.stage(heights)))
	f.Retain(chain.Height())
	armed.Store(true)
	f.check(f.Prune())
	if err := f.prepare(heights, <-gaps, 5)(); !errors.Is(err, ErrMoved) {
		t.Errorf("the step ended with %v", err)
	}
}
