package format_test

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

var (
	head = format.Head{
		Parts: format.HeadParts{}.With("second", []byte{2, 3}).With("third", []byte{4}).With("first", []byte{1}),
		Body:  bytes.Repeat([]byte{7}, 66),
	}
	headCharter = format.Hash{0: 8}
	headRoot    = format.NodeRoot(head.Hash(), headCharter)
)

func proofOf(name string) format.HeadProof {
	proof, _ := head.Prove(name, headCharter)
	return proof
}

func TestAHeadWithoutPartsIsItsBody(t *testing.T) {
	bare := format.Head{Parts: head.Parts.With("first", nil).With("second", nil).With("third", nil), Body: head.Body}
	if !bytes.Equal(bare.Encode(), head.Body) || bare.Hash() != format.Sum(head.Body) {
		t.Errorf("it is encoded as %x, with the hash %s", bare.Encode(), bare.Hash())
	}
	if len(head.Parts) != 3 {
		t.Error("the original has changed")
	}
}

func TestEachPartOfAHeadIsProvenAlone(t *testing.T) {
	for _, part := range head.Parts {
		encoded := proofOf(part.Name).Encode()
		proof := must.Get(format.ParseHeadProof(encoded))
		if !proof.Proves(part.Name, headRoot) || !bytes.Equal(proof.Value, part.Value) || proof.Proves("other", headRoot) {
			t.Errorf("the proof of %s is %+v", part.Name, proof)
		}
		for i := range encoded {
			forged := slices.Clone(encoded)
			forged[i] ^= 1
			if proof, err := format.ParseHeadProof(forged); err == nil && proof.Proves(proof.Name, headRoot) {
				t.Errorf("byte %d of the proof of %s can be changed", i, part.Name)
			}
		}
	}
	if _, ok := head.Prove("other", headCharter); ok {
		t.Error("there is a proof of a part that the head lacks")
	}
}

// Otherwise a peer could send a record whose head has the certified hash, and lacks the parts.
func TestAnInnerNodeDoesNotPassForABody(t *testing.T) {
	one := format.Head{Parts: head.Parts[:1], Body: head.Body}
	body, leaf := format.Sum(head.Body), format.Sum([]byte("\x00\x05first\x01\x01"))
	inner := slices.Concat([]byte{1}, body[:], leaf[:])
	if format.Sum(inner) != one.Hash() {
		t.Fatal("the forgery has another hash")
	}
	if _, err := format.ParseHead(inner); err == nil {
		t.Error("it is taken for a head")
	}
}

func FuzzHead(f *testing.F) {
	fuzzCanonical(f, format.ParseHead, format.Head.Encode, head.Encode(), head.Body)
}

func FuzzHeadProof(f *testing.F) {
	fuzzCanonical(f, format.ParseHeadProof, format.HeadProof.Encode, proofOf("first").Encode())
}
