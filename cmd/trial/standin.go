package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/cmd/trial/internal/adversary"
	"tidewater.example/megablock/cmd/trial/internal/hook"
	"tidewater.example/megablock/cmd/trial/internal/rig"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/node/config"
)

// The commands here are for the rig alone. It runs them in place of the
// product's, with the validator's home in the environment.

func standInHome() (config.Home, *hook.Panel, error) {
	home := config.Home(os.Getenv(rig.HomeVariable))
	if home == "" {
		return "", nil, errors.New("only a running trial starts this command")
	}
	panel, err := hook.OpenPanel(home)
	return home, panel, err
}

func hookedAppCommand() *cobra.Command {
	return &cobra.Command{
		Use: rig.AppCommand + " NAME", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if args[0] == workload.Added {
				return appkit.Run(cmd.Context(), hook.Added, nil)
			}
			index := slices.Index(apps.Names(), args[0])
			if index < 0 {
				return fmt.Errorf("no application is called %s", args[0])
			}
			home, panel, err := standInHome()
			if err != nil {
				return err
			}
			app := workload.App(index)
			return appkit.Run(cmd.Context(), hook.Wrap(hook.Release(apps.All()[app], app, home), app, home, panel), nil)
		},
	}
}

func byzantineNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use: rig.NodeCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			home, panel, err := standInHome()
			if err != nil {
				return err
			}
			return adversary.Run(cmd.Context(), home, panel, slog.New(slog.NewTextHandler(os.Stderr, nil)))
		},
	}
}
