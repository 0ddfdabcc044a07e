package signer

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
)

// The moved validator is a quorum by itself, and its first machine keeps its disk and its memory.
func TestAValidatorIsHandedOverAndBack(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 8, 1)
	first, spare, b := n.Nodes[0], n.Nodes[0].Clone(), &Books{Network: n}
	Check(t, os.RemoveAll(spare.SignerDir()))
	spare.Configure(func(c *config.Config) { c.Mesh.Listen = first.Mesh })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b.Pay(n.Client)

	refuses := func(words string, args ...string) {
		t.Helper()
		if _, said, err := Try(t, args...); err == nil || !strings.Contains(said, words) {
			t.Errorf("%q has said %q, and not %q", args, said, words)
		}
	}
	for _, move := range [][2]*Node{{first, spare}, {spare, first}} {
		from, to, ticket := string(move[0].Home), string(move[1].Home), filepath.Join(t.TempDir(), "key.ticket")
		code := regexp.MustCompile(`give (\w+)`).FindStringSubmatch(Run(t, "hand-over", "ask", "--home", to))[1]
		move[0].Process.Stop()
		Run(t, "hand-over", "give", code, ticket, "--home", from)
		refuses("has handed its key over", "start", "--home", from)
		refuses("Replace data/ here", "hand-over", "take", ticket, "--home", to)
		if move[0] == first {
			Run(t, "hand-over", "take", ticket, "--fetch-data", "--home", to)
		} else {
			Check(t, os.RemoveAll(first.DataDir()))
			Check(t, exec.Command("cp", "-a", spare.DataDir(), first.DataDir()).Run())
			Run(t, "hand-over", "take", ticket, "--home", to)
		}
		refuses("already been taken", "hand-over", "take", ticket, "--home", to)
		Start(move[1])
		AwaitReady(move[1], n.Nodes[1])
		b.Pay(n.Client)
	}
	b.CheckRecovered(n.Nodes...)
}
