package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

type receiptJSON struct {
	ID, Status string
	Height     int
	Legs       []string
	Verified   struct{ Power int }
}

func TestDevOnce(t *testing.T) {
	takeSlot(t)
	dev := runJSON[struct {
		Home    string
		Nodes   []struct{}
		Receipt receiptJSON
	}](t, "dev", "--once")
	if r := dev.Receipt; len(dev.Nodes) != 4 || r.Status != "applied" || len(r.Legs) != 3 || r.Verified.Power < 3 {
		t.Errorf("dev --once printed %+v", dev)
	}
	if _, err := os.Stat(dev.Home); err == nil {
		t.Errorf("%s was left behind", dev.Home)
	}
}

func TestDevAsANewUser(t *testing.T) {
	takeSlot(t)
	// The path is too long for a socket, and there is a thirteenth application.
	dir := filepath.Join(t.TempDir(), strings.Repeat("deep", 25))
	log := filepath.Join(t.TempDir(), "dev.log")
	t.Cleanup(func() { inspectLogs(t, dir) })
	dev := spawn(t, log, nil, "dev", "--dir", dir, "--validators", "2", "--block-interval", blockInterval.String(),
		"--load=10", "--app", "counter="+self(t))
	var printed string
	await(t, "dev to print its commands", func() bool {
		text, _ := os.ReadFile(log)
		printed = string(text)
		return strings.HasSuffix(printed, " status\n") || t.Failed()
	})
	wantText(t, printed, "applied", "@alice", "MEGABLOCK_HOME="+dir)
	in := func(line string) []string { return append(strings.Fields(line), "--home", dir) }

	readme, err := os.ReadFile("../README.md")
	check(t, err)
	for text, program := range map[string]string{printed: "  " + megablock, string(readme): "megablock"} {
		commands := regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(program)+` (.*)$`).FindAllStringSubmatch(text, -1)
		if len(commands) < 3 {
			t.Fatalf("too few commands to paste in:\n%s", text)
		}
		for _, command := range commands {
			run(t, in(command[1])...)
		}
	}
	tourTheCommands(t, in)

	urls := regexp.MustCompile(`validator0 +(\S+) +(\S+)`).FindStringSubmatch(printed)
	request := run(t, in("tx --sign-only --from alice ledger transfer @dave USD 1")...)
	wantText(t, body(t)(http.Post(urls[1]+"/megablock.api.v1.NodeService/Submit", "application/json", strings.NewReader(request))), "STATUS_APPLIED")
	wantText(t, body(t)(http.Get(urls[2])), "megablock_supervise_restarts_total")

	pidFiles, _ := filepath.Glob(filepath.Join(dir, "*/run/*.pid"))
	if len(pidFiles) != 2*14 {
		t.Errorf("found %d pid files, want one for each node and application", len(pidFiles))
	}
	var pids []int
	for _, file := range pidFiles {
		pids = append(pids, awaitPID(t, file))
	}
	dev.doomed.Store(true)
	check(t, syscall.Kill(awaitPID(t, dev.pidFile), syscall.SIGINT))
	wantText(t, dev.awaitExit(t), "exit status 0")
	for i, pid := range pids {
		if alive(pid) {
			t.Errorf("the process of %s was left behind", pidFiles[i])
		}
	}
}

func tourTheCommands(t *testing.T, in func(line string) []string) {
	run(t, in("keys new dave")...)
	wantText(t, run(t, in("query ledger account @dave")...), "no such key", "signed by 2 validators")
	const bundle = " ledger withdraw USD 700, lending deposit @dave USD all"
	wantText(t, run(t, in("tx --dry-run --from alice"+bundle)...), "account @dave = 700 ", "applied")
	sent := runJSON[receiptJSON](t, in("tx --from alice"+bundle)...)
	wantText(t, run(t, in(fmt.Sprint("query lending account @dave --min-height ", sent.Height))...), " 700 0 0 0 ")
	wantText(t, run(t, in(fmt.Sprint("query lending account @dave --height ", sent.Height-1))...), "no such key")
	wantText(t, run(t, in("query --call ledger balance @dave USD")...), "one node's word")
	wantText(t, run(t, in(fmt.Sprint("block ", sent.Height))...), sent.ID, "@alice", bundle)
	wantText(t, run(t, in(fmt.Sprint("roots ", sent.Height))...), "loyalty", "(combined)")
	if found := runJSON[receiptJSON](t, in("receipt "+sent.ID)...); found.Status != "applied" || found.Height != sent.Height {
		t.Errorf("tx printed %+v, and receipt %+v", sent, found)
	}
	counted := runJSON[receiptJSON](t, in("tx --from bob counter add 2, ledger burn USD 1, counter add 3")...)
	if count := runJSON[struct{ Value string }](t, in(fmt.Sprint("query counter count --min-height ", counted.Height))...); count.Value != "5" {
		t.Errorf("the count is %q, want 5", count.Value)
	}
	runFailing(t, "funds", in("tx --from dave ledger transfer @alice USD 1")...)
	runFailing(t, "choose from ledger", in("tx --from dave leger transfer @alice USD 1")...)
	runFailing(t, `{"error":`, in("--json tx --from nobody ledger transfer @alice USD 1")...)
}

