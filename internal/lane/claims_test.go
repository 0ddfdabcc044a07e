package lane

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// A copy with a broken seal or path has the ID and the signature of one that is proven.
func TestEveryClaimIsChecked(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	sender := format.AddressOf(key)
	plain := format.Draft{Legs: []format.Leg{{App: "a"}}}
	d := plain
	d.Parties, d.Actors = []format.Party{{Account: sender, Policy: must.Get(format.NewPolicy(1, sender))}}, []uint8{0}
	d.Seals = []format.Seal{d.Seal(0, sender, key)}
	right := must.Get(format.SignAll(key, []format.Draft{d, plain}))

	_, path := right[0].Draft()
	brokenPath := must.Get(d.Assemble(sender, []format.Sibling{{}}, right[0].Signature()))
	d.Seals[0].Signature[0] ^= 1
	brokenSeal := must.Get(d.Assemble(sender, path, right[0].Signature()))

	l := &Lanes{proven: &proven{slots: make([]format.Hash, provenSlots)}, metrics: newMetrics(nil), newVerifier: realVerifier}
	c := l.newChecker()
	all := func(txs []*format.Tx) bool { return c.all([]*held{{Batch: &format.Batch{Txs: txs}}}) }
	if !all(right) || len(c.unknown) != 2 {
		t.Fatalf("two transactions with one signature and one seal are refused, or cost %d checks", len(c.unknown))
	}
	for _, broken := range []*format.Tx{brokenSeal, brokenPath} {
		mixed := []*format.Tx{right[0], broken, right[1]}
		accepted := all(mixed)
		if each, _ := c.each(mixed); accepted || !slices.Equal(each, []bool{true, false, true}) {
			t.Errorf("accepted %x", broken.Bytes)
		}
	}
}
