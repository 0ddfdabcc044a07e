package upgrade

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

var rollingRate = flag.Float64("rolling-rate", 100, "payments a second while a network rolls to a later release")

// buildNextRelease returns this program with a later format and a later peer protocol.
func buildNextRelease(t *testing.T) string {
	return BuildWithEdits(t,
		Edit{File: "genesis/charter.go", Old: "NewestFormat = Format", New: "NewestFormat = 1 + Format"},
		Edit{File: "internal/mesh/version.go", Old: "NewestVersion Version = ", New: "NewestVersion Version = 1 + "})
}

// senderRate is what one goroutine signs and sends in a second, with time to spare.
const senderRate = 10_000

// keepLoading sends so many payments a second, and enters them in the books, until stop is called.
func keepLoading(c *council, p *tape, perSecond rate.Limit) (stop func()) {
	var load sync.WaitGroup
	sending, cancel := context.WithCancel(c.T.Context())
	senders := 1 + int(perSecond/senderRate)
	each := perSecond / rate.Limit(senders)
	for range senders {
		load.Go(func() {
			for pace := rate.NewLimiter(each, 1+int(each/100)); pace.Wait(sending) == nil; {
				sent := time.Now()
				load.Add(1)
				c.Client.Start(c.T.Context(), client.Submission{
					Sign: func() (*format.Tx, error) { return c.Client.Sign(Tip()) },
					Done: func(receipt *client.Receipt, err error) {
						defer load.Done()
						if p.note(sent, receipt, err); err == nil {
							c.Record(receipt, Tip())
						}
					},
				})
			}
		})
	}
	return sync.OnceFunc(func() { cancel(); load.Wait() })
}

func (p *tape) count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.waits) + p.failed
}

func (p *tape) longestGap() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.gap
}

// endPhase fails if a payment has failed since the last phase, or receipts have paused for over a second. It returns how many came.
func (p *tape) endPhase(n *Network, name string) (answered int) {
	from := n.Client.Height()
	Await(n.T, "more receipts", func() bool { return p.count() > 0 && n.Client.Height() > from+4 })
	if gap := p.longestGap(); gap > time.Second {
		n.T.Errorf("%s: no receipt came for %v", name, gap)
	}
	answered = p.count()
	p.report(n.T, name)
	return answered
}

// replace restarts a node with another program, as the handbook's rolling upgrade does.
func replace(v *Node, program string) {
	StopCleanly(v)
	v.Program = program
	Start(v)
	AwaitReady(v)
	Await(v.T, v.Name+" to be ready and to vote", func() bool { ready, _ := v.Readiness(""); return ready })
}

// awaitDeclared waits until so many of four equal validators have declared a format, where 3 stands for a quorum.
// Each release judges every vote, and must come to the same result, or one would dissent.
func awaitDeclared(n *Network, newest uint64, power int) {
	v, want := n.Nodes[0], fmt.Sprintf("only %d of the 3 voting power", power)
	vote := SignedBy(v.Key(v.Home.OperatorKeyFile()), client.Vote(1, client.NodeLeg("set", format.Text("format"), format.Uint(newest)))...)
	Await(n.T, want, func() bool {
		trace, err := n.Client.DryRun(Patient(n.T), vote, client.ReadOptions{})
		return err == nil && (power < 3 && strings.Contains(trace.Outcome.Reason, want) || power >= 3 && trace.Outcome.Status == format.Applied)
	})
}

func warns(v *Node, text string) bool {
	return slices.ContainsFunc(v.Status().GetWarnings(), func(warning string) bool { return strings.Contains(warning, text) })
}

// No payment fails, and receipts never pause for over a second.
//
//gate:class quiet
//gate:cores 4
//gate:race never
func TestANetworkRollsToALaterReleaseUnderLoad(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	next, later := buildNextRelease(t), client.NodeLeg("set", format.Text("format"), format.Uint(genesis.NewestFormat+1))
	c := conveneAt(n, BriskInterval)
	var p tape
	stop, began, answered := keepLoading(c, &p, rate.Limit(*rollingRate)), time.Now(), 0
	defer stop()
	phase := func(name string) { answered += p.endPhase(c.Network, name) }
	refuse := func(power int) {
		awaitDeclared(n, genesis.NewestFormat+1, power)
		v := n.Nodes[0]
		if receipt, err := c.Client.Submit(Patient(t), SignedBy(v.Key(v.Home.OperatorKeyFile()), client.Vote(1, later)...)); err != nil || receipt.Outcome.Code != format.CodeUnsupported {
			t.Fatalf("a vote for a format that %d validators have: %+v, %v", power, receipt, err)
		}
	}
	phase("calm")

	replace(n.Nodes[0], next)
	replace(n.Nodes[1], next)
	refuse(2)
	Await(t, "the status to name the earlier release", func() bool { return warns(n.Nodes[0], "earlier release: validator2, validator3") })
	replace(n.Nodes[2], next)
	awaitDeclared(n, genesis.NewestFormat+1, 3)
	phase("roll")

	replace(n.Nodes[1], Megablock())
	refuse(2)
	phase("roll back")

	replace(n.Nodes[1], next)
	awaitDeclared(n, genesis.NewestFormat+1, 3)
	straggler := n.Nodes[3]
	for _, v := range n.Nodes {
		if status := v.Status(); len(status.GetDisagreements()) > 0 {
			t.Errorf("%s: %v", v.Name, status.GetDisagreements())
		}
	}
	straggler.Process.Doomed.Store(true)
	charter := c.pass(later)
	AwaitExits(straggler)
	WantText(t, straggler.Logs(), "this program must be upgraded", fmt.Sprint("has format ", genesis.NewestFormat+1))
	straggler.Program = next
	Start(straggler)
	c.awaitStart(charter)
	AwaitReady(n.Nodes...)
	phase("format")
	t.Logf("%.0f receipts a second", float64(answered)/time.Since(began).Seconds())
	stop()
	if p.failed > 0 || warns(n.Nodes[0], "earlier release") {
		t.Errorf("%d payments did not apply, and the warnings are %q", p.failed, n.Nodes[0].Status().GetWarnings())
	}
}

func TestTheStatusShowsWhoRunsAnotherProgram(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1)
	program := must.Get(os.ReadFile(Megablock()))
	altered := append(slices.Clip(program), 0)
	n.Nodes[1].Program = n.Nodes[1].Home.Path("megablock")
	Check(t, os.WriteFile(n.Nodes[1].Program, altered, 0o700))
	convene(n)
	const another = "ledger runs another program"
	n.Pass(fmt.Sprintf("application ledger program 0x%s", format.Sum(program)))
	Await(t, "the warning", func() bool {
		return warns(n.Nodes[1], another+" than the council has named: its hash here is "+format.Sum(altered).String())
	})
	stdout, stderr, _ := Try(t, "status", "--home", n.ClientHome())
	if WantText(t, stdout+stderr, another); warns(n.Nodes[0], "program") {
		t.Errorf("the validator with the right program says %q", n.Nodes[0].Status().GetWarnings())
	}
	n.Pass(fmt.Sprintf("application ledger program 0x%s%s", format.Sum(program), format.Sum(altered)))
	Await(t, "the warning to end", func() bool { return !warns(n.Nodes[1], another) })
}
