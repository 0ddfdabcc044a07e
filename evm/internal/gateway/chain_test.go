package gateway

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	interval  = 250 * time.Millisecond
	roundTrip = 40 * time.Millisecond
	window    = 80
)

// inFakeTime empties every [sync.Pool] around a test, which takes two collections. Pebble pools channels, and one must not cross a bubble's edge.
func inFakeTime(t *testing.T, test func(*testing.T)) {
	emptyPools := func() { runtime.GC(); runtime.GC() }
	emptyPools()
	defer emptyPools()
	synctest.Test(t, test)
}

// A chain stands for the nodes around a real instance, in fake time. It orders singles into a queue, and runs that in order.
type chain struct {
	t            *testing.T
	first, state *appkittest.Network

	mu      sync.Mutex
	height  format.Height
	singles []*single
	queue   []*single
	ran     map[common.Hash]bool

	fault   func() fault // of the next envelope
	stalled bool         // the instance runs nothing
	lone    bool         // one node answers for all
	omits   func(*single) bool
	oldest  format.Height // that is kept
}

// A fault is what becomes of an envelope.
type fault struct {
	delay    format.Height // until it is ordered, if that is by its expiry
	answer   error         // that its sender gets at once
	rejected bool          // by the node
}

var errUnfunded = fmt.Errorf("%w: %w", client.ErrGaveUp, &client.Error{Code: apiv1.ErrorCode_ERROR_CODE_UNFUNDED})

type single struct {
	tx      *format.Tx
	due     format.Height
	receipt format.Receipt
	writes  []appkittest.Write
}

func startChain(t *testing.T) *chain {
	c := &chain{t: t, first: newRig(t).network, state: newRig(t).network, height: 1, ran: map[common.Hash]bool{}}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for wait.Sleep(t.Context(), interval) {
			c.change(c.step)
		}
	})
	return c
}

