package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/abci"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
)

func (c *cli) abciCommand() *cobra.Command {
	var (
		options             abci.Config
		genesisFile, listen string
	)
	cmd := &cobra.Command{
		Use:   "abci [FLAG...] -- COMMAND [ARGUMENT...]",
		Short: "Run an unmodified ABCI 2.0 application as one of the network's",
		Long: `Give this as an application's command in config.toml, and mark the application singles_only in the genesis.
It runs COMMAND, which must listen at $ABCI_ADDRESS and keep its state in $ABCI_DATA. Both are in its environment,
and are replaced in its arguments. Its output goes to abci.log in the application's directory. See docs/use/abci.md.`,
		Example: `  megablock abci -- abci-cli kvstore --address '$ABCI_ADDRESS' --persist '$ABCI_DATA'`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, command []string) (err error) {
			socket, isUnix := strings.CutPrefix(listen, "unix:")
			if !isUnix || options.Name == "" || options.Dir == "" || genesisFile == "" {
				return errors.New("outside a node, give --name, --genesis, --dir and --listen unix:PATH")
			}
			inventory, release, err := durable.Claim(options.Dir) // It may have been moved or copied there just now.
			if err != nil {
				return err
			}
			defer release()
			options.Inventory = inventory
			if options.Genesis, err = genesis.Load(genesisFile); err != nil {
				return err
			}
			if options.Address == "" {
				// The node's socket is in a private directory, and short enough.
				socket = strings.TrimSuffix(socket, ".sock") + ".abci"
				options.Address = "unix://" + socket
				defer os.Remove(socket)
			}
			if _, err := abciProcess(options, command, options.StateDir()); err != nil { // Before the adapter moves any state.
				return err
			}
			options.Strict = os.Getenv(conformVariable) != ""
			options.Logger = c.logger(config.Default().Log)
			program := &programFile{name: command[0]}
			options.Replaced = program.replaced
			options.Run = func(ctx context.Context, dir string) error {
				program.note()
				return runABCI(ctx, options, command, dir, supervise.DefaultGrace)
			}
			outliveLog()
			return serveABCI(cmd.Context(), options, command, listen)
		},
	}
	flags := cmd.Flags()
	flags.SetInterspersed(false)
	// Off by default: [abci.Config.GRPC] says when to turn it on.
	flags.BoolVar(&options.GRPC, "grpc", false, "speak gRPC to the application, in place of the socket protocol")
	flags.StringVar(&options.Address, "address", "", "where the application listens, if it cannot be told: `tcp://HOST:PORT` or unix://PATH")
	flags.Uint64Var(&options.Rules, "rules", 0, "the `number` that the charter gives this release's rules")
	// Off by default: [abci.Config.RulesFrom] says when to set it.
	flags.Uint64Var((*uint64)(&options.RulesFrom), "rules-from", 0, "for a chain whose results changed at a halt, the first `height` that this release ran")
	// Off by default: [abci.Config.BacklogFrom] says why, and when to set it.
	flags.Uint64Var((*uint64)(&options.BacklogFrom), "backlog-from", 0, "to replay such a halt, the `height` that ordered a segment which the earlier release could run on no node")
	// Off by default: [abci.Config.Archive] says why, and when to turn it on.
	flags.BoolVar(&options.Archive, "archive", os.Getenv("MEGABLOCK_ARCHIVE") == "true", "keep every height readable at its historical_paths ($MEGABLOCK_ARCHIVE)")
	flags.StringVar(&options.Name, "name", os.Getenv("MEGABLOCK_APPLICATION"), "its `name` in the genesis ($MEGABLOCK_APPLICATION)")
	flags.StringVar(&genesisFile, "genesis", os.Getenv("MEGABLOCK_GENESIS"), "the genesis `file` ($MEGABLOCK_GENESIS)")
	flags.StringVar(&options.Dir, "dir", os.Getenv("MEGABLOCK_DATA"), "the `directory` for its state ($MEGABLOCK_DATA)")
	flags.StringVar(&listen, "listen", os.Getenv("MEGABLOCK_LISTEN"), "where to await the node: `unix:PATH` ($MEGABLOCK_LISTEN)")
	return cmd
}

