package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/config"
)

func (c *cli) nodeOptions() (node.Options, error) {
	settings, err := node.LoadConfig(c.home)
	if err != nil {
		return node.Options{}, err
	}
	self, err := os.Executable()
	return node.Options{
		Home: c.home, Logger: c.logger(settings.Log), Release: release(),
		AppCommand: []string{self, "app"}, BuiltIn: apps.Names(), Programs: map[string]string{evm.Program: evmProgramBeside(self)},
		RenewPass: func(ctx context.Context) error { return renewPass(ctx, c.home) },
	}, err
}

func (c *cli) startCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "start",
		Short: "Run a node and its applications",
		Long: `The node catches up by itself, whatever the state of its data, and restarts any application that dies.
It exits with status 0 on SIGINT or SIGTERM and at its halt height, and with status 1 on SIGHUP or if it cannot safely go on.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options, err := c.nodeOptions()
			if err != nil {
				return err
			}
			outliveLog()
			err = node.Run(cmd.Context(), options)
			if cause := context.Cause(cmd.Context()); err == nil && errors.Is(cause, errHangUp) {
				return cause // nobody asked it to stay down, so its supervisor should start it again
			}
			return err
		},
	}
}

func (c *cli) appCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "app NAME [-- FLAG...]",
		Short: "Serve one of the twelve applications",
		Long: `A node runs this by itself. Run it by hand for an application to which config.toml gives an address, so
that it outlives the node. On a machine without a home, pass the flags that 'megablock app NAME -- --help' lists.`,
		Args:      cobra.MinimumNArgs(1),
		ValidArgs: apps.Names(),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, flags := args[0], args[1:]
			app, ok := apps.Lookup(name)
			if !ok {
				return fmt.Errorf("%s is not built in: give it a command or an address under [applications.%[1]s] in config.toml. Built in are %s",
					name, strings.Join(apps.Names(), ", "))
			}
			if len(flags) == 0 && os.Getenv("MEGABLOCK_LISTEN") == "" {
				if err := configureFromHome(c.home, name); err != nil {
					return err
				}
			}
			c.queueLog()
			if from := os.Getenv(node.BuiltInRulesVariable); from != "" {
				flags = append([]string{"--rules-from=" + from}, flags...) // The operator's own flag comes later, and wins.
			}
			return appkit.Run(cmd.Context(), app, flags)
		},
	}
}

// configureFromHome gives an application that the operator runs beside its node the environment that the node would.
func configureFromHome(home config.Home, name string) error {
	variables, err := node.VariablesBeside(home, name)
	for variable, value := range variables {
		if tuning := slices.Contains([]string{"MEGABLOCK_READS", "MEGABLOCK_MEMORY"}, variable); !tuning || os.Getenv(variable) == "" {
			err = errors.Join(err, os.Setenv(variable, value))
		}
	}
	return err
}

type comparisonView struct{ replica.Comparison }

func (v comparisonView) writeText(w io.Writer) { fmt.Fprint(w, v.Comparison) }

func (c *cli) replayCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "replay EVIDENCE.json",
		Short: "Run a disputed sub-block again, offline, and show the difference",
		Long: `A node that disagrees with the network saves evidence, and 'megablock status' says where. Stop that node first.
This runs the application as config.toml now describes it, on the node's own state, and commits nothing.
So it shows whether a result repeats, and whether a mended program reaches the committed root.
An ABCI application is first taken back to its settled state, and keeps the new result. See docs/use/abci.md.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var evidence struct{ Application string }
			text, err := os.ReadFile(args[0])
			if err != nil {
				return err
			}
			if err := json.Unmarshal(text, &evidence); err != nil {
				return fmt.Errorf("%s is not a file of evidence: %w", args[0], err)
			}
			options, err := c.nodeOptions()
			if err != nil {
				return err
			}
			return node.WithApplication(cmd.Context(), options, evidence.Application, func(app protocol.Application) error {
				comparison, err := replica.Replay(cmd.Context(), args[0], app)
				if err != nil {
					return err
				}
				return c.show(comparisonView{comparison})
			})
		},
	}
}
