package machine

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"gitlab.com/yawning/secp256k1-voi/secec"

	"tidewater.example/megablock/client/evm"
)

// Bounds on signed Ethereum transactions. The shortest is below any with a real signature, and keeps the bytes
// of each worth its recovery. The longest leaves room for the Megablock transaction around it.
const (
	MinTxBytes, MaxTxBytes = 64, 120 << 10
	MaxSent                = 256 // in one leg
)

// Decode decodes a signed transaction, of a kind that an instance can run.
func Decode(raw []byte) (*types.Transaction, error) {
	if len(raw) < MinTxBytes || len(raw) > MaxTxBytes {
		return nil, fmt.Errorf("a transaction has %d to %d bytes, not %d", MinTxBytes, MaxTxBytes, len(raw))
	}
	tx := new(types.Transaction)
	switch err := tx.UnmarshalBinary(raw); {
	case err != nil:
		return nil, err
	case tx.Type() == types.BlobTxType:
		return nil, errors.New("transaction type not supported: there are no blobs")
	case !tx.Protected() || tx.ChainId().Sign() <= 0 || !tx.ChainId().IsUint64():
		return nil, errors.New("only replay-protected (EIP-155) transactions allowed")
	case tx.Gas() > evm.MaxGas:
		return nil, fmt.Errorf("%w: the most is %d", core.ErrGasLimitTooHigh, evm.MaxGas)
	}
	return tx, nil
}

// signers holds recoveries by the hash of all that decides them, so they may outlive a leg. Recovery costs several times
// as much as a transfer's execution. A goroutine that finds one under way waits for that. They take about 250 bytes each.
var signers = lru.NewCache[[sha256.Size]byte, func() (common.Address, error)](1 << 17)

func recoverOnce(key [sha256.Size]byte, recovery func() (common.Address, error)) (common.Address, error) {
	once, ok := signers.Get(key)
	if !ok {
		once = sync.OnceValues(recovery)
		signers.Add(key, once)
	}
	return once()
}

// Sent is a signed transaction, with what an instance must know before it pays for recovering the sender.
type Sent struct {
	Chain, Gas uint64
	// Message recovers the sender at its first call. Callers share the message, and must not change it.
	Message func() (*core.Message, error)
}

// sents holds what has been read ahead, which takes a sixth off the goroutine that executes. Each takes about 700 bytes.
var sents = lru.NewCache[[sha256.Size]byte, Sent](1 << 15)

// maxKeptBytes bounds the transactions in sents. Of longer ones only the sender is kept.
const maxKeptBytes = 1 << 10

// Read decodes a signed transaction as [Decode] does, unless it has done so lately.
func Read(raw []byte) (Sent, error) {
	key := sha256.Sum256(raw)
	if sent, ok := sents.Peek(key); ok {
		return sent, nil
	}
	return readAnew(key, raw)
}

// ReadAhead has a transaction decoded and its sender recovered. It leaves one that another goroutine has begun, since
// waiting for that would keep the two in step for the rest of an envelope, with one of them idle.
func ReadAhead(raw []byte) {
	if key := sha256.Sum256(raw); !sents.Contains(key) {
		if sent, err := readAnew(key, raw); err == nil {
			_, _ = sent.Message()
		}
	}
}

func readAnew(key [sha256.Size]byte, raw []byte) (Sent, error) {
	tx, err := Decode(raw)
	if err != nil {
		return Sent{}, err
	}
	sent := Sent{tx.ChainId().Uint64(), tx.Gas(), sync.OnceValues(func() (*core.Message, error) {
		from, err := recoverOnce(key, func() (common.Address, error) { return Recover(tx) })
		if err != nil {
			return nil, err
		}
		return core.TransactionToMessage(tx, knownSender{from: from}, common.Big0)
	})}
	if len(raw) <= maxKeptBytes {
		sents.Add(key, sent)
	}
	return sent, nil
}

var errSignature = errors.New("invalid transaction v, r, s values")

// Recover returns who signed a transaction. It gives what go-ethereum's signer does, by a library that takes 0.57 of the time.
func Recover(tx *types.Transaction) (common.Address, error) {
	v, r, s := tx.RawSignatureValues()
	if tx.Type() == types.LegacyTxType { // EIP-155 has added 35 and twice the chain ID.
		v = new(big.Int).Sub(v, new(big.Int).Lsh(tx.ChainId(), 1))
		v.Sub(v, big.NewInt(35))
	}
	if v.Sign() < 0 || v.BitLen() > 1 || !crypto.ValidateSignatureValues(byte(v.Uint64()), r, s, true) {
		return common.Address{}, errSignature
	}
	var rs [64]byte
	r.FillBytes(rs[:32])
	s.FillBytes(rs[32:])
	return recoverAddress(types.LatestSignerForChainID(tx.ChainId()).Hash(tx), rs[:], byte(v.Uint64()))
}

func recoverAddress(digest [32]byte, rs []byte, parity byte) (common.Address, error) {
	r, s, err := secec.ParseCompactSignature(rs)
	if err != nil || parity > 1 {
		return common.Address{}, errSignature
	}
	key, err := secec.RecoverPublicKey(digest[:], r, s, parity)
	if err != nil {
		return common.Address{}, errSignature
	}
	return common.Address(crypto.Keccak256(key.Bytes()[1:])[12:]), nil
}

// Signer returns who signed a digest, as ecrecover does.
func Signer(digest [32]byte, signature [evm.SignatureBytes]byte) (common.Address, error) {
	const noTransaction = 0x80 // None begins with this byte, so the two kinds of key cannot meet.
	return recoverOnce(sha256.Sum256(append(append([]byte{noTransaction}, digest[:]...), signature[:]...)), func() (common.Address, error) {
		return recoverAddress(digest, signature[:64], signature[64]-27)
	})
}

type knownSender struct {
	types.Signer
	from common.Address
}

func (k knownSender) Sender(*types.Transaction) (common.Address, error) { return k.from, nil }
func (k knownSender) Equal(types.Signer) bool                           { return false }
