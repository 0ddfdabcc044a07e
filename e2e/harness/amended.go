package harness

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

// NewAmendable lays out four validators of the ledger and the exchange, with unequal powers and the shortest blocks,
// and some followers. Each has the counter's program, which the genesis lacks.
func NewAmendable(t *testing.T, followers int) *Network {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), append([]int64{3, 3, 2, 2}, make([]int64, followers)...)...)
	n.SetBlockInterval(genesis.MinBlockInterval)
	for _, v := range n.Nodes {
		v.ServeCounter(Self(t))
	}
	return n
}

// StartAmended returns a network of [NewAmendable] after [Network.AmendEverything].
func StartAmended(t *testing.T) *Network {
	n := NewAmendable(t, 0)
	Start(n.Nodes...)
	n.AmendEverything()
	return n
}

// AmendEverything leaves little of the genesis of a running network of [NewAmendable], and returns when all nodes are ready again.
//
//   - The powers become 2, 3, 4 and 4, so that any one validator may fail, and any two are over a third.
//   - The second validator has other keys, and the third another port for its API.
//   - The counter is installed.
//   - Bytes, the ledger's legs and rows have new prices, and Alice has the credit and the rate to pay them.
func (n *Network) AmendEverything() {
	n.T.Helper()
	AwaitReady(n.Nodes...)
	calls := []string{
		RunJSON[struct{ Call string }](n.T, "amend", "keys", n.Nodes[1].Name, "--home", string(n.Nodes[1].Home)).Call,
		`install counter 1 bundles "", application counter public_rate 1000`,
		"set byte_price 1, set row_price 700, application ledger leg_price 50",
		"grant @" + format.AddressOf(Alice).Checksummed() + " 100000 1000000000 256",
	}
	for i, power := range []int64{2, 3, 4, 4} {
		n.Nodes[i].Power = power
		calls = append(calls, fmt.Sprint("validator ", n.Nodes[i].Name, " power ", power))
	}
	n.Move(n.Nodes[2:3], calls...)
}

// Move passes a motion that gives some validators' APIs new ports, and has further calls. It then restarts those validators in turn.
func (n *Network) Move(movers []*Node, calls ...string) {
	n.T.Helper()
	ports, err := testnet.FreeAddresses(len(movers))
	Check(n.T, err)
	for i, v := range movers {
		calls = append(calls, fmt.Sprintf("move %s %q %q", v.Name, v.Mesh, "http://"+ports[i]))
	}
	n.Pass(calls...)
	for i, v := range movers {
		StopCleanly(v)
		v.API, v.Raw = ports[i], RawClient(ports[i])
		v.Configure(func(c *config.Config) { c.API.Listen = v.Config().API.Listen })
		Start(v)
		AwaitReady(v)
	}
}

// Pass has the operators of the genesis's validators pass the next motion. It returns when that is in force on every node, and all are ready.
func (n *Network) Pass(calls ...string) {
	n.T.Helper()
	n.Enact(calls...)
	AwaitReady(n.Nodes...)
}

// Enact is [Network.Pass] for a motion that may leave the nodes unready.
func (n *Network) Enact(calls ...string) {
	n.T.Helper()
	n.AwaitCharter(HasEveryOperator)
	votes, err := n.Client.Votes(Patient(n.T), client.ReadOptions{MinHeight: n.Highest()})
	Check(n.T, err)
	n.vote(votes.Number, "--wait", "--force", strings.Join(calls, ", "))
	terms, err := n.Client.Terms(Patient(n.T), client.ReadOptions{MinHeight: n.Highest() + 1})
	Check(n.T, err)
	for _, v := range n.Nodes {
		v.AwaitHeight(terms.Certificate.Manifest.Height + 1)
	}
}
