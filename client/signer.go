package client

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater.example/megablock/format"
)

// AddressOf returns the address of a signer's key. A signer's public key is one of these:
//
//   - An ed25519.PublicKey. It is given the message itself.
//   - An *ecdsa.PublicKey on P-256, as a hardware module or a cloud service has. It is given the message's SHA-256, and returns ASN.1 or 64 bytes.
//   - A [format.PublicKey], for secp256k1 too, which signs likewise. One from [format.NewPasskey] is given that hash as its challenge, and
//     returns what [format.KeyKind.Signature] makes of its signature, and then its assertion.
func AddressOf(signer crypto.Signer) (format.Address, error) {
	who, err := identify(signer)
	return who.Key, err
}

// namedKeys spares each signing the millisecond that it takes to find a key's name.
var namedKeys, _ = lru.New[string, format.PublicKey](4096) // It fails only for a size below 1.

// identify returns a claim that has only the signer's key.
func identify(signer crypto.Signer) (format.Claim, error) {
	if key, isKey := signer.(ed25519.PrivateKey); signer == nil || isKey && len(key) != ed25519.PrivateKeySize {
		return format.Claim{}, errors.New("the transaction has no valid key")
	}
	switch public := signer.Public().(type) {
	case ed25519.PublicKey:
		if len(public) == ed25519.PublicKeySize {
			return format.Claim{Key: format.Address(public)}, nil
		}
	case format.PublicKey:
		return format.Claim{Key: public.Address(), Public: &public}, nil
	case *ecdsa.PublicKey:
		point, err := public.Bytes()
		key, known := namedKeys.Get(string(point))
		if err == nil && !known {
			key, err = format.NewPublicKey(format.P256, point)
		}
		if err != nil {
			return format.Claim{}, fmt.Errorf("an ecdsa.PublicKey must be on P-256: %w", err)
		}
		namedKeys.Add(string(point), key)
		return format.Claim{Key: key.Address(), Public: &key}, nil
	}
	return format.Claim{}, fmt.Errorf("a signer needs an ed25519.PublicKey, an *ecdsa.PublicKey or a format.PublicKey, and this one has a %T", signer.Public())
}

// signWith completes what [identify] has returned. It checks what a signer returns, since validators would only say that some signature is wrong.
func signWith(signer crypto.Signer, claim format.Claim, message []byte) (_ format.Claim, err error) {
	claim.Message = message
	if claim.Public == nil {
		claim.Signature, err = signer.Sign(rand.Reader, message, crypto.Hash(0))
	} else {
		digest := format.Sum(message)
		if claim.Signature, err = signer.Sign(rand.Reader, digest[:], crypto.SHA256); err == nil && !claim.Public.Kind.Asserts() {
			claim.Signature, err = claim.Public.Kind.Signature(claim.Signature)
		}
	}
	if err != nil {
		return claim, fmt.Errorf("the signer of %s: %w", claim.Key.Checksummed(), err)
	}
	if !claim.Verify() {
		return claim, fmt.Errorf("the signer of %s did not return its signature of the message", claim.Key.Checksummed())
	}
	return claim, nil
}

// signBlank stands in for [signWith] where only the form of a transaction is wanted.
func signBlank(_ crypto.Signer, claim format.Claim, _ []byte) (format.Claim, error) {
	claim.Signature = make([]byte, ed25519.SignatureSize)
	return claim, nil
}

// checkKeys fails if the network would refuse a transaction for the kinds of its keys.
func (c *Client) checkKeys(ctx context.Context, tx *format.Tx) error {
	if c.verifier.book.At(c.Height()+1).CheckKeys(tx).Status == format.Applied {
		return nil
	}
	terms, err := c.Terms(ctx, ReadOptions{}) // The format may have risen.
	if err != nil {
		return fmt.Errorf("learn the network's format: %w", err)
	}
	if outcome := terms.InForce.CheckKeys(tx); outcome.Status != format.Applied {
		return errors.New(outcome.Reason)
	}
	return nil
}
