package abci

import (
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
)

// keptBlocks is how many blocks before the settled one the journal keeps. It
// bounds how old a snapshot can be, and how far back queries reach except on an archive. More are
// kept until the application has been seen to start from a later block.
const keptBlocks = 4096

// A span is the heights at which one block was the settled state. A block that
// was settled together with a later one has none.
type span struct {
	block       int64
	first, last format.Height
}

// spans rise in both blocks and heights.
type spans []span

func (s spans) last() span { return s[len(s)-1] }

// at returns the block that was the settled state at height, if that is known.
func (s spans) at(height format.Height) (block int64, ok bool) {
	for _, span := range slices.Backward(s) {
		if span.first <= height {
			return span.block, height <= span.last
		}
	}
	return 0, false
}

// with returns the spans once block is the settled state at height. They may
// share memory with s.
func (s spans) with(block int64, height format.Height) (spans, error) {
	switch last := s.last(); {
	case block == last.block && height >= last.last:
		s[len(s)-1].last = height
	case block > last.block && height > last.last:
		s = append(s, span{block, height, height})
	default:
		return nil, fmt.Errorf("cannot commit height %d after height %d", height, last.last)
	}
	for s[0].block < block-keptBlocks {
		s = s[1:]
	}
	return s, nil
}
