package signature

import (
	"slices"

	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// smallOrder has the y of each of the library's eight points of small order.
var smallOrder = func() (ys [][32]byte) {
	for _, p := range curve.EIGHT_TORSION {
		ys = append(ys, yOf(*new(curve.CompressedEdwardsY).SetEdwardsPoint(p)))
	}
	return ys
}()

// hasSmallOrder reports whether an encoding, canonical or not, is of such a point. Only its negative, which
// has the same order, shares a point's y. This takes a tenth of the time of multiplying by eight.
func hasSmallOrder(encoded [32]byte) bool { return slices.Contains(smallOrder, yOf(encoded)) }

func yOf(encoded [32]byte) [32]byte {
	var y field.Element
	_, _ = y.SetBytes(encoded[:]) // It fails only on input of the wrong length.
	return [32]byte(y.Bytes())
}
