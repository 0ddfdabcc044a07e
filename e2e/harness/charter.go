package harness

import (
	"fmt"
	"slices"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/genesis"
)

// AwaitCharter waits until a charter is in force that meets a condition, and returns it.
func (n *Network) AwaitCharter(meets func(*genesis.Charter) bool) (c *genesis.Charter) {
	n.T.Helper()
	Await(n.T, "a charter", func() bool {
		terms, err := n.Client.Terms(Patient(n.T), client.ReadOptions{})
		Check(n.T, err)
		c = terms.InForce
		return meets(c)
	})
	return c
}

// HasEveryOperator is a condition for [Network.AwaitCharter].
func HasEveryOperator(c *genesis.Charter) bool {
	return !slices.Contains(c.Operators, genesis.Operator{})
}

// Amend has the validators' operators pass the test's first motion with the command.
func (n *Network) Amend(args ...string) string {
	n.AwaitCharter(HasEveryOperator)
	return n.vote(n.motions+1, args...)
}

func (n *Network) vote(motion uint64, args ...string) string {
	args = append([]string{"amend", "--home=" + n.ClientHome(), "--timeout=" + Patience.String(), fmt.Sprint("--motion=", motion)}, args...)
	for _, v := range n.Nodes[:len(n.Genesis.Validators)] {
		args = append(args, "--key", v.Home.OperatorKeyFile())
	}
	return Run(n.T, args...)
}
