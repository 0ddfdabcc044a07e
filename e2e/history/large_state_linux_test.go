package history

import (
	"encoding/binary"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

var (
	accountCount = flag.Int("accounts", 20_000, "the size of the state that is on disk")
	stateMemory  = flag.Uint("state-memory", 1, "the MiB of it that stay in memory")
)

// busy returns the processor time of a node and its ledger.
func busy(v *Node) time.Duration {
	var user, system time.Duration
	stat := strings.Fields(ReadFile(v.T, fmt.Sprintf("/proc/%d/stat", AwaitPID(v.T, v.Home.ApplicationPIDFile("ledger")))))
	must.Get(fmt.Sscan(stat[13]+" "+stat[14], &user, &system))
	return v.Usage().Busy + (user+system)*10*time.Millisecond
}

// Only some validators keep the state on disk, so any root that depended on that would halt the chain.
func TestAStateOnDiskIsProvedAfterAKillAndAWipe(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	accounts, keys := make([]format.Address, *accountCount), [][]byte(nil)
	for i := range accounts {
		if binary.BigEndian.PutUint64(accounts[i][:], uint64(i)); i%(len(accounts)/10_000) == 0 {
			keys = append(keys, AccountKey(accounts[i]))
		}
	}
	accounts = append(accounts, format.AddressOf(Alice))
	for _, v := range n.Nodes {
		must.Get(genesis.SaveAccounts(v.Home.Path(testnet.AccountsFile), accounts))
	}
	n.EditGenesis(func(g *genesis.Genesis) {
		g.Accounts = genesis.DescribeAccounts(testnet.AccountsFile, accounts)
		g.Applications = slices.DeleteFunc(apps.Genesis(len(accounts)), func(a genesis.Application) bool { return a.Name != "ledger" && a.Name != "exchange" })
	})
	killed, wiped, b := n.Nodes[0], n.Nodes[1], &Books{Network: n}
	for _, v := range []*Node{killed, wiped} {
		v.Configure(func(c *config.Config) { c.StateMemory = uint32(*stateMemory) })
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	stop := b.KeepPaying()
	b.AwaitMore(20)
	Kill(killed)
	began := time.Now()
	Start(killed)
	AwaitReady(killed)
	t.Logf("the killed validator was ready after %v", time.Since(began).Round(time.Millisecond))
	Wipe(wiped)
	Start(wiped)
	AwaitReady(wiped)
	b.AwaitMore(20)
	stop()
	b.CheckNewest(killed, wiped)
	if files := must.Get(filepath.Glob(filepath.Join(wiped.DataDir(), "applications/ledger/state/pages/*"))); len(files) < 1000 {
		t.Errorf("the ledger has %d files of pages", len(files))
	}

	for name, v := range map[string]*Node{"on disk": killed, "in memory": n.Nodes[2]} {
		c, before := n.Connect(v), busy(v)
		answers, err := c.ReadKeys(Patient(t), "ledger", keys, client.ReadOptions{})
		Check(t, err)
		together := (busy(v) - before) / time.Duration(len(keys))
		for i, answer := range answers {
			if usd, _ := n.Balances(answer.Value); usd == 0 || string(answer.Value) != string(answers[0].Value) {
				t.Fatalf("%s, account %d holds %x", name, i, answer.Value)
			}
		}
		var reads errgroup.Group
		reads.SetLimit(16)
		before = busy(v)
		for _, key := range keys[:2000] {
			reads.Go(func() error {
				_, err := c.Query(Patient(t), client.Query{Application: "ledger", Key: key}, client.ReadOptions{})
				return err
			})
		}
		Check(t, reads.Wait())
		t.Logf("%s, a proven key costs the node and the ledger %v among many, and %v alone", name, together, (busy(v)-before)/2000)
	}
}
