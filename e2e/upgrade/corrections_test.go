package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/privval"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

// startUncorrected starts one validator, whose notary is installed, suspended, and has stored a first state.
func startUncorrected(t *testing.T, prepare func(*Node)) (*Network, *Node) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	n.SetBlockInterval(genesis.MinBlockInterval)
	v := n.Nodes[0]
	prepare(v)
	Start(v)
	n.AwaitCharter(HasEveryOperator)
	n.Enact(`install notary 2 bundles ""`, "application notary state suspended")
	return n, v
}

func correct(n *Network) {
	n.Pass(`application notary config "{}"`, "application notary state running")
}

func stamp(n *Network, digest byte) {
	leg := client.Leg("notary", "stamp", format.Uint(0), format.Bytes(append(make([]byte, 31), digest)), format.Uint(0))
	if outcome := must.Get(n.Client.Submit(Patient(n.T), SignedBy(Alice, leg))).Outcome; outcome.Code != "" {
		n.T.Errorf("a stamp is %v", outcome)
	}
}

func TestACorrectionKeepsTheSettingsThatTheNodeRunsWith(t *testing.T) {
	for name, edit := range map[string]func(text string) string{
		"a slip":               func(text string) string { return text + "\n[" },
		"for the next restart": func(text string) string { return strings.Replace(text, "data = 'data'", "data = 'elsewhere'", 1) },
	} {
		t.Run(name, func(t *testing.T) {
			n, v := startUncorrected(t, func(*Node) {})
			Await(t, "the notary", func() bool { return strings.Contains(v.Logs(), "application is running application=notary") })
			before := ReadFile(t, v.Home.ConfigFile())
			if edit(before) == before {
				t.Fatalf("the edit does not fit %s", before)
			}
			Check(t, os.WriteFile(v.Home.ConfigFile(), []byte(edit(before)), 0o600))
			correct(n)
			stamp(n, 1)
			if _, err := os.Stat(v.Home.Path("elsewhere")); err == nil {
				t.Error("the node has begun on other data")
			}
			Check(t, os.WriteFile(v.Home.ConfigFile(), []byte(before), 0o600))
		})
	}
}

// The program would take all of its grace, for which the node would be away.
func TestACorrectionKillsAProgramThatHangs(t *testing.T) {
	dir := t.TempDir()
	script := `cd "$0"; if [ -e began ]; then exec "$1" app notary; fi; trap 'touch asked' TERM; touch began; while :; do sleep 0.1; done`
	n, _ := startUncorrected(t, func(v *Node) {
		v.Configure(func(c *config.Config) {
			c.Applications = map[string]config.Application{"notary": {Command: []string{"sh", "-c", script, dir, Megablock()}}}
		})
	})
	Await(t, "the program to hang", func() bool { _, err := os.Stat(filepath.Join(dir, "began")); return err == nil })
	correct(n)
	stamp(n, 1)
	if _, err := os.Stat(filepath.Join(dir, "asked")); err == nil {
		t.Error("the node has asked it to stop, and waited")
	}
}

func TestTheMarkOfACorrectionGoesWithTheApplicationsDirectory(t *testing.T) {
	n, v := startUncorrected(t, func(*Node) {})
	Await(t, "the notary", func() bool { return strings.Contains(v.Logs(), "application is running application=notary") })
	dir, old, good := v.ApplicationDir("notary"), filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "good")
	backUp := func(to string) {
		StopCleanly(v)
		Check(t, exec.CommandContext(t.Context(), "cp", "-a", dir, to).Run())
	}
	restore := func(from string) {
		Check(t, os.RemoveAll(dir))
		Check(t, exec.CommandContext(t.Context(), "cp", "-a", from, dir).Run())
		Start(v)
		AwaitReady(v)
	}
	shelves := func() string { return strings.Join(must.Get(filepath.Glob(filepath.Join(dir, "outdated.*"))), " ") }
	backUp(old)
	Start(v)
	v.AwaitHeight(1)
	correct(n)
	stamp(n, 1)
	backUp(good)
	had := shelves()
	Check(t, os.RemoveAll(v.ApplicationDir("")))
	Check(t, os.Mkdir(v.ApplicationDir(""), 0o700))
	if restore(good); shelves() != had {
		t.Error("a good copy was moved aside")
	}
	StopCleanly(v)
	restore(old)
	stamp(n, 2)
}

// CometBFT's own signer does not dial again.
func TestACorrectionKeepsARemoteSignersConnection(t *testing.T) {
	n, _ := startUncorrected(t, func(v *Node) {
		socket := filepath.Join(must.Get(os.MkdirTemp("", "signer")), "s") // short enough
		t.Cleanup(func() { os.RemoveAll(filepath.Dir(socket)) })
		v.MoveKeyAway("unix://"+socket, privval.DialUnixFn(socket))()
	})
	correct(n)
	stamp(n, 1)
	// A starved signer may lose its connection too, so this goes by the port.
	if opened := strings.Count(ReadFile(t, n.Nodes[0].Home.Path("node.log")), "awaiting the remote signer"); opened != 1 {
		t.Errorf("the node has opened the signer's port %d times", opened)
	}
}

func TestANodeStillReloadsAfterACorrection(t *testing.T) {
	n, v := startUncorrected(t, func(*Node) {})
	correct(n)
	v.Configure(func(c *config.Config) { c.Mesh.Followers = []format.Address{format.AddressOf(Alice)} })
	logged := func(text string) bool { return strings.Contains(ReadFile(t, v.Home.Path("node.log")), text) }
	Await(t, "the reload", func() bool { return logged("the list of followers has changed") || logged("cannot take effect") })
	if logged("cannot take effect") {
		t.Error("it refuses a sound file")
	}
}
