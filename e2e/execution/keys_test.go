package execution

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
)

func TestAnApplicationCannotReadItsNodesKeys(t *testing.T) {
	bug := knownbug.Expect(t, "an application runs as its node's user, and can read the node's keys")
	v := NewNetworkOf(t, append(BuiltIn("ledger"), genesis.Application{Name: "counter"}), 1).Nodes[0]
	report := filepath.Join(t.TempDir(), "report")
	v.ServeCounter("sh", "-c", `if cat "$0" >/dev/null; then echo read; else echo refused; fi >"$1"; exec "$2"`, v.Home.ConsensusKeyFile(), report, Self(t))
	Start(v)
	AwaitReady(v)
	text, err := os.ReadFile(report)
	if Check(t, err); strings.TrimSpace(string(text)) == "read" {
		bug.Errorf("it has read keys/consensus.key")
	}
}
