package appkit

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/megablock/internal/app/protocol"
)

// This file reads the pages of a large state before its items need them, many at a time.

const (
	// readers is how many reads of one call wait for the disk at once. At 200 µs each, they make 80,000 a second.
	readers = 16
	// readerItems is how many items a reader takes in turn.
	readerItems = 8
)

var _ protocol.Expecter = (*Host)(nil)

// Expect reads the pages that some items will probably need. It wants items only while a part of the state is on disk.
func (h *Host) Expect(ctx context.Context, items []protocol.Item) (wanted bool, err error) {
	h.readAhead(ctx, items).Wait()
	return h.store.Paged() != nil, nil
}

// readAhead starts readers, which take the items in order, and end with them or with ctx.
func (h *Host) readAhead(ctx context.Context, items []protocol.Item) *sync.WaitGroup {
	reading := new(sync.WaitGroup)
	fetch, table := h.store.Paged(), h.table.Load()
	if fetch == nil || table == nil {
		return reading
	}
	var taken atomic.Int64
	for range min(readers, (len(items)+readerItems-1)/readerItems) {
		reading.Go(func() {
			f := forecast{table: *table}
			for ctx.Err() == nil {
				first := int(taken.Add(readerItems)) - readerItems
				if first >= len(items) {
					return
				}
				for _, key := range f.keys(items[first:min(first+readerItems, len(items))]) {
					fetch(key)
				}
			}
		})
	}
	return reading
}

// remember keeps what an execution has learnt, for the items to come.
func (h *Host) remember(f *forecast) {
	if table := h.table.Load(); f.table != nil && (table == nil || !slices.Equal(*table, f.table)) {
		h.table.Store(new(f.table))
	}
}
