package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
)

// laneMark is for how many heights the lanes have the log keep a batch, with blocks of 50 ms.
const laneMark = 332

// marked returns a height's data as the lanes log it, the transcript last.
func marked(h *historytest.Height, until format.Height) (entries []batchlog.Entry) {
	for _, batch := range h.Batches {
		entries = append(entries, batchlog.Entry{Digest: batch.Digest, Bytes: batch.Bytes, Until: until})
	}
	if h.Transcript != nil {
		entries = append(entries, batchlog.Entry{Digest: h.Manifest.Transcript, Bytes: h.Transcript, Until: until})
	}
	return entries
}

// put logs entries, and waits until the log, whose files must be full at one byte, has closed theirs.
func (f *fixture) put(entries []batchlog.Entry) {
	f.check(f.log.Put(entries...))
	for {
		if closed, _ := f.log.Below(growing); closed == f.log.Size() {
			return
		}
		time.Sleep(50 * time.Microsecond)
	}
}

// bulky returns a transaction whose batch outweighs all that the database keeps of a height.
func bulky(chain *historytest.Chain, bytes int) *format.Tx {
	leg := format.Leg{App: "app0", Call: make([]byte, bytes)}
	return must.Get(format.Draft{Genesis: chain.Genesis.Hash(), Expiry: chain.Height() + 1, Legs: []format.Leg{leg}}.Sign(make([]byte, 64)))
}

// The retention has room for about 200 heights, so the marks of the pruned ones' batches alone exceed it.
func TestTheBatchesOfPrunedHeightsCostNoReceiptWithinTheRetention(t *testing.T) {
	slowtest.SkipIfShort(t)
	const retention, heightBytes, repair, end, down = 10 << 20, 48 << 10, 400, 500, format.Part(1)
	for _, outage := range []bool{false, true} {
		t.Run(fmt.Sprint("outage ", outage), func(t *testing.T) {
			g := historytest.Genesis(4, 2, window)
			chain, f := historytest.NewChain(g), openWithFiles(t, g, vfs.NewMem(), Retention{Bytes: retention}, 1)
			grow := func(txs ...*format.Tx) {
				var slow []format.Part
				durable := chain.Height() + 1
				if outage && chain.Height() < repair {
					slow, durable = []format.Part{down}, 0
				}
				h := chain.Next(txs, slow...)
				f.put(marked(h, chain.Height()+laneMark))
				h.Write(t, f.Store)
				if f.Retain(chain.Height(), durable); chain.Height()%10 == 0 {
					f.check(f.Sync())
					f.check(f.Prune())
				}
			}
			waiting := chain.Tx(1, down)
			for grow(waiting); chain.Height() < end; {
				grow(bulky(chain, heightBytes))
				if kept := chain.Height() - f.Base(); kept < min(chain.Height(), retention/heightBytes*2/3) {
					t.Fatalf("at height %d only %d are kept, where %d fit", chain.Height(), kept, retention/heightBytes)
				}
			}
			if f.expectData(); outage {
				f.expect(waiting.ID, Final)
			}

			// Nothing is pruned any more, and the files that had to stay go all the same.
			for chain.Height() < end+laneMark {
				grow()
			}
			awaitsSweep := must.Get(f.sparedVolume(f.held()))
			if f.expectData(); f.Size()-awaitsSweep > retention {
				t.Errorf("history takes %d bytes of %d, and a sweep would free %d", f.Size(), retention, awaitsSweep)
			}
		})
	}
}

// A batch or a transcript may be ordered as late as its mark says, in a file among others that were ordered at once.
func TestPruningKeepsABatchThatIsOrderedLongAfterItWasLogged(t *testing.T) {
	const mark, end, window = 200, 500, 100 // A window is always kept.
	g := historytest.Genesis(4, 2, window)
	chain, f := historytest.NewChain(g), openWithFiles(t, g, vfs.NewMem(), Retention{Bytes: 1}, 1)
	var heights []*historytest.Height
	loggedAt := map[format.Height][]batchlog.Entry{}
	for chain.Height() < end {
		h := chain.Next([]*format.Tx{chain.Tx(chain.Height()+1, 0, 1)})
		heights = append(heights, h)
		for i, entry := range marked(h, 0) {
			at := chain.Height()
			if at > mark && at%140 == format.Height(70*i) { // by turns the batch and the transcript
				at -= mark
			}
			entry.Until = at + mark
			loggedAt[at] = append(loggedAt[at], entry)
		}
	}
	for _, h := range heights {
		height := h.Manifest.Height
		f.put(loggedAt[height])
		h.Write(t, f.Store)
		if f.Retain(height); height%10 == 0 {
			f.check(f.Prune())
			for kept := f.Oldest(); kept <= height; kept++ {
				for _, entry := range marked(heights[kept-1], 0) {
					if _, err := f.Logs().Get(entry.Digest); err != nil {
						t.Fatalf("at height %d, data of height %d: %v", height, kept, err)
					}
				}
			}
		}
	}
}

// A backfill does not log again what it finds in the live log.
func TestPruningKeepsTheBatchesThatABackfillHasFoundInTheLog(t *testing.T) {
	const from, end = 100, 300
	g := historytest.Genesis(4, 2, window)
	chain, f := historytest.NewChain(g), openWithFiles(t, g, vfs.NewMem(), Retention{Bytes: 1}, 1)
	var heights []*historytest.Height
	for chain.Height() < end {
		h := chain.Next(chain.Traffic(2))
		f.put(marked(h, chain.Height()+laneMark))
		h.Write(t, f.Store)
		heights = append(heights, h)
	}
	f.Retain(end)
	if f.check(f.Prune()); f.Base() <= from+window {
		t.Fatalf("only %d heights are pruned", f.Base())
	}

	f.Retain(from)
	f.check(f.Reopen(from))
	for f.backfill(heights, 50) {
	}
	for chain.Height() < end+laneMark {
		f.add(chain.Next(nil))
	}
	f.check(f.Sync())
	f.check(f.freeRipe())
	for _, h := range heights[from:] {
		if _, err := f.log.Get(h.Batches[0].Digest); err != nil {
			t.Fatalf("the batch of height %d: %v", h.Manifest.Height, err)
		}
	}
}
