package vector

import (
	"math/big"
	"math/bits"
)

// A sum is a signed sum of products, in two's complement. It is reduced once, when it is complete.
type sum [11]uint64

var (
	order    [4]uint64    // of the base point
	powers   [7][4]uint64 // 2^(64i) mod the order, from i = 4
	negative [4]uint64    // -2^704 mod the order
)

func init() {
	l, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	order = words(l)
	for i := range powers {
		n := new(big.Int).Lsh(big.NewInt(1), uint(64*(i+4)))
		powers[i] = words(n.Mod(n, l))
	}
	n := new(big.Int).Lsh(big.NewInt(-1), 704)
	negative = words(n.Mod(n, l))
}

// canonical reports whether a scalar is under the order.
func canonical(s *[4]uint64) bool {
	_, b := bits.Sub64(s[0], order[0], 0)
	_, b = bits.Sub64(s[1], order[1], b)
	_, b = bits.Sub64(s[2], order[2], b)
	_, b = bits.Sub64(s[3], order[3], b)
	return b == 1
}

// mulAdd returns a + x*y, which must fit.
func mulAdd(a0, a1, a2, a3, a4 uint64, x *[4]uint64, y uint64) (_, _, _, _, _ uint64) {
	h0, l0 := bits.Mul64(x[0], y)
	h1, l1 := bits.Mul64(x[1], y)
	h2, l2 := bits.Mul64(x[2], y)
	h3, l3 := bits.Mul64(x[3], y)
	var c uint64
	a0, c = bits.Add64(a0, l0, 0)
	a1, c = bits.Add64(a1, l1, c)
	a2, c = bits.Add64(a2, l2, c)
	a3, c = bits.Add64(a3, l3, c)
	a4, _ = bits.Add64(a4, 0, c)
	a1, c = bits.Add64(a1, h0, 0)
	a2, c = bits.Add64(a2, h1, c)
	a3, c = bits.Add64(a3, h2, c)
	a4, _ = bits.Add64(a4, h3, c)
	return a0, a1, a2, a3, a4
}

// addProduct adds z*x, or subtracts it if minus is all ones. Unless long is set, x has only four words.
func (s *sum) addProduct(z0, z1, minus uint64, x *[8]uint64, long bool) {
	var p sum
	low, high := (*[4]uint64)(x[:4]), (*[4]uint64)(x[4:])
	p[0], p[1], p[2], p[3], p[4] = mulAdd(0, 0, 0, 0, 0, low, z0)
	p[1], p[2], p[3], p[4], p[5] = mulAdd(p[1], p[2], p[3], p[4], 0, low, z1)
	if long {
		p[4], p[5], p[6], p[7], p[8] = mulAdd(p[4], p[5], 0, 0, 0, high, z0)
		p[5], p[6], p[7], p[8], p[9] = mulAdd(p[5], p[6], p[7], p[8], 0, high, z1)
	}
	c := minus & 1
	for i := range s {
		s[i], c = bits.Add64(s[i], p[i]^minus, c)
	}
}

// reduce returns a number under 2^254 that is congruent to s. The final cofactor makes any such number as good as another.
func (s *sum) reduce() [4]uint64 {
	a0, a1, a2, a3, a4 := s[0], s[1], s[2], s[3], uint64(0)
	for i := range powers { // Each is under 2^253 * 2^64, and there are seven.
		a0, a1, a2, a3, a4 = mulAdd(a0, a1, a2, a3, a4, &powers[i], s[4+i])
	}
	a0, a1, a2, a3, a4 = mulAdd(a0, a1, a2, a3, a4, &negative, s[10]>>63)
	// The order is 2^252 + c, so the bits from 252 on count -c each.
	top := [4]uint64{a3>>60 | a4<<4, a4 >> 60}
	p0, p1, p2, _, _ := mulAdd(0, 0, 0, 0, 0, &top, order[0])
	p1, p2, p3, _, _ := mulAdd(p1, p2, 0, 0, 0, &top, order[1])
	var c uint64
	a0, c = bits.Add64(a0, order[0], 0)
	a1, c = bits.Add64(a1, order[1], c)
	a2, c = bits.Add64(a2, 0, c)
	a3, _ = bits.Add64(a3&(1<<60-1), order[3], c)
	a0, c = bits.Sub64(a0, p0, 0)
	a1, c = bits.Sub64(a1, p1, c)
	a2, c = bits.Sub64(a2, p2, c)
	a3, _ = bits.Sub64(a3, p3, c)
	return [4]uint64{a0, a1, a2, a3}
}

// offset has half the base in every digit. The plain digits of n+offset, less half the base, are signed digits of n.
func offset(width int) uint64 {
	if width == 4 {
		return 0x8888888888888888
	}
	return 0x8080808080808080
}

// putDigits takes word i of a number with its offset.
func (t *term) putDigits(i int, word uint64, width int) {
	if width == 8 {
		word ^= offset(8)
		d := (*[8]int8)(t.digits[8*i:])
		d[0], d[1], d[2], d[3] = int8(word), int8(word>>8), int8(word>>16), int8(word>>24)
		d[4], d[5], d[6], d[7] = int8(word>>32), int8(word>>40), int8(word>>48), int8(word>>56)
		return
	}
	for j := range 16 {
		t.digits[16*i+j] = int8(word>>(4*j)&15) - 8
	}
}

// setScalar gives a term the digits of a sum.
func (t *term) setScalar(s *sum, width int) {
	var c uint64
	for i, word := range s.reduce() {
		word, c = bits.Add64(word, offset(width), c)
		t.putDigits(i, word, width)
	}
}
