package engine

import (
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
)

type countingKey struct {
	crypto.PubKey
	checks *atomic.Int64
}

func (k countingKey) VerifySignature(message, signature []byte) bool {
	k.checks.Add(1)
	return k.PubKey.VerifySignature(message, signature)
}

func TestAKeyRemembersOnlyWhatWasSigned(t *testing.T) {
	private, checks := certificatetest.Key(0), new(atomic.Int64)
	k := &key{PubKey: countingKey{cmted25519.PubKey(private.Public().(ed25519.PublicKey)), checks}}
	for i := range byte(3 * remembered) {
		message := []byte{i}
		signature, before := ed25519.Sign(private, message), checks.Load()
		if !k.VerifySignature(message, signature) || !k.remembers(format.Claim{Key: format.AddressOf(private), Message: message, Signature: signature}) || checks.Load() != before+1 {
			t.Fatalf("message %d was not checked once", i)
		}
		forged := slices.Clone(signature)
		forged[0] ^= 1
		for range 2 {
			if k.VerifySignature(message, forged) || k.VerifySignature([]byte{i + 1}, signature) {
				t.Fatalf("a forgery passed beside message %d", i)
			}
		}
	}
	if len(k.good) != remembered {
		t.Errorf("it remembers %d signatures", len(k.good))
	}
}
