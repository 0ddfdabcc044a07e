package e2e

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// readPayee asks a node for the payee's account, at a height or for 0 at the newest.
func (v *node) readPayee(application string, height format.Height) (answered format.Height, err error) {
	key := &apiv1.QueryRequest_Key{Key: accountKey(payee)}
	reply, err := ask(v.raw.Query, &apiv1.QueryRequest{Application: application, Question: key, Height: uint64(height)})
	return format.Height(reply.GetHeight()), err
}

func (v *node) fateOf(id format.ID) (*apiv1.GetReceiptsResponse, error) {
	return ask(v.raw.GetReceipts, &apiv1.GetReceiptsRequest{Ids: []string{id.String()}})
}

func (v *node) readiness(parameters string) (ready bool, text string) {
	response, err := http.Get("http://" + v.API + "/readyz" + parameters)
	check(v.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	check(v.t, err)
	return response.StatusCode == http.StatusOK, string(content)
}

func sendsElsewhere(err error) bool {
	failure, ok := errors.AsType[*connect.Error](err)
	if !ok || len(failure.Details()) == 0 {
		return false
	}
	detail, _ := failure.Details()[0].Value()
	refusal, _ := detail.(*apiv1.Error)
	return refusal.GetCode() == apiv1.ErrorCode_ERROR_CODE_CATCHING_UP
}

// neverBelow reads from a node without rest until it is ready, and fails if it
// answers, or is ready, with its ledger below a height.
func (v *node) neverBelow(height format.Height) {
	v.t.Helper()
	for ctx := patient(v.t); ; time.Sleep(time.Millisecond) {
		check(v.t, ctx.Err())
		status := v.status()
		answered, err := v.readPayee("ledger", 0)
		if err == nil && answered < height {
			v.t.Fatalf("%s answers at height %d, below %d", v.name, answered, height)
		}
		if status.GetReady() && status.Applications[0].Height < uint64(height) {
			v.t.Fatalf("%s is ready with its ledger below height %d: %v", v.name, height, status)
		}
		if status.GetReady() && err == nil {
			return
		}
	}
}

func TestAnOldDiskDoesNotPassForCurrent(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1, 0)
	others, restored := n.nodes[:3], n.nodes[3:]
	b := &books{network: n}
	early := b.pay(n.client)
	backups := t.TempDir()
	for _, v := range restored {
		await(t, "its ledger", func() bool { _, err := v.readPayee("ledger", early); return err == nil })
		v.process.stop()
		check(t, os.CopyFS(filepath.Join(backups, v.name), os.DirFS(v.dataDir())))
		start(v)
	}
	n.nodes[0].awaitHeight(early + 5)
	late := b.pay(n.client)
	earlyID, lateID := b.entries[0].ID, b.entries[len(b.entries)-1].ID

	for _, v := range others {
		v.awaitHeight(late)
	}
	signal(syscall.SIGSTOP, others...)
	defer signal(syscall.SIGCONT, others...)
	for _, v := range restored {
		v.process.stop()
		check(t, os.RemoveAll(v.dataDir()))
		check(t, os.CopyFS(v.dataDir(), os.DirFS(filepath.Join(backups, v.name))))
		start(v)
	}
	for _, v := range restored {
		await(t, "a read at a named height", func() bool { _, err := v.readPayee("ledger", early); return err == nil })
		if reply, err := v.fateOf(earlyID); err != nil || reply.Fates[0].Receipt == nil {
			t.Errorf("%s has a receipt, and says %v, %v", v.name, reply, err)
		}
		if height, err := v.readPayee("ledger", 0); !sendsElsewhere(err) {
			t.Errorf("%s answers at height %d of %d: %v", v.name, height, late, err)
		}
		if reply, err := v.fateOf(lateID); !sendsElsewhere(err) {
			t.Errorf("%s says of a settled transaction: %v, %v", v.name, reply, err)
		}
		if ready, text := v.readiness(""); ready {
			t.Errorf("%s is %s", v.name, text)
		}
	}
	signal(syscall.SIGCONT, others...)
	for _, v := range restored {
		v.neverBelow(late)
	}
}

