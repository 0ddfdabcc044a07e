//go:build !amd64

package vector

// Available reports whether this processor can run a variant.
func (Variant) Available() bool { return false }

const unavailable = "the vector verifier needs an x86 processor"

func (Variant) mul(out, a, b *element, n int)           { panic(unavailable) }
func (Variant) add(out, a, b *element, n int)           { panic(unavailable) }
func (Variant) sub(out, a, b *element, n int)           { panic(unavailable) }
func (Variant) squares(out, a *element, times, n int)   { panic(unavailable) }
func (Variant) freeze(a *element) (zero, odd uint8)     { panic(unavailable) }
func (Variant) choose(out, a *element, lanes uint8)     { panic(unavailable) }
func (Variant) takeBuckets(out *point, row *bucketRow)  { panic(unavailable) }
func (Variant) addPoints(out, p, q *point, s *scratch)  { panic(unavailable) }
func (Variant) doublePoint(p *point, n int, s *scratch) { panic(unavailable) }
func (Variant) accumulate(buckets *bucketRow, terms *term, n, first int, s *scratch) {
	panic(unavailable)
}
func sha512BlockIFMA(state *[8][8]uint64, block *byte, lanes uint8) { panic(unavailable) }
