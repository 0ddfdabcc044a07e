package signer

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// The operator restores a backup of data/ and removes signer/, as the handbook says, and learns from a first start what to do.
// The machine has not rebooted, so its memo still has a later height.
func TestVoidingGoesOnFromABackupOnAMachineThatHasNotRebooted(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1)
	v, backup := n.Nodes[0], filepath.Join(t.TempDir(), "data")
	Start(v)
	AwaitReady(v)
	v.Process.Stop()
	Check(t, os.CopyFS(backup, os.DirFS(v.DataDir())))
	Start(v)
	AwaitReady(v)
	v.AwaitHeight(format.Height(v.Status().GetHeight()) + 10)
	v.Process.Stop()
	Check(t, os.RemoveAll(v.SignerDir()))
	Check(t, os.RemoveAll(v.DataDir()))
	Check(t, os.CopyFS(v.DataDir(), os.DirFS(backup)))

	Start(v)
	v.AwaitDetail("recover-signer")
	v.Process.Stop()
	Run(t, "recover-signer", "--home", string(v.Home), "--confirm", v.Name)
	Start(v)
	v.FollowAdvice("--void-above")
	Await(t, "a vote or a refusal", func() bool {
		status := v.Status()
		if strings.Contains(status.GetDetail(), "cannot be recovered") {
			t.Errorf("it says: %s", status.GetDetail())
			return true
		}
		return status.GetVoting()
	})
}

func TestTheCommandAfterARebootCanBePastedIntoAShell(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	n.EditGenesis(func(g *genesis.Genesis) { g.Validators[3].Name = "North Bank, Ltd" })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	v := n.Nodes[0]
	Kill(n.Nodes[3])
	Reboot(v)
	Start(v)
	v.AwaitDetail("--gone")
	advice := regexp.MustCompile(`megablock (recover-signer .*). and start it`).FindStringSubmatch(v.Status().GetDetail())[1]
	v.Process.Stop()
	pasted := exec.CommandContext(Patient(t), "sh", "-c", `"$0" `+advice+` --home "$1" --confirm "$2"`, Megablock(), string(v.Home), v.Name)
	if output, err := pasted.CombinedOutput(); err != nil {
		t.Errorf("megablock %s: %s", advice, output)
	}
}
