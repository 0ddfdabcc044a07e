package command

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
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
	RunsInShort(t)
	TakeSlot(t)
	dev := RunJSON[struct {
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
	TakeSlot(t)
	// The path is too long for a socket, and there is a thirteenth application.
	dir := filepath.Join(t.TempDir(), strings.Repeat("deep", 25))
	log := filepath.Join(t.TempDir(), "dev.log")
	t.Cleanup(func() { InspectLogs(t, dir) })
	dev := Spawn(t, log, nil, "dev", "--dir", dir, "--validators", "2", "--block-interval", BlockInterval.String(),
		"--load=10", "--app", "counter="+Self(t))
	var printed string
	Await(t, "dev to print its commands", func() bool {
		text, _ := os.ReadFile(log)
		printed = string(text)
		return strings.HasSuffix(printed, " status\n") || t.Failed()
	})
	WantText(t, printed, "applied", "@alice", "MEGABLOCK_HOME="+dir)
	in := func(line string) []string { return append(strings.Fields(line), "--home", dir) }

	readme, err := os.ReadFile("../../README.md")
	Check(t, err)
	for text, program := range map[string]string{printed: "  " + Megablock(), string(readme): "megablock"} {
		commands := regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(program)+` (.*)$`).FindAllStringSubmatch(text, -1)
		if len(commands) < 3 {
			t.Fatalf("too few commands to paste in:\n%s", text)
		}
		for _, command := range commands {
			Run(t, in(command[1])...)
		}
	}
	tourTheCommands(t, in)

	urls := regexp.MustCompile(`validator0 +(\S+) +(\S+)`).FindStringSubmatch(printed)
	request := Run(t, in("tx --sign-only --from alice ledger transfer @dave USD 1")...)
	WantText(t, Body(t)(http.Post(urls[1]+"/megablock.api.v1.NodeService/Submit", "application/json", strings.NewReader(request))), "STATUS_APPLIED")
	WantText(t, Body(t)(http.Get(urls[2])), "megablock_supervise_restarts_total")

	pidFiles, _ := filepath.Glob(filepath.Join(dir, "*/run/*.pid"))
	if len(pidFiles) != 2*16 {
		t.Errorf("found %d pid files, want one for each node and application", len(pidFiles))
	}
	var pids []int
	for _, file := range pidFiles {
		pids = append(pids, AwaitPID(t, file))
	}
	dev.Doomed.Store(true)
	Check(t, syscall.Kill(AwaitPID(t, dev.PIDFile), syscall.SIGINT))
	WantText(t, dev.AwaitExit(t), "exit status 0")
	for i, pid := range pids {
		if Alive(pid) {
			t.Errorf("the process of %s was left behind", pidFiles[i])
		}
	}
}

func tourTheCommands(t *testing.T, in func(line string) []string) {
	Run(t, in("keys new dave")...)
	WantText(t, Run(t, in("query ledger account @dave")...), "no such key", "signed by 2 validators")
	const bundle = " ledger withdraw USD 700, lending deposit @dave USD all"
	WantText(t, Run(t, in("tx --dry-run --from alice"+bundle)...), "account @dave = 700 ", "applied")
	sent := RunJSON[receiptJSON](t, in("tx --from alice"+bundle)...)
	WantText(t, Run(t, in(fmt.Sprint("query lending account @dave --min-height ", sent.Height))...), " 700 0 0 0 ")
	WantText(t, Run(t, in(fmt.Sprint("query lending account @dave --height ", sent.Height-1))...), "no such key")
	WantText(t, Run(t, in("query --call ledger balance @dave USD")...), "the word of over a third")
	WantText(t, Run(t, in(fmt.Sprint("block ", sent.Height))...), sent.ID, "@alice", bundle)
	WantText(t, Run(t, in(fmt.Sprint("roots ", sent.Height))...), "loyalty", "(combined)")
	if found := RunJSON[receiptJSON](t, in("receipt "+sent.ID)...); found.Status != "applied" || found.Height != sent.Height {
		t.Errorf("tx printed %+v, and receipt %+v", sent, found)
	}
	counted := RunJSON[receiptJSON](t, in("tx --from bob counter add 2, ledger burn USD 1, counter add 3")...)
	if count := RunJSON[struct{ Value string }](t, in(fmt.Sprint("query counter count --min-height ", counted.Height))...); count.Value != "5" {
		t.Errorf("the count is %q, want 5", count.Value)
	}
	RunFailing(t, "funds", in("tx --from dave ledger transfer @alice USD 1")...)
	RunFailing(t, "choose from ledger", in("tx --from dave leger transfer @alice USD 1")...)
	RunFailing(t, `{"error":`, in("--json tx --from nobody ledger transfer @alice USD 1")...)
}

