package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	ossignal "os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cometbft/cometbft/abci/server"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	testapp "github.com/cometbft/cometbft/test/e2e/app"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// neverLimit turns "never" into a failure. What it waits for takes a second or two when it happens at all.
const neverLimit = 45 * time.Second

// abciProgram is the application of CometBFT's own end-to-end tests, with some of its settings.
type abciProgram struct {
	PersistEvery, SnapshotEvery uint64
	Faulty, IgnoresSIGTERM      bool
}

func init() {
	text := os.Getenv("ABCI_PROGRAM")
	if text == "" {
		return
	}
	var p abciProgram
	if err := json.Unmarshal([]byte(text), &p); err != nil {
		panic(err)
	}
	if p.IgnoresSIGTERM {
		ossignal.Ignore(syscall.SIGTERM)
	}
	inner, err := testapp.NewApplication(&testapp.Config{Dir: os.Getenv("ABCI_DATA"), PersistInterval: p.PersistEvery, SnapshotInterval: p.SnapshotEvery})
	if err != nil {
		panic(err)
	}
	var app abcitypes.Application = inner
	if p.Faulty {
		app = faultyABCI{inner}
	}
	if err := server.NewSocketServer(os.Getenv("ABCI_ADDRESS"), app).Start(); err != nil {
		panic(err)
	}
	select {}
}

// faultyABCI stores another value than it is given.
type faultyABCI struct{ abcitypes.Application }

func (f faultyABCI) FinalizeBlock(ctx context.Context, request *abcitypes.RequestFinalizeBlock) (*abcitypes.ResponseFinalizeBlock, error) {
	for i, tx := range request.Txs {
		request.Txs[i] = append(bytes.Clone(tx), '0')
	}
	return f.Application.FinalizeBlock(ctx, request)
}

func (p abciProgram) command(t *testing.T) []string {
	text, err := json.Marshal(p)
	check(t, err)
	return []string{megablock, "abci", "--", "env", "ABCI_PROGRAM=" + string(text), self(t)}
}

// newKVNetwork lays out four validators whose only application is the ABCI application kv.
func newKVNetwork(t *testing.T, settings string, command []string) *network {
	n := newNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(settings)}}, 1, 1, 1, 1)
	serveKV(command, n.nodes...)
	return n
}

func serveKV(command []string, nodes ...*node) {
	for _, v := range nodes {
		v.configure(func(c *config.Config) { c.Applications = map[string]config.Application{"kv": {Command: command}} })
	}
}

// outliveRetention stands for a chain that is older than its retention.
func outliveRetention(n *network) {
	n.setWindow(64) // History keeps at least a window.
	n.setBlockInterval(genesis.MinBlockInterval)
	for _, v := range n.nodes {
		v.configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	}
}

func awaitPrunedPast(n *network, height format.Height) {
	for _, v := range n.nodes { // A node can still replay to its peers the window before its oldest height.
		await(n.t, v.name+" to prune", func() bool { return v.status().GetOldestHeight() > uint64(height+n.genesis.Window) })
	}
}

func stopCleanly(nodes ...*node) {
	for _, v := range nodes {
		v.process.stop()
	}
}

// submitKV returns nil unless a transaction gets a receipt within the limit.
func submitKV(n *network, call string) *client.Receipt {
	ctx, cancel := context.WithTimeout(n.t.Context(), neverLimit)
	defer cancel()
	receipt, _ := n.client.Submit(ctx, signedBy(alice, format.Leg{App: "kv", Call: []byte(call)}))
	return receipt
}

func applyKV(n *network, call string) format.Height {
	n.t.Helper()
	receipt := submitKV(n, call)
	if receipt == nil || receipt.Outcome.Status != format.Applied {
		n.t.Fatalf("%s did not apply: %v", call, receipt)
	}
	return receipt.Height
}

// wantKVCount fails unless some of the nodes come to answer that the key count has a value.
func wantKVCount(n *network, want string, least format.Height, nodes ...*node) {
	n.t.Helper()
	c := n.connect(nodes...)
	if !within(neverLimit, func() bool {
		ctx, cancel := context.WithTimeout(n.t.Context(), 2*time.Second)
		defer cancel()
		answer, err := c.Query(ctx, client.Query{Application: "kv", Key: []byte("count"), Unproven: true}, client.ReadOptions{MinHeight: least})
		return err == nil && string(answer.Value) == want
	}) {
		n.t.Fatalf("count=%s has a receipt of height %d, and is never served again. %s says: %s", want, least, nodes[0].name, nodes[0].status().GetDetail())
	}
}

