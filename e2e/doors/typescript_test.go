package doors

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/node/config"
)

const typescript = "../../clients/typescript"

var compile = sync.OnceValues(exec.Command("npm", "--prefix", typescript, "run", "--silent", "build").CombinedOutput)

// needTypeScript compiles the client and its tests, strictly.
func needTypeScript(t *testing.T) {
	Need(t, "node", "npm")
	if _, err := os.Stat(typescript + "/node_modules"); err != nil {
		t.Skip("run npm ci in clients/typescript")
	}
	if os.Getenv("MEGABLOCK_TEST_TYPESCRIPT") == "compiled" { // .ci/run has done it, and other tests may be reading the files.
		return
	}
	if output, err := compile(); err != nil {
		t.Fatalf("tsc: %v\n%s", err, output)
	}
}

// node runs one of the client's compiled test programs, which must succeed.
func node(t *testing.T, home, program string, args ...string) {
	cmd := exec.CommandContext(t.Context(), "node", append([]string{typescript + "/dist/test/" + program}, args...)...)
	cmd.Env = append(cmd.Environ(), "MEGABLOCK_HOME="+home)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", program, err, output)
	}
}

// startForTypeScript starts the network that clients/typescript/test/network.ts describes, and returns its home.
func startForTypeScript(t *testing.T) string {
	needTypeScript(t)
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	n.SetPace(256)
	n.EditGenesis(func(g *genesis.Genesis) {
		g.Founders, g.Prices = []format.Address{format.AddressOf(Alice)}, g.TestPrices()
		g.Prices.FounderRate = 0 // so that each charge shows in the credit
	})
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(func(c *genesis.Charter) bool { return c.Adopted() && HasEveryOperator(c) })
	return homeForTypeScript(n)
}

func homeForTypeScript(n *Network) string {
	t, urls := n.T, ""
	home := config.Home(n.ClientHome())
	Check(t, keyfile.Save(home.AccountKeyFile("alice"), Alice))
	for i, v := range n.Nodes {
		Check(t, keyfile.Save(home.AccountKeyFile(fmt.Sprint("operator", i)), v.Key(v.Home.OperatorKeyFile())))
		Check(t, keyfile.Save(home.AccountKeyFile(fmt.Sprint("node", i)), v.Key(v.Home.NodeKeyFile())))
		urls += "http://" + v.API + "\n"
	}
	Check(t, os.WriteFile(home.Path("urls"), []byte(urls), 0o600))
	return string(home)
}

func TestTypeScriptPassesTheGoldenVectors(t *testing.T) {
	TakeSlot(t)
	needTypeScript(t)
	node(t, "", "vectors.test.js")
}

func TestTypeScriptSealsAndQueuesOnlyAsAsked(t *testing.T) {
	TakeSlot(t)
	needTypeScript(t)
	node(t, "", "sending.test.js")
	node(t, "", "routing.test.js")
}

func TestTypeScriptKeepsTheTurnOfAReferenceThatMayStillSettle(t *testing.T) {
	TakeSlot(t)
	needTypeScript(t)
	output, err := exec.CommandContext(t.Context(), "node", typescript+"/dist/test/overtaking.js").Output()
	Check(t, err)
	overtaking, err := strconv.Atoi(strings.TrimSpace(string(output)))
	Check(t, err)
	if overtaking >= format.DefaultRanges {
		t.Errorf("%d later references went ahead of it", overtaking)
	}
}

func TestTypeScriptKeepsAndEndsItsConnections(t *testing.T) {
	TakeSlot(t)
	needTypeScript(t)
	home := config.Home(t.TempDir())
	WriteCertificate(t, home)
	node(t, "", "sessions.test.js", home.Path("api.pem"), home.Path("api.key"))
}

func TestTypeScriptRefusesForgeries(t *testing.T) {
	needTypeScript(t)
	n := NewAmendable(t, 0)
	n.SetWindow(256)
	Start(n.Nodes...)
	n.AmendEverything()
	node(t, homeForTypeScript(n), "forgeries.test.js")
}

func TestTypeScriptSettlesAndFollowsTheValidators(t *testing.T) {
	home := startForTypeScript(t)
	node(t, home, "benchmark.js", home, "10", "1", "100")
	node(t, home, "settle.test.js")
}
