package execution

import (
	"os"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
)

func TestAnApplicationThatWasInstalledDuringASlipInTheConfigStartsOnceThatIsMended(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	v := n.Nodes[0]
	Start(v)
	AwaitReady(v)
	sound := ReadFile(t, v.Home.ConfigFile())
	Check(t, os.WriteFile(v.Home.ConfigFile(), []byte(sound+"\n[half a line"), 0o600))
	n.Enact(`install notary 2 bundles "{}"`)
	Await(t, "the failure", func() bool { return strings.Contains(v.Logs(), "the new application cannot be started") })
	Check(t, os.WriteFile(v.Home.ConfigFile(), []byte(sound), 0o600))
	Await(t, "the notary to run", func() bool {
		applications := v.Status().GetApplications()
		return len(applications) == 2 && applications[1].GetConnected()
	})
}
