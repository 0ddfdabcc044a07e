// Package check is the witness of a trial. It holds what one share of the
// clients sends and gets back against the chain, and the chain against an
// independent model, while the run goes on.
//
// The argument has three links. A receipt leads to a results root in a commit
// whose signatures are checked here. Every result under that root is replayed in
// the model, in the committed order. And every transaction in that order was sent,
// by the share that its salt names, and has not been settled before. So a receipt
// needs no memory: once it is tied to its commit, the replay vouches for it.
//
// Outcomes say little about state, and a client hides a wrong reply by asking
// elsewhere. So the checker also reads from honest validators itself, unverified
// and without retries: a little at each height, and much in the final audit.
package check

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

const (
	// maxQueued bounds each inbox: half a minute at 150,000 requests a second.
	maxQueued = 1 << 22
	// gatherPeriod is how often the inboxes are emptied.
	gatherPeriod = 20 * time.Millisecond
	// readAhead is how many verified megablocks may wait for the model.
	readAhead = 4
)

// A Config says which network to check, and for whom.
type Config struct {
	Genesis  *genesis.Genesis // with the URL of each validator's API
	Accounts []format.Address
	// Share is which of Shares parts of the load this checker is shown.
	Share, Shares int
	// Honest lists the validators that are never Byzantine and never diverge.
	Honest []int
	// Near lists those in the checker's own region. One stream from another cannot bring a peak's megablocks.
	Near []int
	// Successors are the validators that may join, numbered after those of the genesis.
	// Last lists those that are left at the end, or is nil for all.
	Successors []genesis.Validator
	Last       []int
	// FirstRules hold until a charter starts. They are for a stand-in that adopts no charter.
	FirstRules uint64
	// Cuts has every cut replayed, which the model of keys and references needs. Watched are the accounts with subscribers.
	Cuts    bool
	Watched []format.Address
	// Lean takes the transactions from the cuts, which the model of credit needs anyway, and not from megablocks.
	Lean bool
	// Now dates findings. It is not called before [Checker.Run].
	Now func() time.Duration
	Log *slog.Logger
}

// A Checker is a [record.Witness] for standing rules 1 to 5.
type Checker struct {
	config     Config
	validators *validators
	findings   *findings
	commits    *commits

	sent     inbox[record.Sent]
	received inbox[record.Received]
	readings inbox[reading]
	probes   chan probe
	asked    openReads

	receipts *receipts
	// These belong to [Checker.follow]. Both are nil without prices, and the backlog unless [Config.Lean].
	window  window
	backlog backlog

	mu     sync.Mutex
	replay *replay
}

// New returns a checker at the genesis.
func New(config Config) (*Checker, error) {
	c := &Checker{
		config:     config,
		validators: newValidators(config),
		findings:   newFindings(config.Now, config.Log),
		probes:     make(chan probe, probers),
	}
	c.commits = newCommits(config.Genesis, c.findings)
	c.receipts = newReceipts(c.commits, c.findings)
	if config.Genesis.Prices != nil {
		if c.window = (window{}); config.Lean {
			c.backlog = backlog{}
		}
	}
	var err error
	// A phase may be advisory, so what the replay finds counts from when its height
	// was first seen, however far behind it runs.
	c.replay, err = newReplay(config, c.findings.datedBy(func() time.Duration { return c.commits.seen(c.replay.model.Height() + 1) }))
	c.replay.commits = c.commits
	c.commits.follow(0, c.replay.charters.At(0))
	return c, err
}

// Sent implements [record.Witness].
func (c *Checker) Sent(sent record.Sent) { c.sent.put(sent, c.findings) }

// Received implements [record.Witness].
func (c *Checker) Received(received record.Received) { c.received.put(received, c.findings) }

// Asking implements [record.Witness].
func (c *Checker) Asking(from format.Height) (over func()) {
	c.asked.add(from, 1)
	return func() { c.asked.add(from, -1) }
}

// Read implements [record.Witness].
func (c *Checker) Read(read record.Read) {
	c.readings.put(reading{Read: read, source: "a client"}, c.findings)
}

// Run implements [record.Witness].
func (c *Checker) Run(ctx context.Context) error {
	defer c.validators.close()
	group, ctx := errgroup.WithContext(ctx)
	blocks := make(chan *megablock, readAhead)
	group.Go(func() error { return c.follow(ctx, blocks) })
	group.Go(func() error { return c.replayAll(ctx, blocks) })
	group.Go(func() error {
		for sleep(ctx, gatherPeriod) {
			c.receipts.check(&c.received)
		}
		return ctx.Err()
	})
	for range probers {
		group.Go(func() error { return c.probeAll(ctx) })
	}
	return group.Wait()
}

func (c *Checker) replayAll(ctx context.Context, blocks <-chan *megablock) error {
	tick := time.NewTicker(gatherPeriod)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-tick.C:
			c.inspect(func(*replay) {})
		case block := <-blocks:
			c.inspect(func(r *replay) {
				p := r.apply(block)
				c.asked.add(p.height-1, 1) // The replay may be far on by the time of its answers.
				select {
				case c.probes <- p:
				default:
					c.asked.add(p.height-1, -1)
				}
			})
		}
	}
}

// inspect calls do with the replay, once that knows all that has been sent and
// read. A transaction is announced before it leaves, so by then it knows every
// one of this share's in any megablock that has arrived.
func (c *Checker) inspect(do func(*replay)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replay.model.Retain(c.asked.oldest()) // before the inbox, which holds those that are over
	for _, sent := range c.sent.take() {
		c.replay.outbox.add(sent)
	}
	for _, read := range c.readings.take() {
		c.replay.hear(read)
	}
	do(c.replay)
}

func sleep(ctx context.Context, d time.Duration) (whole bool) {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// An inbox takes items from many goroutines without making them wait.
type inbox[T any] struct {
	mu    sync.Mutex
	items []T
	taken []T // by the last take, and to be filled after the next
}

func (b *inbox[T]) put(item T, f *findings) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.items) == maxQueued {
		f.abandon("the checker fell more than %d requests behind", maxQueued)
		return
	}
	b.items = append(b.items, item)
}

// take returns what has been put, which is valid until the next call. Calls must not overlap.
func (b *inbox[T]) take() []T {
	clear(b.taken)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.items, b.taken = b.taken[:0], b.items
	return b.taken
}
