package protocol

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

func TestOnlyThePinnedKeyCanNameItsSuccessor(t *testing.T) {
	key := func(n byte) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
	}
	public := func(n byte) ed25519.PublicKey { return key(n).Public().(ed25519.PublicKey) }
	signed := func(by, of byte, name string) *x509.Certificate {
		return must.Get(x509.ParseCertificate(must.Get(certify(key(by), public(of), name))))
	}
	own := func(n byte) *x509.Certificate { return signed(n, n, "") }
	step := func(from, to byte) *x509.Certificate { return signed(from, to, successorName) }
	for want, chains := range map[bool][][]*x509.Certificate{
		true:  {{own(1)}, {own(1), step(1, 2)}, {own(2), step(1, 2)}, {own(3), step(0, 1), step(1, 2), step(2, 3)}},
		false: {{}, {own(2)}, {own(3), step(1, 2)}, {own(3), step(2, 3)}, {own(2), signed(1, 2, "")}, {own(0), step(0, 1)}, {own(2), own(1)}},
	} {
		for i, chain := range chains {
			if succeeds(public(1), chain) != want {
				t.Errorf("chain %d does not give %v", i, want)
			}
		}
	}
}
