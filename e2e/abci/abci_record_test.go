package abci

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cometbft/cometbft/abci/server"
	abci "github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

var abciFaults = flag.Int("abci-faults", 6, "how many faults the recorded ABCI application meets from outside")

// A rollBook is an ABCI application that lists the names of its transactions. Its hash covers all that
// it is told. While a file exists, it kills itself at random, before and after each thing that it does.
type rollBook struct {
	abci.BaseApplication
	dir, hazard        string
	release            string // If it has one, it saves each block, as an upgrade needs. The second marks each name with a plus.
	committed, pending roll
}

type roll struct {
	Names    []string
	Lengths  []int // of Names after each block
	Hash     format.Hash
	Snapshot []byte // an earlier roll
}

func (r roll) number() int64 { return int64(len(r.Lengths)) }

func parseRoll(text []byte) (r roll) {
	_ = json.Unmarshal(text, &r) // nothing is the empty roll
	return r
}

func init() {
	b := &rollBook{dir: os.Getenv("ABCI_DATA"), hazard: os.Getenv("ROLL_BOOK_HAZARD"), release: os.Getenv("ROLL_BOOK_RELEASE")}
	if b.hazard == "" {
		return
	}
	saved, _ := os.ReadFile(filepath.Join(b.dir, "roll"))
	b.committed = parseRoll(saved)
	if err := server.NewSocketServer(os.Getenv("ABCI_ADDRESS"), b).Start(); err != nil {
		panic(err)
	}
	select {}
}

func (b *rollBook) mayDie() {
	if _, err := os.Stat(b.hazard); err == nil && rand.N(100) == 0 {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
}

func (b *rollBook) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	b.mayDie()
	return &abci.ResponseInfo{LastBlockHeight: b.committed.number(), LastBlockAppHash: bytes.Clone(b.committed.Hash[:])}, nil
}

func (b *rollBook) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	b.mayDie()
	r, response := b.committed, new(abci.ResponseFinalizeBlock)
	for _, tx := range request.Txs {
		name, _, _ := strings.Cut(string(tx), " ")
		if b.release == "2" {
			name, r.Hash = name+"+", format.Sum(r.Hash[:])
		}
		r.Names, response.TxResults = append(r.Names, name), append(response.TxResults, &abci.ExecTxResult{})
	}
	r.Lengths, r.Hash = append(r.Lengths, len(r.Names)), format.Sum(append(r.Hash[:], must.Get(request.Marshal())...))
	b.pending, response.AppHash = r, r.Hash[:]
	return response, nil
}

// Commit saves late, so that most starts have blocks to run again.
func (b *rollBook) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	b.mayDie()
	defer b.mayDie()
	if b.committed = b.pending; b.committed.number()%8 == 0 {
		b.committed.Snapshot = nil
		b.committed.Snapshot = must.Get(json.Marshal(b.committed))
	}
	if b.committed.number()%3 != 0 && b.release == "" {
		return new(abci.ResponseCommit), nil
	}
	next := filepath.Join(b.dir, "next")
	if err := os.WriteFile(next, must.Get(json.Marshal(b.committed)), 0o600); err != nil {
		return nil, err
	}
	return new(abci.ResponseCommit), os.Rename(next, filepath.Join(b.dir, "roll"))
}

func (b *rollBook) Query(_ context.Context, request *abci.RequestQuery) (*abci.ResponseQuery, error) {
	names := b.committed.Names
	if request.Height != 0 {
		names = names[:b.committed.Lengths[request.Height-1]]
	}
	return &abci.ResponseQuery{Height: request.Height, Value: []byte(strings.Join(names, " "))}, nil
}

func (b *rollBook) ListSnapshots(context.Context, *abci.RequestListSnapshots) (*abci.ResponseListSnapshots, error) {
	response := new(abci.ResponseListSnapshots)
	if number := parseRoll(b.committed.Snapshot).number(); number > 0 {
		response.Snapshots = []*abci.Snapshot{{Height: uint64(number), Chunks: 1}}
	}
	return response, nil
}

