package vector

import "github.com/klauspost/cpuid/v2"

// Available reports whether this processor and its operating system can run a variant.
func (v Variant) Available() bool {
	if v == IFMA {
		return cpuid.CPU.Supports(cpuid.AVX2, cpuid.AVX512F, cpuid.AVX512DQ, cpuid.AVX512BW, cpuid.AVX512VL, cpuid.AVX512IFMA)
	}
	return v == AVX2 && cpuid.CPU.Supports(cpuid.AVX2)
}

// The calls are direct, since one through an interface would make its arguments escape. No count may be zero.

// mul sets n elements to the products of as many.
func (v Variant) mul(out, a, b *element, n int) {
	if v == IFMA {
		mulIFMA(out, a, b, n)
	} else {
		mulAVX2(out, a, b, n)
	}
}

// add sets n elements to sums.
func (v Variant) add(out, a, b *element, n int) {
	if v == IFMA {
		addIFMA(out, a, b, n)
	} else {
		addAVX2(out, a, b, n)
	}
}

// sub sets n elements to differences.
func (v Variant) sub(out, a, b *element, n int) {
	if v == IFMA {
		subIFMA(out, a, b, n)
	} else {
		subAVX2(out, a, b, n)
	}
}

// squares squares n elements, once or more.
func (v Variant) squares(out, a *element, times, n int) {
	if v == IFMA {
		squaresIFMA(out, a, times, n)
	} else {
		squaresAVX2(out, a, times, n)
	}
}

// freeze makes an element canonical, and returns a bit for each lane.
func (v Variant) freeze(a *element) (zero, odd uint8) {
	if v == IFMA {
		return freezeIFMA(a)
	}
	return freezeAVX2(a)
}

// choose copies the lanes whose bits are set.
func (v Variant) choose(out, a *element, lanes uint8) {
	if v == IFMA {
		chooseIFMA(out, a, lanes)
	} else {
		chooseAVX2(out, a, lanes)
	}
}

// takeBuckets reads eight buckets into the lanes of a point.
func (v Variant) takeBuckets(out *point, row *bucketRow) {
	if v == IFMA {
		takeBucketsIFMA(out, row)
	} else {
		takeBucketsAVX2(out, row)
	}
}

// addPoints sets out to a sum. It may be an operand.
func (v Variant) addPoints(out, p, q *point, scratch *scratch) {
	if v == IFMA {
		addPointsIFMA(out, p, q, scratch)
	} else {
		addPointsAVX2(out, p, q, scratch)
	}
}

// doublePoint doubles a point, once or more.
func (v Variant) doublePoint(p *point, n int, scratch *scratch) {
	if v == IFMA {
		doublePointIFMA(p, n, scratch)
	} else {
		doublePointAVX2(p, n, scratch)
	}
}

// accumulate adds one or more terms to the buckets of their eight digits from first on. It reads the digits of one term more.
func (v Variant) accumulate(buckets *bucketRow, terms *term, n, first int, scratch *scratch) {
	if v == IFMA {
		accumulateIFMA(buckets, terms, n, first, scratch)
	} else {
		accumulateAVX2(buckets, terms, n, first, scratch)
	}
}

//go:noescape
func mulIFMA(out, a, b *element, n int)

//go:noescape
func mulAVX2(out, a, b *element, n int)

//go:noescape
func addIFMA(out, a, b *element, n int)

//go:noescape
func addAVX2(out, a, b *element, n int)

//go:noescape
func subIFMA(out, a, b *element, n int)

//go:noescape
func subAVX2(out, a, b *element, n int)

//go:noescape
func squaresIFMA(out, a *element, times, n int)

//go:noescape
func squaresAVX2(out, a *element, times, n int)

//go:noescape
func freezeIFMA(a *element) (zero, odd uint8)

//go:noescape
func freezeAVX2(a *element) (zero, odd uint8)

//go:noescape
func chooseIFMA(out, a *element, lanes uint8)

//go:noescape
func chooseAVX2(out, a *element, lanes uint8)

//go:noescape
func takeBucketsIFMA(out *point, row *bucketRow)

//go:noescape
func takeBucketsAVX2(out *point, row *bucketRow)

//go:noescape
func addPointsIFMA(out, p, q *point, scratch *scratch)

//go:noescape
func addPointsAVX2(out, p, q *point, scratch *scratch)

//go:noescape
func doublePointIFMA(p *point, n int, scratch *scratch)

//go:noescape
func doublePointAVX2(p *point, n int, scratch *scratch)

//go:noescape
func accumulateIFMA(buckets *bucketRow, terms *term, n, first int, scratch *scratch)

//go:noescape
func accumulateAVX2(buckets *bucketRow, terms *term, n, first int, scratch *scratch)

//go:noescape
func sha512BlockIFMA(state *[8][8]uint64, block *byte, lanes uint8)
