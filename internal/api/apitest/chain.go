// Package apitest runs real API servers over a chain that has no consensus: a
// test decides when a height commits, and what each node's core answers.
//
// Ordering, history, certificates and state proofs are the real ones.
package apitest

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/rules/order"
)

// The chain's applications. Notes has the method "write name text", which sets
// the key "note name", and "echo text", which returns the text.
// Sink applies every single and keeps nothing. Bundles apply
// without running.
const (
	Notes = "notes"
	Sink  = "sink"
)

// Window is the genesis's replay window.
const Window = 8

// Key signs the tests' transactions.
var Key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

type note struct{ Name, Text string }

var notes = appkit.NewTable[string, string]("note")

var notesApp = appkit.App{Name: Notes, Run: appkit.Methods{
	"write": appkit.Method(func(leg *appkit.Leg, n note) error {
		notes.Set(leg, n.Name, n.Text)
		return nil
	}),
	"echo": appkit.Returning(func(_ *appkit.Leg, text string) (string, error) { return text, nil }),
}.Run, Schema: appkit.Schema{notes}}

// A Chain is the state that all nodes of a test share.
type Chain struct {
	Genesis *genesis.Genesis
	History *history.Store
	// Indexed has the nodes that are served from now on answer for histories.
	Indexed bool

	genesisHash format.Hash

	t    testing.TB
	log  *batchlog.Log
	host *appkit.Host

	poolMu sync.Mutex
	pool   []*format.Tx

	mu      sync.RWMutex
	state   *order.State
	version protocol.Version
	paused  int64
}

// NewChain returns a chain at height 1, whose validators have the given powers.
// Its first charter will have format 2.
func NewChain(t testing.TB, powers ...int64) *Chain { return NewChainOf(t, 0, powers...) }

// NewChainOf is [NewChain] with a genesis that names the format of its first charter.
func NewChainOf(t testing.TB, charterFormat uint64, powers ...int64) *Chain {
	g := &genesis.Genesis{
		Format:  charterFormat,
		Network: "test", Time: time.UnixMilli(1), Window: Window,
		BlockInterval: genesis.Duration{Duration: genesis.MinBlockInterval},
		Validators:    certificatetest.Validators(powers...),
		Applications:  []genesis.Application{{Name: Notes}, {Name: Sink}},
	}
	c := &Chain{Genesis: g, genesisHash: g.Hash(), t: t, state: order.New(g)}
	c.openHistory()
	c.host = must.Get(appkit.Open(notesApp, appkit.Options{Genesis: g}))
	t.Cleanup(func() { check(c.host.Close()) })
	c.version = must.Get(c.host.Info(t.Context())).Version
	c.Commit(Plan{})
	return c
}

func (c *Chain) openHistory() {
	fs := vfs.NewMem()
	log := must.Get(batchlog.Open("log", batchlog.Options{FS: fs}))
	c.t.Cleanup(func() { check(log.Close()) })
	Go(c.t, log.Run)
	store := must.Get(history.Open(history.Config{
		Genesis: c.Genesis, Dir: "history", Log: log, FS: fs, Retention: history.Retention{Bytes: 1},
	}))
	c.t.Cleanup(func() { check(store.Close()) })
	c.log, c.History = log, store
}

