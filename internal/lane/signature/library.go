package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"hash"
	"hash/maphash"
	"slices"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"tidewater.example/megablock/format"
)

const (
	// cachedKeys is the number of decoded keys that a group keeps, in 4 MB. It touches none that comes with a hint.
	cachedKeys = 1 << 16
	// weightBytes makes the chance that a group with a bad signature passes 2^-128.
	weightBytes = 16
)

// A libraryGroup has curve25519-voi's points and edwards25519's scalars. What it adds to the former's batch verifier
// is that a sender's key is decoded once and enters the equation once, however many of its transactions are there.
type libraryGroup struct {
	seed maphash.Seed
	keys *[cachedKeys]key // direct-mapped
	sha  hash.Hash

	digest  [sha512.Size]byte
	claims  []claim
	senders []sender
	known   map[format.Address]int // index in senders
	weights []byte
	scalars []*scalar.Scalar
	points  []*curve.EdwardsPoint
}

func newLibraryGroup() *libraryGroup {
	return &libraryGroup{seed: maphash.MakeSeed(), keys: new([cachedKeys]key), sha: sha512.New(), known: make(map[format.Address]int)}
}

// A key is an address with its half of a hint, in one cache line.
type key struct {
	address format.Address
	x       [32]byte
}

// A claim is a decoded signature. It holds if 8(R + kA - sB) is the identity.
type claim struct {
	sender int
	r      curve.EdwardsPoint
	k, s   edwards25519.Scalar
	weight scalar.Scalar
}

type sender struct {
	point  curve.EdwardsPoint
	sum    edwards25519.Scalar // of weight times k over its claims in one equation
	weight scalar.Scalar       // the same, once it is complete
	listed bool                // whether it is in that equation yet
}

// Decode implements [group].
func (g *libraryGroup) Decode(usable []int32, claims []format.Claim, hints []*Hint, made []Hint) []int32 {
	g.claims, g.senders = slices.Grow(g.claims[:0], len(claims))[:len(claims)], g.senders[:0]
	clear(g.known)
	for i := range claims {
		given, c := &claims[i], &g.claims[i]
		r, s := given.Signature[:32], given.Signature[32:]
		var rx, keyX []byte
		if i < len(hints) && hints[i] != nil {
			rx, keyX = hints[i][:32], hints[i][32:]
		}
		var ok bool
		if c.sender, ok = g.sender(given.Key, keyX); !ok || !decodePoint(&c.r, r, rx) {
			continue
		}
		if _, err := c.s.SetCanonicalBytes(s); err != nil {
			continue
		}
		g.sha.Reset()
		g.sha.Write(r)
		g.sha.Write(given.Key[:])
		g.sha.Write(given.Message)
		_, _ = c.k.SetUniformBytes(g.sha.Sum(g.digest[:0])) // It fails only on input of the wrong length.
		if usable = append(usable, int32(i)); made != nil {
			putX(made[i][:32], &c.r)
			putX(made[i][32:], &g.senders[c.sender].point)
		}
	}
	return usable
}

// sender returns an address's index in g.senders, and whether it can sign: it
// must be a point, and not one of small order.
func (g *libraryGroup) sender(address format.Address, x []byte) (int, bool) {
	if i, ok := g.known[address]; ok {
		return i, true
	}
	var s sender
	if !g.decodeKey(&s.point, address, x) || s.point.IsSmallOrder() {
		return 0, false
	}
	g.known[address] = len(g.senders)
	g.senders = append(g.senders, s)
	return len(g.senders) - 1, true
}

// decodeKey is [decodePoint], but remembers the hint of a key that comes without one. Checking a hint is quicker than missing the processor's cache.
func (g *libraryGroup) decodeKey(p *curve.EdwardsPoint, address format.Address, x []byte) bool {
	if x != nil {
		return decodePoint(p, address[:], x)
	}
	cached := &g.keys[maphash.Comparable(g.seed, address)%cachedKeys]
	if cached.address == address {
		return decodePoint(p, address[:], cached.x[:])
	}
	if !decodePoint(p, address[:], nil) {
		return false
	}
	cached.address = address
	putX(cached.x[:], p)
	return true
}

// convert sets a scalar of one library to that of the other, and returns it.
func convert(to *scalar.Scalar, from *edwards25519.Scalar) *scalar.Scalar {
	_, _ = to.SetBits(from.Bytes()) // It fails only on input of the wrong length.
	return to
}

// Hold implements [group], by the claims' sum under random weights that no signer could foresee.
func (g *libraryGroup) Hold(some []int32) bool {
	var sum curve.EdwardsPoint
	switch len(some) {
	case 0:
		return true
	case 1:
		c := &g.claims[some[0]]
		var negated curve.EdwardsPoint
		var k, s scalar.Scalar
		negated.Neg(&g.senders[c.sender].point)
		return sum.TripleScalarMulBasepointVartime(convert(&k, &c.k), &negated, convert(&s, &c.s), &c.r).IsSmallOrder()
	}
	g.weights = slices.Grow(g.weights[:0], weightBytes*len(some))[:weightBytes*len(some)]
	rand.Read(g.weights)

	var base, weight edwards25519.Scalar
	g.scalars, g.points = g.scalars[:0], g.points[:0]
	for i, place := range some {
		c := &g.claims[place]
		from := &g.senders[c.sender]
		var wide [scalar.ScalarSize]byte
		copy(wide[:weightBytes], g.weights[weightBytes*i:])
		// These take any number that is so small.
		_, _ = c.weight.SetBits(wide[:])
		_, _ = weight.SetCanonicalBytes(wide[:])
		g.scalars, g.points = append(g.scalars, &c.weight), append(g.points, &c.r)
		base.MultiplyAdd(&weight, &c.s, &base)
		from.sum.MultiplyAdd(&weight, &c.k, &from.sum)
		from.listed = false
	}
	for _, place := range some {
		if from := &g.senders[g.claims[place].sender]; !from.listed {
			g.scalars, g.points = append(g.scalars, convert(&from.weight, &from.sum)), append(g.points, &from.point)
			from.sum, from.listed = edwards25519.Scalar{}, true
		}
	}
	g.scalars, g.points = append(g.scalars, convert(new(scalar.Scalar), base.Negate(&base))), append(g.points, curve.ED25519_BASEPOINT_POINT)
	return sum.MultiscalarMulVartime(g.scalars, g.points).IsSmallOrder()
}
