package appkit

// This file lets a copy that is behind take a newer state from its peers. None of the author's code runs for that.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
)

// ExportRange returns a range of the state at a committed height, or its net writes since another, with a proof.
func (h *Host) ExportRange(_ context.Context, want ranges.Want) (protocol.RangeData, error) {
	return h.store.ExportRange(want)
}

// HeldRanges says at which height this copy has each range.
func (h *Host) HeldRanges(context.Context) (protocol.Held, error) {
	held, err := h.store.HeldRanges()
	held.Reach = format.Height(cmp.Or(h.reads, defaultReads) / max(time.Duration(h.interval.Load()), genesis.MinBlockInterval))
	return held, err
}

// ImportRange checks another copy's [Host.ExportRange] against a root, and keeps the range beside the committed state.
func (h *Host) ImportRange(_ context.Context, want ranges.Want, root format.Hash, data []byte) (tooLarge bool, _ error) {
	return h.store.ImportRange(want, root, data)
}

// CommitRanges makes the imported ranges the committed state.
func (h *Host) CommitRanges(ctx context.Context, height format.Height, root format.Hash) error {
	return h.store.CommitRanges(ctx, height, root)
}

// Export fails, since ranges take the place of snapshots.
func (*Host) Export(context.Context, format.Height, int, int) (protocol.Chunk, error) {
	return protocol.Chunk{}, protocol.ErrHeightNotKept
}

// Import fails, like [Host.Export].
func (*Host) Import(context.Context, format.Height, format.Hash, []byte) (protocol.ImportProgress, error) {
	return protocol.ImportProgress{}, errors.ErrUnsupported
}
