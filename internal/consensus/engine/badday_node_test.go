package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

// A dayNode is a whole node. Its network, chain, lanes and history are wrapped, for their costs and for its fault.
type dayNode struct {
	*outlet
	Chain
	day      *day
	engine   *Engine
	lanes    *lane.Lanes
	executor *execute.Executor
	disk     vfs.FS
	app      *costedApp
	stop     func()
	close    func() error

	confirming sync.Map // see legs
	turns      atomic.Int64
	overheard  atomic.Pointer[[]byte] // a batch of another lane
	fork       format.Hash
}

func (d *day) startNode(ctx context.Context, i int, fs vfs.FS, app *costedApp) *dayNode {
	n, g := &dayNode{outlet: d.outlets[i], day: d, disk: fs, app: app}, d.genesis
	logger := slog.New(slog.DiscardHandler)
	if d.plan.trace {
		logger = slog.New(slog.NewTextHandler(d.t.Output(), nil)).With("node", i)
	}
	record := blame.New(g, slog.New(slog.DiscardHandler), nil)
	log := must.Get(batchlog.Open("batches", batchlog.Options{FS: fs}))
	store := must.Get(history.Open(history.Config{Genesis: g, Dir: "history", Log: log, FS: fs, Logger: logger}))
	last, _ := store.Last()
	key := certificatetest.Key(i)
	escort := &lane.Escort{Network: n}
	e := must.Get(New(Config{Genesis: g, FS: fs, Dir: "engine", SignerDir: "signer", Key: key, NodeKey: key, Memo: &n.memo, Network: escort, Blame: record, Logger: logger}))
	for seat, validator := range e.roster().checking.Validators {
		validator.PubKey = d.roster.checking.Validators[seat].PubKey // One check does for all engines.
	}
	procs := runtime.GOMAXPROCS(2) // See startWhole.
	lanes := lane.New(lane.Config{
		Genesis: g, Network: n, Escort: escort, Log: log, Blame: record, Height: last, Upcoming: e.Upcoming, Newest: e.Newest, Logger: logger,
		Speed: *nodeSpeed / *txScale, Capacity: *laneCapacity / *txScale, Scale: *txScale, NewVerifier: func() lane.Verifier { return n.machine },
	})
	runtime.GOMAXPROCS(procs)
	source := catchup.New(catchup.Config{
		Genesis: g, Network: n, Blame: record, History: store, Log: log, Engine: e, Held: lanes.Held, Published: lanes.Published, Logger: logger,
		Applications: []protocol.Application{app}, Snapshots: true, Scale: *txScale,
		ServeRate: catchup.DefaultServeRate / *txScale, BackfillRate: catchup.DefaultBackfillRate / *txScale,
	})
	executor := must.Get(execute.New(execute.Config{
		Genesis: g, History: dayHistory{store, n}, Catchup: source, Network: n, Lanes: dayLanes{lanes, n}, Proposes: e.Proposes, Logger: logger,
		Applications: []protocol.Application{app},
		Source:       feed.New(feed.Config{Genesis: g, Network: n, Engine: e, Lanes: lanes, History: store, Catchup: source}),
	}))
	n.Handle(legsTopic, func(_ mesh.Peer, notice []byte) { n.legs(notice) })
	n.engine, n.lanes, n.executor, n.Chain = e, lanes, executor, executor
	n.close = func() error { return errors.Join(store.Close(), log.Close()) }
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	n.stop = func() { cancel(); tasks.Wait() }
	consensus := func(ctx context.Context) error { return e.Run(ctx, n) }
	for _, run := range []func(context.Context) error{log.Run, store.Run, lanes.Run, source.Run, executor.Run, consensus, n.scheme} {
		tasks.Go(func() {
			if err := run(ctx); ctx.Err() == nil {
				d.t.Errorf("node %d has stopped: %v", i, err)
			}
		})
	}
	return n
}

type dayLanes struct {
	*lane.Lanes
	node *dayNode
}

func (l dayLanes) Waiting(round, failed int, below []*format.Batch) int {
	return l.Lanes.Waiting(round, failed, below) * *txScale * 4 / 5 // A fifth of the rig's weight is batches' headers.
}

