package abci

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func TestAnABCIApplicationFromTheCommandLine(t *testing.T) {
	v := StartKVNetwork(t).Nodes[0]
	Check(t, keyfile.Save(v.Home.AccountKeyFile("alice"), Alice))
	command := func(line string) []string {
		return append(strings.Fields(line), "--home", string(v.Home), "--timeout", Patience.String())
	}
	receipt := RunJSON[struct{ Height int }](t, command("tx --from alice kv name=satoshi")...)
	WantText(t, Run(t, command(fmt.Sprint("query --unproven kv name --height ", receipt.Height))...), `"satoshi"`)
	RunFailing(t, "kv gives no proofs", command("query kv name")...)
	RunExiting(t, 3, "abci_screened", command("tx --from alice kv nonsense")...)
	RunExiting(t, 3, "abci_screened", command("tx --from alice kv name:crash")...)
	RunFailing(t, "kv takes no part in bundles", command("tx --from alice ledger burn USD 1, kv name=bundled")...)
}

func TestAnABCIApplicationIsNotAskedInTheKitsEncoding(t *testing.T) {
	v := StartKVNetwork(t).Nodes[0]
	service := apiv1connect.NewNodeServiceClient(http.DefaultClient, "http://"+v.API)
	for _, request := range []*apiv1.QueryRequest{
		{Application: "kv", Question: &apiv1.QueryRequest_KeyText{KeyText: "name"}},
		{Application: "kv", Question: &apiv1.QueryRequest_CallText{CallText: "name"}},
	} {
		if answer, err := service.Query(Patient(t), connect.NewRequest(request)); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%v got %v and %v, want a refusal", request, answer, err)
		}
	}
}

// A writer sets one key again and again, and reads it meanwhile.
type writer struct {
	mu      sync.Mutex
	settled []format.Height // of the value i+1
	reads   map[format.Height]string
}

func (w *writer) write(ctx context.Context, c *client.Client) error {
	for value := 1; ; value++ {
		receipt, err := c.Submit(context.WithoutCancel(ctx), SignedBy(Alice, format.Leg{App: "kv", Call: fmt.Append(nil, "count=", value)}))
		if err != nil || receipt.Outcome.Status != format.Applied {
			return errors.Join(err, fmt.Errorf("write %d: %v", value, receipt))
		}
		w.mu.Lock()
		w.settled = append(w.settled, receipt.Height)
		w.mu.Unlock()
		if ctx.Err() != nil {
			return nil
		}
	}
}

// read records the answer of one node, if it gives any.
func (w *writer) read(ctx context.Context, t *testing.T, c *client.Client, least format.Height) bool {
	answer, err := c.Query(ctx, client.Query{Application: "kv", Key: []byte("count"), Unproven: true}, client.ReadOptions{MinHeight: least})
	if err != nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if before, ok := w.reads[answer.Height]; ok && before != string(answer.Value) {
		t.Errorf("height %d reads as %q and as %q", answer.Height, before, answer.Value)
	}
	w.reads[answer.Height] = string(answer.Value)
	return true
}

func (w *writer) count() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.settled)
}

func (w *writer) checkReads(t *testing.T) {
	for height, got := range w.reads {
		want := ""
		for i, settled := range w.settled {
			if settled <= height {
				want = fmt.Sprint(i + 1)
			}
		}
		if got != want {
			t.Errorf("height %d reads as %q, want %q", height, got, want)
		}
	}
	t.Logf("%d writes, and reads at %d heights", len(w.settled), len(w.reads))
}

