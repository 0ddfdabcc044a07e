package execute

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

// Bounds on the decided megablocks held in memory for drivers that lag.
// An ordinary transaction takes about itemBytes there, and a large one counts as several.
// That is about 20 s at 30,000 tx/s, which a returning node may get ahead of its applications.
const (
	itemBytes     = 400
	maxHeldBlocks = 128
	maxHeldItems  = 800_000
)

// A megablock of a hundred lanes takes longer to read from history than most applications
// take to run it. So up to maxReads are read at once, ahead of a driver that has fallen behind.
// Large ones are not, since they would push each other out of memory before they are run.
const (
	maxReads       = 3
	readAheadItems = maxHeldItems / (4 * maxReads)
)

// A decidedBlock is a decided megablock, as the drivers need it.
type decidedBlock struct {
	manifest *format.Manifest
	tasks    [][]*replica.Task // by application
	bytes    int               // the weight of what the tasks keep in memory
}

// A task takes about so much for each leg that it runs, and for each coin or obligation that a leg leaves in the purse.
const (
	taskLegBytes    = 128
	purseEntryBytes = 32
)

// workWeight returns about the memory that a megablock's tasks keep, beside the batches of its cut.
// Their calls keep the whole of each bundle that ran, and their purses the encoded transcript.
func workWeight(work []order.Work, run []*bundle.Bundle, transcript []byte) int {
	weight := len(transcript)
	for _, b := range run {
		weight += len(b.Tx.Bytes) + len(b.Tx.Legs)*taskLegBytes
	}
	for _, w := range work {
		for _, segment := range w.Segments {
			weight += segment.Bytes
		}
		for _, result := range w.Legs.Claimed {
			for _, purse := range result.Purses {
				weight += (len(purse.Coins) + len(purse.Obligations)) * purseEntryBytes
			}
		}
	}
	return weight
}

func (b *decidedBlock) items() (n int) {
	for _, tasks := range b.tasks {
		for _, t := range tasks {
			n += t.Size()
		}
	}
	return max(n, b.bytes/itemBytes)
}

// nodeView implements [replica.Node]. It is all that a replica sees of the executor.
type nodeView struct{ x *Executor }

func (v nodeView) Height() format.Height { return v.x.Height() }
func (v nodeView) Newest() format.Height { return v.x.source.Newest() }
func (v nodeView) Missed() format.Height { return format.Height(v.x.missed.Load()) }

func (v nodeView) Retain() { v.x.retain() }

func (v nodeView) Unnamed(part format.Part) format.Height {
	if h := v.x.current(); h.isUnnamed(part) {
		return h.height - 1
	}
	return 0
}

func (v nodeView) Await(ctx context.Context, height format.Height) error {
	return v.x.Await(ctx, height)
}

func (v nodeView) Decided(height format.Height, part format.Part) ([]*replica.Task, format.SubBlock, error) {
	block, err := v.x.decided.get(part, height, v.x.Height())
	if err != nil {
		return nil, format.SubBlock{}, err
	}
	if int(part) >= len(block.tasks) { // It was added later.
		return nil, format.SubBlock{}, nil
	}
	return block.tasks[part], block.manifest.App(part), nil
}

func (v nodeView) Queued(height format.Height, part format.Part) ([]*replica.Task, error) {
	queue, err := order.Queue(v.x.hosted(), v.x.history, height, part)
	return replica.SegmentTasks(queue), err
}

// decidedBlocks hands decided megablocks to the drivers: from memory, and from
// history when one is far behind. Drivers that replay together share the reading.
type decidedBlocks struct {
	read func(format.Height) (*decidedBlock, error) // from history

	turns   chan struct{}  // a token for each read in progress
	readers sync.WaitGroup // History must stay open until they have ended.

	mu    sync.Mutex
	held  []*decidedBlock // in the order of arrival
	given []format.Height // by application: the height that its driver was last given
	reads map[format.Height]*blockRead
}

// A blockRead is the reading of one megablock from history.
type blockRead struct {
	ended chan struct{} // closed once block and err are set
	block *decidedBlock
	err   error
}

func newDecidedBlocks(applications int, read func(format.Height) (*decidedBlock, error)) *decidedBlocks {
	return &decidedBlocks{
		read: read, turns: make(chan struct{}, maxReads),
		given: make([]format.Height, applications), reads: map[format.Height]*blockRead{},
	}
}

