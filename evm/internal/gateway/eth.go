package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
)

// The RPC server publishes each exported method of these types: GetBalance of eth is eth_getBalance.
type (
	eth       struct{ g *Gateway }
	netAPI    struct{ g *Gateway }
	web3      struct{}
	megablock struct{ g *Gateway }
)

const (
	maxFeeHistory, maxPercentiles = 1024, 100
	// receiptWait bounds a request that waits for its transaction.
	receiptWait = 30 * time.Second
)

func (n netAPI) Version() string   { return strconv.FormatUint(n.g.chain, 10) }
func (netAPI) Listening() bool     { return true }
func (web3) ClientVersion() string { return "megablock-evm" }

func (e eth) ChainId() quantity                  { return quantity(e.g.chain) } //nolint:staticcheck // The name is the method's.
func (e eth) GasPrice() *hexutil.Big             { return (*hexutil.Big)(e.g.GasPrice) }
func (e eth) MaxPriorityFeePerGas() *hexutil.Big { return e.GasPrice() }
func (eth) Accounts() []common.Address           { return []common.Address{} }

func (e eth) Syncing() (bool, error) {
	_, err := e.g.latest()
	return false, err
}

func (e eth) BlockNumber() (quantity, error) {
	t, err := e.g.latest()
	return quantity(t.Latest), err
}

func (e eth) FeeHistory(count math.HexOrDecimal64, last rpc.BlockNumber, percentiles *[]float64) (object, error) {
	b, err := e.g.blockAt(new(rpc.BlockNumberOrHashWithNumber(last)))
	if b == nil || err != nil {
		return nil, cmp.Or(err, errNoBlock)
	}
	n := min(uint64(count), maxFeeHistory, b.Number+1)
	o := object{"oldestBlock": quantity(b.Number + 1 - n), "baseFeePerGas": make([]quantity, n+1), "gasUsedRatio": make([]float64, n)}
	if percentiles != nil && len(*percentiles) > 0 {
		o["reward"] = slices.Repeat([][]*hexutil.Big{slices.Repeat([]*hexutil.Big{e.GasPrice()}, min(len(*percentiles), maxPercentiles))}, int(n))
	}
	return o, nil
}

func (e eth) GetBalance(ctx context.Context, a common.Address, at when) (*hexutil.U256, error) {
	return inView(ctx, e.g, at, func(v *view) (*hexutil.U256, error) { return (*hexutil.U256)(state.NewJournal(v).GetBalance(a)), nil })
}

func (e eth) GetCode(ctx context.Context, a common.Address, at when) (hexutil.Bytes, error) {
	return inView(ctx, e.g, at, func(v *view) (hexutil.Bytes, error) { return state.NewJournal(v).GetCode(a), nil })
}

func (e eth) GetStorageAt(ctx context.Context, a common.Address, slot string, at when) (common.Hash, error) {
	digits := strings.TrimPrefix(slot, "0x")
	key, err := hexutil.Decode("0x" + strings.Repeat("0", len(digits)%2) + digits)
	if err != nil || len(key) > common.HashLength {
		return common.Hash{}, errors.New("a slot is at most 64 hexadecimal digits")
	}
	return inView(ctx, e.g, at, func(v *view) (common.Hash, error) {
		return state.NewJournal(v).GetState(a, common.BytesToHash(key)), nil
	})
}

func (e eth) GetTransactionCount(ctx context.Context, a common.Address, at when) (quantity, error) {
	nonce, err := inView(ctx, e.g, at, func(v *view) (uint64, error) { return v.Account(a).Nonce, nil })
	if err == nil && at != nil && at.BlockNumber != nil && *at.BlockNumber == rpc.PendingBlockNumber {
		e.g.withPool(func(p *pool) {
			var indexed uint64 // A block may have come during the read.
			indexed, err = e.g.index.nonceOf(a)
			nonce = p.nextNonce(a, max(nonce, indexed))
		})
	}
	return quantity(nonce), err
}

var errOverrides = errors.New("state overrides are not supported")

func (e eth) Call(ctx context.Context, a callArgs, at when, overrides *object) (hexutil.Bytes, error) {
	if overrides != nil && len(*overrides) > 0 {
		return nil, errOverrides
	}
	return inView(ctx, e.g, at, func(v *view) (hexutil.Bytes, error) {
		result, _, err := v.run(a, a.limit())
		if err != nil {
			return nil, err
		}
		return result.ReturnData, nil
	})
}

func (e eth) EstimateGas(ctx context.Context, a callArgs, at when, overrides *object) (quantity, error) {
	if overrides != nil && len(*overrides) > 0 {
		return 0, errOverrides
	}
	if at == nil || at.BlockNumber != nil && *at.BlockNumber < 0 && *at.BlockNumber != rpc.EarliestBlockNumber {
		at = new(rpc.BlockNumberOrHashWithNumber(rpc.PendingBlockNumber))
	}
	gas, err := inView(ctx, e.g, at, func(v *view) (uint64, error) { return v.estimate(a) })
	return quantity(gas), err
}

func (e eth) SendRawTransaction(ctx context.Context, raw hexutil.Bytes) (common.Hash, error) {
	return e.g.admit(ctx, raw)
}

// A timeoutError is that of EIP-7966.
type timeoutError struct{ hash common.Hash }

func (timeoutError) Error() string    { return "the transaction waits, and has no receipt yet" }
func (timeoutError) ErrorCode() int   { return 4 }
func (t timeoutError) ErrorData() any { return t.hash }

