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
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// staleAfter is how long the index may be out of touch before its newest block is no longer called the latest.
	staleAfter = 30 * time.Second
	// While clients have asked for the latest block within watchedFor, a block older than tickEvery gets a successor.
	watchedFor, tickEvery = 5 * time.Second, 2 * time.Second
	retryAfter            = time.Second
	// keptDrops is how many dropped transactions are remembered, to tell whoever asks for their receipts.
	keptDrops = 1 << 16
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

// A Gateway is an instance as Ethereum's tools see it.
type Gateway struct {
	Config
	index *index
	chain uint64
	reads *lru.Cache[readKey, []byte]
	drops *lru.Cache[common.Hash, error]
	work  chan struct{} // has a token for each call that runs or searches
	wake  chan struct{} // the pool may have an envelope

	asked         atomic.Int64 // when a client last asked for the latest block, in Unix milliseconds
	subscriptions atomic.Int64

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
	x, err := openIndex(vfs.Default, config.Dir, config.Log)
	if err != nil {
		return err
	}
	defer x.db.Close()
	g := &Gateway{
		Config: config, index: x, reads: lru.NewCache[readKey, []byte](keptReads), drops: lru.NewCache[common.Hash, error](keptDrops),
		work: make(chan struct{}, maxWorking), wake: make(chan struct{}, 1), tip: tip{grown: make(chan struct{})},
	}
	g.pool = newPool(g.drop)
	height, err := g.open(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.follow(ctx) })
	group.Go(func() error {
		if err := g.awaitHeight(ctx, height); err != nil {
			return err
		}
		if err := g.restore(); err != nil {
			return err
		}
		group.Go(func() error { g.relay(ctx); return nil })
		group.Go(func() error { g.keepTime(ctx); return nil })
		return serve(ctx, g)
	})
	return group.Wait()
}

// Chain returns the instance's chain ID.
func (g *Gateway) Chain() uint64 { return g.chain }

// open makes a block, and returns its height. That shows that the gateway can pay, gives
// a new instance a root to prove reads by, and tells the index when it has caught up.
func (g *Gateway) open(ctx context.Context) (format.Height, error) {
	network := g.Network.Network().Founding().Hash()
	identity := format.Sum(append(network[:], g.Instance...))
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
	if stored == nil {
		answer, err := g.Network.Query(ctx, client.Query{Application: g.Instance, Key: machine.HeadKey}, client.ReadOptions{})
		if err != nil {
			return 0, err
		}
		head, err := machine.Heads.Parse(answer.Value)
		if err != nil {
			return 0, fmt.Errorf("%s is no EVM instance: %w", g.Instance, err)
		}
		stored = &progress{Identity: identity, Chain: head.Chain}
	}
	g.chain, g.tip.progress = stored.Chain, *stored
	g.tip.block, err = g.index.block(stored.Latest)
	return receipt.Height, err
}

func (g *Gateway) tick(ctx context.Context) (*client.Receipt, error) {
	return g.Network.Submit(ctx, client.Transaction{Key: g.Key, Legs: []format.Leg{client.Leg(g.Instance, "tick")}})
}

// keepTime makes blocks while somebody watches an idle instance, so that confirmations come and the latest block's time is near.
func (g *Gateway) keepTime(ctx context.Context) {
	for swept := time.Now(); wait.Sleep(ctx, tickEvery/2); {
		if time.Since(time.UnixMilli(g.asked.Load())) < watchedFor && time.Since(time.Unix(int64(g.newest().block.Time), 0)) >= tickEvery {
			if _, err := g.tick(ctx); err != nil && ctx.Err() == nil {
				g.Log.Warn("no block could be made", "error", err)
			}
		}
		if time.Since(swept) > time.Minute {
			swept = time.Now()
			g.withPool(func(p *pool) { p.expire(swept) })
		}
	}
}

// follow extends the index by the instance's history.
func (g *Gateway) follow(ctx context.Context) error {
	at := g.newest().progress
	a := assembler{instance: g.Instance, chain: g.chain, begun: at.Latest > 0, number: at.Latest, receipts: at.Receipts}
	q := client.HistoryQuery{Subject: format.Subject{Application: g.Instance}, Cursor: format.Cursor{Height: at.Next}, Limit: client.MaxHistoryEntries, Wait: true}
	for {
		page, err := g.Network.History(ctx, q, client.ReadOptions{})
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == apiv1.ErrorCode_ERROR_CODE_PRUNED && refusal.Unheard == 0 {
			return g.lacking(err)
		}
		if err != nil {
			if !wait.Sleep(ctx, retryAfter) {
				return ctx.Err()
			}
			g.Log.Warn("the instance's history cannot be read, and is tried again", "error", err)
			continue
		}
		var current time.Time
		for _, entry := range page.Entries {
			if err := a.add(entry.Tx, entry.Receipt.Receipt); err != nil {
				return g.lacking(err)
			}
			current = time.UnixMilli(entry.Certificate.HeaderTime)
		}
		if page.Done {
			current = time.Now()
		}
		if err := g.extend(a.take(page.Next.Height), page.Next.Height, current); err != nil {
			return err
		}
		q.Cursor = page.Next
	}
}

func (g *Gateway) lacking(err error) error {
	return fmt.Errorf("the index cannot go on: name an archive with --node, or remove %s to begin at the oldest height that is kept: %w", g.Dir, err)
}

// extend adds all blocks that were settled below a height.
func (g *Gateway) extend(blocks []*block, next format.Height, current time.Time) error {
	t, w := g.newest(), g.index.write()
	for _, b := range blocks {
		if t.Latest == 0 {
			if t.First = b.Number; b.Number == 1 {
				t.First = 0
				w.addBlock(g.chain, &block{Time: uint64(g.Network.Network().Time.Unix())})
			}
		}
		w.addBlock(g.chain, b)
		t.Latest, t.Receipts, t.block = b.Number, b.receipts, b
	}
	t.Next = next
	w.set([]byte{keyProgress}, t.progress)
	if err := w.commit(); err != nil {
		return err
	}
	g.withPool(func(p *pool) {
		for _, b := range blocks {
			for i := range b.txs {
				p.included(&b.txs[i])
			}
			b.txs = nil
		}
		if current.After(t.current) {
			t.current = current
		}
		close(t.grown)
		t.grown = make(chan struct{})
		g.tip = t
	})
	return nil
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
