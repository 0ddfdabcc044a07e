package appkit

import "math/bits"

// Add returns a + b.
//
// Like the other checked functions, it returns no error that could be ignored.
// A result out of range ends the running method at once, by a panic that the kit
// turns into [CodeOverflow], so a formula can be written as a formula.
func Add(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	if carry != 0 {
		panic(errOverflow)
	}
	return sum
}

// Sub returns a - b, checked like [Add].
func Sub(a, b uint64) uint64 {
	if b > a {
		panic(errOverflow)
	}
	return a - b
}

// Mul returns a * b, checked like [Add].
func Mul(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	if high != 0 {
		panic(errOverflow)
	}
	return low
}

// MulDiv returns a * b / c rounded down, checked like [Add]. Only the result
// must be in range, not the product. Dividing by zero is an overflow.
func MulDiv(a, b, c uint64) uint64 {
	quotient, _ := mulDiv(a, b, c)
	return quotient
}

// MulDivUp is [MulDiv] rounded up.
func MulDivUp(a, b, c uint64) uint64 {
	quotient, remainder := mulDiv(a, b, c)
	return Add(quotient, min(remainder, 1))
}

func mulDiv(a, b, c uint64) (quotient, remainder uint64) {
	high, low := bits.Mul64(a, b)
	if high >= c {
		panic(errOverflow)
	}
	return bits.Div64(high, low, c)
}