func (l dayLanes) Ordered(height format.Height, batches []*format.Batch) {
	l.node.spend(context.Background(), perTx(costApply, countTxs(batches)), 1)
	for _, b := range batches {
		for i := 0; i < len(b.Txs) && l.node.self == l.node.day.observer; i++ {
			l.node.day.ordered.Store(b.Txs[i].ID, true)
		}
	}
	l.Lanes.Ordered(height, batches)
}

func (l dayLanes) Cut(round, failed int, below []*format.Batch) format.Cut {
	if l.node.attacks("censor") {
		return nil
	}
	if l.node.attacks("forge") {
		return l.node.withForgery(l.Lanes.Cut(round, failed, below))
	}
	return slices.DeleteFunc(l.Lanes.Cut(round, failed, below), func(run format.Run) bool {
		return run.Lane == l.node.day.observer && l.node.attacks("shun", "usurp")
	})
}

func countTxs(batches []*format.Batch) (txs int) {
	for _, b := range batches {
		txs += len(b.Txs)
	}
	return txs
}

type dayHistory struct {
	execute.History
	node *dayNode
}

// Last is how the executor begins to load a state, which after a leap takes time.
func (h dayHistory) Last() (format.Height, int64) {
	last, at := h.History.Last()
	if x := h.node.executor; x != nil && last > x.Height()+1 {
		app := h.node.day.nodes[h.node.day.observer].app
		writes, _ := app.ExportRange(context.Background(), ranges.Want{Since: x.Height(), Height: last - 2})
		h.node.spend(context.Background(), perTx(costRestore, len(writes.Data)/writeBytes), 1)
	}
	return last, at
}

func (h dayHistory) AddResults(height format.Height, part format.Part, results format.Results) error {
	if !h.node.attacks("lie", "paused", "lame") {
		h.node.day.clients.settle(h.node.self, results)
	}
	return h.History.AddResults(height, part, results)
}

// attacks reports whether this node now plays one of these faults:
//
//	paused    it is cut off
//	waking    the same, for a while
//	outage    the same, and it is one of half, so that a backlog grows
//	restart   it is killed, and starts from its disk after a while
//	withhold  as in cmd/trial: all that it sends goes to some only, and it answers no call
//	handover  the same, from the moment at which another third wakes
//	outnumber the same, while the worst machine stays too slow to keep up, so that a quorum needs one of the faulty
//	stingy    the same, but it answers calls
//	inject    as in cmd/trial: stray and invalid batches, slander, forged proposals and framed lanes
//	lie       as in cmd/trial: false answers to peers, and no receipts for clients
//	silent    it votes and answers, and never proposes
//	dawdle    it proposes as late as voters allow
//	censor    it proposes empty cuts
//	shun      its cuts leave out one lane, and it tells no holdings and passes no turn of the faulty
//	frame     it keeps its batches from the coming proposers, who then seem to leave them out
//	usurp     it frames the honest proposers, and shuns as their deputy
//	forge     it proposes and votes for forgeries, and all honest validators but two can check under half of the signatures
//	lame      it is cut off, and one other validator can check under half of the signatures
//	starve    it is honest and the only one, and its host takes 80% of its time
func (n *dayNode) attacks(faults ...string) bool {
	fault := n.day.plan.fault
	if fault == "handover" || fault == "outnumber" {
		fault = "withhold"
	}
	return n.day.faulty[n.self].Load() && slices.Contains(faults, fault)
}

func (n *dayNode) txsOf(manifest []byte) int { return countTxs(n.batchesOf(manifest)) }

func (n *dayNode) batchesOf(manifest []byte) (batches []*format.Batch) {
	for _, run := range must.Get(format.ParseManifest(manifest)).Cut {
		for b := n.lanes.Held(run.Tip); b != nil && run.Count > 0; b, run.Count = n.lanes.Held(b.Prev), run.Count-1 {
			batches = append(batches, b)
		}
	}
	return batches
}

// withForgery puts a forgery in the place of the node's own lane. Voters first meet it in the round.
func (n *dayNode) withForgery(cut format.Cut) format.Cut {
	b := n.stray(n.self, true)
	if b == nil {
		return cut
	}
	n.handlers[lane.TopicBatch.ID](n.Self(), b)
	cut = slices.DeleteFunc(cut, func(run format.Run) bool { return run.Lane == n.self })
	cut = append(cut, format.Run{Lane: n.self, Tip: must.Get(format.ParseBatch(b)).Digest, Count: 1})
	slices.SortStableFunc(cut, func(a, b format.Run) int { return a.Lane - b.Lane })
	return cut
}

