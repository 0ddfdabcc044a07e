package format

import (
	"errors"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// ErrNoKey means that an address is used as a key, and no private key has it.
var ErrNoKey = errors.New("it is no key, so it is mistyped or stands for several")

// IsKey reports whether an address could be that of an Ed25519 key, which is a point of the curve's prime order.
// One in sixteen of all other addresses passes too. No rule of ordering goes by it.
func (a Address) IsKey() bool {
	point, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&a))
	return err == nil && point.IsTorsionFree() && !point.IsSmallOrder()
}

// CanSign reports whether enough of a policy's members are keys.
func (p Policy) CanSign() bool {
	keys := 0
	for _, key := range p.Keys {
		if key.IsKey() {
			keys++
		}
	}
	return keys >= p.Threshold
}
