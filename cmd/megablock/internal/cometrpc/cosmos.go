package cometrpc

import (
	"slices"
	"strings"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/abci/cosmos"
)

// What the gateway knows of the Cosmos SDK.
const (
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
	t, ok := cosmos.Parse(tx)
	if !ok {
		return terms{}
	}
	return terms{isCosmos: true, signers: t.Signers(), sequence: t.Sequence(), lastHeight: t.Timeout(), unordered: t.IsUnordered()}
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
