package vector

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"filippo.io/edwards25519"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/signature/vector/internal/gen/asm"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func withEachVariant(t *testing.T, test func(t *testing.T, w *work, random *rand.ChaCha8)) {
	for name, v := range map[string]Variant{"AVX2": AVX2, "IFMA": IFMA} {
		t.Run(name, func(t *testing.T) {
			if !v.Available() {
				t.Skip("this processor lacks it")
			}
			t.Parallel()
			test(t, newWork(v), rand.NewChaCha8([32]byte{}))
		})
	}
}

func TestTheTypesHaveTheSizesThatTheAssemblyKnows(t *testing.T) {
	if unsafe.Sizeof(element{}) != asm.ElementBytes || unsafe.Sizeof(bucketRow{}) != 8*asm.BucketBytes || AVX2.Available() && unsafe.Sizeof(term{}) != asm.TermBytes {
		t.Error("they differ")
	}
}

// A limbView reads and writes an element's limbs as its variant has them.
type limbView struct {
	Variant
	*element
}

func (e limbView) count() int { return map[Variant]int{IFMA: 5, AVX2: 10}[e.Variant] }

func (e limbView) width(limb int) uint {
	if e.Variant == IFMA {
		return 51
	}
	return uint(26 - limb%2)
}

func (e limbView) limb(limb, lane int) uint64 {
	if e.Variant == IFMA {
		return e.element[limb][lane]
	}
	return uint64(e.narrow()[limb][lane])
}

// bound returns what a limb stays under, by the package's documentation.
func (e limbView) bound(limb int, ofAPoint bool) uint64 {
	switch {
	case e.Variant == AVX2:
		return 101 << e.width(limb) / 100
	case ofAPoint:
		return 1 << 59
	}
	return 1<<51 + 1<<18
}

// draw gives each limb a random value, or in a share of the cases one at an edge.
func (e limbView) draw(random *rand.Rand, ofAPoint bool) {
	for lane := range 8 {
		edges, first := random.IntN(5), random.IntN(10)
		for limb := range e.count() {
			bound, full := e.bound(limb, ofAPoint), uint64(1)<<e.width(limb)
			n := random.Uint64N(bound)
			if choices := []uint64{0, 1, 18, 19, full - 20, full - 19, full - 18, full, full - 1, bound - 1}; random.IntN(4) < edges {
				n = choices[first+random.IntN(len(choices)-first)]
			}
			if e.Variant == IFMA {
				e.element[limb][lane] = n
			} else {
				e.narrow()[limb][lane] = uint32(n)
			}
		}
	}
}

func (e limbView) value(lane int) *big.Int {
	n := new(big.Int)
	for limb := e.count() - 1; limb >= 0; limb-- {
		n.Lsh(n, e.width(limb)).Add(n, new(big.Int).SetUint64(e.limb(limb, lane)))
	}
	return n
}

// expect fails unless a lane is within its bounds, and congruent to a number.
func (e limbView) expect(t *testing.T, what string, lane int, ofAPoint bool, want *big.Int) {
	t.Helper()
	for limb := range e.count() {
		if e.limb(limb, lane) >= e.bound(limb, ofAPoint) {
			t.Fatalf("limb %d of %s is %#x", limb, what, e.limb(limb, lane))
		}
	}
	if got := e.value(lane); got.Sub(got, want).Mod(got, prime).Sign() != 0 {
		t.Fatalf("lane %d of %s is wrong", lane, what)
	}
}

func TestFieldOperationsAtTheirBounds(t *testing.T) {
	withEachVariant(t, func(t *testing.T, w *work, source *rand.ChaCha8) {
		random := rand.New(source)
		a, b, out := limbView{w.Variant, new(element)}, limbView{w.Variant, new(element)}, limbView{w.Variant, new(element)}
		check := func(name string, operation func(z, x, y *big.Int) *big.Int) {
			var wants [8]*big.Int
			for lane := range wants {
				wants[lane] = operation(new(big.Int), a.value(lane), b.value(lane))
				out.expect(t, name, lane, name == "freeze", wants[lane].Mod(wants[lane], prime))
			}
			zero, odd := w.freeze(out.element)
			for lane, want := range wants {
				if want.Cmp(out.value(lane)) != 0 || (want.Sign() == 0) != (zero>>lane&1 == 1) || want.Bit(0) != uint(odd>>lane&1) {
					t.Fatalf("the frozen %s of %v and %v", name, a.element, b.element)
				}
			}
		}
		for range 4000 {
			a.draw(random, random.IntN(2) == 0)
			*out.element = *a.element
			check("freeze", func(z, x, _ *big.Int) *big.Int { return z.Set(x) })
			a.draw(random, false)
			b.draw(random, false)
			w.mul(out.element, a.element, b.element, 1)
			check("product", (*big.Int).Mul)
			w.add(out.element, a.element, b.element, 1)
			check("sum", (*big.Int).Add)
			w.sub(out.element, a.element, b.element, 1)
			check("difference", (*big.Int).Sub)
			w.squares(out.element, a.element, 1, 1)
			check("square", func(z, x, _ *big.Int) *big.Int { return z.Mul(x, x) })
		}
	})
}

