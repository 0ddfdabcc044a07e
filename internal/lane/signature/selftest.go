package signature

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"tidewater.example/megablock/format"
)

// selfTestClaims are enough for digits of both widths, and for messages of one to five blocks.
const selfTestClaims = 160

// selfTest fails unless a group accepts right signatures, and refuses each kind of wrong one among them. It asks the group itself,
// since a [Verifier] would hide false rejections. So a processor, hypervisor or compiler that runs the assembly wrongly shows at the start.
func selfTest(g group) error {
	right, hints := rightClaims(g)
	holds := func(claims []format.Claim, hints []*Hint) bool {
		usable := g.Decode(nil, claims, hints, nil)
		return len(usable) == len(claims) && g.Hold(usable)
	}
	for _, size := range []int{len(right), 9} {
		if !holds(right[:size], nil) || !holds(right[:size], hints) {
			return fmt.Errorf("it refuses %d right signatures", size)
		}
		for i, kind := range spoilers {
			claims := slices.Clone(right[:size])
			c := &claims[(size-1)*i/len(spoilers)]
			c.Signature = slices.Clone(c.Signature)
			if kind.spoil(c); holds(claims, hints[:i%2*size]) {
				return fmt.Errorf("it accepts %s among %d signatures", kind.name, size)
			}
		}
	}
	return nil
}

// rightClaims returns [selfTestClaims] claims that hold, and the hints that a group makes of them.
func rightClaims(g group) ([]format.Claim, []*Hint) {
	right := make([]format.Claim, selfTestClaims)
	for i := range right {
		torsion := curve.EIGHT_TORSION
		right[i] = signWith(uint64(i+1), uint64(i%9), torsion[i%8], torsion[i/8%8], make([]byte, 3*i))
	}
	made := make([]Hint, len(right))
	g.Decode(nil, right, nil, made)
	hints := make([]*Hint, len(made))
	for i := range made {
		hints[i] = &made[i]
	}
	return right, hints
}

var spoilers = []struct {
	name  string
	spoil func(*format.Claim)
}{
	{"another message", func(c *format.Claim) { c.Message = append(c.Message, 1) }},
	{"another R", func(c *format.Claim) { c.Signature[0]++ }},
	{"another s", func(c *format.Claim) { c.Signature[32] ^= 1 }},
	{"another key", func(c *format.Claim) { c.Key[31] ^= 0x80 }},
	{"a key of small order", func(c *format.Claim) {
		*c = signWith(0, 5, curve.EIGHT_TORSION[3], curve.EIGHT_TORSION[0], c.Message)
	}},
	{"an s beyond the order", func(c *format.Claim) {
		var order [scalar.ScalarSize]byte
		_ = scalar.BASEPOINT_ORDER.ToBytes(order[:]) // It fails only on the wrong length.
		carry := 0
		for i, b := range order {
			carry += int(c.Signature[32+i]) + int(b)
			c.Signature[32+i], carry = byte(carry), carry>>8
		}
	}},
}

// signWith returns a signature whose key and R have parts of small order, which ZIP-215 ignores. Its secret is none.
func signWith(secret, nonce uint64, inKey, inR *curve.EdwardsPoint, message []byte) format.Claim {
	encode := func(n *scalar.Scalar, torsion *curve.EdwardsPoint) [32]byte {
		var point curve.EdwardsPoint
		point.Add(point.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, n), torsion)
		return *new(curve.CompressedEdwardsY).SetEdwardsPoint(&point)
	}
	a, n := scalar.NewFromUint64(secret), scalar.NewFromUint64(nonce)
	key, r := encode(a, inKey), encode(n, inR)
	digest := sha512.Sum512(slices.Concat(r[:], key[:], message))
	signature := append(make([]byte, 0, ed25519.SignatureSize), r[:]...)[:ed25519.SignatureSize]
	// These fail only on the wrong length.
	s, _ := scalar.NewFromBytesModOrderWide(digest[:])
	_ = s.Add(s.Mul(s, a), n).ToBytes(signature[32:])
	return format.Claim{Key: key, Message: message, Signature: signature}
}
