package evm

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// SignatureBytes is the size of an Ethereum signature: r, s, and v, which is 27 or 28.
const SignatureBytes = 65

// A Signer says for which Ethereum key a leg acts, and on what terms.
type Signer struct {
	From     Address
	Nonce    uint64 // the account's next, as for a transaction
	Deadline uint64 // in Unix seconds
	Gas      uint64 // the limit, so that whoever relays the bundle cannot choose it
}

// Signed returns a leg like that of [Call], which acts for an Ethereum key. Once the
// bundle is complete, sign its [Digest] and add the signature by [WithSignature].
func Signed(instance string, s Signer, to Address, pieces ...format.Value) format.Leg {
	return client.Leg(instance, "eth_signed", append(format.Values{
		format.Bytes(make([]byte, SignatureBytes)), s.From.Value(), format.Uint(s.Nonce), format.Uint(s.Deadline), format.Uint(s.Gas), to.Value(),
	}, pieces...)...)
}

// beforeSignature is how every call of [Signed] begins.
var beforeSignature = append(format.EncodeCall("eth_signed"), byte(format.KindBytes), SignatureBytes)

// IsSigned reports whether a call is one of [Signed].
func IsSigned(call []byte) bool {
	return bytes.HasPrefix(call, beforeSignature) && len(call) >= len(beforeSignature)+SignatureBytes
}

// WithSignature returns a call of [Signed] with a signature in place of the one that it has.
func WithSignature(call []byte, signature [SignatureBytes]byte) []byte {
	return slices.Concat(beforeSignature, signature[:], call[len(beforeSignature)+SignatureBytes:])
}

const legType = "Leg(string application,bytes32 actor,bytes call)"

// Digest returns what an Ethereum key signs for a bundle, by EIP-712, in the instance with a chain ID. It covers every leg,
// the account that each acts for, and the feeds. It leaves out only the signatures and the padding of the [Signed] legs.
func Digest(chainID uint64, legs []format.SignedLeg, feeds []format.Feed) [32]byte {
	var legHashes, feedWords []byte
	for _, l := range legs {
		if IsSigned(l.Call) {
			l.Call = WithSignature(format.Unpadded(l.Call), [SignatureBytes]byte{})
		}
		legHashes = append(legHashes, keccak(keccak([]byte(legType)), keccak([]byte(l.App)), l.Actor[:], keccak(l.Call))...)
	}
	for _, f := range feeds {
		feedWords = slices.Concat(feedWords, word(uint64(f.Leg)), word(uint64(f.Offset)), word(uint64(f.From)), word(uint64(f.Value)))
	}
	domain := keccak(keccak([]byte("EIP712Domain(string name,uint256 chainId)")), keccak([]byte("Megablock")), word(chainID))
	bundle := keccak(keccak([]byte("Bundle(Leg[] legs,uint256[] feeds)"+legType)), keccak(legHashes), keccak(feedWords))
	return [32]byte(keccak([]byte{0x19, 1}, domain, bundle))
}

func word(n uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 24, 32), n) }
