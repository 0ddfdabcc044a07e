package catchup

import (
	"context"
	"crypto/ed25519"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/rules/order"
)

// A copyingLog reads each batch anew, as the real one does, and counts the copies that are alive.
type copyingLog struct {
	batches map[format.Hash][]byte
	alive   atomic.Int64 // bytes
}

func (*copyingLog) Sync() error                 { return nil }
func (*copyingLog) Put(...batchlog.Entry) error { return nil }

func (l *copyingLog) Get(digest format.Hash) (batchlog.Entry, error) {
	if l.batches[digest] == nil {
		return batchlog.Entry{}, batchlog.ErrNotFound
	}
	b := slices.Clone(l.batches[digest])
	l.alive.Add(int64(len(b)))
	runtime.AddCleanup(&b[0], func(size int) { l.alive.Add(-int64(size)) }, len(b))
	return batchlog.Entry{Digest: digest, Bytes: b}, nil
}

// settlesWithin reports whether the collector brings the copies down to so many bytes.
func (l *copyingLog) settlesWithin(most int) bool {
	for range 200 {
		if runtime.GC(); l.alive.Load() <= int64(most) {
			return true
		}
	}
	return false
}

func fullBatch(prev format.Hash, legs ...format.Leg) *format.Batch {
	tx := must.Get(format.Draft{Expiry: 1, Legs: legs}.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	return format.NewBatch(0, 1, prev, slices.Repeat([]*format.Tx{tx}, (format.MaxBatchBytes-64)/(len(tx.Bytes)+3)))
}

// A faulty proposer names a full cut of old batches again, and something small that no peer has sent yet.
func TestFewCutsAreReadFromTheLogWhileTheirHeightsWait(t *testing.T) {
	const heights = 16
	log, old := &copyingLog{batches: map[format.Hash][]byte{}}, format.Run{}
	for ; old.Count < format.MaxCutBytes/format.MaxBatchBytes-1; old.Count++ {
		b := fullBatch(old.Tip, format.Leg{App: "a", Call: make([]byte, 100_000)})
		log.batches[b.Digest], old.Tip = b.Bytes, b.Digest
	}
	unknown := format.Cut{old, {Lane: 1, Count: 1, Tip: format.Hash{1}}}
	for name, test := range map[string]struct {
		manifest format.Manifest
		strained bool
	}{
		"for a batch":      {manifest: format.Manifest{Cut: unknown}},
		"for a transcript": {manifest: format.Manifest{Cut: format.Cut{old}, Transcript: format.Hash{1}}},
		"for the lanes":    {manifest: format.Manifest{Cut: unknown}, strained: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				engine := newEngine()
				s := New(Config{
					Genesis: historytest.Genesis(4, 1, 100), Network: lonelyNetwork{}, Engine: engine, History: new(history.Store),
					Held: func(format.Hash) *format.Batch { return nil },
				})
				if s.log = log; test.strained {
					s.peers.strain.until = time.Now().Add(time.Minute)
				}
				for height := range format.Height(heights) {
					m := test.manifest
					m.Height = height + 1
					c := new(certificate.Certificate)
					c.Height, c.Manifest = m.Height, &m
					engine.Learn(c)
				}
				p := newPipeline(s.megablock)
				defer p.close()
				p.reach(1, heights)
				synctest.Wait()
				if most := largeCuts*format.MaxCutBytes + heights*maxBatchesBytes; !log.settlesWithin(most) {
					t.Errorf("%d heights hold %d MiB of the log, want at most %d", heights, log.alive.Load()>>20, most>>20)
				}
			})
		})
	}
}

// Bundles of many empty legs take over five times their bytes once they are parsed.
func TestHeightsOfDenseBundlesAreHeldByTheirWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const newest = 20
		batch := fullBatch(format.Hash{}, slices.Repeat([]format.Leg{{App: "a"}}, format.MaxLegs)...)
		dense := &order.Megablock{Batches: slices.Repeat([]*format.Batch{batch}, format.MaxCutBytes/format.MaxBatchBytes)}
		p := newPipeline(func(context.Context, format.Height) (*order.Megablock, error) { return dense, nil })
		defer p.close()
		p.reach(1, newest)
		if synctest.Wait(); len(p.tasks) != 1 {
			t.Errorf("it holds %d cuts of 175 MB", len(p.tasks))
		}
	})
}
