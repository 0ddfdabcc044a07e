package load

import (
	"crypto/ed25519"
	"testing"

	"tidewater.example/megablock/cmd/trial/internal/workload"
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

func BenchmarkSign(b *testing.B) {
	accounts, message, p := NewAccounts(&workload.Workload{}), make([]byte, 150, 256), newPen([32]byte{})
	for b.Loop() {
		p.sign(message, accounts.scalars[0], accounts.Addresses[0])
	}
}
