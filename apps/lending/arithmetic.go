package lending

import (
	"math"
	"math/bits"

	"tidewater.example/megablock/appkit"
)

// An arithmetic values markets and positions. Interest and prices raise those with no leg that could be rejected for it, and
// nearly every method needs them all. So from [rule.Mended] on a value that is out of range counts as the largest number.
// Under earlier rules it rejects the leg, as any other overflow does.
type arithmetic struct{ saturates bool }

func (c arithmetic) add(a, b uint64) uint64 {
	if c.saturates && a > math.MaxUint64-b {
		return math.MaxUint64
	}
	return appkit.Add(a, b)
}

func (c arithmetic) mulDiv(a, b, divisor uint64) uint64 {
	if high, _ := bits.Mul64(a, b); c.saturates && high >= divisor {
		return math.MaxUint64
	}
	return appkit.MulDiv(a, b, divisor)
}

func (c arithmetic) mulDivUp(a, b, divisor uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return c.add(c.mulDiv(a, b, divisor), min(bits.Rem64(high, low, divisor), 1))
}
