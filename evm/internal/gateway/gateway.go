// Package gateway serves Ethereum's JSON-RPC for one instance.
//
// It believes no single node. Its blocks come from verified receipts, whose running count shows any gap. It reads
// state with proofs, and runs calls itself on what it has read. It puts its clients' transactions into envelopes, which it
// signs and pays for. docs/run/evm.md says how to run one.
package gateway

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/wait"
)

const (
	// staleAfter is how long the index may be out of touch before its newest block is no longer called the latest.
	staleAfter = 30 * time.Second
	// While clients have asked for the latest block within watchedFor, a block older than tickEvery gets a successor.
	watchedFor, tickEvery = 5 * time.Second, 2 * time.Second
	retryAfter            = time.Second
)

// A Config describes a gateway.
type Config struct {
	Network  *client.Client
	Instance string
	Key      ed25519.PrivateKey // of the account that pays for envelopes
	Dir      string             // of the index
	GasPrice *big.Int           // the least tip, in wei, for which it relays a transaction
	Log      *slog.Logger
}

// nodes is what a gateway needs of [client.Client], but for bundles.
type nodes interface {
	Network() *genesis.Genesis
	Height() format.Height
	Submit(context.Context, client.Transaction) (*client.Receipt, error)
	SubmitSigned(context.Context, *format.Tx) (*client.Receipt, error)
	Lookup(context.Context, format.ID, client.ReadOptions) (*client.Fate, error)
	History(context.Context, client.HistoryQuery, client.ReadOptions) (*client.HistoryPage, error)
	ReadKeys(context.Context, string, [][]byte, client.ReadOptions) ([]client.Answer, error)
	Query(context.Context, client.Query, client.ReadOptions) (*client.Answer, error)
}

// A Gateway is an instance as Ethereum's tools see it.
type Gateway struct {
	Config
	nodes    nodes
	network  format.Hash // of its genesis
	index    *index
	chain    uint64
	coinless bool // the config has neither a coin nor balances
	reads    *lru.Cache[readKey, []byte]
	work     chan struct{} // has a token for each call that runs or searches
	wake     chan struct{} // the pool may have an envelope

	asked         atomic.Int64 // when a client last asked for the latest block, in Unix milliseconds
	subscriptions atomic.Int64
	subscribers   sync.WaitGroup // their goroutines
	answerBytes   atomic.Int64   // of the large answers that have not been sent

	relaying sync.Map // by a bundle's digest, a channel that is closed once its request has ended

	// mu also covers the index's writes of blocks, waiting transactions and drops. So whoever holds it sees each transaction in one place.
	mu   sync.Mutex
	pool *pool
	tip  tip
}

// A tip is the newest that the index has.
type tip struct {
	progress
	block   *block
	current time.Time     // when it was last known to be the network's newest
	grown   chan struct{} // is closed when there is a newer tip
}

// Run keeps a gateway until ctx ends, or its index cannot go on. Once that has caught up it calls serve, which must end with its context.
func Run(ctx context.Context, config Config, serve func(context.Context, *Gateway) error) error {
	return run(ctx, config, config.Network, vfs.Default, serve)
}

func run(ctx context.Context, config Config, network nodes, disk vfs.FS, serve func(context.Context, *Gateway) error) error {
	x, err := openIndex(disk, config.Dir, config.Log)
	if err != nil {
		return err
	}
	defer x.db.Close()
	g := &Gateway{
		Config: config, nodes: network, index: x, reads: lru.NewCache[readKey, []byte](keptReads),
		work: make(chan struct{}, maxWorking), wake: make(chan struct{}, 1), tip: tip{grown: make(chan struct{})},
	}
	g.pool = newPool(g.drop)
	height, err := g.open(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.follow(ctx) })
	group.Go(func() (err error) {
		if err := g.awaitHeight(ctx, height); err != nil {
			return err
		}
		if g.withPool(func(p *pool) { err = g.restore(p, height) }); err != nil {
			return err
		}
		for _, task := range []func(context.Context){g.relay, g.keepTime, g.watchGaps, g.resolveDoubts} {
			group.Go(func() error { task(ctx); return nil })
		}
		return serve(ctx, g)
	})
	return group.Wait()
}

