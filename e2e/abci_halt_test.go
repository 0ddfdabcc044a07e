package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

// haltBeside runs a lone validator up to its halt height, with a command for the application kv. It returns how the node ended.
func haltBeside(t *testing.T, command []string) (v *node, exit string) {
	v = newNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{}`)}}, 1).nodes[0]
	serveKV(command, v)
	v.configure(func(c *config.Config) { c.HaltHeight = 3 })
	start(v)
	v.process.doomed.Store(true)
	return v, v.process.awaitExit(t)
}

// The adapter kills such an application after ten seconds. It exits with status 0 only once it has then synced the files.
func TestAnApplicationThatIgnoresSIGTERMIsSyncedBeforeItsAdapterIsKilled(t *testing.T) {
	noteStatus := []string{"sh", "-c", `trap : TERM; "$@"; echo $? > status`, "sh"}
	v, exit := haltBeside(t, append(noteStatus, abciProgram{PersistEvery: 1, IgnoresSIGTERM: true}.command(t)...))
	wantText(t, exit, "exit status 0")
	if status, _ := os.ReadFile(v.home.Path("status")); strings.TrimSpace(string(status)) != "0" {
		t.Errorf("the adapter has not ended by itself with status 0, but with %q", status)
	}
}

func TestANodeFailsAtItsHaltHeightIfAnAdapterFailsToSync(t *testing.T) {
	// An adapter whose sync fails exits with status 1.
	failAtTheEnd := []string{"sh", "-c", `trap : TERM; "$@"; exit 1`, "sh"}
	v, exit := haltBeside(t, append(failAtTheEnd, abciProgram{PersistEvery: 1}.command(t)...))
	wantText(t, exit, "exit status 1")
	log, err := os.ReadFile(v.home.Path("node.log"))
	check(t, err)
	wantText(t, string(log), "its files may not be synced")
}