// find needs the lock held.
func (d *decidedBlocks) find(height format.Height) *decidedBlock {
	if i := slices.IndexFunc(d.held, func(b *decidedBlock) bool { return b.manifest.Height == height }); i >= 0 {
		return d.held[i]
	}
	return nil
}

// add holds a megablock, and makes room by dropping those that will be needed last.
//
// To drop the oldest would be the worst choice, since that is what a driver which has fallen
// behind needs next. Each would then read every height for itself, and push out the others'.
func (d *decidedBlocks) add(block *decidedBlock) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held = append(d.held, block)
	items := 0
	for _, b := range d.held {
		items += b.items()
	}
	for len(d.held) > 1 && (items > maxHeldItems || len(d.held) > maxHeldBlocks) {
		last := slices.MaxFunc(d.held, func(a, b *decidedBlock) int { return cmp.Compare(d.distance(a), d.distance(b)) })
		d.held = slices.DeleteFunc(d.held, func(b *decidedBlock) bool { return b == last })
		items -= last.items()
	}
}

// distance returns how many heights the nearest driver has to go to a megablock.
// It needs the lock held.
func (d *decidedBlocks) distance(b *decidedBlock) format.Height {
	nearest := format.Height(math.MaxUint64)
	for _, given := range d.given {
		if given < b.manifest.Height {
			nearest = min(nearest, b.manifest.Height-given)
		}
	}
	return nearest
}

// forget drops the megablocks up to height.
func (d *decidedBlocks) forget(height format.Height) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held = slices.DeleteFunc(d.held, func(b *decidedBlock) bool { return b.manifest.Height <= height })
}

// get returns a megablock for an application's driver, given the last that the node has applied.
func (d *decidedBlocks) get(part format.Part, height, applied format.Height) (*decidedBlock, error) {
	block, read := d.seek(height)
	if block == nil {
		<-read.ended
		if read.err != nil {
			return nil, fmt.Errorf("read height %d from history: %w", height, read.err)
		}
		block = read.block
	}
	d.mu.Lock()
	d.given = append(d.given, make([]format.Height, max(0, int(part)+1-len(d.given)))...)
	d.given[part] = height
	d.mu.Unlock()
	if block.items() <= readAheadItems {
		for next := height + 1; next <= min(height+maxReads, applied); next++ {
			d.seek(next) // If that read fails, the driver meets the error when it gets there.
		}
	}
	return block, nil
}

// seek returns a megablock that is in memory, or else its reading, which it begins if need be.
func (d *decidedBlocks) seek(height format.Height) (*decidedBlock, *blockRead) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if block := d.find(height); block != nil {
		return block, nil
	}
	if read := d.reads[height]; read != nil {
		return nil, read
	}
	read := &blockRead{ended: make(chan struct{})}
	d.reads[height] = read
	d.readers.Go(func() {
		defer close(read.ended)
		d.turns <- struct{}{}
		read.block, read.err = d.read(height)
		<-d.turns
		if read.err == nil {
			d.add(read.block)
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.reads, height)
	})
	return nil, read
}

// readDecided reads a megablock from history.
func (x *Executor) readDecided(height format.Height) (*decidedBlock, error) {
	record, err := x.history.Record(height)
	if err != nil {
		return nil, err
	}
	encoded, err := x.history.Transcript(height)
	if err != nil {
		return nil, err
	}
	transcript, err := parseTranscript(encoded)
	if err != nil {
		return nil, err
	}
	archive := &weighingArchive{Archive: x.history}
	work, bundles, err := order.Recall(x.hosted(), archive, height, transcript)
	if err != nil {
		return nil, err
	}
	bytes := workWeight(work, bundles, encoded) + archive.weight
	return &decidedBlock{record.Manifest, replica.SubBlockTasks(record.Manifest, work), bytes}, nil
}

// A weighingArchive adds up the weight of the batches that are read from it, since one transaction keeps its whole batch.
type weighingArchive struct {
	order.Archive
	weight int
}

func (a *weighingArchive) Batches(height format.Height) ([]*format.Batch, error) {
	batches, err := a.Archive.Batches(height)
	a.weight += order.BatchesWeight(batches)
	return batches, err
}

// parseTranscript decodes a transcript, which is nil if it is empty.
func parseTranscript(encoded []byte) (format.Transcript, error) {
	if encoded == nil {
		return nil, nil
	}
	return format.ParseTranscript(encoded)
}
