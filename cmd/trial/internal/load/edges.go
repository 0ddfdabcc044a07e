package load

// This file makes the signatures on which verifiers of Ed25519 tend to disagree. See [Config.EdgeSignatures].

import (
	"encoding/hex"
	"slices"

	"filippo.io/edwards25519"
)

func bytes32(text string) (b [32]byte) {
	_, _ = hex.Decode(b[:], []byte(text)) // Each is a constant.
	return b
}

var (
	ofOrderEight = bytes32("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	// smallPoints are that point, and the identity with a negative zero and with an unreduced y.
	smallPoints = [...][32]byte{
		ofOrderEight,
		bytes32("0100000000000000000000000000000000000000000000000000000000000080"),
		bytes32("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
	}
	offTheCurve = [32]byte{2}
	groupOrder  = bytes32("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
)

// goToEdges makes seven in eight of a pen's signatures right only up to a point of small order, as ZIP-215 allows. A few have nothing else for their R.
func (p *pen) goToEdges() {
	p.edges = true
	torsion, _ := new(edwards25519.Point).SetBytes(ofOrderEight[:]) // It is on the curve.
	p.pointStep.Add(&p.pointStep, torsion)
}

// forgeAtEdges spoils the signature at the end of a transaction, in one of four ways.
func forgeAtEdges(b []byte) []byte {
	r, s := b[len(b)-64:][:32], b[len(b)-32:]
	switch s[0] % 4 {
	case 0: // The equation still holds, but s is not reduced.
		carry := 0
		for i := range s {
			carry += int(s[i]) + int(groupOrder[i])
			s[i], carry = byte(carry), carry>>8
		}
	case 1:
		copy(r, offTheCurve[:])
	case 2:
		if !slices.Equal(r, ofOrderEight[:]) {
			copy(r, ofOrderEight[:])
			break
		}
		fallthrough
	default:
		return badSignature.spoil(b)
	}
	return b
}
