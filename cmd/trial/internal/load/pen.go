package load

import (
	"crypto/sha512"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"tidewater.example/megablock/format"
)

// nonceBatch is how many nonces share one field inversion.
const nonceBatch = 128

// A pen makes ed25519 signatures several times faster than a wallet may, and
// serves one goroutine.
//
// Most of the cost of signing is the point that belongs to a fresh nonce. A pen's
// nonces go up in equal steps, so each point is one addition. The signatures are
// valid, share nothing, and cost a verifier what any others do. But they give
// away the key, which is harmless only because a trial's keys follow from its seed.
type pen struct {
	secret, secretStep edwards25519.Scalar
	point, pointStep   edwards25519.Point
	nonces             [nonceBatch]nonce
	left               int
	edges              bool // see [pen.goToEdges]
}

type nonce struct {
	secret edwards25519.Scalar
	point  [32]byte
}

// newPen returns a pen. Pens with different seeds have different nonces.
func newPen(seed [32]byte) *pen {
	p, first := new(pen), sha512.Sum512(seed[:])
	step := sha512.Sum512(first[:])
	p.point.ScalarBaseMult(sized(p.secret.SetUniformBytes(first[:])))
	p.pointStep.ScalarBaseMult(sized(p.secretStep.SetUniformBytes(step[:])))
	return p
}

// sign appends to a message its signature by the key that has this scalar and address.
func (p *pen) sign(message []byte, key edwards25519.Scalar, address format.Address) []byte {
	n, hash := p.next(), sha512.New()
	hash.Write(n.point[:])
	hash.Write(address[:])
	hash.Write(message)
	var digest [sha512.Size]byte
	var s edwards25519.Scalar
	sized(s.SetUniformBytes(hash.Sum(digest[:0])))
	return append(append(message, n.point[:]...), s.MultiplyAdd(&s, &key, &n.secret).Bytes()...)
}

// next returns a nonce that it has not returned before. That is valid until the next call.
func (p *pen) next() *nonce {
	if p.left == 0 {
		p.refill()
	}
	p.left--
	return &p.nonces[p.left]
}

// refill takes the next steps, and encodes their points by Montgomery's trick.
func (p *pen) refill() {
	var steps [nonceBatch]struct{ x, y, z, earlier field.Element }
	product := new(field.Element).One() // of every z so far
	for i := range steps {
		p.nonces[i].secret = *p.secret.Add(&p.secret, &p.secretStep)
		x, y, z, _ := p.point.Add(&p.point, &p.pointStep).ExtendedCoordinates()
		steps[i].x, steps[i].y, steps[i].z, steps[i].earlier = *x, *y, *z, *product
		product.Multiply(product, z)
	}
	inverse := product.Invert(product)
	for i := nonceBatch - 1; i >= 0; i-- {
		s, encoded := &steps[i], &p.nonces[i].point
		scale := s.earlier.Multiply(&s.earlier, inverse)
		inverse.Multiply(inverse, &s.z)
		copy(encoded[:], s.y.Multiply(&s.y, scale).Bytes())
		encoded[31] |= byte(s.x.Multiply(&s.x, scale).IsNegative() << 7)
	}
	if p.left = nonceBatch; p.edges {
		for i, point := range smallPoints {
			p.nonces[i] = nonce{point: point}
		}
	}
}

// sized is for the setters of a scalar, which fail only on input of the wrong size.
func sized(s *edwards25519.Scalar, err error) *edwards25519.Scalar {
	if err != nil {
		panic(err)
	}
	return s
}