func (b *rollBook) LoadSnapshotChunk(_ context.Context, request *abci.RequestLoadSnapshotChunk) (*abci.ResponseLoadSnapshotChunk, error) {
	if parseRoll(b.committed.Snapshot).number() != int64(request.Height) {
		return new(abci.ResponseLoadSnapshotChunk), nil
	}
	return &abci.ResponseLoadSnapshotChunk{Chunk: b.committed.Snapshot}, nil
}

func (b *rollBook) OfferSnapshot(context.Context, *abci.RequestOfferSnapshot) (*abci.ResponseOfferSnapshot, error) {
	b.mayDie()
	return &abci.ResponseOfferSnapshot{Result: abci.ResponseOfferSnapshot_ACCEPT}, nil
}

func (b *rollBook) ApplySnapshotChunk(_ context.Context, request *abci.RequestApplySnapshotChunk) (*abci.ResponseApplySnapshotChunk, error) {
	b.mayDie()
	b.committed = parseRoll(request.Chunk)
	return &abci.ResponseApplySnapshotChunk{Result: abci.ResponseApplySnapshotChunk_ACCEPT}, nil
}

// A rollRecord is what the clients of a rollBook have been told.
type rollRecord struct {
	query    client.Query
	mu       sync.Mutex
	receipts map[string]*client.Receipt
	reads    []rollRead
}

var rollQuery = client.Query{Application: "kv", Key: []byte("names"), Unproven: true}

type rollRead struct {
	height format.Height
	names  string
}

