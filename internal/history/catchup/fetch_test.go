package catchup

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
)

// A peer takes 16 calls at once. Over a link of a second, two or three for
// each height would bring fewer heights than the chain decides.
func TestAMissedHeightCostsOneCall(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.grow(10, 20)
	for _, h := range n.heights[:len(n.heights)-1] { // The engine holds the newest certificate.
		if err := same(must.Get(n.nodes[0].megablock(n.ctx, h.Manifest.Height)), h.Megablock); err != nil {
			t.Error(err)
		}
	}
	for _, o := range n.nodes[1:validators] {
		for _, k := range []kind{kindCertificate, kindBatches, kindTranscript} {
			if calls := o.face.asked[k].Load(); calls > 0 {
				t.Errorf("%d calls for %s", calls, k)
			}
		}
	}
}

func TestAMegablockWithFalseOrPartialDataIsRefused(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.grow(5, 20)
	h := n.heights[slices.IndexFunc(n.heights, func(h *historytest.Height) bool { return h.Transcript != nil })]
	reply, _, err := newServer(n.nodes[1].config, nil).megablock(h.Manifest.Height)
	n.check(err)
	parse := func(payload []byte, height format.Height) bool {
		block, err := n.nodes[0].parseMegablock(payload, height)
		return err == nil && len(logEntries(block)) > 0
	}
	if !parse(reply.payload, h.Manifest.Height) || parse(reply.payload, h.Manifest.Height+1) {
		t.Fatal("a true reply must pass for its height, and for no other")
	}
	for i := len(h.Certificate) + lengthBytes; i < len(reply.payload); i += 23 {
		damaged := slices.Clone(reply.payload)
		damaged[i] ^= 1
		if parse(damaged, h.Manifest.Height) || parse(reply.payload[:i], h.Manifest.Height) {
			t.Fatalf("data that is damaged or cut off at byte %d has passed", i)
		}
	}
}

func TestBatchesThatTheLanesHoldAreLoggedAndNotFetched(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.grow(1, 20)
	n.cluster.Isolate(0)
	h, f := n.heights[0], n.nodes[0].fetcher
	f.held = func(digest format.Hash) *format.Batch {
		return h.Batches[slices.IndexFunc(h.Batches, func(b *format.Batch) bool { return b.Digest == digest })]
	}
	if got := must.Get(f.batches(n.ctx, h.Manifest)); !slices.Equal(got, h.Batches) {
		t.Errorf("it returns %v", got)
	}
	for _, batch := range h.Batches {
		if entry, err := f.log.Get(batch.Digest); err != nil || entry.Until < h.Manifest.Height {
			t.Errorf("the log keeps a batch until height %d: %v", entry.Until, err)
		}
	}
}

// The engine has jumped over the heights, as that of a starved validator does. At first its lanes hold all their batches, and later none.
func TestAValidatorThatTrailsFetchesNoBatchThatItsLanesHold(t *testing.T) {
	t.Parallel()
	const held, all = 6, 12
	n := start(t, Config{})
	n.grow(all+1, 20) // The engine holds the newest certificate.
	batches := map[format.Hash]*format.Batch{}
	for _, h := range n.heights[:held] {
		for _, batch := range h.Batches {
			batches[batch.Digest] = batch
		}
	}
	o := n.restart(0, vfs.NewMem(), Config{Held: func(digest format.Hash) *format.Batch { return batches[digest] }})
	fetch := func(heights []*historytest.Height, wantWhole, wantCuts int64) {
		t.Helper()
		for _, h := range heights {
			if err := same(must.Get(o.replay.fetch(n.ctx, h.Manifest.Height)), h.Megablock); err != nil {
				t.Error(err)
			}
		}
		var whole, cuts int64
		for _, peer := range n.nodes[1:validators] {
			whole, cuts = whole+peer.face.asked[kindMegablock].Swap(0), cuts+peer.face.asked[kindBatches].Swap(0)
		}
		// A call that seems slow may be made twice.
		if whole < wantWhole || whole > 2*wantWhole || cuts < wantCuts || cuts > 2*wantCuts {
			t.Errorf("%d calls for whole megablocks and %d for batches, want %d and %d", whole, cuts, wantWhole, wantCuts)
		}
	}
	fetch(n.heights[:held], 1, 0)
	fetch(n.heights[held:all], all-held-1, 1)
}

// To ask for each would keep a validator that has once fallen behind a round trip behind for good.
func TestAReplayAsksForNoTranscriptThatTheLanesHold(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.grow(1, 20)
	h := n.heights[0]
	o := n.restart(0, vfs.NewMem(), Config{Published: func(format.Hash) []byte { return h.Transcript }})
	n.announce(o)
	if err := same(must.Get(o.replay.fetch(n.ctx, 1)), h.Megablock); err != nil || h.Transcript == nil {
		t.Fatalf("a transcript of %d bytes: %v", len(h.Transcript), err)
	}
	if _, err := o.log.Get(h.Manifest.Transcript); err != nil {
		t.Errorf("the log lacks it: %v", err)
	}
	for _, peer := range n.nodes[1:validators] {
		if peer.face.asked[kindTranscript].Load() > 0 {
			t.Error("it has asked a peer")
		}
	}
}