func hasForgery(b *format.Batch) bool {
	return slices.ContainsFunc(b.Txs, func(tx *format.Tx) bool { return bytes.Equal(tx.Legs[0].Call, make([]byte, 4)) })
}

func (n *dayNode) Propose(ctx context.Context, round Round) ([]byte, error) {
	if n.attacks("silent") {
		return nil, errors.New("not today")
	}
	if n.attacks("inject") {
		for owner := range n.outlets {
			if b := n.stray(owner, false); b != nil && owner != n.self {
				n.handlers[lane.TopicBatch.ID](mesh.Peer(owner), b)
			}
		}
		time.Sleep(30 * time.Millisecond)
	}
	began := time.Now()
	manifest, err := n.Chain.Propose(ctx, round)
	if err != nil {
		return nil, err
	}
	passes, cancel := context.WithDeadline(ctx, round.Deadline)
	defer cancel()
	txs := n.txsOf(manifest)
	n.spend(passes, costBuild+perTx(costPasses, txs), 1)
	notice := fmt.Append(nil, round.Height, round.Number, txs)
	n.Broadcast(legsTopic, notice)
	n.legs(notice)()
	if !n.day.faulty[n.self].Load() {
		n.day.builds.note(time.Since(began))
	}
	if n.attacks("dawdle") {
		wait.Sleep(ctx, time.Until(round.Deadline))
	}
	if m := must.Get(format.ParseManifest(manifest)); n.attacks("inject") {
		switch rand.IntN(8) {
		case 0, 1: // false hints, which leave it valid
		case 2, 3:
			m.Cut = append(m.Cut, format.Run{Lane: n.self, Tip: format.Hash{byte(rand.Int())}, Count: 100})
		default:
			m.Apps[0].Root[0]++
		}
		m.Root = m.CombinedRoot()
		manifest = m.Encode()
	}
	return manifest, ctx.Err()
}

// legsTopic stands for a proposer's second notice, at which voters begin on the bundles' legs.
var legsTopic = mesh.Topic{ID: 0x3f, Class: mesh.Batches, MaxBytes: 100}

// legs returns a function that spends the time for a notice once, and waits for that.
func (n *dayNode) legs(notice []byte) func() {
	ended, begun := n.confirming.LoadOrStore(string(notice), make(chan struct{}))
	if !begun {
		go func() {
			defer close(ended.(chan struct{}))
			var height, round, txs int
			must.Get(fmt.Sscan(string(notice), &height, &round, &txs))
			n.spend(context.Background(), perTx(costLegs, txs), 1)
		}()
	}
	return func() { <-ended.(chan struct{}) }
}

// An average is safe for concurrent use.
type average struct{ sum, count, last atomic.Int64 }

func (a *average) note(took time.Duration) {
	a.sum.Add(took.Milliseconds())
	a.count.Add(1)
	a.last.Store(took.Milliseconds())
}

func (a *average) take() int64 { return a.sum.Swap(0) / max(a.count.Swap(0), 1) }

func (n *dayNode) Verify(ctx context.Context, round Round, manifest []byte) bool {
	ok := n.Chain.Verify(ctx, round, manifest)
	if !n.day.faulty[n.self].Load() && slices.ContainsFunc(n.batchesOf(manifest), hasForgery) {
		if n.lanes.Busy() {
			n.day.forgeries.Add(1)
		}
		if ok {
			n.day.t.Errorf("validator %d accepts a forgery at height %d", n.self, round.Height)
		}
	}
	if ok {
		n.legs(fmt.Append(nil, round.Height, round.Number, n.txsOf(manifest)))()
	} else if !n.day.faulty[n.self].Load() && !n.day.faulty[round.Proposer].Load() && n.engine.Newest() < round.Height {
		n.day.refusals.Add(1)
	}
	return ok || n.attacks("inject")
}