func (r *rollRecord) read(ctx context.Context, c *client.Client, options client.ReadOptions) (rollRead, bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	answer, err := c.Query(ctx, r.query, options)
	if err != nil {
		return rollRead{}, false
	}
	if !r.query.Unproven && len(answer.Value) > 0 { // It is on the kit.
		answer.Value = []byte(must.Get(format.ParseValues(answer.Value))[0].Data)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads = append(r.reads, rollRead{answer.Height, string(answer.Value)})
	return r.reads[len(r.reads)-1], true
}

func (r *rollRecord) keepReading(ctx context.Context, c *client.Client) {
	for pace := time.Tick(BlockInterval / 2); ctx.Err() == nil; <-pace {
		if newest, ok := r.read(ctx, c, client.ReadOptions{}); ok && newest.height > 8 {
			r.read(ctx, c, client.ReadOptions{Height: newest.height - rand.N[format.Height](8)})
		}
	}
}

// awaitRead waits until a node serves the roll at a height or later, and checks that it has never disagreed.
func (r *rollRecord) awaitRead(v *Node, least format.Height) (last rollRead) {
	c := v.Connect(v)
	Await(v.T, v.Name+" to serve the roll", func() (ok bool) {
		last, ok = r.read(v.T.Context(), c, client.ReadOptions{MinHeight: least})
		return ok
	})
	if evidence, _ := filepath.Glob(filepath.Join(v.DataDir(), "evidence/*")); len(evidence) > 0 {
		v.T.Errorf("%s has disagreed with the others", v.Name)
	}
	return last
}

func (r *rollRecord) applied() (count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, receipt := range r.receipts {
		if receipt.Outcome.Status == format.Applied {
			count++
		}
	}
	return count
}

// check requires that every read lists, once each and in the order of the last, exactly the transactions that were applied by then.
func (r *rollRecord) check(t *testing.T, last rollRead) {
	all, place := strings.Fields(last.names), map[string]int{}
	for i, name := range all {
		if _, seen := place[name]; seen {
			t.Errorf("%s ran twice", name)
		}
		place[name] = i
	}
	for name, receipt := range r.receipts {
		if receipt.Outcome.Status == format.Rejected {
			t.Errorf("%s was %v, and the application accepts anything", name, receipt.Outcome)
		}
	}
	for _, read := range r.reads {
		names := strings.Fields(read.names)
		if both := min(len(names), len(all)); !slices.Equal(names[:both], all[:both]) {
			t.Fatalf("the reads at the heights %d and %d show different orders", read.height, last.height)
		}
		for name, receipt := range r.receipts {
			i, ran := place[name]
			if shown := ran && i < len(names); shown != (receipt.Outcome.Status == format.Applied && receipt.Height <= read.height) {
				t.Fatalf("%s was %v at height %d. Shown at height %d: %t", name, receipt.Outcome, receipt.Height, read.height, shown)
			}
		}
	}
	t.Logf("%d transactions ran, %d have receipts, and %d reads agree with them", len(all), len(r.receipts), len(r.reads))
}

// Segments are of several blocks. History is short, so with many -abci-faults a copy that has lost its directory needs a snapshot.
func TestAnABCIApplicationKeepsItsWordThroughRandomKills(t *testing.T) {
	hazard := filepath.Join(t.TempDir(), "hazard")
	settings := fmt.Sprintf(`{"snapshots": true, "committed_reads": true, "key_path": "/", "historical_paths": ["/"], "max_block_bytes": %d}`, format.MaxTxBytes+100)
	n := NewKVNetwork(t, settings, []string{Megablock(), "abci", "--", "env", "ROLL_BOOK_HAZARD=" + hazard, Self(t)})
	OutliveRetention(n)
	n.SetBlockInterval(BlockInterval / 2)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)

	record := &rollRecord{query: rollQuery, receipts: map[string]*client.Receipt{}}
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	const senders = 8
	for sender := range senders {
		clients.Go(func() {
			for i, pace := 0, time.Tick(BlockInterval/4); ctx.Err() == nil; i++ {
				name := fmt.Sprint(sender, ".", i)
				call := name + strings.Repeat(" ", rand.N(format.MaxTxBytes/2))
				if receipt, err := n.Client.Submit(ctx, SignedBy(Alice, format.Leg{App: "kv", Call: []byte(call)})); err == nil {
					record.mu.Lock()
					record.receipts[name] = receipt
					record.mu.Unlock()
				}
				<-pace
			}
		})
	}
	for _, v := range n.Nodes {
		c := n.Connect(v)
		clients.Go(func() { record.keepReading(ctx, c) })
	}

	faults := []func(v *Node){
		func(v *Node) { v.KillKV(filepath.Join(v.KVDir(), "abci.pid")) },
		func(v *Node) { v.KillKV(v.Home.ApplicationPIDFile("kv")) },
		func(v *Node) { Kill(v); Start(v) },
		func(*Node) { Kill(n.Nodes...); Start(n.Nodes...) },
		func(*Node) { // Always the same one, so that the others have what it lacks.
			v := n.Nodes[0]
			Kill(v)
			Await(t, "its directory to go", func() bool { return os.RemoveAll(v.KVDir()) == nil })
			Start(v)
		},
	}
	awaitApplied := func(more int) {
		target := record.applied() + more
		Await(t, "more transactions to apply", func() bool { return record.applied() >= target })
	}
	Check(t, os.WriteFile(hazard, nil, 0o600))
	for i := range *abciFaults {
		awaitApplied(1 + rand.N(30))
		faults[i%len(faults)](n.Nodes[rand.N(len(n.Nodes))])
	}
	Check(t, os.Remove(hazard))
	awaitApplied(senders + 1) // So one was sent after the last fault.
	stop()
	clients.Wait()

	var last rollRead
	least := n.Client.Height()
	for _, v := range n.Nodes {
		last = record.awaitRead(v, least)
		log := ReadFile(t, v.Home.LogFile("kv"))
		t.Logf("%s: %d ends, %d reruns, %d restores", v.Name, strings.Count(log, "megablock: "), strings.Count(log, "has lost blocks"),
			strings.Count(ReadFile(t, v.Home.Path("node.log")), "restored an application"))
	}
	record.check(t, last)
	AwaitReady(n.Nodes...)
}
