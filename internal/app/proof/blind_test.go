package proof

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	ics23 "github.com/cosmos/ics23/go"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
)

// The state has one record, which is therefore the only neighbour of every other key.
func TestBlindedProofs(t *testing.T) {
	key, value, absent := []byte("a rival's key"), []byte("a rival's balance"), []byte("mine")
	root := sha256.Sum256(slices.Concat([]byte{LeafDomain}, sum(key), sum(value)))
	encode := func(neighbour *ics23.ExistenceProof, isLeft bool) []byte {
		p := &ics23.NonExistenceProof{Right: neighbour}
		if isLeft {
			p = &ics23.NonExistenceProof{Left: neighbour}
		}
		return must.Get((&ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Nonexist{Nonexist: p}}).Marshal())
	}
	plain := encode(&ics23.ExistenceProof{Key: key, Value: value, Leaf: Spec().LeafSpec}, bytes.Compare(sum(key), sum(absent)) < 0)
	blinded := must.Get(Blind(plain))
	if bytes.Contains(blinded, key) || bytes.Contains(blinded, value) {
		t.Errorf("the neighbour shows in %q", blinded)
	}
	// The same leaf, cut so that its key sorts just below the true one.
	recut := encode(&ics23.ExistenceProof{Key: sum(key)[:31], Value: slices.Concat(sum(key)[31:], sum(value)), Leaf: blindSpec().LeafSpec}, true)

	exists := must.Get((&ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Exist{Exist: &ics23.ExistenceProof{Key: key, Value: value, Leaf: Spec().LeafSpec}}}).Marshal())
	var none [32]byte
	for _, c := range []struct {
		name       string
		key, proof []byte
		value      [32]byte
		holds      bool
	}{
		{"blinded", absent, blinded, none, true},
		{"of a key that is there", key, blinded, none, false},
		{"with a leaf that is cut elsewhere", key, recut, none, false},
		{"of a value", key, must.Get(Blind(exists)), sha256.Sum256(value), true},
		{"of another value", key, must.Get(Blind(exists)), sha256.Sum256(key), false},
		{"of a value, for none", key, must.Get(Blind(exists)), none, false},
	} {
		if err := VerifyBlind(root, sha256.Sum256(c.key), c.value, c.proof); (err == nil) != c.holds {
			t.Errorf("%s: got %v", c.name, err)
		}
	}
	if Verify(root, absent, nil, plain) != nil || Verify(root, sum(absent), nil, blinded) == nil || Verify(root, key, nil, recut) == nil {
		t.Error("a client must take a plain proof, and no other")
	}
	g := &genesis.Genesis{Network: "test", Time: time.UnixMilli(1), Window: 8, BlockInterval: genesis.Duration{Duration: genesis.MinBlockInterval}, Validators: certificatetest.Validators(1), Applications: []genesis.Application{{Name: "any"}}}
	typescripttest.Believes(t, true, g, typescripttest.Question{"absence", root[:], absent, plain})
	typescripttest.Believes(t, false, g, typescripttest.Question{"absence", root[:], key, blinded})
	typescripttest.Believes(t, false, g, typescripttest.Question{"absence", root[:], key, recut})
}
