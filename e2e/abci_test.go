package e2e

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
	"github.com/cometbft/cometbft/abci/server"
	testapp "github.com/cometbft/cometbft/test/e2e/app"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/keyfile"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// buildKVStore builds CometBFT's own command, which serves its kvstore.
var buildKVStore = sync.OnceValues(func() (string, error) {
	path := filepath.Join(filepath.Dir(megablock), "abci-cli")
	if output, err := exec.Command("go", "build", "-o", path, "github.com/cometbft/cometbft/abci/cmd/abci-cli").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return path, nil
})

func kvstore(t *testing.T, transport string) []string {
	program, err := buildKVStore()
	check(t, err)
	return []string{megablock, "abci", fmt.Sprint("--grpc=", transport == "grpc"), "--",
		program, "kvstore", "--abci", transport, "--address", "$ABCI_ADDRESS", "--persist", "$ABCI_DATA"}
}

func startKVNetwork(t *testing.T) *network {
	kv := genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"committed_reads": true, "deterministic_prepare": true}`)}
	n := newNetworkOf(t, append(apps.Genesis(1), kv), 1, 1, 1, 1)
	for i, v := range n.nodes {
		command := kvstore(t, []string{"socket", "grpc"}[i%2])
		v.configure(func(c *config.Config) { c.Applications = map[string]config.Application{"kv": {Command: command}} })
	}
	start(n.nodes...)
	awaitReady(n.nodes...)
	return n
}

func (v *node) kvDir() string { return v.home.Data(config.Default()).Application("kv") }

func TestAnABCIApplicationFromTheCommandLine(t *testing.T) {
	v := startKVNetwork(t).nodes[0]
	check(t, keyfile.Save(v.home.AccountKeyFile("alice"), alice))
	command := func(line string) []string {
		return append(strings.Fields(line), "--home", string(v.home), "--timeout", patience.String())
	}
	receipt := runJSON[struct{ Height int }](t, command("tx --from alice kv name=satoshi")...)
	wantText(t, run(t, command(fmt.Sprint("query --unproven kv name --height ", receipt.Height))...), `"satoshi"`)
	runFailing(t, "kv gives no proofs", command("query kv name")...)
	runFailing(t, "abci_screened", command("tx --from alice kv nonsense")...)
	runFailing(t, "abci_screened", command("tx --from alice kv name:crash")...)
	runFailing(t, "kv takes no part in bundles", command("tx --from alice ledger burn USD 1, kv name=bundled")...)
}

func TestAnABCIApplicationIsNotAskedInTheKitsEncoding(t *testing.T) {
	v := startKVNetwork(t).nodes[0]
	service := apiv1connect.NewNodeServiceClient(http.DefaultClient, "http://"+v.API)
	for _, request := range []*apiv1.QueryRequest{
		{Application: "kv", Question: &apiv1.QueryRequest_KeyText{KeyText: "name"}},
		{Application: "kv", Question: &apiv1.QueryRequest_CallText{CallText: "name"}},
	} {
		if answer, err := service.Query(patient(t), connect.NewRequest(request)); connect.CodeOf(err) != connect.CodeInvalidArgument {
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
		receipt, err := c.Submit(context.WithoutCancel(ctx), signedBy(alice, format.Leg{App: "kv", Call: fmt.Append(nil, "count=", value)}))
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
	n, w := startKVNetwork(t), &writer{reads: map[format.Height]string{}}
	ctx, stop := context.WithCancel(patient(t))
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	clients.Go(func() {
		if err := w.write(ctx, n.client); err != nil {
			t.Error(err)
		}
	})
	for _, v := range n.nodes {
		c := n.connect(v)
		clients.Go(func() {
			for pace := time.Tick(blockInterval / 10); ctx.Err() == nil; <-pace {
				w.read(ctx, t, c, 0)
			}
		})
	}
	killEach := func(pidFile func(*node) string) {
		for _, v := range n.nodes {
			check(t, syscall.Kill(awaitPID(t, pidFile(v)), syscall.SIGKILL))
		}
	}
	// Each fault starts from a network on which every copy runs.
	settle := func() {
		target := w.count() + 3
		await(t, "more writes", func() bool { return w.count() >= target })
		least := n.client.Height()
		for _, v := range n.nodes {
			c := n.connect(v)
			await(t, v.name+" to serve the store", func() bool { return w.read(ctx, t, c, least) })
		}
	}
	for _, fault := range []func(){
		func() { killEach(func(v *node) string { return filepath.Join(v.kvDir(), "abci.pid") }) },
		func() { killEach(func(v *node) string { return v.home.ApplicationPIDFile("kv") }) },
		func() { kill(n.nodes...); start(n.nodes...) },
		func() { v := n.nodes[3]; kill(v); check(t, os.RemoveAll(v.kvDir())); start(v) },
	} {
		settle()
		fault()
	}
	settle()
	stop()
	clients.Wait()
	w.checkReads(t)

	// kvstore's app hash counts its transactions, so this shows that each ran once.
	certificate, err := n.client.Roots(patient(t), client.ReadOptions{})
	check(t, err)
	part, _ := n.genesis.Part("kv")
	appHash := make([]byte, 8)
	binary.PutVarint(appHash, int64(w.count()))
	if root := certificate.Manifest.Apps[part].Root; root != format.Sum(appHash) {
		t.Errorf("the root %s is not that of %d transactions", root, w.count())
	}
	awaitReady(n.nodes...)
}

// serveSnapshottingApp serves the application of CometBFT's own end-to-end tests.
func serveSnapshottingApp(address, dir string) error {
	app, err := testapp.NewApplication(&testapp.Config{Dir: dir, PersistInterval: 1, SnapshotInterval: 4})
	if err != nil {
		return err
	}
	if err := server.NewSocketServer(address, app).Start(); err != nil {
		return err
	}
	select {}
}

func TestANewNodeRestoresAnABCIApplicationFromItsSnapshot(t *testing.T) {
	n := newNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"snapshots": true}`)}}, 1, 1, 1, 1)
	n.setWindow(64) // History keeps at least a window.
	for _, v := range n.nodes {
		v.configure(func(c *config.Config) {
			c.History.Retention = config.Retention{Age: time.Second}
			c.Applications = map[string]config.Application{"kv": {Command: []string{megablock, "abci", self(t)}}}
		})
	}
	old, late := n.nodes[:3], n.nodes[3]
	start(old...)
	awaitReady(old...)
	c := n.connect(old...)
	set := func(value int) format.Height {
		receipt, err := c.Submit(patient(t), signedBy(alice, format.Leg{App: "kv", Call: fmt.Append(nil, "count=", value)}))
		check(t, err)
		return receipt.Height
	}
	var height format.Height
	for value := 1; value <= 5; value++ { // a snapshot, and two blocks after it
		height = set(value)
	}
	for _, v := range old { // A node can still replay to its peers the window before its oldest height.
		await(t, v.name+" to prune", func() bool { return v.status().GetOldestHeight() > uint64(height+n.genesis.Window) })
	}

	start(late)
	awaitReady(late)
	wantCount := func(want string, least format.Height) {
		answer, err := n.connect(late).Query(patient(t), client.Query{Application: "kv", Key: []byte("count"), Unproven: true}, client.ReadOptions{MinHeight: least})
		if check(t, err); string(answer.Value) != want {
			t.Errorf("count is %q, want %s", answer.Value, want)
		}
	}
	wantCount("5", height)
	wantCount("6", set(6))
	log, err := os.ReadFile(late.home.Path("node.log"))
	check(t, err)
	wantText(t, string(log), "restored an application")
}

func TestConform(t *testing.T) {
	takeSlot(t)
	kit := run(t, "conform", "--name", "ledger", "--call", "transfer @bob USD 5", "--key", "account @bob", "--", megablock, "app", "ledger")
	if strings.Contains(kit, "skipped") {
		t.Error(kit)
	}
	run(t, "conform", "--name", "ledger", "--call", "deposit @bob USD all", "--purse", "5 USD", "--key", "account @bob", "--", megablock, "app", "ledger")
	adapter := run(t, append(strings.Fields("conform --singles-only --name kv --call a=b --key a --"), kvstore(t, "socket")...)...)
	wantText(t, adapter, "passed   crash", "passed   reads", "skipped  undo")

	// The same kvstore, whose state is lost with its process.
	program, _ := buildKVStore()
	forgetful := exec.CommandContext(patient(t), megablock, "conform", "--singles-only", "--name", "kv", "--call", "a=b", "--",
		megablock, "abci", program, "kvstore", "--address", "$ABCI_ADDRESS")
	forgetful.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	output, err := forgetful.CombinedOutput()
	wantText(t, fmt.Sprint(string(output), err), "FAILED   crash", "failed checks: 1", "exit status 1")
}