func (c *chain) change(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

func (c *chain) step() {
	c.height++
	for _, s := range c.singles {
		if s.due == c.height && c.height <= s.tx.ID.Expiry() {
			s.receipt.Ordered, c.queue = c.height, append(c.queue, s)
		}
	}
	if c.stalled {
		return
	}
	for i, s := range c.queue {
		s.receipt.Outcome, s.writes = c.state.Run("gateway", s.tx.Legs[0])
		s.receipt.Height, s.receipt.Index, s.receipt.Outputs = c.height, i, c.state.Outputs()
		_, messages, _ := machine.Report(s.receipt.Outputs.Of(0))
		for i, m := range messages {
			if m.Run != nil {
				c.ran[sentAt(must.Get(format.ParseCall(s.tx.Legs[0].Call)), i).Hash()] = true
			}
		}
	}
	c.queue = nil
}

// settled returns the singles that have run from one height through another, in order.
func (c *chain) settled(from, through format.Height) []*single {
	all := slices.DeleteFunc(slices.Clone(c.singles), func(s *single) bool { return s.receipt.Height < max(from, 1) || s.receipt.Height > through })
	slices.SortFunc(all, func(a, b *single) int {
		return cmp.Or(cmp.Compare(a.receipt.Height, b.receipt.Height), a.receipt.Index-b.receipt.Index)
	})
	return all
}

func (c *chain) Network() *genesis.Genesis { return &genesis.Genesis{Window: window} }

func (c *chain) Height() (height format.Height) {
	c.change(func() { height = c.height })
	return height
}

// Submit has no faults.
func (c *chain) Submit(ctx context.Context, t client.Transaction) (*client.Receipt, error) {
	return c.submit(ctx, must.Get(format.Draft{Legs: t.Legs, Salt: rand.Uint64(), Expiry: c.Height() + window/2}.Blank(format.Address{1})), fault{})
}

func (c *chain) SubmitSigned(ctx context.Context, tx *format.Tx) (*client.Receipt, error) {
	var f fault
	c.change(func() {
		if c.fault != nil {
			f = c.fault()
		}
	})
	return c.submit(ctx, tx, f)
}

func (c *chain) submit(ctx context.Context, tx *format.Tx, f fault) (*client.Receipt, error) {
	if f.rejected {
		return &client.Receipt{Receipt: format.Receipt{Part: format.NodePart, Outcome: format.Reject(0, format.CodeSuspended, "")}}, nil
	}
	c.change(func() { c.singles = append(c.singles, &single{tx: tx, due: c.height + 1 + f.delay}) })
	for f.answer == nil && wait.Sleep(ctx, interval) {
		if fate, _ := c.Lookup(ctx, tx.ID, client.ReadOptions{}); fate.State == client.Final {
			return fate.Receipt, nil
		} else if fate.Lapsed(tx.ID) {
			return nil, client.ErrLapsed
		}
	}
	return nil, cmp.Or(f.answer, ctx.Err())
}

func (c *chain) Lookup(_ context.Context, id format.ID, _ client.ReadOptions) (*client.Fate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch r := c.singles[slices.IndexFunc(c.singles, func(s *single) bool { return s.tx.ID == id })].receipt; {
	case r.Height > 0:
		return &client.Fate{State: client.Final, Receipt: &client.Receipt{Receipt: r}, Height: r.Height, Certain: true}, nil
	case r.Ordered > 0:
		return &client.Fate{State: client.Pending, Height: c.height, Certain: true}, nil
	}
	return &client.Fate{Height: c.height, Certain: true}, nil
}

func (c *chain) History(ctx context.Context, q client.HistoryQuery, _ client.ReadOptions) (*client.HistoryPage, error) {
	if !wait.Sleep(ctx, interval) {
		return nil, ctx.Err()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if q.Cursor.Height > 0 && q.Cursor.Height < c.oldest {
		return nil, &client.Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED}
	}
	page := &client.HistoryPage{Next: format.Cursor{Height: c.height + 1}, Done: true, Height: c.height}
	if !c.lone {
		page.Agreement = client.OfAThird
	}
	for _, s := range c.settled(max(q.Cursor.Height, c.oldest), c.height) {
		if c.omits == nil || !c.omits(s) {
			page.Entries = append(page.Entries, client.Entry{Receipt: &client.Receipt{Receipt: s.receipt, Certificate: new(client.Certificate)}, Tx: s.tx})
		}
	}
	return page, nil
}

func (c *chain) Query(_ context.Context, q client.Query, o client.ReadOptions) (*client.Answer, error) {
	time.Sleep(roundTrip)
	return c.read(q.Key, o), nil
}

func (c *chain) ReadKeys(_ context.Context, _ string, keys [][]byte, o client.ReadOptions) (answers []client.Answer, _ error) {
	time.Sleep(roundTrip)
	for _, key := range keys {
		answers = append(answers, *c.read(key, o))
	}
	return answers, nil
}

func (c *chain) read(key []byte, o client.ReadOptions) *client.Answer {
	c.mu.Lock()
	defer c.mu.Unlock()
	if o.Height == 0 {
		o.Height = c.height
	}
	answer := &client.Answer{Height: o.Height, Value: c.first.Get("evm", key)}
	for _, s := range c.settled(1, o.Height) {
		for _, w := range s.writes {
			if string(w.Key) == string(key) {
				answer.Value = w.Value
			}
		}
	}
	return answer
}

// send has transactions run without the gateway.
func (c *chain) send(raws ...[]byte) {
	leg := evm.Send("evm", raws...)
	leg.Call = evm.Padded(leg.Call, 4000)
	if r := must.Get(c.Submit(c.t.Context(), client.Transaction{Legs: []format.Leg{leg}})); r.Outcome.Status != format.Applied {
		c.t.Fatal(r.Outcome)
	}
}

func (c *chain) hasRun(hash common.Hash) (ran bool) {
	c.change(func() { ran = c.ran[hash] })
	return ran
}

// A process is a gateway that runs on a disk in memory.
type process struct {
	eth
	chain *chain
	disk  *vfs.MemFS
	stop  func()
}

func (c *chain) startGateway(disk *vfs.MemFS) *process {
	p, err := c.tryGateway(disk)
	if err != nil {
		c.t.Fatal(err)
	}
	return p
}

func (c *chain) tryGateway(disk *vfs.MemFS) (*process, error) {
	ctx, cancel := context.WithCancel(c.t.Context())
	serving, ended := make(chan *Gateway), make(chan error)
	config := Config{Instance: "evm", Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), GasPrice: new(big.Int), Log: slog.New(slog.DiscardHandler)}
	go func() {
		ended <- run(ctx, config, c, disk, func(ctx context.Context, g *Gateway) error {
			serving <- g
			<-ctx.Done()
			return nil
		})
	}()
	select {
	case g := <-serving:
		p := &process{eth{g}, c, disk, sync.OnceFunc(func() { cancel(); <-ended })}
		c.t.Cleanup(p.stop)
		return p, nil
	case err := <-ended:
		cancel()
		return nil, err
	}
}

// crash ends the gateway, and returns what its disk has after a power loss.
func (p *process) crash() *vfs.MemFS {
	defer p.stop()
	return p.disk.CrashClone(vfs.CrashCloneCfg{})
}

// accept and receipt sync before their answers, as the server does.

func (p *process) accept(raw []byte) (common.Hash, error) {
	defer func() { must.Do(p.g.index.sync()) }()
	return p.SendRawTransaction(p.chain.t.Context(), raw)
}

func (p *process) receipt(hash common.Hash) (object, error) {
	defer func() { must.Do(p.g.index.sync()) }()
	return p.GetTransactionReceipt(p.chain.t.Context(), hash)
}

func (p *process) wantReceipt(hash common.Hash) {
	p.chain.t.Helper()
	time.Sleep(10 * time.Second)
	if receipt, err := p.receipt(hash); receipt == nil {
		p.chain.t.Fatalf("there is no receipt (%v)", err)
	}
}

func paying(to common.Address, wei int64) types.DynamicFeeTx {
	return types.DynamicFeeTx{To: &to, Gas: 21_000, Value: big.NewInt(wei)}
}
