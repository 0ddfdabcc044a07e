package consensus

import (
	"fmt"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

// One validator has over two thirds of the power. The others are in the genesis, and never start.
func TestANodeSurvivesAGenesisOfManyValidators(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{312, 313, 1000} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			n := NewNetworkOf(t, BuiltIn("ledger"), 1_000_000)
			n.EditGenesis(func(g *genesis.Genesis) {
				for i := 1; i < validators; i++ {
					name := fmt.Sprint("absent", i)
					g.Validators = append(g.Validators, genesis.Validator{
						Name: name, Power: 1, Mesh: "127.0.0.1:1",
						ConsensusKey: format.AddressOf(testnet.Key(name, "consensus")), NodeKey: format.AddressOf(testnet.Key(name, "node")),
					})
				}
			})
			v := n.Nodes[0]
			Start(v)
			Await(t, "the end of its wait for witnesses", func() bool { return t.Failed() || v.Status().GetVoting() })
			// The node's end fails the test. If it only misses its first turn, the next is hundreds of rounds away.
			Within(20*time.Second, func() bool { return t.Failed() || v.Status().GetHeight() >= 3 })
			t.Logf("it has reached height %d", v.Status().GetHeight())
		})
	}
}

// All four validators are honest and up, and every link between them takes a fixed time each way.
//
//gate:class quiet
//gate:race never
func TestAPaymentSettlesOverSlowLinks(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{800 * time.Millisecond, 1100 * time.Millisecond, 1600 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			n := NewNetworkOf(t, BuiltIn("ledger"), 1, 1, 1, 1)
			relays := map[string]string{}
			for _, v := range n.Nodes {
				relays[v.Name] = SlowRelay(t, v.Mesh, delay)
			}
			for _, v := range n.Nodes {
				v.Configure(func(c *config.Config) { c.Mesh.Dial = relays })
			}
			began := time.Now()
			Start(n.Nodes...)
			v := n.Nodes[0]
			if !Within(Patience, func() bool { return v.Status().GetHeight() >= 2 }) {
				t.Fatalf("nothing commits: %s", v.Status().GetDetail())
			}
			t.Logf("two heights after %v", time.Since(began).Round(time.Second))
			if _, err := n.Client.Submit(Patient(t), Tip()); err != nil {
				t.Fatalf("at height %d, a payment has not settled: %v", v.Status().GetHeight(), err)
			}
			t.Logf("a receipt after %v", time.Since(began).Round(time.Second))
		})
	}
}
