package machine

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/format"
)

// A Request is the message that a leg asks for, with any method but send and tick.
type Request struct {
	To   *common.Address // nil to create a contract
	Data []byte
	// Signer and Signature are those of eth_signed. Other legs have no Signer, and act for their Megablock account.
	Signer    *evm.Signer
	Signature [evm.SignatureBytes]byte
}

// Usages says how each method is called. Any call may end with padding.
var Usages = map[string]string{
	"send":       "send TRANSACTION...",
	"call":       "call TO PIECE...",
	"eth_signed": "eth_signed SIGNATURE FROM NONCE DEADLINE GAS TO PIECE...",
	"deposit":    "deposit TO ASSET AMOUNT|all",
	"withdraw":   "withdraw ASSET AMOUNT",
}

// Malformed returns the rejection of a call with the wrong arguments.
func Malformed(method string) error {
	return appkit.Reject(appkit.CodeMalformed, "want %s", Usages[method])
}

// Unpadded returns a call's arguments without its padding.
func Unpadded(args format.Values) format.Values {
	if len(args) > 0 && args[len(args)-1].IsPadding() {
		return args[:len(args)-1]
	}
	return args
}

var (
	take = evm.Selector("take(bytes32,uint256,address)")
	give = evm.Selector("give(bytes32,uint64)")
)

// ParseRequest reads a leg's call, and reports whether that is well-formed.
func ParseRequest(call format.Call) (r Request, ok bool) {
	args := Unpadded(call.Args)
	switch {
	case call.Method == "deposit" && len(args) == 3 && args[1].Kind == format.KindText && (args[2].Kind == format.KindUint || args[2] == evm.All):
		to, amount := args[0], args[2]
		if to.Kind == format.KindAddress {
			to = evm.AddressOf(to.Address()).Value()
		}
		if !isBytes(to, common.AddressLength) {
			return r, false
		}
		if amount == evm.All {
			amount = format.Bytes(common.MaxHash[:])
		}
		args = format.Values{evm.Port.Value(), take, args[1], amount, evm.Address([]byte(to.Data)).Word()}
	case call.Method == "withdraw" && len(args) == 2 && args[0].Kind == format.KindText && args[1].Kind == format.KindUint:
		args = format.Values{evm.Port.Value(), give, args[0], args[1]}
	case call.Method == "eth_signed" && len(args) > 5 && isBytes(args[0], evm.SignatureBytes) && isBytes(args[1], common.AddressLength) &&
		!slices.ContainsFunc(args[2:5], func(v format.Value) bool { return v.Kind != format.KindUint }):
		r.Signature = [evm.SignatureBytes]byte([]byte(args[0].Data))
		r.Signer = &evm.Signer{From: evm.Address([]byte(args[1].Data)), Nonce: args[2].Uint, Deadline: args[3].Uint, Gas: args[4].Uint}
		args = args[5:]
	case call.Method != "call" || len(args) == 0:
		return r, false
	}
	if isBytes(args[0], common.AddressLength) {
		r.To = new(common.Address([]byte(args[0].Data)))
	} else if !isBytes(args[0], 0) {
		return r, false
	}
	for _, piece := range args[1:] {
		if r.Data, ok = AppendPiece(r.Data, piece); !ok {
			return r, false
		}
	}
	return r, true
}

func isBytes(v format.Value, size int) bool { return v.Kind == format.KindBytes && len(v.Data) == size }

// AppendPiece appends a value to calldata. Bytes stand for themselves. A number is a uint256, a text a bytes32, and a
// Megablock account its address in the instance. It reports false for a text that is too long.
func AppendPiece(data []byte, piece format.Value) (_ []byte, ok bool) {
	switch piece.Kind {
	case format.KindUint:
		return append(data, Word(piece.Uint).Bytes()...), true
	case format.KindText:
		return append(data, NameWord(piece.Data).Bytes()...), len(piece.Data) <= common.HashLength
	case format.KindAddress:
		piece = evm.AddressOf(piece.Address()).Word()
	}
	return append(data, piece.Data...), true
}
