package e2e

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
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/lane"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// An ordeal is four honest validators, any three of which are a quorum, beside a faulty validator
// and a faulty follower. The applications are the ledger, the exchange and the counter.
type ordeal struct {
	*books
	*extremes
	honest              []*node
	validator, follower *vandal
}

// startOrdeal gives the last few honest validators a faulty counter.
func startOrdeal(t *testing.T, quarantine bool, faulty int) *ordeal {
	n := newNetworkOf(t, append(builtIn("ledger", "exchange"), genesis.Application{Name: "counter"}), 3, 3, 3, 3, 1, 0)
	n.editGenesis(func(g *genesis.Genesis) { g.BlockInterval.Duration, g.Quarantine = 100*time.Millisecond, quarantine })
	o := &ordeal{books: &books{network: n}, extremes: newExtremes(t, n), honest: n.nodes[:4]}
	n.client = n.connect(o.honest...)
	o.scripts = slices.DeleteFunc(o.scripts, func(legs []string) bool {
		return slices.ContainsFunc(legs, func(leg string) bool {
			_, known := n.genesis.Part(strings.Fields(leg)[0])
			return !known
		})
	})
	for _, v := range n.nodes {
		v.serveCounter(self(t))
	}
	for _, v := range o.honest[4-faulty:] {
		v.serveCounter("env", "COUNTER_IS_FAULTY=yes", self(t))
	}
	logPanics(o.honest...)
	start(o.honest...)

	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	half := func(uint8) bool { return oneIn(2) }
	o.validator = startVandal(t.Context(), &tasks, o.extremes, n.nodes[4], half)
	o.follower = startVandal(t.Context(), &tasks, o.extremes, n.nodes[5], half)
	awaitReady(slices.Concat(o.honest, n.nodes[5:])...)
	awaitForger(n.nodes[4])
	o.validator.topics.Store(execute.ReportTopic.ID, execute.ReportTopic)
	o.follower.topics.Store(lane.TopicSubmit.ID, lane.TopicSubmit)
	return o
}

// attack has the two send extreme values on every topic, and strangers call every honest validator, until stop is called.
func (o *ordeal) attack() (stop func()) {
	var attacks sync.WaitGroup
	ctx, cancel := context.WithCancel(o.t.Context())
	attacks.Go(func() { o.followAndPay(ctx, o.honest...) })
	for _, v := range o.honest {
		attacks.Go(func() { o.pester(ctx, v) })
	}
	attacks.Go(func() { o.follower.run(ctx, 0x13, 0x24, 0x40, 0x41, 0x50) })
	attacks.Go(func() {
		o.validator.run(ctx, 0x10, 0x10, 0x11, 0x12, 0x13, 0x14, 0x20, 0x21, 0x22, 0x23, 0x25, 0x26, 0x27, 0x28, 0x30, 0x31, 0x31, 0x32, 0x40, 0x41, 0x50)
	})
	o.t.Cleanup(attacks.Wait)
	return func() { cancel(); attacks.Wait() }
}

// endure lets the attack go on in one of a test's states.
func endure() { time.Sleep(*extremeTime / 4) }

// settle gets a receipt. Its outcome is open, since the attack spends Alice's money too.
func (o *ordeal) settle() format.Height {
	receipt, err := o.client.Submit(patient(o.t), payment())
	check(o.t, err)
	o.entries = append(o.entries, entry{Receipt: receipt})
	return receipt.Height
}

var handlerFault = regexp.MustCompile(`(?m)^.*(panic|local fault).*$`)

// wantSound sees that all vote again at one height, have kept their receipts, and have not signed twice.
func (o *ordeal) wantSound() {
	awaitReady(o.honest...)
	last := o.settle()
	o.checkReceipts(o.honest...)
	for _, v := range o.honest {
		v.awaitHeight(last + 10)
		for _, e := range v.status().GetEquivocations() {
			if e.GetValidator() != o.nodes[4].name {
				o.t.Errorf("%s saw %v", v.name, e)
			}
		}
		logs, _ := filepath.Glob(v.home.Path("logs/*.log"))
		for _, path := range append(logs, v.home.Path("node.log")) {
			log, _ := os.ReadFile(path)
			if line := handlerFault.Find(log); line != nil {
				o.t.Errorf("%s: %.3000s", v.name, line)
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
			begin(o.client, client.Submission{Sign: func() (*format.Tx, error) { return o.client.Sign(addSeven) }})
			for _, v := range o.honest {
				await(t, v.name+" to show the dispute", func() bool { return v.shows(apiv1.Disagreement_KIND_DISPUTE) })
			}
			endure()
			mend := func(v *node) {
				kill(v)
				v.serveCounter(self(t))
				start(v)
			}
			mend(o.honest[2])
			await(t, "the dissent", func() bool { return o.honest[3].shows(apiv1.Disagreement_KIND_DISSENT) })
			endure()
			mend(o.honest[3])
			awaitReady(o.honest...)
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
	wipe(o.honest[0])
	start(o.honest[0])
	awaitReady(o.honest...)
	o.settle()

	t.Log("two lose their records, and the chain halts")
	wiped := o.honest[2:]
	wipe(wiped...)
	start(wiped...)
	for _, v := range wiped {
		v.awaitDetail("the signer's record is missing")
	}
	endure()
	for _, v := range wiped {
		v.recoverSigner()
	}
	endure()

	t.Log("the faulty validator can hold up a recovery, so that is repeated without it")
	for _, v := range wiped {
		await(t, v.name+" to answer", func() bool { return v.status() != nil })
		v.recoverSigner("--gone", o.nodes[4].name)
	}
	awaitReady(o.honest...)
	stop()
	o.wantSound()
}
