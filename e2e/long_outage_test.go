package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// One application is on the kit and one on ABCI, and no node takes snapshots. Both go down everywhere.
// Every height needs both validators, so neither can fall behind what the other keeps.
func TestHistoryIsPrunedThroughAnOutageAndTheApplicationsStillComeBack(t *testing.T) {
	n := newNetworkOf(t, append(builtIn("ledger"), genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{}`)}), 1, 1)
	n.setPace(64)
	gate := filepath.Join(t.TempDir(), "gate")
	check(t, os.WriteFile(gate, nil, 0o600))
	for _, v := range n.nodes {
		v.configure(func(c *config.Config) {
			c.History.Retention, c.History.Snapshots = config.Retention{Age: time.Second}, false
			c.Applications = map[string]config.Application{
				"ledger": {Command: []string{"sh", "-c", fmt.Sprintf("test -e %q && exec %q app ledger", gate, megablock)}},
				"kv":     {Command: []string{"sh", "-c", fmt.Sprintf("test -e %q && exec %q abci %q", gate, megablock, self(t))}},
			}
		})
	}
	start(n.nodes...)
	awaitReady(n.nodes...)
	set := func(key string) client.Transaction {
		return signedBy(alice, format.Leg{App: "kv", Call: []byte(key + "=yes")})
	}
	settle := func(transactions ...client.Transaction) (height format.Height) {
		for _, transaction := range transactions {
			receipt, err := n.client.Submit(patient(t), transaction)
			if check(t, err); receipt.Outcome.Status != format.Applied {
				t.Fatal(receipt.Outcome)
			}
			height = receipt.Height
		}
		return height
	}
	settle(tip(), set("before"))

	check(t, os.Remove(gate))
	for _, v := range n.nodes {
		for _, name := range []string{"ledger", "kv"} {
			check(t, syscall.Kill(awaitPID(t, v.home.ApplicationPIDFile(name)), syscall.SIGKILL))
		}
	}
	first := n.nodes[0]
	for _, transaction := range []client.Transaction{tip(), set("during")} {
		await(t, "a transaction to be ordered", func() bool {
			waiting, err := n.client.Sign(transaction)
			check(t, err)
			_, err = ask(first.raw.Submit, &apiv1.SubmitRequest{Transaction: waiting.Bytes})
			return err == nil
		})
	}
	ordered := first.status().GetHeight() + uint64(n.genesis.Window)
	for _, v := range n.nodes {
		await(t, v.name+" to prune", func() bool { return v.status().GetOldestHeight() > ordered+uint64(n.genesis.Window) })
	}
	kill(n.nodes...)
	check(t, os.WriteFile(gate, nil, 0o600))
	start(n.nodes...)
	awaitReady(n.nodes...)

	height := settle(tip(), set("after"))
	for _, v := range n.nodes {
		c := n.connect(v)
		for _, key := range []string{"before", "during", "after"} {
			answer, err := c.Query(patient(t), client.Query{Application: "kv", Key: []byte(key), Unproven: true}, client.ReadOptions{MinHeight: height})
			if check(t, err); string(answer.Value) != "yes" {
				t.Errorf("on %s, %s is %q", v.name, key, answer.Value)
			}
		}
		answer, err := c.Query(patient(t), client.Query{Application: "ledger", Key: accountKey(payee)}, client.ReadOptions{MinHeight: height})
		check(t, err)
		if _, tips := n.balances(answer.Value); tips != 3 {
			t.Errorf("on %s, %d tips of 3 have arrived", v.name, tips)
		}
	}
}
