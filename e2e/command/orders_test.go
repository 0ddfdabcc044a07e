package command

import (
	"os"
	"slices"
	"syscall"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
)

func TestAnOrderThatSkipsASilentApplicationDoesNotExitWith0(t *testing.T) {
	n := StartNetwork(t, 1)
	n.Amend("application voting state suspended")
	n.AwaitCharter(func(c *genesis.Charter) bool {
		return slices.ContainsFunc(c.Applications, func(app genesis.Tenant) bool { return app.Suspended })
	})
	notary := must.Get(os.FindProcess(must.Get(supervise.ReadPID(n.Nodes[0].Home.ApplicationPIDFile("notary")))))
	Check(t, notary.Signal(syscall.SIGSTOP))
	defer func() { _ = notary.Signal(syscall.SIGCONT) }()

	home := n.ClientHome()
	Check(t, keyfile.Save(config.Home(home).AccountKeyFile("alice"), Alice))
	RunExiting(t, 3, "gave no answer: notary", "order", "--home", home, "--timeout", "10m", "--from", "alice", "ledger", "freeze", "USD", "@alice")
	RunFailing(t, "barred", "tx", "--home", home, "--timeout", "10m", "--from", "alice", "exchange", "trade", "0", "USD", "1000", "0")
	Run(t, "order", "--home", home, "--timeout", "10m", "--from", "alice", "--without", "notary", "ledger", "unfreeze", "USD", "@alice")
}
