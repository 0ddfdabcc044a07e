package lane

import (
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/lane/signature"
)

// A copy with a broken seal or path has the ID and the signature of one that is proven.
func TestEveryClaimIsChecked(t *testing.T) {
	for _, variant := range signature.Available() {
		t.Run(variant.String(), func(t *testing.T) { checkEveryClaim(t, variant) })
	}
}

func checkEveryClaim(t *testing.T, variant signature.Variant) {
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

	l := &Lanes{proven: &proven{slots: make([]format.Hash, provenSlots)}, metrics: newMetrics(nil), variant: variant}
	l.newVerifier = l.realVerifier
	c := l.newChecker()
	all := func(txs []*format.Tx) bool { return c.all([]*held{{Batch: &format.Batch{Txs: txs}}}) }
	if !all(right) || len(c.unknown) != 2 {
		t.Fatalf("two transactions with one signature and one seal are refused, or cost %d checks", len(c.unknown))
	}
	for _, broken := range []*format.Tx{brokenSeal, brokenPath} {
		mixed := []*format.Tx{right[0], broken, right[1]}
		accepted := all(mixed)
		if each, _ := c.each(mixed, true); accepted || !slices.Equal(each, []bool{true, false, true}) {
			t.Errorf("accepted %x", broken.Bytes)
		}
	}
	// Plain transactions need not be remembered, and lie among those that are.
	alone := must.Get(plain.Sign(key))
	mixed := []*format.Tx{right[0], alone, brokenSeal, forged(alone), right[1], brokenSeal, alone}
	if each, _ := c.each(mixed, false); !slices.Equal(each, []bool{true, true, false, false, true, false, true}) || all(mixed[3:5]) || !all(mixed[:2]) {
		t.Errorf("the verdicts are %v", each)
	}
}

func TestTransactionsThatShareASignatureTravelCompressedAndAreVerifiedOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 0, 0)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var txs []*format.Tx
	for range 8 {
		drafts := make([]format.Draft, 16)
		for i := range drafts {
			drafts[i] = format.Draft{Genesis: n.genesisHash, Salt: rand.Uint64(), Expiry: 1 << 40, Legs: []format.Leg{{App: "a", Call: []byte(cryptorand.Text() + cryptorand.Text())}}}
		}
		txs = append(txs, must.Get(format.SignAll(key, drafts))...)
	}
	b := format.NewBatch(0, 1, format.Hash{}, txs)
	topic, message := packBatch(b)
	if t.Logf("%d bytes each become %d", len(b.Bytes)/len(txs), len(message)/len(txs)); topic != TopicPackedBatch || len(message) > len(b.Bytes)/2 {
		t.Error("that is over half")
	}
	n.submit(0, txs)
	if n.awaitCut(1, len(txs)); value(n.nodes[1].metrics.signatures) != 8 {
		t.Errorf("its peer has verified %d signatures", value(n.nodes[1].metrics.signatures))
	}
	if _, err := unpack(PackTranscript(make([]byte, 1000)), batchShrinkage, format.MaxBatchBytes); err == nil {
		t.Error("a message may grow eightfold")
	}
}
