package replay

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/cmd/trial/internal/traffic"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/meshtest"
	"tidewater.example/megablock/internal/rules/order"
)

const (
	workloadFile = "../../../../workloads/absence.json"
	batchTxs     = 30 // as with 100 lanes that each send ten batches a second
)

// makeChain writes a genesis, and beside it the history of a validator that has
// proposed every megablock with real applications.
func makeChain(b *testing.B, genesisFile string, last format.Height) {
	dir, w := filepath.Dir(genesisFile), must.Get(workload.Parse(must.Get(os.ReadFile(workloadFile))))
	check(os.MkdirAll(dir, 0o700))
	accounts := make([]format.Address, w.Accounts)
	for i := range accounts {
		accounts[i] = format.Address(w.Derive("account", i))
	}
	g := historytest.Genesis(validators, 0, 60)
	g.Applications, g.Accounts = apps.Genesis(len(accounts)), must.Get(genesis.SaveAccounts(filepath.Join(dir, "accounts"), accounts))
	check(g.Save(genesisFile))
	g = must.Get(genesis.Load(genesisFile))

	m := openMachine(b, g, dir, vfs.Default)
	defer m.stop()
	m.startApplications(genesisFile)
	s := &stage{decided: make(chan *order.Megablock)}
	executor := m.executor(execute.Config{
		Source: s, Catchup: s, Lanes: s, Network: meshtest.New(b, validators, 0).Mesh(0),
		Proposes: func(mesh.Peer, format.Height, int) bool { return true },
	})
	m.run(executor.Run)
	meshtest.Await(b, "the genesis roots", executor.Ready)

	cuts := make(chan []*format.Batch, 1)
	go newSenders(w, g.Hash(), accounts).send(cuts, last)
	for height, now := format.Height(1), g.Time.UnixMilli(); height <= last; height, now = height+1, now+1000 {
		s.batches = <-cuts
		waits := budget.For(budget.Measures{Work: time.Second}, 0)
		round := engine.Round{Height: height, Time: now, Budget: waits, Deadline: time.Now().Add(waits.Build)}
		manifest := must.Get(format.ParseManifest(must.Get(executor.Propose(m.ctx, round))))
		block := &order.Megablock{
			Certificate: certificatetest.Sign(g, manifest, now+1000), HeaderTime: now + 1000, Manifest: manifest, Batches: s.batches,
		}
		var entries []batchlog.Entry
		for _, batch := range block.Batches {
			entries = append(entries, batchlog.Entry{Digest: batch.Digest, Bytes: batch.Bytes, Until: height})
		}
		if manifest.Transcript != (format.Hash{}) {
			block.Transcript = s.transcript
			entries = append(entries, batchlog.Entry{Digest: manifest.Transcript, Bytes: s.transcript, Until: height})
		}
		check(m.log.Put(entries...))
		s.newest.Store(uint64(height))
		s.decided <- block
		m.await(height)
	}
	check(m.log.Sync())
}

// A stage stands in for the lanes and for consensus, around a lone proposer.
type stage struct {
	batches    []*format.Batch // of the next cut
	transcript []byte          // the last one published
	decided    chan *order.Megablock
	newest     atomic.Uint64
}

func (*stage) Waiting(int, int, []*format.Batch) int { return 0 }

func (*stage) Verified() []*format.Batch { return nil }

func (*stage) Unordered() []*format.Batch { return nil }

func (*stage) Coming([]*format.Batch) []*format.Batch { return nil }

func (s *stage) Cut(int, int, []*format.Batch) format.Cut {
	if len(s.batches) == 0 {
		return nil
	}
	return format.Cut{{Tip: s.batches[len(s.batches)-1].Digest, Count: len(s.batches)}}
}

func (s *stage) Batches(context.Context, format.Cut, mesh.Peer) ([]*format.Batch, error) {
	return s.batches, nil
}

func (s *stage) UncheckedBatches(ctx context.Context, cut format.Cut, proposer mesh.Peer) ([]*format.Batch, error) {
	return s.Batches(ctx, cut, proposer)
}

func (*stage) Outrun() {}

func (*stage) Behind() bool { return false }

func (*stage) Saturated() bool { return false }

func (*stage) LastFetch() time.Time { return time.Time{} }

func (s *stage) Transcript(context.Context, format.Hash, mesh.Peer) ([]byte, error) {
	return s.transcript, nil
}

