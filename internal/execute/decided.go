package execute

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/rules/order"
)

// Bounds on the decided megablocks held in memory for drivers that lag.
// An ordinary transaction takes about itemBytes there, and a large one counts as several.
const (
	itemBytes     = 400
	maxHeldBlocks = 128
	maxHeldItems  = 400_000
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
	bytes    int               // of the transactions that the tasks keep in memory
}

// segmentBytes returns the size of the singles that a megablock settles.
func segmentBytes(work []order.Work) (bytes int) {
	for _, w := range work {
		for _, segment := range w.Segments {
			bytes += segment.Bytes
		}
	}
	return bytes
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

func (v nodeView) Await(ctx context.Context, height format.Height) error {
	return v.x.Await(ctx, height)
}

func (v nodeView) Decided(height format.Height, part format.Part) ([]*replica.Task, format.SubBlock, error) {
	block, err := v.x.decided.get(height, v.x.Height())
	if err != nil {
		return nil, format.SubBlock{}, err
	}
	return block.tasks[part], block.manifest.Apps[part], nil
}

// decidedBlocks hands decided megablocks to the drivers: from memory, and from
// history when one is far behind. Drivers that replay together share the reading.
type decidedBlocks struct {
	genesis *genesis.Genesis
	history History

	turns   chan struct{}  // a token for each read in progress
	readers sync.WaitGroup // History must stay open until they have ended.

	mu    sync.Mutex
	held  []*decidedBlock // in the order of arrival
	reads map[format.Height]*blockRead
}

// A blockRead is the reading of one megablock from history.
type blockRead struct {
	ended chan struct{} // closed once block and err are set
	block *decidedBlock
	err   error
}

func newDecidedBlocks(g *genesis.Genesis, history History) *decidedBlocks {
	return &decidedBlocks{genesis: g, history: history, turns: make(chan struct{}, maxReads), reads: map[format.Height]*blockRead{}}
}

// find needs the lock held.
func (d *decidedBlocks) find(height format.Height) *decidedBlock {
	if i := slices.IndexFunc(d.held, func(b *decidedBlock) bool { return b.manifest.Height == height }); i >= 0 {
		return d.held[i]
	}
	return nil
}

func (d *decidedBlocks) add(block *decidedBlock) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held = append(d.held, block)
	items := 0
	for i, b := range slices.Backward(d.held) {
		items += b.items()
		if b != block && (items > maxHeldItems || len(d.held)-i > maxHeldBlocks) {
			d.held = slices.Delete(d.held, 0, i+1)
			break
		}
	}
}

// forget drops the megablocks up to height.
func (d *decidedBlocks) forget(height format.Height) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held = slices.DeleteFunc(d.held, func(b *decidedBlock) bool { return b.manifest.Height <= height })
}

// get returns a megablock, given the last that the node has applied.
func (d *decidedBlocks) get(height, applied format.Height) (*decidedBlock, error) {
	block, read := d.seek(height)
	if block == nil {
		<-read.ended
		if read.err != nil {
			return nil, fmt.Errorf("read height %d from history: %w", height, read.err)
		}
		block = read.block
	}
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

func (d *decidedBlocks) read(height format.Height) (*decidedBlock, error) {
	record, err := d.history.Record(height)
	if err != nil {
		return nil, err
	}
	encoded, err := d.history.Transcript(height)
	if err != nil {
		return nil, err
	}
	transcript, err := parseTranscript(encoded)
	if err != nil {
		return nil, err
	}
	work, bundles, err := order.Recall(d.genesis, d.history, height, transcript)
	if err != nil {
		return nil, err
	}
	bytes := segmentBytes(work)
	for _, b := range bundles {
		bytes += len(b.Tx.Bytes)
	}
	return &decidedBlock{record.Manifest, replica.SubBlockTasks(record.Manifest, work), bytes}, nil
}

// parseTranscript decodes a transcript, which is nil if it is empty.
func parseTranscript(encoded []byte) (format.Transcript, error) {
	if encoded == nil {
		return nil, nil
	}
	return format.ParseTranscript(encoded)
}
