package upgrade

import (
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

func awaitWarning(v *Node, text string) {
	Await(v.T, "the warning: "+text, func() bool { return strings.Contains(strings.Join(v.Status().GetWarnings(), "\n"), text) })
}

func loneCounter(t *testing.T) *Node {
	n := NewNetworkOf(t, append(BuiltIn("ledger"), genesis.Application{Name: "counter"}), 1)
	n.SetBlockInterval(genesis.MinBlockInterval)
	return n.Nodes[0]
}

// haltWithoutCounter restarts a node with a halt height, and a counter that cannot start.
func haltWithoutCounter(v *Node) {
	halt := v.Highest() + 20
	StopCleanly(v)
	v.ServeCounter("false")
	v.Configure(func(c *config.Config) { c.HaltHeight = halt })
	Start(v)
	v.Process.Doomed.Store(true)
}

func TestAHaltPassesWithoutAnApplicationThatHasNeverRun(t *testing.T) {
	v := loneCounter(t)
	v.ServeCounter("false")
	v.Configure(func(c *config.Config) { c.HaltHeight = 3 })
	Start(v)
	v.Process.Doomed.Store(true)
	WantText(t, v.Process.AwaitExit(t), "exit status 0")
}

func TestAHaltEndsWithoutASuspendedApplicationAndSaysSo(t *testing.T) {
	v := loneCounter(t)
	v.ServeCounter(Self(t))
	Start(v)
	AwaitReady(v)
	v.Amend("application counter state suspended")
	v.AwaitCharter(func(c *genesis.Charter) bool { return c.Tenant(1).Suspended })
	haltWithoutCounter(v)
	WantText(t, v.Process.AwaitExit(t), "exit status 1")
	WantText(t, v.Logs(), "counter is suspended and down")
}

func TestTheStatusNamesTheApplicationThatAHaltWaitsFor(t *testing.T) {
	v := loneCounter(t)
	v.ServeCounter(Self(t))
	Start(v)
	_, err := v.Client.Submit(Patient(t), AddSeven)
	Check(t, err)
	haltWithoutCounter(v)
	awaitWarning(v, "the halt waits for counter")
}

func TestANodeIsReadyWithoutASuspendedApplicationThatHasNeverRun(t *testing.T) {
	v := loneCounter(t)
	v.ServeCounter("false")
	Start(v)
	v.Amend("application counter state suspended")
	AwaitReady(v)
}

func TestAnInstallThatNoValidatorCouldRunIsNotSent(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	v := n.Nodes[0]
	Start(v)
	AwaitReady(v)
	n.AwaitCharter(HasEveryOperator)
	install := `install counter 1 bundles ""`
	RunFailing(t, "is known to have a program for counter", "amend", "--home", n.ClientHome(), "--timeout", Patience.String(), "--motion=1", "--key", v.Home.OperatorKeyFile(), install)
	v.ServeCounter(Self(t))
	n.Amend(install + `, install notary 1 bundles ""`)
}
