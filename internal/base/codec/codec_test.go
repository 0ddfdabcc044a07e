package codec

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzCutUint(f *testing.F) {
	for size := range 12 {
		for _, filler := range []byte{0x80, 0xa5, 0xff} {
			for _, last := range []byte{0, 1, 0x7f} {
				f.Add(append(append(bytes.Repeat([]byte{filler}, size), last), "\xffand more"...))
			}
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for end := range len(b) + 1 {
			want, wantSize := binary.Uvarint(b[:end])
			if wantSize != len(AppendUint(nil, want)) {
				want, wantSize = 0, 0
			}
			if n, size := CutUint(b[:end]); n != want || size != wantSize {
				t.Fatalf("%x is %d in %d bytes, not %d in %d", b[:end], n, size, want, wantSize)
			}
		}
	})
}

func TestASlabsSlicesDoNotOverlap(t *testing.T) {
	var slab Slab[byte]
	var lists [][]byte
	for i := range 700 {
		lists = append(lists, append(slab.Take(i%7), bytes.Repeat([]byte{byte(i)}, i%9)...))
	}
	for i, list := range lists {
		if !bytes.Equal(list, bytes.Repeat([]byte{byte(i)}, i%9)) {
			t.Fatalf("list %d has become %v", i, list)
		}
	}
}

func FuzzPutUint(f *testing.F) {
	for bit := range 64 {
		f.Add(uint64(1) << bit)
		f.Add(^uint64(0) >> bit)
		f.Add(uint64(0xa5c3_96f0_1e2d_4b87) >> bit)
	}
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, n uint64) {
		var b [binary.MaxVarintLen64]byte
		if size := PutUint(&b, n); !bytes.Equal(b[:size], AppendUint(nil, n)) {
			t.Errorf("%d is written as %x", n, b[:size])
		}
	})
}