// The application saves at every second block, as CometBFT allows it to, since CometBFT replays the rest.
// The adapter calls every height durable all the same, so history is pruned, and the adapter's journal
// has the last copy of a block.
func TestAnABCIApplicationThatSavesLateLosesNoReceipt(t *testing.T) {
	n := newKVNetwork(t, `{"snapshots": true}`, abciProgram{PersistEvery: 2, SnapshotEvery: 2}.command(t))
	outliveRetention(n)
	start(n.nodes...)
	awaitReady(n.nodes...)
	applyKV(n, "count=1")           // block 2
	height := applyKV(n, "count=2") // block 3
	// A node that keeps this history for the application is right too.
	within(neverLimit, func() bool {
		return !slices.ContainsFunc(n.nodes, func(v *node) bool { return v.status().GetOldestHeight() <= uint64(height+n.genesis.Window) })
	})

	stopCleanly(n.nodes...) // cleanly, as at an upgrade
	start(n.nodes...)
	wantKVCount(n, "2", height, n.nodes...)
}

// At an upgrade every validator gets a command that does not find the state, here for lack of one flag.
// Putting the earlier command back must bring the state back.
func TestAnABCIApplicationThatMissesItsStateDoesNotLoseIt(t *testing.T) {
	right := kvstore(t, "socket")
	wrong := right[:slices.Index(right, "--persist")]
	n := newKVNetwork(t, `{"committed_reads": true, "deterministic_prepare": true}`, right)
	outliveRetention(n)
	start(n.nodes...)
	awaitReady(n.nodes...)
	height := applyKV(n, "count=1")
	awaitPrunedPast(n, height)

	stopCleanly(n.nodes...)
	serveKV(wrong, n.nodes...)
	for _, v := range n.nodes {
		check(t, os.Remove(v.home.LogFile("kv")))
	}
	start(n.nodes...)
	for _, v := range n.nodes {
		await(t, "the adapter to serve or refuse", func() bool {
			log, _ := os.ReadFile(v.home.LogFile("kv"))
			return bytes.Contains(log, []byte("serving")) || bytes.Contains(log, []byte("megablock: "))
		})
	}
	stopCleanly(n.nodes...)
	if _, err := os.Stat(filepath.Join(n.nodes[0].kvDir(), "state/kvstore.db")); err != nil {
		t.Log("the state is gone:", err)
	}

	serveKV(right, n.nodes...)
	start(n.nodes...)
	wantKVCount(n, "1", height, n.nodes...)
}

// CometBFT's gRPC server takes 4 MiB in one call, and a segment may have 32.
func TestALargeSegmentDoesNotEndAnABCIApplicationOverGRPC(t *testing.T) {
	t.Parallel()
	for _, transport := range []string{"socket", "grpc"} { // The first is the control.
		t.Run(transport, func(t *testing.T) {
			n := newKVNetwork(t, `{"committed_reads": true, "deterministic_prepare": true}`, kvstore(t, transport))
			n.setBlockInterval(time.Second) // so that one cut takes most of the burst
			start(n.nodes...)
			awaitReady(n.nodes...)
			var senders sync.WaitGroup
			for i := range 120 { // 12 MB of valid transactions
				senders.Go(func() {
					if receipt := submitKV(n, fmt.Sprint("key", i, "=", strings.Repeat("x", 100_000))); receipt != nil && receipt.Outcome.Status != format.Applied {
						t.Errorf("a valid transaction is rejected: %v", receipt.Outcome)
					}
				})
			}
			senders.Wait()
			if submitKV(n, "count=1") == nil {
				log, _ := os.ReadFile(n.nodes[0].home.LogFile("kv"))
				lines := strings.Split(strings.TrimSpace(string(log)), "\n")
				t.Fatalf("kv settles nothing any more. It has ended %d times on %s, last with: %s",
					bytes.Count(log, []byte("megablock: ")), n.nodes[0].name, lines[len(lines)-1])
			}
		})
	}
}

