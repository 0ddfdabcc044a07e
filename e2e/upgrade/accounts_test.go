package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestALedgerWhoseAccountsFileIsDamagedRunsRules2ByAPeers(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 1)
	n.EditGenesis(BeforeFormat3)
	n.SetBlockInterval(genesis.MinBlockInterval)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)
	v := n.Nodes[1]
	StopCleanly(v)

	path := must.Get(genesis.Load(v.Home.GenesisFile())).AccountsPath()
	whole := ReadFile(t, path)
	Check(t, os.Remove(path)) // The homes share it.
	Check(t, os.WriteFile(path, append([]byte{whole[0] ^ 1}, whole[1:]...), 0o600))
	Check(t, os.Remove(filepath.Join(v.ApplicationDir("ledger"), "accounts-are-distinct"))) // No earlier release has counted.
	Start(v)
	Await(t, "the file to be mended", func() bool { return ReadFile(t, path) == whole })
	AwaitReady(v)
	if code := must.Get(n.Client.Submit(Patient(t), Tip())).Outcome.Code; code != "" {
		t.Errorf("a payment is rejected as %s", code)
	}
}