func (e eth) SendRawTransactionSync(ctx context.Context, raw hexutil.Bytes, milliseconds *math.HexOrDecimal64) (receipt object, _ error) {
	hash, err := e.g.admit(ctx, raw)
	if err != nil {
		return nil, err
	}
	limit := receiptWait
	if milliseconds != nil && *milliseconds > 0 && int64(*milliseconds>>1) < receiptWait.Milliseconds()>>1 {
		limit = time.Duration(*milliseconds) * time.Millisecond
	}
	waiting, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if _, late := e.g.await(waiting, func(tip) bool {
		receipt, err = e.GetTransactionReceipt(ctx, hash)
		return receipt != nil || err != nil
	}); late != nil {
		return nil, timeoutError{hash}
	}
	return receipt, err
}

// find returns nil for a transaction that is in no block up to the latest.
func (g *Gateway) find(hash common.Hash) (*included, place, error) {
	at, err := g.index.placeOf(hash)
	if at == nil || at.Number > g.newest().Latest {
		return nil, place{}, err
	}
	t, err := load[included](g.index, at.key())
	return t, *at, err
}

func (e eth) GetTransactionByHash(hash common.Hash) (object, error) {
	var w *waiting
	e.g.withPool(func(p *pool) { w = p.byHash[hash] }) // first, since it moves from there to a block
	switch t, at, err := e.g.find(hash); {
	case t != nil && err == nil:
		return e.g.showTransaction(t, at)
	case w != nil && err == nil:
		return showWaiting(w.Tx, w.From)
	default:
		return nil, err
	}
}

// GetTransactionReceipt fails for a transaction that the gateway has dropped, since a tool would otherwise wait for ever.
func (e eth) GetTransactionReceipt(ctx context.Context, hash common.Hash) (object, error) {
	t, at, err := e.g.find(hash)
	if err != nil {
		return nil, err
	} else if t == nil {
		if err := e.g.whyDropped(hash); err != nil {
			return nil, err
		}
		_, err := e.g.latest()
		return nil, err
	}
	b, err := e.g.index.block(at.Number)
	if b == nil {
		return nil, cmp.Or(err, errNoBlock)
	}
	return e.g.showReceipt(e.g.newAnswer(ctx), t, b, at.Index)
}

// inBlock returns nil if there is no such block.
func inBlock[T any](ctx context.Context, g *Gateway, at rpc.BlockNumberOrHash, show func(*block) (T, error)) (nothing T, _ error) {
	b, err := g.blockAt(&at)
	if b == nil || err != nil {
		return nothing, err
	}
	return working(ctx, g, func(context.Context) (T, error) { return show(b) })
}

func (e eth) GetBlockByNumber(ctx context.Context, at rpc.BlockNumberOrHash, full *bool) (object, error) {
	return inBlock(ctx, e.g, at, func(b *block) (object, error) { return e.g.showBlock(e.g.newAnswer(ctx), b, full != nil && *full) })
}

func (e eth) GetBlockByHash(ctx context.Context, at rpc.BlockNumberOrHash, full *bool) (object, error) {
	return e.GetBlockByNumber(ctx, at, full)
}

func (e eth) GetBlockReceipts(ctx context.Context, at rpc.BlockNumberOrHash) ([]object, error) {
	return inBlock(ctx, e.g, at, func(b *block) ([]object, error) {
		size := e.g.newAnswer(ctx)
		return eachIn(e.g, b, func(t *included, index uint64) (object, error) { return e.g.showReceipt(size, t, b, index) })
	})
}

func (e eth) GetBlockTransactionCountByNumber(ctx context.Context, at rpc.BlockNumberOrHash) (*quantity, error) {
	return inBlock(ctx, e.g, at, func(b *block) (*quantity, error) { return new(quantity(b.Count)), nil })
}

func (e eth) GetBlockTransactionCountByHash(ctx context.Context, at rpc.BlockNumberOrHash) (*quantity, error) {
	return e.GetBlockTransactionCountByNumber(ctx, at)
}

func (e eth) GetTransactionByBlockNumberAndIndex(ctx context.Context, at rpc.BlockNumberOrHash, index quantity) (object, error) {
	return inBlock(ctx, e.g, at, func(b *block) (object, error) {
		at := place{b.Number, uint64(index)}
		t, err := load[included](e.g.index, at.key())
		if t == nil || err != nil {
			return nil, err
		}
		return e.g.showTransaction(t, at)
	})
}

func (e eth) GetTransactionByBlockHashAndIndex(ctx context.Context, at rpc.BlockNumberOrHash, index quantity) (object, error) {
	return e.GetTransactionByBlockNumberAndIndex(ctx, at, index)
}

// Actor returns the account that the legs of a relayed bundle act for, which its signature covers.
func (m megablock) Actor() hexutil.Bytes {
	return hexutil.Bytes(m.g.Actor().Value().Data)
}

// AddressOf returns the address by which contracts know a Megablock account.
func (megablock) AddressOf(account format.Address) common.Address {
	return common.Address(evm.AddressOf(account))
}

type bundleArgs struct {
	Legs []struct {
		Application string
		Call        hexutil.Bytes
	}
	Feeds []format.Feed
}

// SendBundle relays a bundle that an Ethereum key has signed, and waits for its receipt.
func (m megablock) SendBundle(ctx context.Context, a bundleArgs) (object, error) {
	var legs []format.Leg
	for _, l := range a.Legs {
		legs = append(legs, format.Leg{App: l.Application, Call: l.Call})
	}
	ctx, cancel := context.WithTimeout(ctx, receiptWait)
	defer cancel()
	r, err := m.g.relayBundle(ctx, legs, a.Feeds)
	if err != nil {
		return nil, err
	}
	return object{"id": r.ID.String(), "height": quantity(r.Height), "status": r.Status, "outcome": r.Outcome}, nil
}
