package format

import "tidewater.example/megablock/internal/base/codec"

// DrawHeights is how many heights above its own a manifest settles the proposers of. They need
// about half a second of notice to poll doubted lanes, and their peers must know of it before.
const DrawHeights = 7

// A Draw is what a manifest says of the proposers to come. Nobody can foresee it, and its
// builder cannot choose it. Only validators need the rule by which it is made.
type Draw struct {
	// Proof is the builder's contribution: an ECVRF proof (RFC 9381) by its node key.
	Proof [80]byte
	// Seeds are those of the next heights, in order. A seed decides who proposes in each round.
	// The last is new, and the others come from the manifest below.
	Seeds [DrawHeights]Hash
}

func (d Draw) append(b []byte) []byte {
	b = append(b, d.Proof[:]...)
	for _, seed := range d.Seeds {
		b = append(b, seed[:]...)
	}
	return b
}

func readDraw(r *codec.Reader) (d Draw) {
	r.Fill(d.Proof[:])
	for i := range d.Seeds {
		d.Seeds[i] = readHash(r)
	}
	return d
}