func body(t *testing.T) func(*http.Response, error) string {
	return func(reply *http.Response, err error) string {
		t.Helper()
		check(t, err)
		defer reply.Body.Close()
		text, err := io.ReadAll(reply.Body)
		check(t, err)
		return string(text)
	}
}

func TestOperatorsAssembleANetwork(t *testing.T) {
	takeSlot(t)
	dir := t.TempDir()
	t.Cleanup(func() { inspectLogs(t, dir) })
	specs, err := testnet.LocalNodes(1, 1)
	check(t, err)
	treasury := filepath.Join(dir, "treasury")
	treasurer := runJSON[struct{ Address string }](t, "keys", "new", "treasurer", "--home", treasury)

	assemble := []string{"genesis", "--network", "assembled", "--fund", treasurer.Address, "--out", filepath.Join(dir, "out")}
	var homes []config.Home
	for i, spec := range specs {
		home := config.Home(filepath.Join(dir, fmt.Sprint("operator", i)))
		run(t, "init", "--home", string(home), "--name", filepath.Base(string(home)), "--mesh", spec.Mesh, "--api", spec.API, "--admin", spec.Admin)
		runFailing(t, "already holds a node", "init", "--home", string(home))
		homes, assemble = append(homes, home), append(assemble, home.Path("validator.json"))
	}
	for _, file := range runJSON[struct{ Files []string }](t, assemble...).Files {
		content, err := os.ReadFile(file)
		check(t, err)
		for _, home := range append(homes, config.Home(treasury)) {
			check(t, os.WriteFile(home.Path(filepath.Base(file)), content, 0o644))
		}
	}

	runFailing(t, "does not answer", "status", "--home", string(homes[0]))
	runFailing(t, "does not answer", "roots", "--home", treasury, "--timeout", patience.String())
	for _, home := range homes {
		spawn(t, home.Path("node.log"), nil, "start", "--home", string(home))
	}
	wantText(t, run(t, "status", "--wait", "--home", string(homes[0])), "operator0", "live", "ledger")
	run(t, "tx", "--home", treasury, "--timeout", patience.String(), "--from", "treasurer", "ledger burn USD 5")

	stranger := filepath.Join(dir, "stranger")
	run(t, "init", "--home", stranger)
	runFailing(t, "do not have the genesis", "roots", "--home", stranger, "--node", specs[0].API, "--timeout", patience.String())
}

func TestTestnetTakesABasePort(t *testing.T) {
	t.Parallel()
	wantText(t, run(t, "testnet", "--out", t.TempDir(), "--base-port", "30000", "--json"), "127.0.0.1:30001", "127.0.0.1:30034/metrics")
	runFailing(t, "check --base-port", "testnet", "--out", t.TempDir(), "--base-port", "65510")
}

func TestTheCommandsExplainThemselves(t *testing.T) {
	n := newNetworkOf(t, []genesis.Application{{Name: "counter", SinglesOnly: true}}, 1)
	v := n.nodes[0]
	in := func(line string) []string { return append(strings.Fields(line), "--home", string(v.home)) }
	t.Run("an application that nobody can run", func(t *testing.T) {
		runFailing(t, "under [applications.counter]", in("start")...)
	})
	v.serveCounter(self(t))
	start(v)
	awaitReady(v)
	run(t, in("keys new dave")...)
	wait := fmt.Sprint(" --timeout ", patience)

	t.Run("a memo", func(t *testing.T) {
		sent := addSeven
		sent.Memo = []byte("invoice 42\n")
		receipt, err := n.client.Submit(patient(t), sent)
		check(t, err)
		wantText(t, run(t, in(fmt.Sprint("block ", receipt.Height, wait))...), `(memo "invoice 42\n")`)
		wantText(t, run(t, in(fmt.Sprint("block --json ", receipt.Height, wait))...), `"memo":"invoice 42\n"`)
		wantText(t, body(t)(http.Get(fmt.Sprint("http://", v.API, "/page/transactions/", receipt.ID))), "invoice 42")
	})
	t.Run("a height that is far off", func(t *testing.T) {
		runFailing(t, "there is no height 999999 yet", in("block 999999"+wait)...)
	})
	t.Run("a bundle that can never settle", func(t *testing.T) {
		_, stderr, _ := try(t, in("tx --from dave counter 0x01, counter 0x02"+wait)...)
		if !strings.Contains(stderr, "takes no part in bundles") || strings.Contains(stderr, "may yet settle") {
			t.Error(stderr)
		}
	})
}

func TestTestnetRepeatsFromASeed(t *testing.T) {
	t.Parallel()
	layOut := func() string {
		dir := t.TempDir()
		wantText(t, run(t, "testnet", "--out", dir, "--seed", "s", "--hosts", "a.example,b.example", "--powers", "5,3,1", "--followers", "1"),
			"http://b.example:26657", "http://a.example:26667", "follower0")
		text, err := os.ReadFile(filepath.Join(dir, "validator2/genesis.json"))
		check(t, err)
		return string(text)
	}
	if first, again := layOut(), layOut(); first != again {
		t.Errorf("one seed gave two networks:\n%s\n%s", first, again)
	}
}
