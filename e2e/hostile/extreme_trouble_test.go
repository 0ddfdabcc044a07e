package hostile

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/lane"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// An ordeal is four honest validators, any three of which are a quorum, beside a faulty validator
// and a faulty follower. The applications are the ledger, the exchange and the counter.
type ordeal struct {
	*Books
	*extremes
	honest              []*Node
	validator, follower *vandal
}

// startOrdeal gives the last few honest validators a faulty counter.
func startOrdeal(t *testing.T, quarantine bool, faulty int) *ordeal {
	n := NewNetworkOf(t, append(BuiltIn("ledger", "exchange"), genesis.Application{Name: "counter"}), 3, 3, 3, 3, 1, 0)
	n.EditGenesis(func(g *genesis.Genesis) { g.BlockInterval.Duration, g.Quarantine = 100*time.Millisecond, quarantine })
	o := &ordeal{Books: &Books{Network: n}, extremes: newExtremes(t, n), honest: n.Nodes[:4]}
	n.Client = n.Connect(o.honest...)
	o.scripts = slices.DeleteFunc(o.scripts, func(legs []string) bool {
		return slices.ContainsFunc(legs, func(leg string) bool {
			_, known := n.Genesis.Part(strings.Fields(leg)[0])
			return !known
		})
	})
	for _, v := range n.Nodes {
		v.ServeCounter(Self(t))
	}
	for _, v := range o.honest[4-faulty:] {
		v.ServeCounter("env", "COUNTER_IS_FAULTY=yes", Self(t))
	}
	logPanics(o.honest...)
	Start(o.honest...)

	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	half := func(uint8) bool { return OneIn(2) }
	o.validator = startVandal(t.Context(), &tasks, o.extremes, n.Nodes[4], half)
	o.follower = startVandal(t.Context(), &tasks, o.extremes, n.Nodes[5], half)
	AwaitReady(slices.Concat(o.honest, n.Nodes[5:])...)
	awaitForger(n.Nodes[4])
	o.validator.topics.Store(execute.ReportTopic.ID, execute.ReportTopic)
	o.follower.topics.Store(lane.TopicSubmit.ID, lane.TopicSubmit)
	return o
}

// attack has the two send extreme values on every topic, and strangers call every honest validator, until stop is called.
func (o *ordeal) attack() (stop func()) {
	var attacks sync.WaitGroup
	ctx, cancel := context.WithCancel(o.T.Context())
	attacks.Go(func() { o.followAndPay(ctx, o.honest...) })
	for _, v := range o.honest {
		attacks.Go(func() { o.pester(ctx, v) })
	}
	attacks.Go(func() { o.follower.run(ctx, 0x13, 0x24, 0x40, 0x41, 0x50) })
	attacks.Go(func() {
		o.validator.run(ctx, 0x10, 0x10, 0x11, 0x12, 0x13, 0x14, 0x20, 0x2b, 0x22, 0x23, 0x25, 0x27, 0x30, 0x31, 0x31, 0x32, 0x40, 0x41, 0x50)
	})
	o.T.Cleanup(attacks.Wait)
	return func() { cancel(); attacks.Wait() }
}

// endure lets the attack go on in one of a test's states.
func endure() { time.Sleep(*ExtremeTime / 4) }

// settle gets a receipt. Its outcome is open, since the attack spends Alice's money too.
func (o *ordeal) settle() format.Height {
	receipt, err := o.Client.Submit(Patient(o.T), Payment())
	Check(o.T, err)
	o.Entries = append(o.Entries, Entry{Receipt: receipt})
	return receipt.Height
}

var handlerFault = regexp.MustCompile(`(?m)^.*(panic|local fault).*$`)

// wantSound sees that all vote again at one height, have kept their receipts, and have not signed twice.
func (o *ordeal) wantSound() {
	AwaitReady(o.honest...)
	last := o.settle()
	o.CheckReceipts(o.honest...)
	for _, v := range o.honest {
		v.AwaitHeight(last + 10)
		for _, e := range v.Status().GetEquivocations() {
			if e.GetValidator() != o.Nodes[4].Name {
				o.T.Errorf("%s saw %v", v.Name, e)
			}
		}
		logs, _ := filepath.Glob(v.Home.Path("logs/*.log"))
		for _, path := range append(logs, v.Home.Path("node.log")) {
			log, _ := os.ReadFile(path)
			if line := handlerFault.Find(log); line != nil {
				o.T.Errorf("%s: %.3000s", v.Name, line)
			}
		}
	}
}

// Two of the four differ. Then one is mended, which leaves the other a dissenter, and then that one.
func TestExtremeMessagesInADisputeEndNoNode(t *testing.T) {
	for name, quarantine := range map[string]bool{"halted": false, "quarantined": true} {
		t.Run(name, func(t *testing.T) {
			o := startOrdeal(t, quarantine, 2)
			o.settle()
			for range len(o.scripts) / 10 {
				o.scripts = append(o.scripts, []string{"counter add 7"}, []string{"ledger transfer @bob USD 1", "counter add 7"})
			}
			stop := o.attack()
			Begin(o.Client, client.Submission{Sign: func() (*format.Tx, error) { return o.Client.Sign(AddSeven) }})
			for _, v := range o.honest {
				Await(t, v.Name+" to show the dispute", func() bool { return v.Shows(apiv1.Disagreement_KIND_DISPUTE) })
			}
			endure()
			mend := func(v *Node) {
				Kill(v)
				v.ServeCounter(Self(t))
				Start(v)
			}
			mend(o.honest[2])
			Await(t, "the dissent", func() bool { return o.honest[3].Shows(apiv1.Disagreement_KIND_DISSENT) })
			endure()
			mend(o.honest[3])
			AwaitReady(o.honest...)
			stop()
			o.wantSound()
		})
	}
}

func TestExtremeMessagesInARecoveryEndNoNode(t *testing.T) {
	o := startOrdeal(t, false, 0)
	o.settle()
	stop := o.attack()
	t.Log("one abstains, and the others carry the chain")
	Wipe(o.honest[0])
	Start(o.honest[0])
	AwaitReady(o.honest...)
	o.settle()

	t.Log("two lose their records, and the chain halts")
	wiped := o.honest[2:]
	Wipe(wiped...)
	Start(wiped...)
	for _, v := range wiped {
		v.AwaitDetail("the signer's record is missing")
	}
	endure()
	for _, v := range wiped {
		v.RecoverSigner()
	}
	endure()

	t.Log("the faulty validator can hold up a recovery, so that is repeated without it")
	for _, v := range wiped {
		Await(t, v.Name+" to answer", func() bool { return v.Status() != nil })
		v.RecoverSigner("--gone", o.Nodes[4].Name)
	}
	AwaitReady(o.honest...)
	stop()
	o.wantSound()
}
