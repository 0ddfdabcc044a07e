package harness

import (
	"crypto/ed25519"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"

	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

var keyElsewhere = regexp.MustCompile(`its key runs twice`)

func (v *Node) SawItsKeyElsewhere() bool {
	log, _ := os.ReadFile(v.Home.Path("node.log"))
	return keyElsewhere.Match(log)
}

// HasAbstained reads the signer's record of a node that has stopped.
func (v *Node) HasAbstained() bool {
	s, err := signer.Open(nil, v.SignerDir(), nil, nil)
	Check(v.T, err)
	defer s.Close()
	record := s.Record()
	if record.Lost && record.Witnessed.Height == 0 {
		v.T.Fatalf("%s has no signer's record", v.Name)
	}
	// A twin that reaches too few of the others abstains without an end in sight.
	return record.Abstain > 0 || record.Lost
}

// Clone copies a node that has not started, keys and all, and gives the copy ports of its own.
func (v *Node) Clone() *Node {
	specs, err := testnet.LocalNodes(v.Power)
	Check(v.T, err)
	twin := &Node{Network: v.Network, NodeSpec: specs[0], Name: "twin", Home: config.Home(filepath.Join(filepath.Dir(string(v.Home)), "twin"))}
	twin.Raw = RawClient(twin.API)
	Check(v.T, exec.Command("cp", "-Rp", string(v.Home), string(twin.Home)).Run())
	twin.Configure(func(c *config.Config) { c.Mesh.Listen, c.API.Listen, c.Admin.Listen = twin.Mesh, twin.API, twin.Admin })
	return twin
}

func (v *Node) Key(file string) ed25519.PrivateKey {
	key, err := keyfile.Load(file)
	Check(v.T, err)
	return key
}

// Intrude dials the first three validators with a key, in the place of the last.
func (n *Network) Intrude(key ed25519.PrivateKey) mesh.Network {
	c := mesh.Config{Genesis: n.Genesis.Hash(), Key: key, Logger: slog.New(slog.DiscardHandler)}
	for _, v := range n.Genesis.Validators {
		c.Validators = append(c.Validators, mesh.Validator{Key: v.NodeKey[:], Address: v.Mesh})
	}
	last := &c.Validators[len(c.Validators)-1]
	last.Key = key.Public().(ed25519.PublicKey)
	// It takes that validator's port too, if that is free.
	listener, err := net.Listen("tcp", last.Address)
	if err != nil {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	Check(n.T, err)
	m, err := mesh.New(c)
	Check(n.T, err)
	var running sync.WaitGroup
	running.Go(func() { _ = m.Run(n.T.Context(), listener) })
	n.T.Cleanup(running.Wait)
	return m
}
