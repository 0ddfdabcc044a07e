package replay

import (
	"flag"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/meshtest"
	"tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/rules/order"
)

var (
	buildTxs    = flag.Int("txs", 30_000, "the transactions of each cut of BenchmarkBuild and BenchmarkFlood")
	buildCount  = flag.Int("builds", 30, "how many heights they measure, after a third as many")
	buildStream = flag.String("stream", "steady", "steady, or pool or price for the bundles of that workload")
	buildPeople = flag.Int("accounts", 1_000_000, "how many accounts the genesis has")
	buildRules  = flag.Uint64("rules", math.MaxUint64, "the highest rules that the charter gives an application")
)

// A proposer is a lone validator with its twelve processes, under a charter. It builds and applies one megablock after another.
type proposer struct {
	*machine
	*senders
	stage    *stage
	executor *execute.Executor
	registry *prometheus.Registry

	height    format.Height // the last that was proposed
	below     format.Hash   // of its manifest
	now       int64
	undecided []*order.Megablock
	tip       format.Hash // of the last batch that was made
}

func newProposer(b *testing.B) *proposer {
	debug.SetGCPercent(node.GCPercent)
	dir, w := b.TempDir(), buildWorkload()
	genesisFile, accounts := filepath.Join(dir, "genesis.json"), make([]format.Address, w.Accounts)
	for i := range accounts {
		accounts[i] = format.Address(w.Derive("account", i))
	}
	g := historytest.Genesis(1, 0, 60)
	g.Format = genesis.NewestFormat
	g.Applications, g.Accounts = apps.Genesis(len(accounts)), must.Get(genesis.SaveAccounts(filepath.Join(dir, "accounts"), accounts))
	check(g.Save(genesisFile))
	g = must.Get(genesis.Load(genesisFile))

	p := &proposer{
		machine: openMachine(b, g, dir, vfs.Default), senders: newSenders(w, g.Hash(), accounts),
		stage: &stage{decided: make(chan *order.Megablock, inFlight)}, registry: prometheus.NewRegistry(), now: g.Time.UnixMilli(),
	}
	p.startApplications(genesisFile)
	p.executor = p.machine.executor(execute.Config{
		Source: p.stage, Catchup: p.stage, Lanes: p.stage, Network: meshtest.New(b, 1, 0).Mesh(0), Metrics: p.registry,
		Proposes: func(mesh.Peer, format.Height, int) bool { return false },
	})
	p.run(p.executor.Run)
	meshtest.Await(b, "the genesis roots", p.executor.Ready)
	p.adopt(g)
	return p
}

func buildWorkload() *workload.Workload {
	read := func(name string) *workload.Workload {
		return must.Get(workload.Parse(must.Get(os.ReadFile("../../../../workloads/" + name + ".json"))))
	}
	w := read("steady")
	if *buildStream != "steady" {
		payload := w.Streams["main"].Payload
		w = read(*buildStream)
		crowd := w.Streams["crowd"]
		crowd.Payload = payload
		w.Streams["main"] = crowd
	}
	w.Accounts = *buildPeople
	return w
}

// adopt passes the first charter, since without one the applications would run under rules 0, which keep no outputs.
func (p *proposer) adopt(g *genesis.Genesis) {
	var programs []order.Program
	for _, info := range p.await(0) {
		programs = append(programs, order.Program{Rules: min(info.NewestRules, *buildRules)})
	}
	draft := format.Draft{Genesis: g.Hash(), Expiry: 9, Legs: []format.Leg{order.AdoptLeg(format.Address{1}, programs)}}
	for draft.Salt = range uint64(genesis.FirstNotice) {
		p.build(p.logged(p.batch(must.Get(draft.Sign(certificatetest.Key(0))))))
	}
	if !p.history.Book().At(p.height + 1).Adopted() {
		panic("there is no charter")
	}
}

func (p *proposer) batch(txs ...*format.Tx) *format.Batch {
	batch := format.NewBatch(0, 1, p.tip, txs)
	p.tip = batch.Digest
	return batch
}

// cut returns the batches of a height that is to come.
func (p *proposer) cut(height format.Height, batchTxs int) []*format.Batch {
	batches := make([]*format.Batch, *buildTxs/batchTxs)
	for i := range batches {
		txs := make([]*format.Tx, batchTxs)
		for j := range txs {
			txs[j] = p.transaction(height + 30)
		}
		batches[i] = p.batch(txs...)
	}
	return batches
}

func entriesOf(height format.Height, batches []*format.Batch) (entries []batchlog.Entry) {
	for _, batch := range batches {
		entries = append(entries, batchlog.Entry{Digest: batch.Digest, Bytes: batch.Bytes, Until: height})
	}
	return entries
}

// logged writes the next height's batches to the log.
func (p *proposer) logged(batches ...*format.Batch) []*format.Batch {
	check(p.log.Put(entriesOf(p.height+1, batches)...))
	return batches
}

// build proposes the next height from batches that are in the log, and returns once it is applied.
func (p *proposer) build(batches []*format.Batch) *order.Megablock {
	block := p.propose(batches)
	p.decideAllBut(0)
	check(p.executor.Await(p.ctx, p.height))
	return block
}

// inFlight is how many heights consensus has undecided at most, with the one that is being built.
const inFlight = 3

// round returns the first of the next height, whose cut has these batches. It waits until that may be in flight.
func (p *proposer) round(batches []*format.Batch) engine.Round {
	const interval = 200 // milliseconds of the chain's time
	p.stage.batches, p.height = batches, p.height+1
	check(p.executor.Await(p.ctx, p.height-min(p.height, inFlight+1)))
	waits := budget.For(budget.Measures{Work: time.Second}, 0)
	return engine.Round{Height: p.height, Time: p.now, HeaderTime: p.now + interval, Below: p.below, Budget: waits, Deadline: time.Now().Add(waits.Build)}
}

// propose builds and accepts the next height, as consensus would have it do.
func (p *proposer) propose(batches []*format.Batch) *order.Megablock {
	round := p.round(batches)
	manifest := must.Get(format.ParseManifest(must.Get(p.executor.Propose(p.ctx, round))))
	block := &order.Megablock{HeaderTime: round.HeaderTime, Manifest: manifest, Batches: batches}
	block.Certificate = certificatetest.Sign(p.machine.genesis, manifest, round.HeaderTime)
	if manifest.Transcript != (format.Hash{}) {
		block.Transcript = p.stage.transcript
	}
	p.accept(round, block)
	return block
}

// vote verifies the next height, which another has built.
func (p *proposer) vote(block *order.Megablock) {
	p.stage.transcript = block.Transcript
	p.accept(p.round(block.Batches), block)
}

func (p *proposer) accept(round engine.Round, block *order.Megablock) {
	if block.Transcript != nil {
		check(p.log.Put(batchlog.Entry{Digest: block.Manifest.Transcript, Bytes: block.Transcript, Until: p.height}))
	}
	encoded := block.Manifest.Encode()
	for tries := 1; !p.executor.Verify(p.ctx, round, encoded); tries++ { // A busy machine can make a result late.
		if tries == 10 {
			panic("a megablock is refused")
		}
	}
	p.now, p.below, p.undecided = round.HeaderTime, format.Sum(encoded), append(p.undecided, block)
	p.decideAllBut(inFlight - 1)
}

func (p *proposer) decideAllBut(heights int) {
	for ; len(p.undecided) > heights; p.undecided = p.undecided[1:] {
		p.stage.newest.Store(uint64(p.undecided[0].Manifest.Height))
		p.stage.decided <- p.undecided[0]
	}
}
