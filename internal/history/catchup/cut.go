package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/chance"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
)

const (
	lengthBytes     = 3 // of a batch's length
	maxBatchesBytes = pageBytes + lengthBytes + format.MaxBatchBytes
	// stripes is among how many requests the rest of a cut is dealt, if one page was not enough.
	stripes = format.MaxCutBytes / pageBytes
	// maxStripes is how many there may be among many validators.
	maxStripes = 4 * stripes
	// largeCuts bounds the cuts that are being fetched beyond their first page, and again those
	// of which more than a page has been read from the log.
	largeCuts = 4
)

var errWrongBatches = errors.New("not the batches of the cut")

// A gathering is a cut whose batches are being collected. A batch can be verified only after
// the one that follows it in its run, so one that comes sooner is held on its sender's word.
type gathering struct {
	manifest  *format.Manifest
	batches   []*format.Batch // in the cut's order; nil until verified
	unproven  []offer         // likewise
	next      map[int]link    // by its index, the newest batch of each run that is not verified
	unlogged  []batchlog.Entry
	liars     []mesh.Peer
	meanBytes int // of the batches that are verified
	// keep reports whether it may take so many bytes from the log, and may wait until then.
	keep func(bytes int) bool
}

// A logTurn lets one height hold more than a page of the log. A proposer can name a full cut of old
// batches at each of its turns, and every height that is on its way would otherwise hold a copy.
type logTurn struct {
	bytes int
	done  func() // nil until it has begun
}

// keep counts bytes, and waits for the turn once they exceed a page. It fails only when ctx ends.
func (t *logTurn) keep(ctx context.Context, p *peers, bytes int) bool {
	var err error
	if t.bytes += bytes; t.bytes > pageBytes && t.done == nil {
		t.done, err = p.logged.Take(ctx, kindBatches, largeCuts)
	}
	return err == nil
}

func keepAll(int) bool { return true }

func (t *logTurn) end() {
	if t.done != nil {
		t.done()
	}
}

type offer struct {
	batch *format.Batch
	from  mesh.Peer
}

// A link is the digest that a batch must have, and the index at which its run starts.
type link struct {
	digest format.Hash
	start  int
}

func newGathering(m *format.Manifest) *gathering {
	count, start := countBatches(m.Cut), 0
	g := &gathering{manifest: m, batches: make([]*format.Batch, count), unproven: make([]offer, count), next: map[int]link{}, keep: keepAll}
	for _, run := range m.Cut {
		g.next[start+run.Count-1] = link{run.Tip, start}
		start += run.Count
	}
	return g
}

func countBatches(cut format.Cut) (count int) {
	for _, run := range cut {
		count += run.Count
	}
	return count
}

// batches returns the batches of a cut, once the batch log keeps them for its height.
// What the log lacks is asked of one peer, and what does not fit in its page, of many at once.
func (f *fetcher) batches(ctx context.Context, m *format.Manifest) ([]*format.Batch, error) {
	var turn logTurn
	defer turn.end()
	return f.gather(ctx, m, &turn)
}

