package harness

import (
	"flag"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

// withPast makes tests that were written for a new network run on one whose genesis is out of date, where most
// bugs have been. It is off by default, since two charters cost each network 130 heights.
var withPast = flag.Bool("amended", false, "let each network reach its layout by an amendment before its test begins")

// canHaveAPast reports whether these nodes are all the validators of a network of this release that has never run.
func canHaveAPast(nodes []*Node) bool {
	if len(nodes) == 0 || nodes[0].Network == nil || nodes[0].Genesis.Format < genesis.Format3 {
		return false
	}
	return !slices.ContainsFunc(nodes[0].Nodes, func(v *Node) bool {
		c, err := config.Load(v.Home.ConfigFile())
		usual := err == nil && v.Program == "" && c.HaltHeight == 0 && c.Signer.Listen == "" && c.API.TLSKey == "" && len(c.API.Members) == 0
		return v.Process != nil || v.Power > 0 && (!usual || !slices.Contains(nodes, v))
	})
}

// startWithAPast starts the validators from another genesis than the test has laid out, and has them amend it to that one.
// All their keys are replaced, and the powers are unequal wherever that changes no quorum.
func (n *Network) startWithAPast() {
	validators := n.Nodes[:len(n.Genesis.Validators)]
	var calls []string
	n.EditGenesis(func(g *genesis.Genesis) {
		calls = slices.Concat(undoApplications(g), undoPrices(g), n.undoValidators(g))
	})
	launch(validators...)
	AwaitReady(validators...)
	for _, v := range validators {
		calls = append(calls, RunJSON[struct{ Call string }](n.T, "amend", "keys", v.Name, "--home", string(v.Home)).Call)
	}
	all := n.Nodes
	n.Nodes = validators
	for motion := range slices.Chunk(calls, format.MaxLegs-1) {
		n.Pass(motion...)
		n.motions++
	}
	n.Nodes = all
	n.T.Log("background: the network was amended:", strings.Join(calls, ", "))
}

// undoApplications removes those last applications that the council could install, and returns the calls that do so.
func undoApplications(g *genesis.Genesis) (calls []string) {
	kept := len(g.Applications)
	for ; kept > 1; kept-- {
		if a := g.Applications[kept-1]; len(a.Issues)+len(a.Holdings) > 0 || a.MaxGrowth != 0 {
			break
		}
	}
	for _, a := range g.Applications[kept:] {
		kind := "1 bundles"
		if a.SinglesOnly {
			kind = "0 singles_only"
		}
		calls = append(calls, fmt.Sprintf("install %s %s %q", a.Name, kind, a.Config))
	}
	g.Applications = g.Applications[:kept]
	return calls
}

// undoPrices raises those prices that no later application inherits, and returns the calls that lower them again.
func undoPrices(g *genesis.Genesis) []string {
	wanted := g.FirstPrices()
	first := wanted
	first.Byte, first.Row = first.Byte+1, first.Row+1
	g.Prices = &first
	return []string{fmt.Sprint("set byte_price ", wanted.Byte), fmt.Sprint("set row_price ", wanted.Row)}
}

// undoValidators makes the powers equal, and gives the last of four or more an API that nobody serves. It returns the calls that correct both.
func (n *Network) undoValidators(g *genesis.Genesis) (calls []string) {
	g.Validators = slices.Clone(g.Validators)
	var total int64
	for _, v := range g.Validators {
		total += v.Power
	}
	for slot := range g.Validators {
		v := &g.Validators[slot]
		power := 100 * v.Power
		if total%3 != 0 { // otherwise some hold exactly a third, and one unit more would matter
			power += int64(slot % 2)
		}
		calls, v.Power = append(calls, fmt.Sprint("validator ", v.Name, " power ", power)), 1
	}
	if last := &g.Validators[len(g.Validators)-1]; len(g.Validators) >= 4 {
		unused, err := testnet.FreeAddresses(1)
		Check(n.T, err)
		calls, last.API = append(calls, fmt.Sprintf("move %s %q %q", last.Name, last.Mesh, last.API)), "http://"+unused[0]
	}
	return calls
}
