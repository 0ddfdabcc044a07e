package vector

// A niels is eight points, ready to be added: y+x, y-x, 2dxy and -2dxy.
type niels struct{ plus, minus, t, negT element }

// An encoded point, with its x if somebody claims to know it.
type encoded struct{ y, hint *[32]byte }

// What decoding says of a point.
const (
	onCurve = 1 << iota
	smallOrder
)

// decodeBlock decodes one to blockSize points. It gives their x too, if xs is not nil.
//
// Hints are used only if all points have one that lies on the curve. A y has at most two such x, and the sign picks one, so a hint changes no result.
func (w *work) decodeBlock(in []encoded, out []niels, flags []uint8, xs [][32]byte) {
	n := (len(in) + 7) / 8
	x, y, u, v, s, t := &w.blocks[0], &w.blocks[1], &w.blocks[2], &w.blocks[3], &w.blocks[4], &w.blocks[5]
	var signs, valid [blockSize / 8]uint8
	hinted := true
	for i := range 8 * n {
		e := in[min(i, len(in)-1)]
		w.set(&y[i/8], i, e.y)
		signs[i/8] |= e.y[31] >> 7 << (i % 8)
		if hinted = hinted && e.hint != nil; hinted {
			w.set(&x[i/8], i, e.hint)
		}
	}
	// The curve says v x^2 = u.
	w.squares(&s[0], &y[0], 1, n)
	w.sub(&u[0], &s[0], &w.one[0], n)
	w.mul(&v[0], &s[0], &w.d[0], n)
	w.add(&v[0], &v[0], &w.one[0], n)
	residue := func() {
		w.squares(&t[0], &x[0], 1, n)
		w.mul(&t[0], &t[0], &v[0], n)
		w.sub(&s[0], &t[0], &u[0], n)
	}
	if hinted {
		residue()
		for i := range n {
			valid[i], _ = w.freeze(&s[i])
			hinted = hinted && valid[i] == 0xff
		}
	}
	if !hinted {
		// x = u (u v)^((p-5)/8), or that times the root of -1. v is never zero.
		w.mul(&s[0], &u[0], &v[0], n)
		w.power(x, s, n)
		w.mul(&x[0], &x[0], &u[0], n)
		residue()
		w.add(&t[0], &t[0], &u[0], n)
		w.mul(&u[0], &x[0], &w.rootOfMinusOne[0], n)
		for i := range n {
			right, _ := w.freeze(&s[i])
			flipped, _ := w.freeze(&t[i])
			w.choose(&x[i], &u[i], flipped)
			valid[i] = right | flipped
		}
	}
	w.sub(&s[0], &w.zero[0], &x[0], n)
	for i := range n {
		_, odd := w.freeze(&x[i])
		w.choose(&x[i], &s[i], odd^signs[i])
	}
	// The points of small order are those with x y (x^2 + y^2) = 0.
	w.mul(&t[0], &x[0], &y[0], n)
	w.squares(&u[0], &x[0], 1, n)
	w.squares(&v[0], &y[0], 1, n)
	w.add(&u[0], &u[0], &v[0], n)
	w.mul(&u[0], &u[0], &t[0], n)
	for i := range n {
		w.add(&out[i].plus, &y[i], &x[i], 1)
		w.sub(&out[i].minus, &y[i], &x[i], 1)
		w.mul(&out[i].t, &t[i], &w.twiceD[0], 1)
		w.sub(&out[i].negT, &w.zero[0], &out[i].t, 1)
		small, _ := w.freeze(&u[i])
		if xs != nil {
			w.freeze(&x[i])
		}
		for lane := range min(8, len(in)-8*i) {
			flags[8*i+lane] = valid[i]>>lane&1*onCurve | small>>lane&1*smallOrder
			if xs != nil {
				w.get(&x[i], lane, &xs[8*i+lane])
			}
		}
	}
}

// power sets out to z^(2^252-3). The comments count the ones of each exponent.
func (w *work) power(out, z *block, n int) {
	a, b, c := &w.blocks[6], &w.blocks[7], &w.blocks[8]
	step := func(to, from *block, times int, by *block) {
		w.squares(&c[0], &from[0], times, n)
		w.mul(&to[0], &c[0], &by[0], n)
	}
	step(a, z, 1, z)   // 2
	step(b, a, 2, a)   // 4
	step(a, b, 1, z)   // 5
	step(a, a, 5, a)   // 10
	step(b, a, 10, a)  // 20
	step(b, b, 20, b)  // 40
	step(a, b, 10, a)  // 50
	step(b, a, 50, a)  // 100
	step(b, b, 100, b) // 200
	step(b, b, 50, a)  // 250
	step(out, b, 2, z)
}
