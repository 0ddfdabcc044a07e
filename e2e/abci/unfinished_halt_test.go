package abci

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/node/config"
)

func loneKV(t *testing.T, settings string) *Node {
	return NewNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(settings)}}, 1).Nodes[0]
}

func awaitLine(v *Node, texts ...string) {
	Await(v.T, texts[0], func() bool {
		log, _ := os.ReadFile(v.Home.Path("node.log"))
		return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(string(log), text) })
	})
}

func TestAValidatorFoundsNoChainOnAConfigThatItsAdapterRefuses(t *testing.T) {
	v := loneKV(t, `{"commited_reads": true}`)
	ServeKV(abciProgram{PersistEvery: 1}.command(t), v)
	Start(v)
	Await(t, "a refusal or a height", func() bool {
		return strings.Contains(v.Logs(), "will not vote for the first height") || v.Status().GetHeight() > 0
	})
	WantText(t, v.Logs(), "will not vote for the first height", "commited_reads")
}

// After its crash the application never gets as far as its backlog, and stops in good order.
func TestASignalWhileANodeLingersHidesNoCrash(t *testing.T) {
	v := loneKV(t, `{}`)
	const script = `[ -e hold ] || exec "$@"; trap 'exit 0' TERM; touch held; while :; do sleep 0.05; done`
	ServeKV(append([]string{"sh", "-c", script, "sh"}, abciProgram{PersistEvery: 1}.command(t)...), v)
	lingerAtTheHalt(v)
	Check(t, os.WriteFile(v.Home.Path("hold"), nil, 0o600))
	Check(t, syscall.Kill(AwaitPID(t, v.Home.ApplicationPIDFile("kv")), syscall.SIGKILL))
	Await(t, "the restart", func() bool {
		_, err := os.Stat(v.Home.Path("held"))
		return err == nil
	})
	Signal(syscall.SIGTERM, v)
	WantText(t, v.Process.AwaitExit(t), "exit status 1")
	WantText(t, v.Logs(), "kv has crashed since it saved the halt height")
}

// The transaction crashes the only copy, so it stays queued.
func TestAHaltFailsIfItLeavesABacklogThatWasNeverRun(t *testing.T) {
	v := loneKV(t, `{}`)
	ServeKV(abciProgram{PersistEvery: 1, CrashesOn: "count=2"}.command(t), v)
	Start(v)
	AwaitReady(v)
	Begin(v.Client, client.Submission{Sign: func() (*format.Tx, error) {
		return v.Client.Sign(SignedBy(Alice, format.Leg{App: "kv", Call: []byte("count=2")}))
	}})
	awaitLine(v, "restarting an application")
	haltSoon(v)
	WantText(t, v.Process.AwaitExit(t), "exit status 1")
	WantText(t, v.Logs(), "kv keeps failing on work that was ordered before the halt")
}

// haltSoon restarts a validator with a halt height just ahead.
func haltSoon(v *Node) {
	StopCleanly(v)
	s := must.Get(signer.Open(nil, v.SignerDir(), nil, nil))
	halt := s.Record().Last().Height + 3
	Check(v.T, s.Close())
	v.Configure(func(c *config.Config) { c.HaltHeight = halt })
	Start(v)
	v.Process.Doomed.Store(true)
}

func TestAHaltPassesBesideAnApplicationThatIsOnlyAnnounced(t *testing.T) {
	v := NewNetworkOf(t, BuiltIn("ledger"), 1).Nodes[0]
	ServeKV([]string{"false"}, v)
	Start(v)
	v.Amend("--force", `install kv 0 singles_only "{}"`)
	haltSoon(v)
	v.Process.AwaitExit(t)
	if WantText(t, v.Logs(), "saved the halt height"); strings.Contains(v.Logs(), "Do not upgrade") {
		t.Error("the halt has failed")
	}
}
