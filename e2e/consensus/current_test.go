package consensus

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func sendsElsewhere(err error) bool {
	failure, ok := errors.AsType[*connect.Error](err)
	if !ok || len(failure.Details()) == 0 {
		return false
	}
	detail, _ := failure.Details()[0].Value()
	refusal, _ := detail.(*apiv1.Error)
	return refusal.GetCode() == apiv1.ErrorCode_ERROR_CODE_CATCHING_UP
}

func TestAnOldDiskDoesNotPassForCurrent(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1, 0)
	others, restored := n.Nodes[:3], n.Nodes[3:]
	b := &Books{Network: n}
	early := b.Pay(n.Client)
	backups := t.TempDir()
	for _, v := range restored {
		Await(t, "its ledger", func() bool { _, err := v.ReadPayee("ledger", early); return err == nil })
		v.Process.Stop()
		Check(t, os.CopyFS(filepath.Join(backups, v.Name), os.DirFS(v.DataDir())))
		Start(v)
	}
	n.Nodes[0].AwaitHeight(early + 5)
	late := b.Pay(n.Client)
	earlyID, lateID := b.Entries[0].ID, b.Entries[len(b.Entries)-1].ID

	for _, v := range others {
		v.AwaitHeight(late)
	}
	Signal(syscall.SIGSTOP, others...)
	defer Signal(syscall.SIGCONT, others...)
	for _, v := range restored {
		v.Process.Stop()
		Check(t, os.RemoveAll(v.DataDir()))
		Check(t, os.CopyFS(v.DataDir(), os.DirFS(filepath.Join(backups, v.Name))))
		Start(v)
	}
	for _, v := range restored {
		Await(t, "a read at a named height", func() bool { _, err := v.ReadPayee("ledger", early); return err == nil })
		if reply, err := v.FateOf(earlyID); err != nil || reply.Fates[0].Receipt == nil {
			t.Errorf("%s has a receipt, and says %v, %v", v.Name, reply, err)
		}
		if height, err := v.ReadPayee("ledger", 0); !sendsElsewhere(err) {
			t.Errorf("%s answers at height %d of %d: %v", v.Name, height, late, err)
		}
		if reply, err := v.FateOf(lateID); !sendsElsewhere(err) {
			t.Errorf("%s says of a settled transaction: %v, %v", v.Name, reply, err)
		}
		if ready, text := v.Readiness(""); ready {
			t.Errorf("%s is %s", v.Name, text)
		}
	}
	Signal(syscall.SIGCONT, others...)
	for _, v := range restored {
		v.NeverBelow(late)
	}
}

func TestANodeThatWakesFromAPauseDoesNotPassForCurrent(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	v := n.Nodes[3]
	Signal(syscall.SIGSTOP, v)
	defer Signal(syscall.SIGCONT, v)
	const long = format.Height(8 * time.Second / BlockInterval) // more than a node's patience
	height := format.Height(n.Nodes[0].Status().GetHeight()) + long
	for _, other := range n.Nodes[:3] {
		other.AwaitHeight(height + 1)
	}
	Signal(syscall.SIGCONT, v)
	v.NeverBelow(height)
}

func TestAnApplicationThatReplaysDoesNotGoBackInTime(t *testing.T) {
	n := StartNetwork(t, 1)
	v, b := n.Nodes[0], &Books{Network: n}
	stop := b.KeepPaying()
	v.AwaitHeight(40)
	stop()
	var height format.Height
	Await(t, "an answer", func() bool { height, _ = v.ReadPayee("ledger", 0); return height > 0 })

	ledger := AwaitPID(t, v.Home.ApplicationPIDFile("ledger"))
	Check(t, syscall.Kill(ledger, syscall.SIGSTOP))
	Check(t, os.RemoveAll(config.Data(v.DataDir()).Application("ledger")))
	Check(t, syscall.Kill(ledger, syscall.SIGKILL))
	Await(t, "the ledger to die", func() bool { return !Alive(ledger) })
	for ctx := Patient(t); ; {
		Check(t, ctx.Err())
		answered, err := v.ReadPayee("ledger", 0)
		if err == nil && answered < height {
			t.Fatalf("the ledger answered at height %d, and then at %d", height, answered)
		}
		if err == nil {
			break
		}
	}
	AwaitReady(v)
}

func TestAHungApplicationIsShownAndHoldsUpOnlyItsOwnReads(t *testing.T) {
	n := StartNetwork(t, 1)
	v := n.Nodes[0]
	exchange := AwaitPID(t, v.Home.ApplicationPIDFile("exchange"))
	Check(t, syscall.Kill(exchange, syscall.SIGSTOP))
	defer syscall.Kill(exchange, syscall.SIGCONT)
	Await(t, "a ready node with a slow exchange", func() bool {
		status := v.Status()
		return status.GetReady() && status.Applications[1].State == apiv1.ApplicationStatus_STATE_SLOW
	})
	if _, err := v.ReadPayee("exchange", 0); err == nil || sendsElsewhere(err) {
		t.Errorf("got %v, want a refusal that blames the application alone", err)
	}
	Await(t, "the ledger to answer", func() bool { _, err := v.ReadPayee("ledger", 0); return err == nil })
}

