// Package evmtest has what the module's tests share: wallets, and compiled contracts.
package evmtest

import (
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// A Wallet signs transactions with rising nonces.
type Wallet struct {
	Address      common.Address
	Key          *ecdsa.PrivateKey
	Chain, Nonce uint64
}

// NewWallet returns the wallet that a name has in every test.
func NewWallet(name string, chain uint64) *Wallet {
	key := must.Get(crypto.ToECDSA(crypto.Keccak256([]byte(name))))
	return &Wallet{Address: crypto.PubkeyToAddress(key.PublicKey), Key: key, Chain: chain}
}

// Sign returns a transaction without value or price.
func (w *Wallet) Sign(to *common.Address, gas uint64, data []byte) []byte {
	return w.SignTx(types.DynamicFeeTx{To: to, Gas: gas, Data: data})
}

// SignTx gives a transaction the wallet's chain and next nonce, and returns it signed.
func (w *Wallet) SignTx(tx types.DynamicFeeTx) []byte {
	tx.ChainID, tx.Nonce = new(big.Int).SetUint64(w.Chain), w.Nonce
	w.Nonce++
	return must.Get(types.MustSignNewTx(w.Key, types.LatestSignerForChainID(tx.ChainID), &tx).MarshalBinary())
}

// SignBundle returns the legs with the wallet's signature in one of them. All act for one account.
func (w *Wallet) SignBundle(actor format.Address, leg int, feeds []format.Feed, legs ...format.Leg) []format.Leg {
	var signed []format.SignedLeg
	for _, l := range legs {
		signed = append(signed, format.SignedLeg{Leg: l, Actor: actor})
	}
	digest := evm.Digest(w.Chain, signed, feeds)
	signature := [evm.SignatureBytes]byte(must.Get(crypto.Sign(digest[:], w.Key)))
	signature[64] += 27
	legs = append([]format.Leg(nil), legs...)
	legs[leg].Call = evm.WithSignature(legs[leg].Call, signature)
	return legs
}

// Pieces returns those of a function's calldata. Each argument is an int, an address, a name or a [format.Value].
func Pieces(signature string, args ...any) (pieces format.Values) {
	if signature != "" {
		pieces = append(pieces, evm.Selector(signature))
	}
	for _, arg := range args {
		switch arg := arg.(type) {
		case int:
			pieces = append(pieces, format.Uint(uint64(arg)))
		case common.Address:
			pieces = append(pieces, evm.Address(arg).Word())
		case string:
			pieces = append(pieces, format.Text(arg))
		default:
			pieces = append(pieces, arg.(format.Value))
		}
	}
	return pieces
}

// Calldata returns the bytes of [Pieces].
func Calldata(signature string, args ...any) (data []byte) {
	for _, piece := range Pieces(signature, args...) {
		data, _ = machine.AppendPiece(data, piece)
	}
	return data
}

// Module returns the module's directory.
func Module() string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(file), "../..")
}

// Artifacts returns the directory of what contracts/compile.mjs has made. It skips the test unless "npm ci" has run in the module.
func Artifacts(t testing.TB) string {
	t.Helper()
	if _, err := os.Stat(filepath.Join(Module(), "node_modules")); err != nil {
		t.Skip("run npm ci in evm/")
	}
	dir, err := compile()
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// compile keeps its result under the hash of its sources, since the compiler takes seconds.
var compile = sync.OnceValues(func() (string, error) {
	var sources []byte
	for _, pattern := range []string{"package-lock.json", "contracts/*.sol", "contracts/*.mjs", "contracts/testdata/*.sol"} {
		for _, file := range must.Get(filepath.Glob(filepath.Join(Module(), pattern))) {
			sources = append(sources, must.Get(os.ReadFile(file))...)
		}
	}
	dir := filepath.Join(Module(), "node_modules", ".cache", format.Sum(sources).String())
	if _, err := os.Stat(dir); err == nil {
		return dir, nil
	}
	must.Do(os.MkdirAll(filepath.Dir(dir), 0o755))
	draft := must.Get(os.MkdirTemp(filepath.Dir(dir), "draft"))
	defer os.RemoveAll(draft)
	if output, err := exec.Command("node", filepath.Join(Module(), "contracts/compile.mjs"), draft).CombinedOutput(); err != nil {
		return "", fmt.Errorf("compile the contracts: %w\n%s", err, output)
	}
	_ = os.Rename(draft, dir) // Another package's tests may have come first.
	return dir, nil
})

// Code returns the code that creates a contract of the tests.
func Code(t testing.TB, contract string) []byte {
	t.Helper()
	Artifacts(t)
	return MustCode(contract)
}

// MustCode is [Code] for a program.
func MustCode(contract string) []byte {
	var artifact struct{ Bytecode hexutil.Bytes }
	must.Do(json.Unmarshal(must.Get(os.ReadFile(filepath.Join(must.Get(compile()), contract+".json"))), &artifact))
	return artifact.Bytecode
}
