package format_test

import (
	"testing"

	"tidewater.example/megablock/format"
)

func TestACutTakesExactlyItsOwnBatches(t *testing.T) {
	first := format.NewBatch(0, 1, format.Hash{1}, nil)
	second := format.NewBatch(0, 2, first.Digest, nil)
	other := format.NewBatch(1, 1, format.Hash{2}, nil)
	cut := format.Cut{{Lane: 0, Tip: second.Digest, Count: 2}, {Lane: 1, Tip: other.Digest, Count: 1}}
	a, b, c := first.Bytes, second.Bytes, other.Bytes
	if batches, err := cut.ParseBatches([][]byte{a, b, c}); err != nil || len(batches) != 3 {
		t.Errorf("got %d batches, %v", len(batches), err)
	}
	for i, forged := range [][][]byte{nil, {b, c}, {b, a, c}, {c, b, c}, {a, b, c, c}, {a, b, nil}} {
		if _, err := cut.ParseBatches(forged); err == nil {
			t.Errorf("forgery %d is accepted", i)
		}
	}
}