func TestAnApplicationThatIsDeadEverywhereIsShown(t *testing.T) {
	n := StartNetwork(t, 1, 1)
	Run(t, "status", "--wait", "--home", n.ClientHome())
	for _, v := range n.Nodes {
		v.Process.Stop()
		v.Configure(func(c *config.Config) {
			c.Applications = map[string]config.Application{"exchange": {Command: []string{"false"}}}
		})
		Start(v)
	}
	for _, v := range n.Nodes {
		Await(t, "only the exchange to be missed", func() bool { return v.Status().GetDetail() == "exchange is down" })
	}
	WantText(t, AwaitFailingStatus(t, n.ClientHome(), "exchange is down"), "exchange down")
	if ready, text := n.Nodes[0].Readiness(""); ready {
		t.Error(text)
	}
	Await(t, "readiness for the ledger", func() bool { ready, _ := n.Nodes[0].Readiness("?applications=ledger"); return ready })
	_, err := n.Client.Submit(Patient(t), Tip())
	Check(t, err)
}

func TestAnApplicationThatNobodyCanRestoreIsNeverReady(t *testing.T) {
	n := NewNetwork(t, 1, 1)
	n.SetWindow(20)
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
		Start(v)
	}
	for _, v := range n.Nodes {
		Await(t, "history to be pruned", func() bool {
			status := v.Status()
			return status.GetOldestHeight() > 10
		})
	}
	Kill(n.Nodes...)
	for _, v := range n.Nodes {
		Check(t, os.RemoveAll(config.Data(v.DataDir()).Application("exchange")))
	}
	Start(n.Nodes...)
	for _, v := range n.Nodes {
		v.AwaitDetail("restoring exchange")
		v.AwaitHeight(n.Highest() + 5)
		if ready, text := v.Readiness(""); ready {
			t.Error(text)
		}
		Await(t, "readiness for the ledger", func() bool { ready, _ := v.Readiness("?applications=ledger"); return ready })
	}
	WantText(t, AwaitFailingStatus(t, n.ClientHome(), "exchange"), "exchange down")
}

// Two of four wait for a remote signer that never comes, so every link is up and nothing commits.
func TestAStalledChainNeverLooksHealthy(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1, 0)
	voting, mute, follower := n.Nodes[:2], n.Nodes[2:4], n.Nodes[4]
	b := &Books{Network: n}
	height := b.Pay(n.Client)
	for _, v := range mute {
		v.Process.Stop()
		v.Configure(func(c *config.Config) { c.Signer.Listen = "unix://run/signer.sock" })
		Start(v)
	}
	for _, v := range n.Nodes {
		Await(t, v.Name+" to see the stall", func() bool { return v.Status().GetPhase() == apiv1.Phase_PHASE_STALLED })
		if ready, text := v.Readiness(""); ready || !strings.Contains(text, "nothing has committed") {
			t.Errorf("%s: %s", v.Name, text)
		}
	}
	witness := voting[0]
	WantText(t, AwaitFailingStatus(t, n.ClientHome(), "the chain has stalled"), "stalled", "ALARM", "locked on", "in round")
	WantText(t, AwaitFailingStatus(t, string(witness.Home), "the chain has stalled"), "stalled", "ALARM", "locked on", "in round")
	Await(t, "the metric", func() bool {
		return strings.Contains(Body(t)(http.Get("http://"+witness.Admin+"/metrics")), `megablock_api_stalled{votes="validator0`)
	})
	Await(t, "the log", func() bool {
		return strings.Contains(ReadFile(t, witness.Home.Path("node.log")), "ALARM: this node sees nothing commit")
	})

	t.Log("its state is still the newest, and what it admits waits for the quorum")
	for _, v := range []*Node{witness, follower} {
		Await(t, "a read", func() bool { answered, _ := v.ReadPayee("ledger", 0); return answered >= height })
	}
	tx, err := n.Client.Sign(Tip())
	Check(t, err)
	Await(t, "an admission", func() bool {
		_, err := Ask(witness.Raw.Submit, &apiv1.SubmitRequest{Transaction: tx.Bytes})
		return err == nil
	})
	for _, v := range mute {
		v.Process.Stop()
		v.Configure(func(c *config.Config) { c.Signer.Listen = "" })
		Start(v)
	}
	Await(t, "the receipt", func() bool {
		reply, _ := witness.FateOf(tx.ID)
		return len(reply.GetFates()) > 0 && reply.Fates[0].Receipt != nil
	})
	AwaitReady(n.Nodes...)
}