// The application and the settings are those of docs/use/abci.md.
func TestTheDocumentedKVStoreSurvivesAnyTransaction(t *testing.T) {
	settings := regexp.MustCompile(`echo '(.*)' > kv.json`).FindStringSubmatch(readFile(t, "../docs/use/abci.md"))[1]
	n := newKVNetwork(t, settings, kvstore(t, "socket"))
	start(n.nodes...)
	awaitReady(n.nodes...)
	applyKV(n, "count=1")
	if submitKV(n, "val=x!AAAA!1") == nil {
		log, _ := os.ReadFile(n.nodes[0].home.LogFile("kv"))
		t.Fatalf("kv settles nothing any more. It has ended %d times on %s", bytes.Count(log, []byte("megablock: ")), n.nodes[0].name)
	}
	applyKV(n, "count=2")
}

// The application takes a snapshot every 100 blocks, like examples/cosmos, and has had fewer. Its peers
// have its state, and every block of it in their journals.
func TestAnABCIApplicationComesBackBeforeItsFirstSnapshot(t *testing.T) {
	n := newKVNetwork(t, `{"snapshots": true}`, abciProgram{PersistEvery: 1, SnapshotEvery: 100}.command(t))
	outliveRetention(n)
	start(n.nodes...)
	awaitReady(n.nodes...)
	height := applyKV(n, "count=1")
	awaitPrunedPast(n, height)

	replaced := n.nodes[3]
	stopCleanly(replaced)
	check(t, os.RemoveAll(replaced.dataDir()))
	start(replaced)
	wantKVCount(n, "1", height, replaced)
}

// The handbook's cure for a dispute: stop, mend the application, replay, and start.
func TestMendingAnABCIApplicationEndsADispute(t *testing.T) {
	sound := abciProgram{PersistEvery: 1}.command(t)
	n := newKVNetwork(t, `{}`, sound)
	faulty := n.nodes[2:]
	serveKV(abciProgram{PersistEvery: 1, Faulty: true}.command(t), faulty...)
	start(n.nodes...)
	awaitReady(n.nodes...)
	ctx, cancel := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	defer sender.Wait()
	defer cancel()
	sender.Go(func() { _, _ = n.client.Submit(ctx, signedBy(alice, format.Leg{App: "kv", Call: []byte("count=1")})) })

	for _, v := range faulty {
		await(t, "the dispute", func() bool { return v.shows(apiv1.Disagreement_KIND_DISPUTE) })
		await(t, "the evidence", func() bool {
			files, _ := filepath.Glob(filepath.Join(v.dataDir(), "evidence/kv-*.json"))
			return len(files) > 0
		})
	}
	stopCleanly(faulty...)
	serveKV(sound, faulty...)
	for _, v := range faulty {
		files, _ := filepath.Glob(filepath.Join(v.dataDir(), "evidence/kv-*.json"))
		replay := runJSON[struct {
			Recorded string `json:"recorded_root"`
			Replayed string `json:"replayed_root"`
		}](t, "replay", "--home", string(v.home), files[0])
		if replay.Replayed == replay.Recorded {
			t.Errorf("the mended program's replay on %s shows the faulty one's root", v.name)
		}
	}
	start(faulty...)
	stood := n.highest()
	if submitKV(n, "count=2") == nil {
		t.Fatalf("every validator has the sound program, and the chain went from height %d to %d. %s says: %s",
			stood, n.highest(), n.nodes[0].name, n.nodes[0].status().GetDetail())
	}
}

// The same cure, for a validator whose result the others have overruled.
func TestMendingAnABCIApplicationEndsADissent(t *testing.T) {
	sound := abciProgram{PersistEvery: 1}.command(t)
	n := newKVNetwork(t, `{}`, sound)
	v := n.nodes[3]
	serveKV(abciProgram{PersistEvery: 1, Faulty: true}.command(t), v)
	start(n.nodes...)
	awaitReady(n.nodes...)
	applyKV(n, "count=1")
	height := applyKV(n, "count=2")
	var files []string
	await(t, "the dissent and its evidence", func() bool {
		files, _ = filepath.Glob(filepath.Join(v.dataDir(), "evidence/kv-*.json"))
		return v.shows(apiv1.Disagreement_KIND_DISSENT) && len(files) > 0
	})
	stopCleanly(v)
	serveKV(sound, v)
	wantText(t, run(t, "replay", "--home", string(v.home), files[0]), "replayed root")
	start(v)
	wantKVCount(n, "2", height, v)
	await(t, "its vote", func() bool { return v.status().GetVoting() })
}
