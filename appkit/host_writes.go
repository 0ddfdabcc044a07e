package appkit

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
)

// Writes returns one page of the net writes between two committed heights: each key and its value, after their lengths.
// If they are too many it refuses, and the other copy takes a snapshot.
func (h *Host) Writes(ctx context.Context, from, to format.Height, page int) (encoded []byte, err error) {
	add := func(writes []trie.Change) error {
		first := len(encoded) == 0
		for _, w := range writes {
			encoded = codec.AppendBytes(codec.AppendBytes(encoded, w.Key), w.Value)
		}
		if len(encoded) > protocol.MaxChunkBytes {
			return fmt.Errorf("%w: the writes from %d to %d are too many", protocol.ErrBadQuery, from, to)
		}
		if first { // The pieces are of about one size.
			encoded = slices.Grow(encoded, min(len(encoded)*trie.Fanout/protocol.WritesPages, protocol.MaxChunkBytes))
		}
		return ctx.Err()
	}
	if err := h.store.Writes(from, to, page, h.inSpareTime, add); err != nil {
		return nil, err
	}
	return encoded, nil
}

// Apply makes a version from a page of another copy's [Host.Writes], and runs none of the author's code.
// The caller must commit it only if its root is the certified one.
func (h *Host) Apply(_ context.Context, parent protocol.Version, writes []byte) (protocol.Version, error) {
	const typicalBytes = 40
	draft, err := h.store.Begin(parent, 0, len(writes)/typicalBytes)
	if err != nil {
		return 0, err
	}
	r, fetch := codec.NewReader(writes), h.store.Paged()
	for i := 0; r.Len() > 0; i++ {
		if fetch != nil && i%writesAhead == 0 {
			fetchFirst(fetch, writes[len(writes)-r.Len():])
		}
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

// writesAhead is how many writes have their pages read together. The cache holds far more.
const writesAhead = maxReaders * trie.MaxExpected

// fetchFirst reads the pages of the first writes, each of which needs the size of the value that it replaces.
func fetchFirst(fetch func(keys [][]byte), writes []byte) {
	keys := make([][]byte, 0, writesAhead)
	for r := codec.NewReader(writes); r.Len() > 0 && len(keys) < writesAhead; r.Bytes(trie.MaxValueBytes, "value") {
		keys = append(keys, r.Bytes(trie.MaxKeyBytes, "key"))
	}
	var readers sync.WaitGroup
	for keys := range slices.Chunk(keys, trie.MaxExpected) {
		readers.Go(func() { fetch(keys) })
	}
	readers.Wait()
}