// Chain returns the instance's chain ID.
func (g *Gateway) Chain() uint64 { return g.chain }

// open makes a block, and returns its height. That shows that the gateway can pay, gives
// a new instance a root to prove reads by, and tells the index when it has caught up.
func (g *Gateway) open(ctx context.Context) (format.Height, error) {
	g.network = g.nodes.Network().Founding().Hash()
	identity := format.Sum(append(g.network[:], g.Instance...))
	stored, err := load[progress](g.index, []byte{keyProgress})
	if err != nil {
		return 0, err
	}
	if stored != nil && stored.Identity != identity {
		return 0, fmt.Errorf("the index in %s is that of another network or instance", g.Dir)
	}
	receipt, err := g.tick(ctx)
	for errors.Is(err, client.ErrGaveUp) && !isUnfunded(err) || err == nil && receipt.Outcome.Code == format.CodeNotAdopted {
		g.Log.Warn("waiting for the network and its first charter", "error", err)
		if !wait.Sleep(ctx, retryAfter) {
			return 0, ctx.Err()
		}
		receipt, err = g.tick(ctx)
	}
	if err == nil && receipt.Outcome.Status != format.Applied {
		err = errors.New(receipt.Outcome.String())
	}
	if err != nil {
		return 0, fmt.Errorf("%s must be an EVM instance, and %s able to pay for its legs: %w", g.Instance, format.AddressOf(g.Key).Checksummed(), err)
	}
	if stored != nil && receipt.Height < stored.Next {
		return 0, g.misfit(fmt.Errorf("%w: it has height %d, which the network has only now reached", errOtherHistory, receipt.Height))
	}
	if stored == nil {
		head, err := g.head(ctx, 0)
		if err != nil {
			return 0, err
		}
		stored = &progress{Identity: identity, Chain: head.Chain}
	}
	if part, ok := g.nodes.Network().Part(g.Instance); ok {
		config, err := evm.ParseConfig(g.nodes.Network().Applications[part])
		g.coinless = err == nil && config.Coin == "" && len(config.Balances) == 0
	}
	g.chain, g.tip.progress = stored.Chain, *stored
	g.tip.block, err = g.index.block(stored.Latest)
	return receipt.Height, err
}

func (g *Gateway) tick(ctx context.Context) (*client.Receipt, error) {
	return g.nodes.Submit(ctx, client.Transaction{Key: g.Key, Legs: []format.Leg{client.Leg(g.Instance, "tick")}})
}

// keepTime makes blocks while somebody watches an idle instance, so that confirmations come and the latest block's time is near.
func (g *Gateway) keepTime(ctx context.Context) {
	for wait.Sleep(ctx, tickEvery/2) {
		if time.Since(time.UnixMilli(g.asked.Load())) < watchedFor && time.Since(time.Unix(int64(g.newest().block.Time), 0)) >= tickEvery {
			if _, err := g.tick(ctx); err != nil && ctx.Err() == nil {
				g.Log.Warn("no block could be made", "error", err)
			}
		}
	}
}

func (g *Gateway) newest() tip {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tip
}

// latest is [Gateway.newest] for a client, who must not take an old block for the network's newest.
func (g *Gateway) latest() (tip, error) {
	t := g.newest()
	g.asked.Store(time.Now().UnixMilli())
	if age := time.Since(t.current); age > staleAfter {
		return t, fmt.Errorf("the gateway has been out of touch with the network for %v", age.Round(time.Second))
	}
	return t, nil
}

// await returns the first tip that meets a condition.
func (g *Gateway) await(ctx context.Context, meets func(tip) bool) (tip, error) {
	for {
		t := g.newest()
		if meets(t) {
			return t, nil
		}
		select {
		case <-t.grown:
		case <-ctx.Done():
			return t, ctx.Err()
		}
	}
}

func (g *Gateway) awaitHeight(ctx context.Context, height format.Height) error {
	_, err := g.await(ctx, func(t tip) bool { return t.Next > height })
	return err
}
