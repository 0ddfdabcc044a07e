package client_test

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"io"
	"strings"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
)

// A module keeps its key to itself. A faulty one signs something else.
type module struct {
	key    ed25519.PrivateKey
	faulty bool
}

func newModule(n byte) module {
	return module{key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))}
}

func (m module) Public() crypto.PublicKey { return m.key.Public() }

func (m module) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if m.faulty {
		message = message[1:]
	}
	return m.key.Sign(random, message, options)
}

// deal is between an account of two of the modules 1 to 3, and module 4.
func deal() (t client.Transaction) {
	address := func(n byte) format.Address { return must.Get(client.AddressOf(newModule(n))) }
	t.Act(must.Get(format.NewPolicy(2, address(1), address(2), address(3))).Party(), apitest.Write("a", "1"))
	t.Act(format.OneKey(address(4)).Party(), apitest.Write("b", "2"))
	t.Reference, t.NotAfter = 1, 1
	return t
}

func TestAnySignerSignsAndAWrongOneIsNamed(t *testing.T) {
	c := must.Get(client.New(client.Config{Genesis: apitest.NewChain(t, 1).Genesis, Endpoints: []client.Endpoint{{URL: "http://127.0.0.1:0"}}}))
	defer c.Close()
	tx := deal()
	tx.Signer, tx.Cosigners = newModule(9), []crypto.Signer{newModule(1), newModule(2), newModule(3), newModule(4)}
	for _, signed := range append(must.Get(c.SignAll([]client.Transaction{tx, tx})), must.Get(c.Sign(tx))) {
		if !signed.Verify() {
			t.Errorf("%s does not verify", signed.ID)
		}
	}
	for want, cosigner := range map[string]crypto.Signer{
		"lacks 1 of the 2 seals":       newModule(1),
		"did not return its signature": module{newModule(2).key, true},
		"must be on P-256":             must.Get(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)),
	} {
		tx.Cosigners = []crypto.Signer{newModule(1), cosigner, newModule(4)}
		if _, err := c.Sign(tx); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, want %q", err, want)
		}
	}
}

func FuzzAProposalThatParsesHasOnlyTrueSeals(f *testing.F) {
	p := must.Get(client.Propose(format.Hash{1}, deal()))
	f.Add(p.Encode())
	for n := range byte(4) {
		must.Do(p.Sign(newModule(n + 1)))
	}
	f.Add(p.Encode())
	f.Add(bytes.Replace(p.Encode(), []byte(`"party": 0`), []byte(`"party": 1`), 1))
	f.Add(bytes.Replace(p.Encode(), []byte("AQAAAA"), []byte("AgAAAA"), 1))
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := client.ParseProposal(text)
		if err != nil {
			return
		}
		again, err := client.ParseProposal(parsed.Encode())
		if err != nil || again.Digest() != parsed.Digest() {
			t.Fatalf("it does not read back: %v", err)
		}
		for _, seal := range parsed.Transaction().Seals {
			if parsed.Digest() != p.Digest() || !parsed.Transaction().Parties[seal.Party].Policy.Has(seal.Key) {
				t.Errorf("the seal of %s has passed to another proposal or party", seal.Key)
			}
		}
	})
}

func TestKeysOfOtherKindsSealWithTimesAndWithout(t *testing.T) {
	c := must.Get(client.New(client.Config{Genesis: apitest.NewChain(t, 1).Genesis, Endpoints: []client.Endpoint{{URL: "http://127.0.0.1:0"}}}))
	defer c.Close()
	var signers []crypto.Signer
	var addresses []format.Address
	for range 4 {
		key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		signers, addresses = append(signers, key), append(addresses, must.Get(client.AddressOf(key)))
	}
	for notAfter := range int64(2) {
		tx := deal()
		tx.Act(must.Get(format.NewPolicy(2, addresses[:3]...)).Party(), apitest.Write("c", "3"))
		tx.Signer, tx.NotAfter = signers[3], notAfter
		tx.Cosigners = append(signers[:3:3], newModule(1), newModule(2), newModule(4))
		if signed := must.Get(c.Sign(tx)); !signed.Verify() || len(signed.Sections().Keys) != 3 {
			t.Errorf("with not_after %d it verifies: %t, and lists %d keys", notAfter, signed.Verify(), len(signed.Sections().Keys))
		}
	}
}