func TestANodeThatWakesFromAPauseDoesNotPassForCurrent(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	v := n.nodes[3]
	signal(syscall.SIGSTOP, v)
	defer signal(syscall.SIGCONT, v)
	const long = format.Height(8 * time.Second / blockInterval) // more than a node's patience
	height := format.Height(n.nodes[0].status().GetHeight()) + long
	for _, other := range n.nodes[:3] {
		other.awaitHeight(height + 1)
	}
	signal(syscall.SIGCONT, v)
	v.neverBelow(height)
}

func TestAnApplicationThatReplaysDoesNotGoBackInTime(t *testing.T) {
	n := startNetwork(t, 1)
	v, b := n.nodes[0], &books{network: n}
	stop := b.keepPaying()
	v.awaitHeight(40)
	stop()
	var height format.Height
	await(t, "an answer", func() bool { height, _ = v.readPayee("ledger", 0); return height > 0 })

	ledger := awaitPID(t, v.home.ApplicationPIDFile("ledger"))
	check(t, syscall.Kill(ledger, syscall.SIGSTOP))
	check(t, os.RemoveAll(config.Data(v.dataDir()).Application("ledger")))
	check(t, syscall.Kill(ledger, syscall.SIGKILL))
	await(t, "the ledger to die", func() bool { return !alive(ledger) })
	for ctx := patient(t); ; {
		check(t, ctx.Err())
		answered, err := v.readPayee("ledger", 0)
		if err == nil && answered < height {
			t.Fatalf("the ledger answered at height %d, and then at %d", height, answered)
		}
		if err == nil {
			break
		}
	}
	awaitReady(v)
}

func TestAHungApplicationIsShownAndHoldsUpOnlyItsOwnReads(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.nodes[0]
	exchange := awaitPID(t, v.home.ApplicationPIDFile("exchange"))
	check(t, syscall.Kill(exchange, syscall.SIGSTOP))
	defer syscall.Kill(exchange, syscall.SIGCONT)
	await(t, "a ready node with a slow exchange", func() bool {
		status := v.status()
		return status.GetReady() && status.Applications[1].State == apiv1.ApplicationStatus_STATE_SLOW
	})
	if _, err := v.readPayee("exchange", 0); err == nil || sendsElsewhere(err) {
		t.Errorf("got %v, want a refusal that blames the application alone", err)
	}
	await(t, "the ledger to answer", func() bool { _, err := v.readPayee("ledger", 0); return err == nil })
}

// clientHome returns a home that holds only the genesis.
func (n *network) clientHome() string {
	home := config.Home(n.t.TempDir())
	check(n.t, n.genesis.Save(home.GenesisFile()))
	check(n.t, os.Link(n.nodes[0].home.Path("accounts.bin"), home.Path("accounts.bin")))
	return string(home)
}

// awaitFailingStatus waits until the status command fails for a reason, and returns its output.
func awaitFailingStatus(t *testing.T, home, why string) (output string) {
	t.Helper()
	await(t, "status to fail with: "+why, func() bool {
		stdout, stderr, err := try(t, "status", "--home", home)
		output = stdout
		return err != nil && strings.Contains(stderr, why)
	})
	return output
}

