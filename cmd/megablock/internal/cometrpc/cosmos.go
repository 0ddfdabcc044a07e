package cometrpc

import (
	"slices"
	"strings"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/megablock/format"
)

// What the gateway knows of the Cosmos SDK. The fields are those of cosmos.tx.v1beta1.
const (
	bodyField, authInfoField           = 1, 2 // of TxRaw
	timeoutHeightField, unorderedField = 3, 4 // of TxBody
	signerInfosField                   = 1    // of AuthInfo
	publicKeyField, sequenceField      = 1, 3 // of SignerInfo

	simulatePath      = "/app/simulate"
	sdkCodespace      = "sdk"
	codeNoFunds       = 5
	codeNoAccount     = 9
	codeTimeoutHeight = 30
	codeWrongSequence = 32
)

// tookSequence reports whether a simulation got as far as the messages, and so past the check of the sequence.
func tookSequence(simulated *abcitypes.ResponseQuery) bool {
	return simulated.IsOK() || strings.Contains(simulated.Log, "failed to execute message")
}

// sdkRefusals are the SDK's words for what fails before the sequence is spent, and may succeed later.
// Each module has such codes of its own, and no node passes the codespace on.
var sdkRefusals = map[uint32]string{codeNoFunds: "insufficient funds", codeNoAccount: "unknown address", codeWrongSequence: "account sequence mismatch"}

// mayApplyLater reports whether a simulation that has not taken the sequence has failed for such a reason.
func mayApplyLater(simulated *abcitypes.ResponseQuery) bool {
	words, known := sdkRefusals[simulated.Code]
	return known && strings.Contains(simulated.Log, words)
}

// terms are what a transaction asks of its delivery. They are zero unless it is the Cosmos SDK's.
type terms struct {
	isCosmos bool
	// signers are public keys. Nil means that they are not known, since an account may leave its key out.
	signers []string
	// sequence is the first signer's.
	sequence uint64
	// lastHeight is the last that may order it, or zero if any may.
	lastHeight format.Height
	// unordered means that it has no sequence to take, and that no simulation tells whether it has applied.
	unordered bool
}

func termsOf(tx []byte) terms {
	bodies, authInfos := messagesIn(tx, bodyField), messagesIn(tx, authInfoField)
	if len(bodies) == 0 || len(authInfos) == 0 {
		return terms{}
	}
	// Of a field that is given twice, protobuf takes the last.
	signerInfos := messagesIn(authInfos[len(authInfos)-1], signerInfosField)
	if len(signerInfos) == 0 {
		return terms{}
	}
	t := terms{isCosmos: true, sequence: numberIn(signerInfos[0], sequenceField), lastHeight: format.Height(numberIn(bodies[len(bodies)-1], timeoutHeightField))}
	t.unordered = numberIn(bodies[len(bodies)-1], unorderedField) != 0
	for _, info := range signerInfos {
		keys := messagesIn(info, publicKeyField)
		if len(keys) != 1 {
			t.signers = nil
			break
		}
		t.signers = append(t.signers, string(keys[0]))
	}
	return t
}

// mayShareSigner reports whether two transactions must keep their order.
func (t terms) mayShareSigner(other terms) bool {
	return t.signers == nil || other.signers == nil ||
		slices.ContainsFunc(t.signers, func(key string) bool { return slices.Contains(other.signers, key) })
}

// precedes reports whether the other transaction is known to need this one first.
func (t terms) precedes(other terms) bool {
	return !t.unordered && t.signers != nil && other.signers != nil && t.signers[0] == other.signers[0] && t.sequence < other.sequence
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
