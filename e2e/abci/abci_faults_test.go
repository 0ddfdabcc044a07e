package abci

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

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// abciProgram is the application of CometBFT's own end-to-end tests, with some of its settings.
type abciProgram struct {
	PersistEvery, SnapshotEvery uint64
	Faulty, IgnoresSIGTERM      bool
	CrashesOn                   string // a transaction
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
	if p.CrashesOn != "" {
		app = fragileABCI{app, p.CrashesOn}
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
	Check(t, err)
	return []string{Megablock(), "abci", "--", "env", "ABCI_PROGRAM=" + string(text), Self(t)}
}

// The application saves at every second block, as CometBFT allows it to, since CometBFT replays the rest.
// The adapter calls every height durable all the same, so history is pruned, and the adapter's journal
// has the last copy of a block.
func TestAnABCIApplicationThatSavesLateLosesNoReceipt(t *testing.T) {
	n := NewKVNetwork(t, `{"snapshots": true}`, abciProgram{PersistEvery: 2, SnapshotEvery: 2}.command(t))
	OutliveRetention(n)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	ApplyKV(n, "count=1")           // block 2
	height := ApplyKV(n, "count=2") // block 3
	// A node that keeps this history for the application is right too.
	Within(NeverLimit, func() bool {
		return !slices.ContainsFunc(n.Nodes, func(v *Node) bool { return v.Status().GetOldestHeight() <= uint64(height+n.Genesis.Window) })
	})

	StopCleanly(n.Nodes...) // cleanly, as at an upgrade
	Start(n.Nodes...)
	WantKVCount(n, "2", height, n.Nodes...)
}

// At an upgrade every validator gets a command that does not find the state, here for lack of one flag.
// Putting the earlier command back must bring the state back.
func TestAnABCIApplicationThatMissesItsStateDoesNotLoseIt(t *testing.T) {
	right := KVStore(t, "socket")
	wrong := right[:slices.Index(right, "--persist")]
	n := NewKVNetwork(t, `{"committed_reads": true, "deterministic_prepare": true}`, right)
	OutliveRetention(n)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	height := ApplyKV(n, "count=1")
	AwaitPrunedPast(n, height)

	StopCleanly(n.Nodes...)
	ServeKV(wrong, n.Nodes...)
	for _, v := range n.Nodes {
		Check(t, os.Remove(v.Home.LogFile("kv")))
	}
	Start(n.Nodes...)
	for _, v := range n.Nodes {
		Await(t, "the adapter to serve or refuse", func() bool {
			log, _ := os.ReadFile(v.Home.LogFile("kv"))
			return bytes.Contains(log, []byte("serving")) || bytes.Contains(log, []byte("megablock: "))
		})
	}
	StopCleanly(n.Nodes...)
	if _, err := os.Stat(filepath.Join(n.Nodes[0].KVDir(), "state/kvstore.db")); err != nil {
		t.Log("the state is gone:", err)
	}

	ServeKV(right, n.Nodes...)
	Start(n.Nodes...)
	WantKVCount(n, "1", height, n.Nodes...)
}

// CometBFT's gRPC server takes 4 MiB in one call, and a segment may have 32.
func TestALargeSegmentDoesNotEndAnABCIApplicationOverGRPC(t *testing.T) {
	t.Parallel()
	for _, transport := range []string{"socket", "grpc"} { // The first is the control.
		t.Run(transport, func(t *testing.T) {
			n := NewKVNetwork(t, `{"committed_reads": true, "deterministic_prepare": true}`, KVStore(t, transport))
			n.SetBlockInterval(time.Second) // so that one cut takes most of the burst
			Start(n.Nodes...)
			AwaitReady(n.Nodes...)
			var senders sync.WaitGroup
			for i := range 120 { // 12 MB of valid transactions
				senders.Go(func() {
					if receipt := SubmitKV(n, fmt.Sprint("key", i, "=", strings.Repeat("x", 100_000))); receipt != nil && receipt.Outcome.Status != format.Applied {
						t.Errorf("a valid transaction is rejected: %v", receipt.Outcome)
					}
				})
			}
			senders.Wait()
			if SubmitKV(n, "count=1") == nil {
				log, _ := os.ReadFile(n.Nodes[0].Home.LogFile("kv"))
				lines := strings.Split(strings.TrimSpace(string(log)), "\n")
				t.Fatalf("kv settles nothing any more. It has ended %d times on %s, last with: %s",
					bytes.Count(log, []byte("megablock: ")), n.Nodes[0].Name, lines[len(lines)-1])
			}
		})
	}
}

// The application and the settings are those of docs/use/abci.md.
func TestTheDocumentedKVStoreSurvivesAnyTransaction(t *testing.T) {
	settings := regexp.MustCompile(`echo '(.*)' > kv.json`).FindStringSubmatch(ReadFile(t, "../../docs/use/abci.md"))[1]
	n := NewKVNetwork(t, settings, KVStore(t, "socket"))
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	ApplyKV(n, "count=1")
	if SubmitKV(n, "val=x!AAAA!1") == nil {
		log, _ := os.ReadFile(n.Nodes[0].Home.LogFile("kv"))
		t.Fatalf("kv settles nothing any more. It has ended %d times on %s", bytes.Count(log, []byte("megablock: ")), n.Nodes[0].Name)
	}
	ApplyKV(n, "count=2")
}

// The application takes a snapshot every 100 blocks, like examples/cosmos, and has had fewer. Its peers
// have its state, and every block of it in their journals.
func TestAnABCIApplicationComesBackBeforeItsFirstSnapshot(t *testing.T) {
	n := NewKVNetwork(t, `{"snapshots": true}`, abciProgram{PersistEvery: 1, SnapshotEvery: 100}.command(t))
	OutliveRetention(n)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	height := ApplyKV(n, "count=1")
	AwaitPrunedPast(n, height)

	replaced := n.Nodes[3]
	StopCleanly(replaced)
	Check(t, os.RemoveAll(replaced.DataDir()))
	Start(replaced)
	WantKVCount(n, "1", height, replaced)
}

// The handbook's cure for a dispute: stop, mend the application, replay, and start.
func TestMendingAnABCIApplicationEndsADispute(t *testing.T) {
	sound := abciProgram{PersistEvery: 1}.command(t)
	n := NewKVNetwork(t, `{}`, sound)
	faulty := n.Nodes[2:]
	ServeKV(abciProgram{PersistEvery: 1, Faulty: true}.command(t), faulty...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	ctx, cancel := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	defer sender.Wait()
	defer cancel()
	sender.Go(func() { _, _ = n.Client.Submit(ctx, SignedBy(Alice, format.Leg{App: "kv", Call: []byte("count=1")})) })

	for _, v := range faulty {
		Await(t, "the dispute", func() bool { return v.Shows(apiv1.Disagreement_KIND_DISPUTE) })
		Await(t, "the evidence", func() bool {
			files, _ := filepath.Glob(filepath.Join(v.DataDir(), "evidence/kv-*.json"))
			return len(files) > 0
		})
	}
	StopCleanly(faulty...)
	ServeKV(sound, faulty...)
	for _, v := range faulty {
		files, _ := filepath.Glob(filepath.Join(v.DataDir(), "evidence/kv-*.json"))
		replay := RunJSON[struct {
			Recorded string `json:"recorded_root"`
			Replayed string `json:"replayed_root"`
		}](t, "replay", "--home", string(v.Home), files[0])
		if replay.Replayed == replay.Recorded {
			t.Errorf("the mended program's replay on %s shows the faulty one's root", v.Name)
		}
	}
	Start(faulty...)
	stood := n.Highest()
	if SubmitKV(n, "count=2") == nil {
		t.Fatalf("every validator has the sound program, and the chain went from height %d to %d. %s says: %s",
			stood, n.Highest(), n.Nodes[0].Name, n.Nodes[0].Status().GetDetail())
	}
}

// The same cure, for a validator whose result the others have overruled.
func TestMendingAnABCIApplicationEndsADissent(t *testing.T) {
	sound := abciProgram{PersistEvery: 1}.command(t)
	n := NewKVNetwork(t, `{}`, sound)
	v := n.Nodes[3]
	ServeKV(abciProgram{PersistEvery: 1, Faulty: true}.command(t), v)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	ApplyKV(n, "count=1")
	height := ApplyKV(n, "count=2")
	var files []string
	Await(t, "the dissent and its evidence", func() bool {
		files, _ = filepath.Glob(filepath.Join(v.DataDir(), "evidence/kv-*.json"))
		return v.Shows(apiv1.Disagreement_KIND_DISSENT) && len(files) > 0
	})
	StopCleanly(v)
	ServeKV(sound, v)
	WantText(t, Run(t, "replay", "--home", string(v.Home), files[0]), "replayed root")
	Start(v)
	WantKVCount(n, "2", height, v)
	Await(t, "its vote", func() bool { return v.Status().GetVoting() })
}
