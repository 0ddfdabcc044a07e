package main

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

func (c *cli) nextKeysCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keys NAME",
		Short: "Make the keys that are to replace those of this home's validator",
		Long:  "They wait in next/keys, and the node changes over by itself when the charter does. If the machine may be in a thief's hands, use 'megablock init --join' on another.",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if _, err := keyfile.Load(c.home.ConsensusKeyFile()); err != nil {
				return fmt.Errorf("%w: run this in a validator's home, or for one with a remote signer make a new home", err)
			}
			g, err := genesis.Load(c.home.GenesisFile())
			if err != nil {
				return err
			}
			// The node key comes first: a consensus key that waits alone is the rest of a change that has begun.
			var keys []ed25519.PrivateKey
			for _, file := range []string{c.home.Successor().NodeKeyFile(), c.home.Successor().ConsensusKeyFile()} {
				key, err := keyfile.Load(file)
				if errors.Is(err, fs.ErrNotExist) {
					key = testnet.Key("", "")
					err = keyfile.Save(file, key)
				}
				if err != nil {
					return err
				}
				keys = append(keys, key)
			}
			call := rotation(g.Hash(), args[0], keys[1], keys[0])
			return c.show(callView{Call: call, before: "The next keys are in " + string(c.home.Successor()) + ". Back them up, and run this with --key and the operator's key:"})
		},
	}
}

// rotation returns the call that gives a validator some keys.
func rotation(network format.Hash, name string, consensus, node ed25519.PrivateKey) string {
	return fmt.Sprintf("rotate %v %v %v %v", format.Text(name), format.AddressOf(consensus).Value(), format.AddressOf(node).Value(),
		genesis.ProveKeys(network, name, consensus, node, format.Address{}))
}

// fitProofs returns a motion as a charter takes it. Before format 3 that is without the proofs of new keys.
// From then on it adds any that is missing, if the home has those keys.
func fitProofs(motion []format.Leg, c *genesis.Charter, network format.Hash, home config.Home, force bool) []format.Leg {
	motion = slices.Clone(motion)
	for i, leg := range motion {
		method, rest, _ := format.CutMethod(leg.Call)
		args, _ := format.ParseValues(rest)
		switch bare, seats := map[string]int{"add": 6, "rotate": 3}[method]; {
		case seats && c.Format < genesis.Format3 && len(args) == bare+1 && args[bare].Kind == format.KindBytes:
			motion[i] = client.NodeLeg(method, args[:bare]...)
		case seats && c.Format >= genesis.Format3 && len(args) == bare:
			for _, holder := range []config.Home{home, home.Successor()} {
				if proof, held := proofBy(holder, network, method, args, force); held {
					motion[i] = client.NodeLeg(method, append(args, proof)...)
				}
			}
		}
	}
	return motion
}

// proofBy returns the proof for a call of add or rotate, if that names a home's keys and operator.
// Others may be mistyped, so only if forced does the node key sign for them.
func proofBy(home config.Home, network format.Hash, method string, args format.Values, force bool) (proof format.Value, held bool) {
	node, err := keyfile.Load(home.NodeKeyFile())
	if err != nil || args[2] != format.AddressOf(node).Value() || slices.ContainsFunc(args[1:min(4, len(args))], func(v format.Value) bool { return v.Kind != format.KindAddress }) {
		return proof, false
	}
	seat := genesis.Seat{Genesis: network, Name: args[0].Data, ConsensusKey: args[1].Address(), NodeKey: args[2].Address()}
	if method == "add" {
		seat.Operator = args[3].Address()
		if own, _ := keyfile.LoadAddress(home.OperatorAddressFile()); own != seat.Operator && !force {
			return proof, false
		}
	}
	if consensus, err := keyfile.Load(home.ConsensusKeyFile()); err == nil && format.AddressOf(consensus) == seat.ConsensusKey {
		return seat.Sign(consensus, node), true
	}
	return seat.Sign(node), force
}
