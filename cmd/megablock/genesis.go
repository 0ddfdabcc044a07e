package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/printable"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

type genesisView struct {
	Files []string    `json:"files"`
	Hash  format.Hash `json:"hash"`
}

func (v genesisView) writeText(w io.Writer) {
	fmt.Fprintf(w, "Wrote genesis %s. Copy these into every node's home:\n", v.Hash)
	for _, file := range v.Files {
		fmt.Fprintf(w, "  %s\n", file)
	}
}

func (c *cli) genesisCommand() *cobra.Command {
	var (
		spec  = testnet.Spec{Prices: (*genesis.Genesis).DefaultPrices}
		money moneyFlags
		out   string
		added []string
		rate  uint64

		notABCI []string
	)
	cmd := &cobra.Command{
		Use:   "genesis VALIDATOR.json...",
		Short: "Assemble a genesis from the entries that init wrote, without seeing any private key",
		Long:  "The only money is what --balances and --fund give out. Tills, pools and markets start empty.\nThe operator, the issuers and those who get money are its founders: they start with credit, and no stranger can use up their room.\nAll other senders share about 20 transactions a second in each application, until someone gives them credit.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, entries []string) (err error) {
			if spec.BlockInterval < genesis.MinBlockInterval {
				return fmt.Errorf("--block-interval must be at least %v", genesis.MinBlockInterval)
			}
			known, err := loadAccounts(c.home)
			if err != nil {
				return err
			}
			if err := money.found(&spec, known); err != nil {
				return err
			}
			g, err := assemble(spec, entries, added)
			if err != nil {
				return err
			}
			for _, section := range g.Applications[len(g.Applications)-len(added):] {
				if err := checkConfig(section, section.SinglesOnly && !slices.Contains(notABCI, section.Name)); err != nil {
					return fmt.Errorf("%w. If it is no ABCI application, give --not-abci %s", err, section.Name)
				}
			}
			if cmd.Flags().Changed("public-rate") {
				g.Prices.PublicRate = min(rate, format.MaxRate)
			}
			if err := makeNewDir(out); err != nil {
				return err
			}
			home := config.Home(out)
			if err := saveGenesis(home, g, spec.Accounts); err != nil {
				return err
			}
			for _, v := range g.Validators {
				if v.Operator == (format.Address{}) {
					c.note(`warning: the entry of %s has no "operator", so its node key will name one`, v.Name)
				}
			}
			if money.demo {
				c.note("warning: the twelve applications start with demonstration money, which anyone can draw on")
			}
			return c.show(genesisView{[]string{home.GenesisFile(), home.Path(g.Accounts.File)}, g.Hash()})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&spec.Name, "network", "", "the network's name")
	flags.StringVar(&out, "out", "genesis", "the `directory` to create")
	flags.DurationVar(&spec.BlockInterval, "block-interval", genesis.DefaultBlockInterval, "the least time between megablocks")
	flags.Func("start", "the `time` of the first megablock, such as 2030-01-31T09:00:00Z, which the nodes wait for (default now)", func(text string) error {
		return spec.Time.UnmarshalText([]byte(text))
	})
	flags.StringArrayVar(&added, "application", nil, "add an application of your own: its `NAME`, or a FILE.json with its section of the genesis")
	flags.StringArrayVar(&notABCI, "not-abci", nil, "the `NAME` of a singles_only application whose config is not for 'megablock abci'")
	flags.Uint64Var(&rate, "public-rate", 0, "the `credit` a height that those other senders share in each application (default 5,000 a second)")
	// Off by default: [genesis.Genesis.Quarantine] says why, and when to turn it on.
	flags.BoolVar(&spec.Quarantine, "quarantine", false, "let the other applications go on while one is disputed")
	money.register(cmd)
	_ = cmd.MarkFlagRequired("network")
	return cmd
}

// assemble completes a genesis with the validators' files and further applications.
func assemble(spec testnet.Spec, entries, added []string) (*genesis.Genesis, error) {
	g := spec.Genesis()
	for _, name := range added {
		var section genesis.Application
		if !strings.ContainsAny(name, "./") {
			section.Name = name
		} else if err := readJSON(name, &section); err != nil {
			return nil, err
		}
		g.Applications = append(g.Applications, section)
	}
	for _, file := range entries {
		var entry genesis.Validator
		if err := readJSON(file, &entry); err != nil {
			return nil, fmt.Errorf("want a %s from 'megablock init': %w", entryFile, err)
		}
		err := checkEntry(entry)
		if err == nil && len(entries) > 1 {
			err = checkDialable(entry, g.Validators)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		g.Validators = append(g.Validators, entry)
	}
	if err := g.Validate(); err != nil {
		return nil, err
	}
	return g, g.CheckCharterSize()
}

// checkEntry refuses a validator that others could not name or reach.
func checkEntry(v genesis.Validator) error {
	if strings.TrimSpace(printable.Line(v.Name)) != v.Name {
		return fmt.Errorf("name %q has a space at its end or start, or a character that cannot be printed", v.Name)
	}
	switch err := v.CheckAddresses(); {
	case err != nil:
		return err
	case v.Power <= 0:
		return errors.New("power must be positive")
	case v.Name == "":
		return errors.New("the validator has no name")
	}
	return nil
}

// checkDialable refuses an address at which others would not reach a validator.
func checkDialable(v genesis.Validator, others []genesis.Validator) error {
	host, port, _ := net.SplitHostPort(v.Mesh) // checkEntry has seen to that
	if host == "" || net.ParseIP(host).IsUnspecified() || port == "0" {
		return fmt.Errorf("mesh %q is no address that peers can dial: give this machine's name and port", v.Mesh)
	}
	for _, other := range others {
		if strings.EqualFold(other.Mesh, v.Mesh) && other.NodeKey != v.NodeKey {
			return fmt.Errorf("mesh %q is also the address of %s: give each its own, as 'megablock init --mesh' does", v.Mesh, other.Name)
		}
	}
	return nil
}

func readJSON(file string, into any) error {
	text, err := usertext.ReadFile(file)
	if err != nil {
		return err
	}
	if err := usertext.DecodeJSON(text, into); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}
