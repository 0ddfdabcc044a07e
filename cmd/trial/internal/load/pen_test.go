package load

import (
	"crypto/ed25519"
	"testing"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
)

func TestAPensSignaturesAreValidAndShareNoPoint(t *testing.T) {
	accounts, points := NewAccounts(&workload.Workload{Accounts: 7}), map[string]bool{}
	for _, p := range []*pen{newPen([32]byte{1}), newPen([32]byte{2})} {
		for size := range 3 * nonceBatch {
			address := accounts.Addresses[size%7]
			signature := p.sign(make([]byte, size), accounts.scalars[size%7], address)[size:]
			if !ed25519.Verify(address[:], make([]byte, size), signature) || points[string(signature[:32])] {
				t.Fatalf("signature %d is wrong, or repeats a point", size)
			}
			points[string(signature[:32])] = true
		}
	}
}

func TestAccountsWithAndWithoutSeedsAreDistinctAndCanSign(t *testing.T) {
	w := &workload.Workload{Accounts: seededKeys + 2*runOfKeys + 1}
	accounts, p, seen := NewAccounts(w), newPen([32]byte{1}), map[format.Address]bool{}
	for i, address := range accounts.Addresses {
		if seen[address] {
			t.Fatalf("account %d repeats another", i)
		}
		if seen[address] = true; i%64 == 0 && !ed25519.Verify(address[:], nil, p.sign(nil, accounts.scalars[i], address)) {
			t.Fatalf("account %d cannot sign", i)
		}
	}
}

func TestSignaturesAtTheEdgesAreRightOnlyByOurRulesUntilForged(t *testing.T) {
	accounts, p, odd := NewAccounts(&workload.Workload{Accounts: 1}), newPen([32]byte{1}), 0
	key := accounts.Addresses[0]
	p.goToEdges()
	for size := range 2 * nonceBatch {
		signed := p.sign(make([]byte, size), accounts.scalars[0], key)
		claim := format.Claim{Key: key, Message: signed[:size], Signature: signed[size:]}
		if !ed25519.Verify(key[:], claim.Message, claim.Signature) {
			odd++
		}
		if !claim.Verify() {
			t.Fatalf("signature %d is wrong", size)
		}
		if forgeAtEdges(signed); claim.Verify() {
			t.Fatalf("forgery %d is right", size)
		}
	}
	if odd < nonceBatch {
		t.Errorf("Go's library refuses only %d", odd)
	}
}

func BenchmarkSign(b *testing.B) {
	accounts, message, p := NewAccounts(&workload.Workload{}), make([]byte, 150, 256), newPen([32]byte{})
	for b.Loop() {
		p.sign(message, accounts.scalars[0], accounts.Addresses[0])
	}
}
