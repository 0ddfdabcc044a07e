package appkit

import (
	"context"
	"fmt"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
)

// Writes returns one page of the net writes between two committed heights: each key and its value, after their lengths.
// If they are too many it refuses, and the other copy takes a snapshot.
func (h *Host) Writes(ctx context.Context, from, to format.Height, page int) (encoded []byte, err error) {
	if page < 0 || page >= protocol.WritesPages {
		return nil, fmt.Errorf("no page %d among %d", page, protocol.WritesPages)
	}
	if err := h.store.AwaitWrites(ctx, from, to); err != nil {
		return nil, err
	}
	const parts = trie.Fanout / protocol.WritesPages
	for part := 0; part < parts && ctx.Err() == nil; part++ {
		writes, err := h.store.Writes(from, to, page*parts+part)
		if err != nil {
			return nil, err
		}
		for _, w := range writes {
			encoded = codec.AppendBytes(codec.AppendBytes(encoded, w.Key), w.Value)
		}
		if len(encoded) > protocol.MaxChunkBytes {
			return nil, fmt.Errorf("%w: the writes from %d to %d are too many", protocol.ErrBadQuery, from, to)
		}
	}
	return encoded, ctx.Err()
}

// Apply makes a version from a page of another copy's [Host.Writes], and runs none of the author's code.
// The caller must commit it only if its root is the certified one.
func (h *Host) Apply(_ context.Context, parent protocol.Version, writes []byte) (protocol.Version, error) {
	const typicalBytes = 40
	draft, err := h.store.Begin(parent, 0, len(writes)/typicalBytes)
	if err != nil {
		return 0, err
	}
	r := codec.NewReader(writes)
	for r.Len() > 0 {
		key, value := r.Bytes(trie.MaxKeyBytes, "key"), r.Bytes(trie.MaxValueBytes, "value")
		if len(key) == 0 || string(key) == proof.AnchorKey {
			r.Fail("a key that no application can write")
			break
		}
		draft.Set(key, value)
	}
	if err := r.Close(); err != nil {
		draft.Discard()
		return 0, fmt.Errorf("%w: %w", protocol.ErrBadChunk, err)
	}
	draft.EndItem(true)
	version, _, err := draft.Finish()
	return version, err
}
