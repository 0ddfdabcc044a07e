package main

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

func (c *cli) testnetCommand() *cobra.Command {
	var (
		spec                  testnet.Spec
		validators, followers int
		basePort              int
		hosts                 []string
		powers                []int64
		out                   string
	)
	cmd := &cobra.Command{
		Use:   "testnet",
		Short: "Create the homes of a whole network, to copy to its machines",
		Long: "The directory gets one home for each node, and is itself a client's home with funded accounts.\n" +
			"Nodes go to the hosts in turn. Those that share a host get ports 10 apart.",
		Example: "  megablock testnet --hosts a.example,b.example,c.example,d.example --powers 4,3,2,1",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("validators") && len(hosts)+len(powers) > 1 {
				validators = max(len(hosts)-followers, len(powers))
			}
			powers, err := nodePowers(validators, followers, powers)
			if err != nil || len(hosts) == 0 {
				return errors.Join(err, errors.New("check --validators, --powers and --hosts"))
			}
			for i, power := range powers {
				shift := basePort - config.MeshPort + portsApart*(i/len(hosts))
				if basePort < 1 || config.AdminPort+shift > math.MaxUint16 {
					return fmt.Errorf("ports run from 1 to %d: check --base-port", math.MaxUint16)
				}
				spec.Nodes = append(spec.Nodes, nodeOn(hosts[i%len(hosts)], shift, power))
			}
			view, err := writeNetwork(out, spec, nil)
			if err != nil {
				return err
			}
			return c.show(view)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "testnet", "the `directory` to create")
	flags.IntVar(&validators, "validators", 4, "how many validators, unless --hosts or --powers says")
	flags.IntVar(&followers, "followers", 0, "how many followers")
	flags.StringSliceVar(&hosts, "hosts", []string{"127.0.0.1"}, "the machines' names or addresses")
	flags.IntVar(&basePort, "base-port", config.MeshPort, "the mesh `port` of each host's first node; its API is 1 above, and its metrics 4")
	flags.Int64SliceVar(&powers, "powers", nil, "each validator's voting power (default equal)")
	flags.StringVar(&spec.Name, "network", "testnet", "the network's name")
	// Off by default, so keys are random; with it, whoever knows the text has them all. Set it only for a test
	// network that several machines must make alike. No journal entry discusses it.
	flags.StringVar(&spec.Seed, "seed", "", "derive every key from this text, so that any machine can repeat the command")
	flags.DurationVar(&spec.BlockInterval, "block-interval", genesis.DefaultBlockInterval, "the least time between megablocks")
	// Off by default: [genesis.Genesis.Quarantine] says why, and when to turn it on.
	flags.BoolVar(&spec.Quarantine, "quarantine", false, "let the other applications go on while one is disputed")
	return cmd
}

// nodePowers returns the voting power of each validator, then a zero for each follower.
func nodePowers(validators, followers int, powers []int64) ([]int64, error) {
	if validators < 1 || followers < 0 || validators+followers > format.MaxValidators {
		return nil, fmt.Errorf("a network has 1 to %d nodes", format.MaxValidators)
	}
	if len(powers) == 0 {
		powers = slices.Repeat([]int64{1}, validators)
	}
	if len(powers) != validators || slices.Min(powers) <= 0 {
		return nil, fmt.Errorf("%d validators need %d positive powers", validators, validators)
	}
	return append(powers, make([]int64, followers)...), nil
}

// portsApart separates the nodes that share a host.
const portsApart = 10
