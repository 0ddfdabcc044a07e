package consensus

import (
	"crypto/sha512"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"golang.org/x/sync/errgroup"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh/blame"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// withSmallR returns one of Alice's transactions with a signature whose R is of small order. ZIP-215 accepts that, and most other rules do not.
func withSmallR(tx *format.Tx, torsion int) *format.Tx {
	r, sender := new(curve.CompressedEdwardsY).SetEdwardsPoint(curve.EIGHT_TORSION[torsion]), tx.Sender()
	expanded, challenge := sha512.Sum512(Alice.Seed()), sha512.Sum512(slices.Concat(r[:], sender[:], tx.Signed()))
	s := must.Get(new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32]))
	s.Multiply(s, must.Get(new(edwards25519.Scalar).SetUniformBytes(challenge[:])))
	return must.Get(format.ParseTx(slices.Concat(tx.Signed(), r[:], s.Bytes())))
}

// A quorum needs all three, so each must accept what the others have admitted.
func TestValidatorsWithDifferentVerifiersAgreeOnOddSignatures(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1)
	for i, setting := range []string{"", "avx2", "off"} {
		n.Nodes[i].Configure(func(c *config.Config) { c.VectorSignatures = setting })
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	for _, v := range n.Nodes {
		entry := n.Connect(v)
		var submissions errgroup.Group
		for i := range 64 { // at once, so that they are checked in groups
			tx := withSmallR(must.Get(entry.Sign(Tip())), i%8)
			submissions.Go(func() error {
				if i%16 != 5 {
					_, err := entry.SubmitSigned(Patient(t), tx)
					return err
				}
				forged := slices.Clone(tx.Bytes)
				forged[len(forged)-32] ^= 1
				_, err := Ask(v.Raw.Submit, &apiv1.SubmitRequest{Transaction: forged})
				if ErrorCode(err) != apiv1.ErrorCode_ERROR_CODE_BAD_SIGNATURE {
					t.Errorf("%s answers a forgery with %v", v.Name, err)
				}
				return nil
			})
		}
		Check(t, submissions.Wait())
	}
	for _, v := range n.Nodes {
		if offences := v.Status().GetOffences(); slices.ContainsFunc(offences, func(o *apiv1.Offence) bool { return o.Kind == blame.InvalidBatch.String() }) {
			t.Errorf("%s blames %v", v.Name, offences)
		}
	}
}