func TestAnApplicationThatIsDeadEverywhereIsShown(t *testing.T) {
	n := startNetwork(t, 1, 1)
	run(t, "status", "--wait", "--home", n.clientHome())
	for _, v := range n.nodes {
		v.process.stop()
		v.configure(func(c *config.Config) {
			c.Applications = map[string]config.Application{"exchange": {Command: []string{"false"}}}
		})
		start(v)
	}
	for _, v := range n.nodes {
		await(t, "only the exchange to be missed", func() bool { return v.status().GetDetail() == "exchange is down" })
	}
	wantText(t, awaitFailingStatus(t, n.clientHome(), "exchange is down"), "exchange down")
	if ready, text := n.nodes[0].readiness(""); ready {
		t.Error(text)
	}
	await(t, "readiness for the ledger", func() bool { ready, _ := n.nodes[0].readiness("?applications=ledger"); return ready })
	_, err := n.client.Submit(patient(t), tip())
	check(t, err)
}

func TestAnApplicationThatNobodyCanRestoreIsNeverReady(t *testing.T) {
	n := newNetwork(t, 1, 1)
	n.setWindow(20)
	for _, v := range n.nodes {
		v.configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
		start(v)
	}
	for _, v := range n.nodes {
		await(t, "history to be pruned", func() bool {
			status := v.status()
			return status.GetOldestHeight() > 10
		})
	}
	kill(n.nodes...)
	for _, v := range n.nodes {
		check(t, os.RemoveAll(config.Data(v.dataDir()).Application("exchange")))
	}
	start(n.nodes...)
	for _, v := range n.nodes {
		v.awaitDetail("restoring exchange")
		v.awaitHeight(n.highest() + 5)
		if ready, text := v.readiness(""); ready {
			t.Error(text)
		}
		await(t, "readiness for the ledger", func() bool { ready, _ := v.readiness("?applications=ledger"); return ready })
	}
	wantText(t, awaitFailingStatus(t, n.clientHome(), "exchange"), "exchange down")
}

// Two of four wait for a remote signer that never comes, so every link is up and nothing commits.
func TestAStalledChainNeverLooksHealthy(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1, 0)
	voting, mute, follower := n.nodes[:2], n.nodes[2:4], n.nodes[4]
	b := &books{network: n}
	height := b.pay(n.client)
	for _, v := range mute {
		v.process.stop()
		v.configure(func(c *config.Config) { c.Signer.Listen = "unix://run/signer.sock" })
		start(v)
	}
	for _, v := range n.nodes {
		await(t, v.name+" to see the stall", func() bool { return v.status().GetPhase() == apiv1.Phase_PHASE_STALLED })
		if ready, text := v.readiness(""); ready || !strings.Contains(text, "nothing has committed") {
			t.Errorf("%s: %s", v.name, text)
		}
	}
	witness := voting[0]
	wantText(t, awaitFailingStatus(t, n.clientHome(), "the chain has stalled"), "stalled", "ALARM", "locked on", "in round")
	wantText(t, awaitFailingStatus(t, string(witness.home), "the chain has stalled"), "stalled", "ALARM", "locked on", "in round")
	await(t, "the metric", func() bool {
		return strings.Contains(body(t)(http.Get("http://"+witness.Admin+"/metrics")), `megablock_api_stalled{votes="validator0`)
	})
	await(t, "the log", func() bool {
		return strings.Contains(readFile(t, witness.home.Path("node.log")), "ALARM: this node sees nothing commit")
	})

	t.Log("its state is still the newest, and what it admits waits for the quorum")
	for _, v := range []*node{witness, follower} {
		await(t, "a read", func() bool { answered, _ := v.readPayee("ledger", 0); return answered >= height })
	}
	tx, err := n.client.Sign(tip())
	check(t, err)
	await(t, "an admission", func() bool {
		_, err := ask(witness.raw.Submit, &apiv1.SubmitRequest{Transaction: tx.Bytes})
		return err == nil
	})
	for _, v := range mute {
		v.process.stop()
		v.configure(func(c *config.Config) { c.Signer.Listen = "" })
		start(v)
	}
	await(t, "the receipt", func() bool {
		reply, _ := witness.fateOf(tx.ID)
		return len(reply.GetFates()) > 0 && reply.Fates[0].Receipt != nil
	})
	awaitReady(n.nodes...)
}