func TestOperatorsAssembleANetwork(t *testing.T) {
	TakeSlot(t)
	dir := t.TempDir()
	t.Cleanup(func() { InspectLogs(t, dir) })
	specs, err := testnet.LocalNodes(1, 1)
	Check(t, err)
	treasury := filepath.Join(dir, "treasury")
	treasurer := RunJSON[struct{ Address, Checksummed string }](t, "keys", "new", "treasurer", "--home", treasury)

	assemble := []string{"genesis", "--network", "assembled", "--fund", treasurer.Checksummed, "--out", filepath.Join(dir, "out")}
	var homes []config.Home
	for i, spec := range specs {
		home := config.Home(filepath.Join(dir, fmt.Sprint("operator", i)))
		Run(t, "init", "--home", string(home), "--name", filepath.Base(string(home)), "--mesh", spec.Mesh, "--api", spec.API, "--admin", spec.Admin)
		RunFailing(t, "already holds a node", "init", "--home", string(home))
		homes, assemble = append(homes, home), append(assemble, home.Path("validator.json"))
	}
	for _, file := range RunJSON[struct{ Files []string }](t, assemble...).Files {
		content, err := os.ReadFile(file)
		Check(t, err)
		for _, home := range append(homes, config.Home(treasury)) {
			Check(t, os.WriteFile(home.Path(filepath.Base(file)), content, 0o644))
		}
	}

	RunFailing(t, "does not answer", "status", "--home", string(homes[0]))
	RunFailing(t, "does not answer", "roots", "--home", treasury, "--timeout", Patience.String())
	for _, home := range homes {
		Spawn(t, home.Path("node.log"), nil, "start", "--home", string(home))
	}
	WantText(t, Run(t, "status", "--wait", "--home", string(homes[0])), "operator0", "live", "ledger")
	Run(t, "tx", "--home", treasury, "--timeout", Patience.String(), "--from", "treasurer", "ledger burn USD 5")

	stranger := filepath.Join(dir, "stranger")
	Run(t, "init", "--home", stranger)
	RunFailing(t, "do not have the genesis", "roots", "--home", stranger, "--node", specs[0].API, "--timeout", Patience.String())
}

func TestTestnetTakesABasePort(t *testing.T) {
	t.Parallel()
	WantText(t, Run(t, "testnet", "--out", t.TempDir(), "--base-port", "30000", "--json"), "127.0.0.1:30001", "127.0.0.1:30034/metrics")
	RunFailing(t, "check --base-port", "testnet", "--out", t.TempDir(), "--base-port", "65510")
}

func TestTheCommandsExplainThemselves(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter", SinglesOnly: true}}, 1)
	v := n.Nodes[0]
	in := func(line string) []string { return append(strings.Fields(line), "--home", string(v.Home)) }
	t.Run("an application that nobody can run", func(t *testing.T) {
		RunFailing(t, "under [applications.counter]", in("start")...)
	})
	v.ServeCounter(Self(t))
	Start(v)
	AwaitReady(v)
	Run(t, in("keys new dave")...)
	wait := fmt.Sprint(" --timeout ", Patience)

	t.Run("a memo", func(t *testing.T) {
		sent := AddSeven
		sent.Memo = []byte("invoice 42\n")
		receipt, err := n.Client.Submit(Patient(t), sent)
		Check(t, err)
		WantText(t, Run(t, in(fmt.Sprint("block ", receipt.Height, wait))...), `(memo "invoice 42\n")`)
		WantText(t, Run(t, in(fmt.Sprint("block --json ", receipt.Height, wait))...), `"memo":"invoice 42\n"`)
		WantText(t, Body(t)(http.Get(fmt.Sprint("http://", v.API, "/page/transactions/", receipt.ID))), "invoice 42")
	})
	t.Run("a height that is far off", func(t *testing.T) {
		RunFailing(t, "there is no height 999999 yet", in("block 999999"+wait)...)
	})
	t.Run("a bundle that can never settle", func(t *testing.T) {
		_, stderr, _ := Try(t, in("tx --from dave counter 0x01, counter 0x02"+wait)...)
		if !strings.Contains(stderr, "takes no part in bundles") || strings.Contains(stderr, "may yet settle") {
			t.Error(stderr)
		}
	})
}

func TestTestnetRepeatsFromASeed(t *testing.T) {
	t.Parallel()
	layOut := func() string {
		dir := t.TempDir()
		WantText(t, Run(t, "testnet", "--out", dir, "--seed", "s", "--hosts", "a.example,b.example", "--powers", "5,3,1", "--followers", "1"),
			"http://b.example:26657", "http://a.example:26667", "follower0")
		text, err := os.ReadFile(filepath.Join(dir, "validator2/genesis.json"))
		Check(t, err)
		return string(text)
	}
	if first, again := layOut(), layOut(); first != again {
		t.Errorf("one seed gave two networks:\n%s\n%s", first, again)
	}
}
