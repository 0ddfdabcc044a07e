// Package cosmos reads the few fields of a Cosmos SDK transaction that the adapter and its gateway go by.
// Results depend on it, so what it makes of any bytes must not change.
package cosmos

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// The fields of cosmos.tx.v1beta1.
const (
	bodyField, authInfoField, signaturesField         = 1, 2, 3 // of TxRaw
	messagesField, timeoutHeightField, unorderedField = 1, 3, 4 // of TxBody
	typeField                                         = 1       // of Any
	signerInfosField                                  = 1       // of AuthInfo
	publicKeyField, sequenceField                     = 1, 3    // of SignerInfo
)

// A Tx is a transaction with at least one signer.
type Tx struct {
	body, authInfo          []byte
	signerInfos, signatures [][]byte
}

// Parse reports whether some bytes have the form of a transaction.
func Parse(raw []byte) (_ Tx, ok bool) {
	bodies := messagesIn(raw, bodyField)
	t := Tx{body: last(bodies), authInfo: last(messagesIn(raw, authInfoField)), signatures: messagesIn(raw, signaturesField)}
	t.signerInfos = messagesIn(t.authInfo, signerInfosField)
	return t, len(bodies) > 0 && len(t.signerInfos) > 0
}

// IsWhole reports whether t also has a signature, and begins with a message whose type is named as the SDK does. Other formats hardly pass for that.
func (t Tx) IsWhole() bool {
	messages := messagesIn(t.body, messagesField)
	return len(t.signatures) > 0 && len(messages) > 0 && bytes.HasPrefix(last(messagesIn(messages[0], typeField)), []byte("/"))
}

// Digest names what is signed, and the signatures. It ignores the other fields that anyone can put before those.
func (t Tx) Digest() format.Hash {
	b := codec.AppendBytes(codec.AppendBytes(nil, t.body), t.authInfo)
	for _, signature := range t.signatures {
		b = codec.AppendBytes(b, signature)
	}
	return format.Sum(b)
}

// Timeout returns the last height that may order t, or zero if any may.
func (t Tx) Timeout() format.Height { return format.Height(numberIn(t.body, timeoutHeightField)) }

// IsUnordered reports whether t takes no sequence.
func (t Tx) IsUnordered() bool { return numberIn(t.body, unorderedField) != 0 }

// Sequence returns the first signer's.
func (t Tx) Sequence() uint64 { return numberIn(t.signerInfos[0], sequenceField) }

// Signers returns the public keys, or nil if an account has left its key out.
func (t Tx) Signers() (signers []string) {
	for _, info := range t.signerInfos {
		keys := messagesIn(info, publicKeyField)
		if len(keys) != 1 {
			return nil
		}
		signers = append(signers, string(keys[0]))
	}
	return signers
}

// last returns the value that protobuf takes of a field that is given several times.
func last(values [][]byte) []byte {
	if len(values) == 0 {
		return nil
	}
	return values[len(values)-1]
}

// fieldsIn returns the encoded values of one field, or none if the message is malformed.
func fieldsIn(message []byte, number protowire.Number, kind protowire.Type) (values [][]byte) {
	for len(message) > 0 {
		n, k, size := protowire.ConsumeField(message)
		if size < 0 {
			return nil
		}
		if _, _, tag := protowire.ConsumeTag(message); n == number && k == kind {
			values = append(values, message[tag:size])
		}
		message = message[size:]
	}
	return values
}

func messagesIn(message []byte, number protowire.Number) [][]byte {
	values := fieldsIn(message, number, protowire.BytesType)
	for i := range values {
		values[i], _ = protowire.ConsumeBytes(values[i])
	}
	return values
}

func numberIn(message []byte, number protowire.Number) (n uint64) {
	for _, value := range fieldsIn(message, number, protowire.VarintType) {
		n, _ = protowire.ConsumeVarint(value)
	}
	return n
}
