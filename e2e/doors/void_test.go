package doors

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// The indexer's client has verified the void heights, and keeps to them.
func TestARunningIndexOfAccountsStopsWhenItsHeightsAreVoided(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 0)
	n.SetBlockInterval(genesis.MinBlockInterval)
	v, follower := n.Nodes[0], n.Nodes[1]
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)
	StopCleanly(v)
	Await(t, "the follower to be cut off", func() bool { return !follower.Status().GetReady() })
	kept := format.Height(follower.Status().GetHeight())
	follower.Process.Stop()
	Start(v)
	void := must.Get(n.Client.Submit(Patient(t), Tip())).Height

	home, log := n.ClientHome(), filepath.Join(t.TempDir(), "log")
	indexer := Spawn(t, log, nil, "index", "--home", home, "--timeout", Patience.String(), "--account", Payee.Checksummed())
	indexer.Doomed.Store(true)
	Await(t, "the payment in the index", func() bool {
		stdout, _, err := Try(t, "statement", "--home", home, "--csv", Payee.Checksummed())
		return err == nil && strings.Contains(stdout, fmt.Sprintf(",%d,", void))
	})

	Wipe(v)
	Check(t, os.RemoveAll(filepath.Join(follower.DataDir(), "engine")))
	Run(t, "recover-signer", "--home", string(v.Home), "--confirm", v.Name, "--void-above", fmt.Sprint(kept))
	Start(n.Nodes...)
	indexer.AwaitExit(t)
	WantText(t, ReadFile(t, log), "has voided heights")
}
