package disk

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

//gate:race never
func TestFaultsDuringAnUpgradeLoseNothing(t *testing.T) {
	upgradeAmongFaults(t, legacy{release: FormerRelease})
}

func TestFaultsDuringAnArchivesUpgradeLoseNothing(t *testing.T) {
	upgradeAmongFaults(t, legacy{release: FormerRelease, archive: true})
}

func TestFaultsDuringTheUpgradeOfAStateInPagesLoseNothing(t *testing.T) {
	upgradeAmongFaults(t, legacy{release: Format3Release, paged: true})
}

// checkedHeights is how many of the last inherited heights are read from a node that is no archive.
const checkedHeights = 50

// A legacy says which release has made a home, and how.
type legacy struct {
	release        func() (string, error)
	archive, paged bool
}

// bequeath has an earlier release make and use a network of one, so that no peer can make up for a loss.
func bequeath(t *testing.T, l legacy) (patient, *Books) {
	root, losePower := mountFragile(t)
	spec, home := must.Get(testnet.LocalNodes(1))[0], config.Home(filepath.Join(root, "disk", "home"))
	former, err := l.release()
	Check(t, err)
	Check(t, exec.Command(former, "init", "--home", string(home), "--mesh", spec.Mesh, "--api", spec.API, "--admin", spec.Admin).Run())
	Check(t, os.Symlink(filepath.Join(root, "node.log"), home.Path("node.log"))) // so that a power loss spares it
	t.Cleanup(func() { InspectLogs(t, filepath.Dir(string(home))) })
	settings := regexp.MustCompile(`\narchive = \w+`).ReplaceAllString(ReadFile(t, home.ConfigFile()), fmt.Sprint("\narchive = ", l.archive))
	if l.paged {
		settings = "state_memory_mib = 1\n" + regexp.MustCompile(`\nstate_memory_mib = \d+`).ReplaceAllString(settings, "")
	}
	Check(t, os.WriteFile(home.ConfigFile(), []byte(settings), 0o644))

	n := &Network{T: t, Genesis: must.Get(genesis.Load(home.GenesisFile()))}
	v := &Node{Network: n, NodeSpec: spec, Name: "the validator", Home: home, Raw: RawClient(spec.API), Program: former}
	n.Nodes = []*Node{v}
	n.EditGenesis(func(g *genesis.Genesis) {
		g.Accounts, g.BlockInterval.Duration, g.Window = saveAccounts(home), genesis.MinBlockInterval, genesis.MaxWindow
		g.Applications = slices.DeleteFunc(apps.Genesis(accountCount), isUnused)
	})
	Start(v)
	AwaitReady(v)
	b := &Books{Network: n}
	stop := b.KeepPaying()
	b.AwaitMore(200)
	// The chain does not wait long for its applications' first start, and until that certifies no state of theirs that could be read.
	v.AwaitHeight(n.Highest() + checkedHeights)
	b.AwaitMore(20)
	stop()
	b.CheckNewest(v) // Its applications have then committed every payment's height. A later replay might skip the last.
	StopCleanly(v)
	if pages := must.Get(filepath.Glob(filepath.Join(v.ApplicationDir("ledger"), "state/pages/*"))); l.paged != (len(pages) > 0) {
		t.Fatalf("the script has failed: the earlier release has left %d files of pages", len(pages))
	}
	v.Program = ""
	v.Configure(func(c *config.Config) { c.StateMemory = 1 }) // so that the states move to pages
	return patient{Node: v, losePower: losePower}, b
}

// upgradeAmongFaults has the first starts of this release fail, later and later, until it has taken some payments or lived for seconds.
// To search for new failures, add -count 10 -extreme-seed 0.
func upgradeAmongFaults(t *testing.T, l legacy) {
	p, b := bequeath(t, l)
	inherited, last := b.Count(), b.Entries[b.Count()-1].Height
	w := newWitness(b, p.Node)
	stopAsking, stop := w.keepAsking(), b.KeepPaying()
	faults := 0
	for life := 20 * time.Millisecond; life < 4*time.Second && b.Count() < inherited+100; life += time.Duration(Dice.Int64N(int64(life / 2))) {
		Start(p.Node)
		time.Sleep(life)
		OneOf(p.crash, p.blackOut)()
		faults++
	}
	t.Logf("%d faults, by seed %d", faults, ChosenSeed())
	Start(p.Node)
	p.AwaitCharter(HasEveryOperator)
	stop()
	w.awaitWhole()
	stopAsking()
	for height := last; height > 0 && (l.archive || height+checkedHeights > last); height-- {
		b.CheckState(p.Client, height)
	}
	b.CheckRecovered(p.Node)
	if pages := must.Get(filepath.Glob(filepath.Join(p.data().Application("ledger"), "state/pages/*"))); len(pages) < 1000 {
		t.Errorf("the ledger has %d files of pages", len(pages))
	}
	StopCleanly(p.Node)
}
