package abci

import (
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/base/keyfile"
)

func TestTheCommandCallsASinglesOnlyApplicationThatHasASchema(t *testing.T) {
	applications := BuiltIn("ledger")
	applications[0].SinglesOnly = true
	v := NewNetworkOf(t, applications, 1).Nodes[0]
	Start(v)
	AwaitReady(v)
	Check(t, keyfile.Save(v.Home.AccountKeyFile("alice"), Alice))
	home, timeout := "--home="+string(v.Home), "--timeout="+Patience.String()
	Run(t, "tx", home, timeout, "--from=alice", "ledger", "burn", "USD", "1")
	WantText(t, Run(t, "query", home, timeout, "ledger", "account", "@alice"), "USD")
}