func (w *work) coordinates(p *point) [4]limbView {
	return [4]limbView{{w.Variant, &p.x}, {w.Variant, &p.y}, {w.Variant, &p.z}, {w.Variant, &p.t}}
}

// The formulas are polynomials, so they can be checked on limbs at the bounds, which no real point is likely to have.
func TestPointOperationsAtTheirBounds(t *testing.T) {
	mul := func(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }
	add := func(a, b *big.Int) *big.Int { return new(big.Int).Add(a, b) }
	sub := func(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
	withEachVariant(t, func(t *testing.T, w *work, source *rand.ChaCha8) {
		random := rand.New(source)
		var (
			p, q, out point
			decoded   niels
		)
		values := func(views [4]limbView, lane int) (x, y, z, t *big.Int) {
			return views[0].value(lane), views[1].value(lane), views[2].value(lane), views[3].value(lane)
		}
		expect := func(what string, lane int, e, f, g, h *big.Int) {
			for i, want := range []*big.Int{mul(e, f), mul(g, h), mul(f, g), mul(e, h)} {
				w.coordinates(&out)[i].expect(t, what, lane, true, want)
			}
		}
		expectSum := func(what string, lane int, plus, minus, twiceDT, z *big.Int) {
			x1, y1, z1, t1 := values(w.coordinates(&p), lane)
			a, b, c, d := mul(sub(y1, x1), minus), mul(add(y1, x1), plus), mul(t1, twiceDT), mul(add(z1, z1), z)
			expect(what, lane, sub(b, a), sub(d, c), add(d, c), add(b, a))
		}
		ready := [4]limbView{{w.Variant, &decoded.plus}, {w.Variant, &decoded.minus}, {w.Variant, &decoded.t}, {w.Variant, &decoded.negT}}
		for range 1000 {
			for i := range 4 {
				w.coordinates(&p)[i].draw(random, true)
				w.coordinates(&q)[i].draw(random, true)
				ready[i].draw(random, false)
			}
			w.addPoints(&out, &p, &q, &w.scratch)
			for lane := range 8 {
				x, y, z, t := values(w.coordinates(&q), lane)
				expectSum("a sum", lane, add(y, x), sub(y, x), mul(t, asm.TwiceD()), z)
			}

			out = p
			w.doublePoint(&out, 1, &w.scratch)
			for lane := range 8 {
				x, y, z, _ := values(w.coordinates(&p), lane)
				h, g := add(mul(x, x), mul(y, y)), sub(mul(x, x), mul(y, y))
				expect("a double", lane, sub(h, mul(add(x, y), add(x, y))), add(g, mul(add(z, z), z)), g, h)
			}

			digit, from := 1+random.IntN(127), random.Int32N(8)
			terms := []term{{point: w.lane(&decoded.plus, from)}, {}}
			for lane := range 8 {
				terms[0].digits[8+lane] = int8(digit * (1 - 2*random.IntN(2)))
				w.putBucket(&w.buckets[digit][lane], &p, lane)
			}
			w.accumulate(&w.buckets[0], &terms[0], 1, 8, &w.scratch)
			w.takeBuckets(&out, &w.buckets[digit])
			for lane := range 8 {
				plus, minus, twiceDT, negated := values(ready, int(from))
				if terms[0].digits[8+lane] < 0 {
					plus, minus, twiceDT = minus, plus, negated
				}
				expectSum("a bucket", lane, plus, minus, twiceDT, big.NewInt(1))
			}
		}
	})
}

// putBucket is the inverse of takeBuckets, for one lane.
func (w *work) putBucket(bucket *[20]uint64, p *point, lane int) {
	for i, c := range w.coordinates(p) {
		for word := range 5 {
			if w.Variant == IFMA {
				bucket[5*i+word] = c.limb(word, lane)
			} else {
				bucket[5*i+word] = c.limb(2*word, lane) | c.limb(2*word+1, lane)<<32
			}
		}
	}
}

// Every y near 0 and from p on, with both signs, and random ones; with no hint, the right one, and wrong ones.
func TestDecodingAgreesWithTheLibrary(t *testing.T) { withEachVariant(t, decodingAgreesWithTheLibrary) }

func decodingAgreesWithTheLibrary(t *testing.T, w *work, random *rand.ChaCha8) {
	var all [][32]byte
	for i := range int64(96) {
		for _, n := range []*big.Int{big.NewInt(i), new(big.Int).Add(prime, big.NewInt(18-i))} {
			b := [32]byte(n.FillBytes(make([]byte, 32)))
			slices.Reverse(b[:])
			all = append(all, b)
			b[31] |= 0x80
			all = append(all, b)
		}
	}
	for len(all) < 12_000 {
		var b [32]byte
		random.Read(b[:])
		if p, err := new(edwards25519.Point).SetBytes(b[:]); err == nil && b[0] < 8 { // its part of small order
			minusOne := new(edwards25519.Scalar)
			one, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
			b = [32]byte(p.Add(p, new(edwards25519.Point).ScalarMult(minusOne.Negate(one), p)).Bytes())
		}
		all = append(all, b)
	}
	smalls := 0
	for at := 0; at < len(all); {
		some := all[at:min(len(all), at+1+at%blockSize)]
		at += len(some)
		wantFlags, wantX := make([]uint8, len(some)), make([][32]byte, len(some))
		for i := range some {
			if p, err := new(edwards25519.Point).SetBytes(some[i][:]); err == nil {
				x, _, _, _ := p.ExtendedCoordinates()
				wantFlags[i], wantX[i] = onCurve|uint8(p.MultByCofactor(new(edwards25519.Point).Set(p)).Equal(edwards25519.NewIdentityPoint()))*smallOrder, [32]byte(x.Bytes())
				smalls += int(wantFlags[i] >> 1)
			}
		}
		for mode := range 3 {
			in, flags, xs := make([]encoded, len(some)), make([]uint8, len(some)), make([][32]byte, len(some))
			for i := range in {
				if in[i].y = &some[i]; mode > 0 {
					hint := wantX[i]
					hint[i%32] ^= byte(mode - 1)
					in[i].hint = &hint
				}
			}
			w.decodeBlock(in, make([]niels, 4), flags, xs)
			for i := range in {
				if flags[i]&onCurve != wantFlags[i]&onCurve || wantFlags[i] != 0 && (flags[i] != wantFlags[i] || xs[i] != wantX[i]) {
					t.Fatalf("%x in mode %d: %d, want %d", some[i], mode, flags[i], wantFlags[i])
				}
			}
		}
	}
	if smalls < 100 {
		t.Errorf("only %d points of small order", smalls)
	}
}

func TestChallengesOfEveryLength(t *testing.T) { withEachVariant(t, challengesOfEveryLength) }

func challengesOfEveryLength(t *testing.T, w *work, random *rand.ChaCha8) {
	for size := range 700 {
		claims, out := make([]format.Claim, 1+size%8), make([]claim, 8)
		for i := range claims {
			b := make([]byte, 96+(size+97*i)%700)
			random.Read(b)
			claims[i] = format.Claim{Key: format.Address(b), Signature: b[32:96], Message: b[96:]}
		}
		w.challenges(sha512.New(), claims, out)
		for i, c := range claims {
			want := sha512.Sum512(slices.Concat(c.Signature[:32], c.Key[:], c.Message))
			for j, word := range out[i].k {
				if word != le.Uint64(want[8*j:]) {
					t.Fatalf("a message of %d bytes", len(c.Message))
				}
			}
		}
	}
}

func TestScalarSums(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	number := func(words ...uint64) *big.Int {
		n := new(big.Int)
		for _, w := range slices.Backward(words) {
			n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(w))
		}
		return n
	}
	word := func() uint64 { return []uint64{0, 1, 1<<64 - 1, 1<<64 - 1, random.Uint64()}[random.IntN(5)] }
	for range 20_000 {
		s, want := sum{}, new(big.Int)
		for range 1 + random.IntN(4) {
			var x [8]uint64
			for i := range x {
				x[i] = word()
			}
			z0, z1, minus := word(), word(), -uint64(random.IntN(2))
			s.addProduct(z0, z1, minus, &x, true)
			product := new(big.Int).Mul(number(z0, z1), number(x[:]...))
			want.Add(want, product.Mul(product, big.NewInt(int64(minus)|1)))
		}
		got := s.reduce()
		if n := number(got[:]...); n.BitLen() > 254 || n.Sub(n, want).Mod(n, number(order[:]...)).Sign() != 0 {
			t.Fatalf("%x", s)
		}
	}
}
