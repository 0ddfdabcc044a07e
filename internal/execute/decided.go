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
	block, err := v.x.decided.get(height)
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

	reading sync.Mutex // held while a megablock is read from history

	mu   sync.Mutex
	held []*decidedBlock // in the order of arrival
}

func (d *decidedBlocks) find(height format.Height) *decidedBlock {
	d.mu.Lock()
	defer d.mu.Unlock()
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

// get returns a megablock that the node has applied.
func (d *decidedBlocks) get(height format.Height) (*decidedBlock, error) {
	if block := d.find(height); block != nil {
		return block, nil
	}
	d.reading.Lock()
	defer d.reading.Unlock()
	if block := d.find(height); block != nil {
		return block, nil
	}
	block, err := d.read(height)
	if err != nil {
		return nil, fmt.Errorf("read height %d from history: %w", height, err)
	}
	d.add(block)
	return block, nil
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
