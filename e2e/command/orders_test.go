package command

import (
	"slices"
	"syscall"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/node/config"
)

func TestAnOrderThatSkipsASilentApplicationDoesNotExitWith0(t *testing.T) {
	n := StartNetwork(t, 1)
	n.Amend("application voting state suspended")
	n.AwaitCharter(func(c *genesis.Charter) bool {
		return slices.ContainsFunc(c.Applications, func(app genesis.Tenant) bool { return app.Suspended })
	})
	notary := AwaitPID(t, n.Nodes[0].Home.ApplicationPIDFile("notary"))
	Pause(t, notary)
	defer func() { _ = syscall.Kill(notary, syscall.SIGCONT) }()

	home := n.ClientHome()
	Check(t, keyfile.Save(config.Home(home).AccountKeyFile("alice"), Alice))
	RunExiting(t, 3, "gave no answer: notary", "order", "--home", home, "--timeout", "10m", "--from", "alice", "ledger", "freeze", "USD", "@alice")
	RunFailing(t, "barred", "tx", "--home", home, "--timeout", "10m", "--from", "alice", "exchange", "trade", "0", "USD", "1000", "0")
	Run(t, "order", "--home", home, "--timeout", "10m", "--from", "alice", "--without", "notary", "ledger", "unfreeze", "USD", "@alice")
}