// Go runs f until the test ends, and waits for it then.
func Go(t testing.TB, f func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- f(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

// Await waits until a condition holds.
func Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	poll, deadline := time.Tick(time.Millisecond), time.After(time.Minute)
	for !holds() {
		select {
		case <-poll:
		case <-deadline:
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Sign returns a transaction of [Key].
func (c *Chain) Sign(salt uint64, expiry format.Height, legs ...format.Leg) *format.Tx {
	return must.Get(format.Draft{Genesis: c.genesisHash, Salt: salt, Expiry: expiry, Legs: legs}.Sign(Key))
}

// Write returns a leg that writes a note.
func Write(name, text string) format.Leg {
	return format.Leg{App: Notes, Call: format.EncodeCall("write", format.Text(name), format.Text(text))}
}

// NoteKey returns the key of a note.
func NoteKey(name string) []byte { return format.EncodeCall("note", format.Text(name)) }

// Offer adds transactions to those that the next height orders.
func (c *Chain) Offer(txs ...*format.Tx) {
	c.poolMu.Lock()
	defer c.poolMu.Unlock()
	c.pool = append(c.pool, txs...)
}

// Offered returns how many transactions wait to be ordered.
func (c *Chain) Offered() int {
	c.poolMu.Lock()
	defer c.poolMu.Unlock()
	return len(c.pool)
}

// Height returns the last height committed.
func (c *Chain) Height() format.Height {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.Height()
}

// A Plan says what a height leaves undone.
type Plan struct {
	// Unnamed leaves the root of the first application zero.
	Unnamed bool
	// Lose drops what was offered. Stall orders it, and settles nothing.
	Lose, Stall bool
	// Pause is how much later than a second after the last height this one comes.
	Pause time.Duration
	// Abort, unless empty, is the code with which the first leg rejects each bundle.
	Abort string
	// Withhold, unless nil, is given the step that stores the applications'
	// results, to take when it likes.
	Withhold *func()
}

// Produce commits a height at each interval,
// until the test ends.
func (c *Chain) Produce(interval time.Duration) {
	Go(c.t, func(ctx context.Context) error {
		for tick := time.Tick(interval); ; c.Commit(Plan{}) {
			select {
			case <-ctx.Done():
				return nil
			case <-tick:
			}
		}
	})
}

// Commit orders and settles what was offered, and returns the new height.
func (c *Chain) Commit(plan Plan) format.Height {
	c.mu.Lock()
	defer c.mu.Unlock()
	height := c.state.Height() + 1
	c.paused += plan.Pause.Milliseconds()
	manifest := &format.Manifest{Height: height, Time: timeOf(height) + c.paused}
	batches := c.cut(manifest, plan.Lose)
	ordering := c.state.Order(manifest.Time, batches)

	var transcript format.Transcript
	segments := make([]int, len(c.Genesis.Applications))
	if !plan.Stall {
		for part := range segments {
			segments[part] = len(ordering.Queues[part])
		}
		for b := range ordering.Waiting.All() {
			entry := format.Entry{Bundle: b.Position, Purses: make([]format.Purse, len(b.Parts))}
			if plan.Abort != "" {
				entry.Purses, entry.Outcome = nil, format.Reject(0, plan.Abort, "by plan")
			}
			transcript = append(transcript, entry)
		}
	}
	settlement := must.Get(ordering.Settle(segments, transcript))
	results := make([]format.Results, len(segments))
	for part, work := range settlement.Work {
		for _, segment := range work.Segments {
			results[part] = append(results[part], c.run(segment))
		}
		manifest.Apps = append(manifest.Apps, format.SubBlock{Segments: segments[part], Results: results[part].Root()})
	}
	if root := must.Get(c.host.Seal(context.Background(), c.version)); !plan.Unnamed {
		manifest.Apps[0].Root = root
	}
	must.Get(c.host.Commit(context.Background(), c.version, height))
	manifest.Node, manifest.Transcript = settlement.Node, transcript.Digest()
	manifest.Root = manifest.CombinedRoot()

	block := &order.Megablock{Manifest: manifest, Batches: batches, HeaderTime: manifest.Time + 1000}
	block.Certificate = certificatetest.Sign(c.Genesis, manifest, block.HeaderTime)
	if len(transcript) > 0 {
		block.Transcript = transcript.Encode()
		check(c.log.Put(batchlog.Entry{Digest: manifest.Transcript, Bytes: block.Transcript, Until: height}))
	}
	check(c.History.Append(block, settlement.Record(manifest, Window), settlement.Results))
	c.state.Advance(settlement)
	c.state.NoteRoots(manifest)
	store := func() {
		for part := range results {
			check(c.History.AddResults(height, format.Part(part), results[part]))
		}
	}
	if plan.Withhold != nil {
		*plan.Withhold = store
	} else {
		store()
	}
	return height
}

func (c *Chain) cut(manifest *format.Manifest, lose bool) (batches []*format.Batch) {
	c.poolMu.Lock()
	txs := c.pool
	c.pool = nil
	c.poolMu.Unlock()
	if lose {
		return nil
	}
	perBatch := 1024
	for _, tx := range txs {
		perBatch = min(perBatch, format.MaxBatchBytes/(len(tx.Bytes)+64))
	}
	for group := range slices.Chunk(txs, perBatch) {
		batch := format.NewBatch(0, 1, format.Hash{byte(manifest.Height)}, group)
		check(c.log.Put(batchlog.Entry{Digest: batch.Digest, Bytes: batch.Bytes, Until: manifest.Height}))
		batches, manifest.Cut = append(batches, batch), append(manifest.Cut, format.Run{Tip: batch.Digest, Count: 1})
	}
	return batches
}

func (c *Chain) run(segment *order.Segment) *format.SegmentResults {
	results := &format.SegmentResults{Ordered: segment.Ordered, List: make([]format.Result, len(segment.Txs))}
	for i, tx := range segment.Txs {
		if results.List[i].ID = tx.ID; tx.Legs[0].App == Sink {
			continue
		}
		item := protocol.Item{Sender: tx.Sender(), Single: true}
		for _, leg := range tx.Legs {
			item.Legs = append(item.Legs, protocol.Leg{Call: leg.Call})
		}
		response := must.Get(c.host.Execute(context.Background(), protocol.ExecuteRequest{
			Parent: c.version, Height: segment.Ordered, Time: segment.Time, Rules: 1, Items: []protocol.Item{item},
		}))
		results.List[i].Outputs = response.Results[0].Outputs
		if c.version = response.Version; response.Results[0].Code != "" {
			results.List[i].Outcome = format.Reject(int(response.Results[0].Leg), response.Results[0].Code, response.Results[0].Reason)
		}
	}
	return results
}

// SettleBacklog commits a height that settles more than a page of a megablock holds, and
// returns it with the number of singles that each application ran.
func (c *Chain) SettleBacklog() (height format.Height, singles int) {
	const perHeight = 135 // of the largest transactions: over 16 MiB
	for _, plan := range []Plan{{Stall: true}, {}} {
		for _, app := range c.Genesis.Applications {
			for salt := range uint64(perHeight) {
				draft := format.Draft{Genesis: c.genesisHash, Salt: salt, Expiry: c.Height() + 1, Legs: []format.Leg{{App: app.Name}}, Memo: make([]byte, 127<<10)}
				c.Offer(must.Get(format.ParseTx(append(draft.Unsigned(format.Address{}), make([]byte, ed25519.SignatureSize)...))))
			}
		}
		height = c.Commit(plan)
	}
	return height, 2 * perHeight
}

// Restore gives the chain the history of a node that has just installed a snapshot of the
// last height, at which no work may wait. Only nodes that are served afterwards have it.
func (c *Chain) Restore() {
	snapshot := c.snapshot()
	c.openHistory()
	check(c.History.Install(snapshot))
}

// LeaveGap adds heights that history skips by a snapshot.
func (c *Chain) LeaveGap(heights int) {
	log, store := c.log, c.History
	c.Restore()
	for range heights {
		c.Commit(Plan{})
	}
	check(store.Install(c.snapshot()))
	c.log, c.History = log, store
}

func (c *Chain) snapshot() history.Snapshot {
	snapshot := history.Snapshot{}
	for height := c.Height(); height > 0 && len(snapshot) < Window; height-- {
		snapshot[height] = history.Past{Certificate: must.Get(c.History.Certificate(height)), Record: must.Get(c.History.Record(height))}
	}
	return snapshot
}

// Prune drops all the history that the store will let go of.
func (c *Chain) Prune() {
	c.History.Retain(c.Height())
	check(c.History.Sync())
	check(c.History.Prune())
}

// The fixture's own failures panic, since most are not on a test's goroutine.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

// timeOf returns the time of a height's megablock.
func timeOf(height format.Height) int64 { return 1000 * int64(height) }