// A programFile tells whether a command still names the file that was last started.
type programFile struct {
	name    string
	started atomic.Pointer[os.FileInfo]
}

func (p *programFile) stat() os.FileInfo {
	path, _ := exec.LookPath(p.name)
	info, _ := os.Stat(path)
	return info
}

func (p *programFile) note() {
	info := p.stat()
	p.started.Store(&info)
}

func (p *programFile) replaced() bool {
	then, now := *p.started.Load(), p.stat()
	return then != nil && (!os.SameFile(then, now) || !then.ModTime().Equal(now.ModTime()))
}

func abciProcess(options abci.Config, command []string, dir string) (*supervise.Process, error) {
	p := &supervise.Process{
		Name:    command[0],
		Command: command,
		Log:     filepath.Join(options.Dir, "abci.log"),
		PIDFile: filepath.Join(options.Dir, "abci.pid"),
	}
	return p, p.Define(map[string]string{"ABCI_ADDRESS": options.Address, "ABCI_DATA": dir})
}

func runABCI(ctx context.Context, options abci.Config, command []string, dir string, grace time.Duration) error {
	p, err := abciProcess(options, command, dir)
	if err != nil {
		return err
	}
	p.Grace = grace
	if err := p.RunToEnd(ctx); err != nil {
		return fmt.Errorf("%w: see %s", err, p.Log)
	}
	return nil
}

// checkTimeout is how long after the order to stop an application may take to show what it has saved, if no halt is known of.
const checkTimeout = 18 * time.Second

// closeABCI closes an adapter that was told to stop, and fails if the application's blocks may not be saved.
func closeABCI(adapter *abci.Adapter, options abci.Config, command []string) error {
	began := time.Now()
	if err := adapter.Close(); err != nil {
		return err
	}
	// After any stop but that at a halt, the journal makes up for lost blocks. Only a node can say which it is.
	haltFile, timeout, grace := os.Getenv(node.HaltFileVariable), checkTimeout, supervise.DefaultGrace
	if _, err := os.Stat(haltFile); err == nil {
		reprieve := node.ReprieveFile(haltFile, options.Name)
		if err := os.WriteFile(reprieve, nil, 0o600); err != nil {
			return err
		}
		defer os.Remove(reprieve)
		timeout = supervise.Reprieve
	} else if haltFile != "" || adapter.StoppedCleanly() {
		return nil
	}
	if !adapter.StoppedCleanly() {
		grace = supervise.NoGrace // That run has nothing to save, and would not stop any better.
	}
	ctx, cancel := context.WithDeadline(context.Background(), began.Add(timeout))
	defer cancel()
	return adapter.CheckSaved(ctx, func(ctx context.Context, dir string) error { return runABCI(ctx, options, command, dir, grace) })
}

// serveABCI returns the fault that ended the adapter, or that befell its stop when ctx ended.
func serveABCI(ctx context.Context, options abci.Config, command []string, listen string) error {
	adapter, err := abci.Open(ctx, options)
	if err != nil {
		return err
	}
	listener, err := protocol.Listen(ctx, protocol.Endpoint{Address: listen})
	if err != nil {
		return errors.Join(err, adapter.Close())
	}
	if info, err := adapter.Info(ctx); err == nil {
		options.Logger.Info("serving", "address", listen, "height", info.Height, "root", info.Root)
	}
	if err := protocol.Serve(adapter.Life(), listener, adapter); ctx.Err() == nil {
		return errors.Join(cmp.Or(err, context.Cause(adapter.Life())), adapter.Close())
	}
	return closeABCI(adapter, options, command)
}
