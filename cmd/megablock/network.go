package main

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

// fundedNames are the accounts of dev and testnet. The first is the
// applications' operator.
var fundedNames = []string{"alice", "bob", "carol"}

// A keyring holds accounts' keys by name.
type keyring map[string]ed25519.PrivateKey

func (k keyring) save(home config.Home) error {
	for name, key := range k {
		if _, err := saveAccount(home, name, key); err != nil {
			return err
		}
	}
	return nil
}

// layOut adds funded accounts and prices to a spec, and Tidewater's twelve applications
// before its own.
func layOut(spec testnet.Spec, names ...string) (*testnet.Network, keyring, error) {
	keys := keyring{}
	for _, name := range names {
		keys[name] = testnet.Key(spec.Seed, "account "+name)
		spec.Accounts = append(spec.Accounts, format.AddressOf(keys[name]))
	}
	spec.Founders, spec.Prices = spec.Accounts, (*genesis.Genesis).TestPrices
	builtIn := apps.Genesis(len(names))
	spec.Applications = slices.DeleteFunc(spec.Applications, func(extra genesis.Application) bool {
		return slices.ContainsFunc(builtIn, func(app genesis.Application) bool { return app.Name == extra.Name })
	})
	spec.Applications = append(builtIn, spec.Applications...)
	network, err := testnet.New(spec)
	return network, keys, err
}

type networkView struct {
	Home     config.Home `json:"home"` // for a client
	Nodes    []nodeView  `json:"nodes"`
	Accounts accounts    `json:"accounts"`
}

type nodeView struct {
	Name    string      `json:"name"`
	Power   int64       `json:"power"`
	Home    config.Home `json:"home"`
	API     string      `json:"api"`
	Metrics string      `json:"metrics"`
}

func (v networkView) writeText(w io.Writer) {
	fmt.Fprintln(w, "node\tpower\tAPI\thome")
	for _, n := range v.Nodes {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", n.Name, n.Power, n.API, n.Home)
	}
	fmt.Fprintf(w, "\nFunded accounts, with their keys in %s:\n", v.Home)
	v.Accounts.writeText(w)
	fmt.Fprintf(w, "\nCopy each home to its machine, and there run: megablock start --home HOME\n")
}

// writeNetwork creates dir as a client's home, with each node's home in it. The
// commands run the spec's applications, which may replace some of the twelve.
func writeNetwork(dir string, spec testnet.Spec, commands map[string]config.Application) (networkView, error) {
	view := networkView{Home: config.Home(filepath.Clean(dir))}
	network, keys, err := layOut(spec, fundedNames...)
	if err != nil {
		return view, err
	}
	if err := makeNewDir(dir); err != nil {
		return view, err
	}
	for i, node := range network.Nodes {
		home, at := config.Home(view.Home.Path(node.Name)), spec.Nodes[i]
		network.Nodes[i].Config.Applications = commands
		network.Nodes[i].Config.API.Origins = []string{"http://localhost:*", "http://127.0.0.1:*"} // a developer's own pages
		if err := network.WriteHome(i, home); err != nil {
			return view, err
		}
		view.Nodes = append(view.Nodes, nodeView{node.Name, at.Power, home, "http://" + at.API, "http://" + at.Admin + "/metrics"})
	}
	if err := network.WriteGenesis(view.Home); err != nil {
		return view, err
	}
	if err := keys.save(view.Home); err != nil {
		return view, err
	}
	view.Accounts, err = loadAccounts(view.Home)
	return view, err
}
