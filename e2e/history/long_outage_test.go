package history

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// One application is on the kit and one on ABCI, and no node takes snapshots. Both go down everywhere.
// Every height needs both validators, so neither can fall behind what the other keeps.
func TestHistoryIsPrunedThroughAnOutageAndTheApplicationsStillComeBack(t *testing.T) {
	n := NewNetworkOf(t, append(BuiltIn("ledger"), genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{}`)}), 1, 1)
	n.SetPace(64)
	gate := filepath.Join(t.TempDir(), "gate")
	Check(t, os.WriteFile(gate, nil, 0o600))
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) {
			c.History.Retention, c.History.Snapshots = config.Retention{Age: time.Second}, false
			c.Applications = map[string]config.Application{
				"ledger": {Command: []string{"sh", "-c", fmt.Sprintf("test -e %q && exec %q app ledger", gate, Megablock())}},
				"kv":     {Command: []string{"sh", "-c", fmt.Sprintf("test -e %q && exec %q abci %q", gate, Megablock(), Self(t))}},
			}
		})
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	set := func(key string) client.Transaction {
		return SignedBy(Alice, format.Leg{App: "kv", Call: []byte(key + "=yes")})
	}
	settle := func(transactions ...client.Transaction) (height format.Height) {
		for _, transaction := range transactions {
			receipt, err := n.Client.Submit(Patient(t), transaction)
			if Check(t, err); receipt.Outcome.Status != format.Applied {
				t.Fatal(receipt.Outcome)
			}
			height = receipt.Height
		}
		return height
	}
	settle(Tip(), set("before"))

	Check(t, os.Remove(gate))
	for _, v := range n.Nodes {
		for _, name := range []string{"ledger", "kv"} {
			Check(t, syscall.Kill(AwaitPID(t, v.Home.ApplicationPIDFile(name)), syscall.SIGKILL))
		}
	}
	first := n.Nodes[0]
	for _, transaction := range []client.Transaction{Tip(), set("during")} {
		Await(t, "a transaction to be ordered", func() bool {
			waiting, err := n.Client.Sign(transaction)
			Check(t, err)
			_, err = Ask(first.Raw.Submit, &apiv1.SubmitRequest{Transaction: waiting.Bytes})
			return err == nil
		})
	}
	ordered := first.Status().GetHeight() + uint64(n.Genesis.Window)
	for _, v := range n.Nodes {
		Await(t, v.Name+" to prune", func() bool { return v.Status().GetOldestHeight() > ordered+uint64(n.Genesis.Window) })
	}
	Kill(n.Nodes...)
	Check(t, os.WriteFile(gate, nil, 0o600))
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)

	height := settle(Tip(), set("after"))
	for _, v := range n.Nodes {
		c := n.Connect(v)
		for _, key := range []string{"before", "during", "after"} {
			answer, err := c.Query(Patient(t), client.Query{Application: "kv", Key: []byte(key), Unproven: true}, client.ReadOptions{MinHeight: height})
			if Check(t, err); string(answer.Value) != "yes" {
				t.Errorf("on %s, %s is %q", v.Name, key, answer.Value)
			}
		}
		answer, err := c.Query(Patient(t), client.Query{Application: "ledger", Key: AccountKey(Payee)}, client.ReadOptions{MinHeight: height})
		Check(t, err)
		if _, tips := n.Balances(answer.Value); tips != 3 {
			t.Errorf("on %s, %d tips of 3 have arrived", v.Name, tips)
		}
	}
}