// gather is [fetcher.batches] for a caller that ends the turn itself.
func (f *fetcher) gather(ctx context.Context, m *format.Manifest, turn *logTurn) ([]*format.Batch, error) {
	g, width := newGathering(m), 1
	g.keep = func(bytes int) bool { return turn.keep(ctx, f.peers, bytes) }
	for round := 0; !f.verify(g); round++ {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if round == 1 {
			done, err := f.peers.large.Take(ctx, kindBatches, largeCuts)
			if err != nil {
				return nil, err
			}
			defer done()
			// This turn covers the whole cut, and those who have the log's turns may be waiting for it.
			g.keep = keepAll
			if f.circle.pace == nil { // A pace may be charged only for what is verified at once.
				width = countStripes(len(f.peers.order), len(g.batches))
			}
		}
		group, ctx := errgroup.WithContext(ctx)
		for _, stripe := range g.deal(width) {
			group.Go(func() error { return f.fetchStripe(ctx, g, stripe) })
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
	return g.batches, f.log.Put(g.unlogged...)
}

// countStripes returns enough for [largeCuts] to keep every connection busy, since a cut takes as long as one
// connection needs for a stripe. But a server charges each request for all the digests of the cut,
// and those of the longest would cost as much as its batches.
func countStripes(peers, batches int) int {
	return min(max(stripes, peers/3), maxStripes, 2*stripes*format.MaxCutBatches/batches)
}

// verify follows each run back as far as the log and the offers lead, and reports
// whether the cut is whole. A peer that made a false offer loses all that it offered.
func (f *fetcher) verify(g *gathering) bool {
	next := map[int]link{}
	for i, l := range g.next {
		for ; i >= l.start; i-- {
			if g.batches[i] = f.find(g, i, l.digest); g.batches[i] == nil {
				next[i] = l
				break
			}
			l.digest = g.batches[i].Prev
		}
	}
	g.next = next
	var bytes, count int
	for _, batch := range g.batches {
		if batch != nil {
			bytes, count = bytes+len(batch.Bytes), count+1
		}
	}
	g.meanBytes = bytes / max(count, 1)
	room := format.MaxCutBytes // True offers fit in it.
	for i, o := range slices.Backward(g.unproven) {
		if o.batch == nil {
			continue
		}
		if len(o.batch.Bytes) > room || slices.Contains(g.liars, o.from) {
			g.unproven[i] = offer{}
		} else {
			room -= len(o.batch.Bytes)
		}
	}
	return len(next) == 0
}

// find returns the i-th batch, which has that digest, if it was offered, or is in the log or the lanes.
func (f *fetcher) find(g *gathering, i int, digest format.Hash) *format.Batch {
	o, height := g.unproven[i], g.manifest.Height
	g.unproven[i] = offer{}
	if o.batch != nil && o.batch.Digest == digest {
		g.unlogged = append(g.unlogged, batchlog.Entry{Digest: digest, Bytes: o.batch.Bytes, Until: height})
		return o.batch
	}
	if o.batch != nil && !slices.Contains(g.liars, o.from) {
		g.liars = append(g.liars, o.from)
		f.peers.blame(o.from, lied("batches of height %d: %w", height, errWrongBatches))
	}
	var batch *format.Batch
	if f.held != nil {
		batch = f.held(digest)
	}
	entry, err := f.log.Get(digest)
	if batch == nil && err == nil && g.keep(len(entry.Bytes)) {
		batch, _ = format.ParseBatch(entry.Bytes)
	}
	if batch == nil || batch.Digest != digest {
		return nil
	}
	if entry.Until < height {
		g.unlogged = append(g.unlogged, batchlog.Entry{Digest: digest, Bytes: batch.Bytes, Until: height})
	}
	return batch
}

// deal divides the indexes of the missing batches into stripes, each in descending order. It
// does so at random, or a proposer could put all the large batches in one.
func (g *gathering) deal(width int) (dealt [][]int) {
	var missing []int
	for i, batch := range g.batches {
		if batch == nil && g.unproven[i].batch == nil {
			missing = append(missing, i)
		}
	}
	chance.New().Shuffle(len(missing), func(i, j int) { missing[i], missing[j] = missing[j], missing[i] })
	for stripe := range slices.Chunk(missing, 1+(len(missing)-1)/width) {
		slices.Sort(stripe)
		slices.Reverse(stripe)
		dealt = append(dealt, stripe)
	}
	return dealt
}

// fetchStripe gets an offer for as many of a stripe's batches as fit in a page.
func (f *fetcher) fetchStripe(ctx context.Context, g *gathering, stripe []int) error {
	q := request{kind: kindBatches, height: g.manifest.Height, circle: f.circle}
	if len(stripe) < len(g.batches) {
		q.only, q.bytes = newSelection(stripe), min(len(stripe)*g.meanBytes, pageBytes)
	}
	batches, from, err := ask(ctx, f.peers, q, maxBatchesBytes, func(payloads [][]byte) ([]*format.Batch, error) {
		if len(payloads) > 1 {
			return nil, errors.New("more than one page")
		}
		return g.parse(payloads[0], stripe)
	}, g.liars...)
	for j, batch := range batches {
		g.unproven[stripe[j]] = offer{batch, from}
	}
	return err
}

// parse decodes a page of a stripe, and checks what can be checked so far.
// If the stripe is all that is missing, that is everything.
func (g *gathering) parse(payload []byte, stripe []int) (batches []*format.Batch, err error) {
	r := codec.NewReader(payload)
	for j, i := range stripe {
		if r.Len() == 0 && len(payload) >= pageBytes {
			break
		}
		batch, err := format.ParseBatch(r.Bytes(format.MaxBatchBytes, "batch"))
		if err != nil {
			return nil, fmt.Errorf("batch %d: %w", i, err)
		}
		l, known := g.next[i]
		if !known && j > 0 && stripe[j-1] == i+1 {
			l.digest, known = batches[j-1].Prev, true
		}
		if known && batch.Digest != l.digest {
			return nil, errWrongBatches
		}
		batches = append(batches, batch)
	}
	return batches, r.Close()
}

// parseCut decodes and verifies all the batches of a cut, which end a reply and come from the last backwards.
func parseCut(r *codec.Reader, cut format.Cut) (batches []*format.Batch, err error) {
	for _, run := range slices.Backward(cut) {
		digest := run.Tip
		for range run.Count {
			batch, err := format.ParseBatch(r.Bytes(format.MaxBatchBytes, "batch"))
			if err != nil {
				return nil, err
			}
			if batch.Digest != digest {
				return nil, errWrongBatches
			}
			batches, digest = append(batches, batch), batch.Prev
		}
	}
	slices.Reverse(batches)
	return batches, r.Close()
}