func TestAnABCIApplicationSurvivesKills(t *testing.T) {
	n, w := StartKVNetwork(t), &writer{reads: map[format.Height]string{}}
	ctx, stop := context.WithCancel(Patient(t))
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	clients.Go(func() {
		if err := w.write(ctx, n.Client); err != nil {
			t.Error(err)
		}
	})
	for _, v := range n.Nodes {
		c := n.Connect(v)
		clients.Go(func() {
			for pace := time.Tick(BlockInterval / 10); ctx.Err() == nil; <-pace {
				w.read(ctx, t, c, 0)
			}
		})
	}
	killEach := func(pidFile func(*Node) string) {
		for _, v := range n.Nodes {
			Check(t, syscall.Kill(AwaitPID(t, pidFile(v)), syscall.SIGKILL))
		}
	}
	// Each fault starts from a network on which every copy runs.
	settle := func() {
		target := w.count() + 3
		Await(t, "more writes", func() bool { return w.count() >= target })
		least := n.Client.Height()
		for _, v := range n.Nodes {
			c := n.Connect(v)
			Await(t, v.Name+" to serve the store", func() bool { return w.read(ctx, t, c, least) })
		}
	}
	for _, fault := range []func(){
		func() { killEach(func(v *Node) string { return filepath.Join(v.KVDir(), "abci.pid") }) },
		func() { killEach(func(v *Node) string { return v.Home.ApplicationPIDFile("kv") }) },
		func() { Kill(n.Nodes...); Start(n.Nodes...) },
		func() { v := n.Nodes[3]; Kill(v); Check(t, os.RemoveAll(v.KVDir())); Start(v) },
	} {
		settle()
		fault()
	}
	settle()
	stop()
	clients.Wait()
	w.checkReads(t)

	// kvstore's app hash counts its transactions, so this shows that each ran once.
	certificate, err := n.Client.Roots(Patient(t), client.ReadOptions{})
	Check(t, err)
	part, _ := n.Genesis.Part("kv")
	appHash := make([]byte, 8)
	binary.PutVarint(appHash, int64(w.count()))
	if root := certificate.Manifest.Apps[part].Root; root != format.Sum(appHash) {
		t.Errorf("the root %s is not that of %d transactions", root, w.count())
	}
	AwaitReady(n.Nodes...)
}

func TestANewNodeRestoresAnABCIApplicationFromItsSnapshot(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"snapshots": true}`)}}, 1, 1, 1, 1)
	n.SetWindow(64) // History keeps at least a window.
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) {
			c.History.Retention = config.Retention{Age: time.Second}
			c.Applications = map[string]config.Application{"kv": {Command: []string{Megablock(), "abci", Self(t)}}}
		})
	}
	old, late := n.Nodes[:3], n.Nodes[3]
	Start(old...)
	AwaitReady(old...)
	c := n.Connect(old...)
	set := func(value int) format.Height {
		receipt, err := c.Submit(Patient(t), SignedBy(Alice, format.Leg{App: "kv", Call: fmt.Append(nil, "count=", value)}))
		Check(t, err)
		return receipt.Height
	}
	var height format.Height
	for value := 1; value <= 5; value++ { // a snapshot, and two blocks after it
		height = set(value)
	}
	for _, v := range old { // A node can still replay to its peers the window before its oldest height.
		Await(t, v.Name+" to prune", func() bool { return v.Status().GetOldestHeight() > uint64(height+n.Genesis.Window) })
	}

	Start(late)
	AwaitReady(late)
	wantCount := func(want string, least format.Height) {
		answer, err := n.Connect(late).Query(Patient(t), client.Query{Application: "kv", Key: []byte("count"), Unproven: true}, client.ReadOptions{MinHeight: least})
		if Check(t, err); string(answer.Value) != want {
			t.Errorf("count is %q, want %s", answer.Value, want)
		}
	}
	wantCount("5", height)
	wantCount("6", set(6))
	log, err := os.ReadFile(late.Home.Path("node.log"))
	Check(t, err)
	WantText(t, string(log), "restored an application")
}

func TestConform(t *testing.T) {
	TakeSlot(t)
	kit := Run(t, "conform", "--name", "ledger", "--call", "transfer @bob USD 5", "--key", "account @bob", "--", Megablock(), "app", "ledger")
	if strings.Contains(kit, "skipped") {
		t.Error(kit)
	}
	WantText(t, kit, "0x"+format.Sum(must.Get(ledger.App.Describe().Encode())).String()) // for the motion that installs it
	Run(t, "conform", "--name", "ledger", "--call", "deposit @bob USD all", "--purse", "5 USD", "--key", "account @bob", "--", Megablock(), "app", "ledger")
	adapter := Run(t, append(strings.Fields("conform --singles-only --name kv --call a=b --key a --"), KVStore(t, "socket")...)...)
	WantText(t, adapter, "passed   crash", "passed   reads", "skipped  undo")

	// The same kvstore, whose state is lost with its process.
	program, _ := BuildKVStore()
	forgetful := exec.CommandContext(Patient(t), Megablock(), "conform", "--singles-only", "--name", "kv", "--call", "a=b", "--",
		Megablock(), "abci", program, "kvstore", "--address", "$ABCI_ADDRESS")
	forgetful.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	output, err := forgetful.CombinedOutput()
	WantText(t, fmt.Sprint(string(output), err), "FAILED   crash", "failed checks: 1", "exit status 1")
}