// stray returns a batch of replays that continues no chain, or nil.
func (n *dayNode) stray(owner int, poisoned bool) []byte {
	overheard := n.overheard.Load()
	if overheard == nil {
		return nil
	}
	txs := must.Get(format.ParseBatch(*overheard)).Txs
	if poisoned {
		txs = []*format.Tx{costedTx(n.day.hash, 0, txs[0].ID.Expiry())}
	}
	return format.NewBatch(owner, 0, format.Sum(fmt.Append(nil, rand.Uint64())), txs).Bytes
}

func (n *dayNode) scheme(ctx context.Context) error {
	for wait.Sleep(ctx, 100*time.Millisecond) {
		if !n.attacks("inject") {
			continue
		}
		if b := n.stray(n.self, rand.IntN(3) == 0); b != nil {
			n.outlet.Broadcast(lane.TopicBatch, b)
		}
	}
	return nil
}

func (n *dayNode) Handle(topic mesh.Topic, handler func(mesh.Peer, []byte)) {
	if topic != lane.TopicBatch {
		n.outlet.Handle(topic, handler)
		return
	}
	n.outlet.Handle(topic, func(from mesh.Peer, message []byte) {
		if !n.day.faulty[from].Load() {
			n.overheard.Store(&message)
		}
		handler(from, message)
	})
}

func (n *dayNode) Send(to mesh.Peer, topic mesh.Topic, message []byte) {
	if topic.ID == lane.TopicHoldings.ID && n.attacks("inject", "shun") {
		message = noHoldings
	}
	n.outlet.Send(to, topic, message)
}

func (n *dayNode) Broadcast(topic mesh.Topic, message []byte) {
	if !n.intercept(topic, message) {
		n.outlet.Broadcast(topic, message)
	}
}

func (n *dayNode) BroadcastSoon(topic mesh.Topic, message []byte) {
	if !n.intercept(topic, message) {
		n.outlet.BroadcastSoon(topic, message)
	}
}

func (n *dayNode) intercept(topic mesh.Topic, message []byte) bool {
	switch {
	case n.attacks("shun") && topic.ID == lane.TopicHoldings.ID:
		return true
	case n.attacks("shun", "usurp") && topic == wire.PassTopic:
		return n.day.faulty[must.Get(wire.ParsePass(message)).Proposer].Load()
	case n.attacks("silent", "dawdle", "censor"):
		return topic == wire.PassTopic
	case n.attacks("frame", "usurp") && topic.ID == lane.TopicBatch.ID:
		next := wire.Turn{Height: n.engine.Newest() + 2}
		victim := n.engine.proposers.expected(n.engine.inbox.firstLive(next))
		for to := range n.outlets {
			if to != n.self && (to != victim || n.day.faulty[to].Load()) {
				n.Send(mesh.Peer(to), topic, message)
			}
		}
		return true
	case !n.attacks("withhold", "stingy"):
		return false
	}
	size, act := len(n.outlets), int(time.Since(n.day.attack)/(4*time.Second))
	favoured := []int{size / 2, 1, size - 1 - (size-1)/3, size / 3}[act%4]
	var fork []byte
	switch {
	case topic == wire.PassTopic, topic == wire.ProposalTopic && n.turns.Add(1)%3 == 0:
		favoured = 0
	case topic.ID == lane.TopicBatch.ID && act%3 == 1:
		b := must.Get(format.ParseBatch(message))
		b = format.NewBatch(b.Lane, b.Seq, n.fork, b.Txs)
		n.fork, fork = b.Digest, b.Bytes
	}
	for i := range size {
		if to := mesh.Peer((i + act) % size); to == n.Self() {
			favoured++
		} else if i < favoured {
			n.Send(to, topic, message)
		} else if fork != nil {
			n.Send(to, topic, fork)
		}
	}
	return true
}

func (n *dayNode) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	n.outlet.Serve(topic, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		if n.attacks("withhold") || n.attacks("lie") && rand.IntN(6) == 0 {
			wait.Sleep(ctx, 20*time.Second)
			return nil, errors.New("no answer")
		}
		reply, err := answer(ctx, from, request)
		if n.attacks("lie") && len(reply) > 0 {
			switch reply = slices.Clone(reply); rand.IntN(5) {
			case 0:
			case 1:
				reply = reply[:len(reply)/2]
			default:
				reply[rand.IntN(len(reply))] ^= 1 << rand.IntN(8)
			}
		}
		return reply, err
	})
}