func (s *stage) Publish(transcript []byte)              { s.transcript = transcript }
func (s *stage) Ordered(format.Height, []*format.Batch) {}
func (s *stage) LeftOut([]*format.Batch) time.Time      { return time.Time{} }
func (s *stage) WrittenFor(mesh.Peer) int               { return 0 }
func (s *stage) SyncThrough(format.Height) error        { return nil }
func (s *stage) Secured() bool                          { return true }
func (s *stage) Newest() format.Height                  { return format.Height(s.newest.Load()) }

func (s *stage) Next(ctx context.Context, _ format.Height) (*order.Megablock, error) {
	select {
	case block := <-s.decided:
		return block, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *stage) RestoreApplication(context.Context, format.Part, protocol.Application, format.Height) (bool, error) {
	return false, nil
}

func (s *stage) Mend(context.Context, format.Height) error { return errors.ErrUnsupported }

func (s *stage) Results(context.Context, *format.Manifest, format.Part) (format.Results, error) {
	return nil, errors.New("there are no peers")
}

// senders draw the transactions of a workload's main stream. Their signatures are
// noise, since a replay relies on the certificates instead.
type senders struct {
	workload.Stream
	genesis  format.Hash
	accounts []format.Address
	tag      byte // a transaction's first
	random   *rand.Rand
	maker    *traffic.Maker
	from, to *workload.Picker
}

func newSenders(w *workload.Workload, genesis format.Hash, accounts []format.Address) *senders {
	s := &senders{Stream: w.Streams["main"], genesis: genesis, accounts: accounts, random: w.Rand("replay")}
	s.maker, s.from, s.to = traffic.New(accounts, s.random), w.Picker(s.Senders, "senders"), w.Picker(s.Targets, "targets")
	sample := format.Draft{Legs: s.legs(0)}
	s.tag = must.Get(sample.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))).Bytes[0]
	return s
}

// send makes the batches of each height.
func (s *senders) send(cuts chan<- []*format.Batch, last format.Height) {
	var tip format.Hash
	for height := range last {
		batches := make([]*format.Batch, blockTxs/batchTxs)
		for i := range batches {
			txs := make([]*format.Tx, batchTxs)
			for j := range txs {
				txs[j] = s.transaction(height + 30)
			}
			batches[i] = format.NewBatch(0, 1, tip, txs)
			tip = batches[i].Digest
		}
		cuts <- batches
	}
}

func (s *senders) transaction(expiry format.Height) *format.Tx {
	sender := s.from.Pick(s.random, 0)
	b := append(append(make([]byte, 0, 256), s.tag), s.accounts[sender][:]...)
	b = binary.BigEndian.AppendUint64(s.noise(b, 8), uint64(expiry))
	b = codec.AppendList(append(b, s.genesis[:]...), s.legs(sender), func(leg format.Leg, b []byte) []byte {
		return codec.AppendBytes(codec.AppendBytes(b, leg.App), leg.Call)
	})
	b = codec.AppendBytes(b, s.noise(nil, int(s.Payload[0][0])))
	return must.Get(format.ParseTx(s.noise(b, ed25519.SignatureSize)))
}

func (s *senders) noise(b []byte, bytes int) []byte {
	for range bytes / 8 {
		b = binary.BigEndian.AppendUint64(b, s.random.Uint64())
	}
	return b
}

func (s *senders) legs(sender int) []format.Leg {
	if s.random.Float64() >= s.Bundles.Share {
		app := s.draw(workload.AppCount, func(i int) float64 { return s.Mix[workload.App(i)] })
		return []format.Leg{s.maker.Single(traffic.App(app), sender, s.to.Pick(s.random, 0), s.random.Float64() < s.FailShare)}
	}
	shapes := s.Bundles.Shapes
	shape := shapes[s.draw(len(shapes), func(i int) float64 { return shapes[i].Weight })]
	parts, targets := make([]traffic.App, len(shape.Legs)), make([]int, len(shape.Legs))
	failAt, chance := traffic.NoFailure, s.random.Float64()
	for i, app := range shape.Legs {
		parts[i], targets[i] = traffic.App(app), s.to.Pick(s.random, 0)
		if chance -= shape.Fail[i]; chance < 0 && failAt == traffic.NoFailure {
			failAt = i
		}
	}
	return s.maker.Scaled(shape.Scale).Bundle(parts, shape.Chained, failAt, sender, targets)
}

// draw picks one of n choices by weight.
func (s *senders) draw(n int, weight func(int) float64) (choice int) {
	var total float64
	for i := range n {
		if total += weight(i); s.random.Float64()*total < weight(i) {
			choice = i
		}
	}
	return choice
}
