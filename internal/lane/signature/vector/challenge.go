package vector

import (
	"encoding/binary"
	"hash"
	"math/bits"

	"tidewater.example/megablock/format"
)

// initial is the state in which SHA-512 begins.
var initial = [8]uint64{0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1, 0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179}

// challenges sets k for up to eight claims. The library hashes those of over four blocks, and all without IFMA.
func (w *work) challenges(h hash.Hash, claims []format.Claim, out []claim) {
	var lanes [4]uint8 // by block, those that have it
	for i := range claims {
		c, b := &claims[i], &w.padded[i]
		size := 64 + len(c.Message)
		blocks := (size + 17 + 127) / 128 // The padding takes a byte, and the length sixteen.
		if blocks > len(lanes) || w.Variant != IFMA {
			h.Reset()
			h.Write(c.Signature[:32])
			h.Write(c.Key[:])
			h.Write(c.Message)
			h.Sum(b[:0])
			for j := range 8 {
				out[i].k[j] = le.Uint64(b[8*j:])
			}
			continue
		}
		*(*[32]byte)(b[:]), *(*[32]byte)(b[32:]) = [32]byte(c.Signature), c.Key
		copy(b[64:], c.Message)
		clear(b[size : 128*blocks])
		b[size] = 0x80
		binary.BigEndian.PutUint64(b[128*blocks-8:], uint64(8*size))
		for j := range blocks {
			lanes[j] |= 1 << i
		}
	}
	for j, v := range initial {
		w.state[j] = [8]uint64{v, v, v, v, v, v, v, v}
	}
	for j := 0; j < len(lanes) && lanes[j] != 0; j++ {
		sha512BlockIFMA(&w.state, &w.padded[0][128*j], lanes[j])
	}
	for i := range claims {
		if lanes[0]>>i&1 == 1 {
			for j := range 8 {
				out[i].k[j] = bits.ReverseBytes64(w.state[j][i&7])
			}
		}
	}
}
