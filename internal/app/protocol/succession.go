package protocol

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"time"
)

// successorName marks the certificate by which a node key names the one that replaces it.
const successorName = "megablock: next node key"

// NameSuccessor returns an entry for [Endpoint.Succession].
func NameSuccessor(key ed25519.PrivateKey, next ed25519.PublicKey) ([]byte, error) {
	return certify(key, next, successorName)
}

func certify(signer ed25519.PrivateKey, key ed25519.PublicKey, name string) ([]byte, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}, NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	return x509.CreateCertificate(rand.Reader, template, template, key, signer)
}

// succeeds reports whether the key of a chain's first certificate is the pinned one, or the others lead from that to it.
func succeeds(pinned ed25519.PublicKey, chain []*x509.Certificate) bool {
	for _, c := range chain {
		if next, ok := c.PublicKey.(ed25519.PublicKey); ok && c.Subject.CommonName == successorName && ed25519.Verify(pinned, c.RawTBSCertificate, c.Signature) {
			pinned = next
		}
		if pinned.Equal(chain[0].PublicKey) {
			return true
		}
	}
	return false
}
