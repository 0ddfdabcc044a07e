package machine

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/internal/base/must"
)

// edges are the values of r and s on which libraries might differ, and a few others.
func edges() (all []*big.Int) {
	curve, dice := crypto.S256().Params(), rand.NewChaCha8([32]byte{})
	for _, base := range []*big.Int{common.Big1, new(big.Int).Rsh(curve.N, 1), curve.N, curve.P, curve.Gx} {
		for offset := range int64(3) {
			all = append(all, new(big.Int).Add(base, big.NewInt(offset-1)))
		}
	}
	for range 4 {
		var b [32]byte
		must.Get(dice.Read(b[1:]))
		all = append(all, new(big.Int).SetBytes(b[:]))
	}
	return all
}

func TestSendersAreThoseThatGoEthereumRecovers(t *testing.T) {
	chain, valid := big.NewInt(7), 0
	for _, r := range append(edges(), new(big.Int).Lsh(common.Big1, 256)) {
		for i, s := range edges() {
			for _, v := range []int64{0, 1, 2, 27, 256} {
				tx := types.NewTx([]types.TxData{
					&types.LegacyTx{V: big.NewInt(v + 35 + 2*7), R: r, S: s},
					&types.AccessListTx{ChainID: chain, V: big.NewInt(v), R: r, S: s},
					&types.DynamicFeeTx{ChainID: chain, V: big.NewInt(v), R: r, S: s},
					&types.SetCodeTx{ChainID: uint256.NewInt(7), V: uint256.NewInt(uint64(v)), R: new(uint256.Int).SetBytes(r.Bytes()), S: uint256.MustFromBig(s)},
				}[i%4])
				got, err := Recover(tx)
				want, wantErr := types.LatestSignerForChainID(tx.ChainId()).Sender(tx)
				if got != want || (err == nil) != (wantErr == nil) {
					t.Fatalf("type %d, v %d, r %x, s %x: got %s and %v, want %s and %v", tx.Type(), v, r, s, got, err, want, wantErr)
				}
				if err == nil {
					valid++
				}
			}
		}
	}
	if valid < 50 {
		t.Errorf("only %d signatures were valid", valid)
	}
}

// With r as the generator's x and s equal to the digest, the key would be the point at infinity.
func TestSignersAreThoseThatGoEthereumRecovers(t *testing.T) {
	for _, r := range edges() {
		for _, s := range edges() {
			for parity := range byte(2) {
				digest := common.BigToHash(s)
				signature := slices.Concat(common.BigToHash(r).Bytes(), digest[:], []byte{parity})
				var want common.Address
				if key, err := crypto.Ecrecover(digest[:], signature); err == nil {
					want = common.Address(crypto.Keccak256(key[1:])[12:])
				}
				signature[64] += 27
				if got, err := Signer(digest, [evm.SignatureBytes]byte(signature)); got != want || (err == nil) == (want == common.Address{}) {
					t.Fatalf("signature %x: got %s and %v, want %s", signature, got, err, want)
				}
			}
		}
	}
}
