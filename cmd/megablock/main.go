// Megablock runs a validator whose applications share one consensus, and talks
// to a network of them. Start with:
//
//	megablock dev
package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/internal/base/logqueue"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
)

func main() {
	supervise.ReapOrphans()
	c := &cli{stdout: os.Stdout, stderr: os.Stderr}
	err := c.run(untilSignal(), os.Args[1:])
	if c.finish(err); err != nil {
		os.Exit(exitStatus(err))
	}
}

// finish shows the error, if any, that ends the process, and waits briefly for the log's reader.
func (c *cli) finish(err error) {
	if c.queue != nil {
		c.queue.MakeRoom()
		defer c.queue.Flush()
	}
	if err != nil {
		c.showError(err)
	}
}

// run runs a command line. [exitStatus] reads its error.
func (c *cli) run(ctx context.Context, args []string) error {
	root := c.command()
	root.SetArgs(args)
	guardFlags(root, args)
	cmd, err := root.ExecuteContextC(ctx)
	return judge(cmd, args, err)
}

var errHangUp = fmt.Errorf("hangup signal received: %w", context.Canceled)

// untilSignal returns a context that the first signal to stop ends. A second ends the process at once.
func untilSignal() context.Context {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		signal.Notify(signals, syscall.SIGHUP)
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	go func() {
		first := <-signals
		signal.Stop(signals)
		if first == syscall.SIGHUP {
			cancel(errHangUp)
		} else {
			cancel(fmt.Errorf("%v signal received: %w", first, context.Canceled))
		}
	}()
	return ctx
}

// outliveLog keeps the end of whoever reads the log from ending this process.
// To ignore SIGPIPE would do so too, but the programs that it starts would inherit that.
func outliveLog() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// A cli holds what all commands share.
type cli struct {
	stdout, stderr io.Writer
	// Once a command has a log, stderr is this queue, and terminal says whether that leads to one.
	queue    *logqueue.Queue
	terminal bool

	home config.Home
	json bool
}

func (c *cli) command() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "megablock",
		Short:         "Many applications, one consensus, and bundles that are atomic across them",
		Version:       release(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetOut(c.stdout)
	root.SetErr(c.stderr)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w: see '%s --help'", err, cmd.CommandPath())
	})
	root.PersistentFlags().StringVar((*string)(&c.home), "home", defaultHome(),
		"the `directory` with the genesis, keys and configuration; or set MEGABLOCK_HOME")
	root.PersistentFlags().BoolVar(&c.json, "json", false, "print JSON")

	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Try it:", c.devCommand())
	group("Use a network:", c.txCommand(), c.orderCommand(), c.signCommand(), c.sendCommand(), c.revokeCommand(), c.queryCommand(), c.schemaCommand(), c.receiptCommand(), c.traceCommand(), c.paymentCommand(), c.referenceCommand(), c.historyCommand(), c.rootsCommand(), c.blockCommand(), c.accountCommand(), c.charterCommand(), c.keysCommand())
	group("Keep books:", c.indexCommand(), c.statementCommand())
	group("Run a node:", c.initCommand(), c.passCommand(), c.genesisCommand(), c.testnetCommand(), c.startCommand(), c.statusCommand(), c.appCommand(), c.abciCommand(), c.cometRPCCommand(), c.amendCommand(), c.replayCommand(), c.handOverCommand(), c.recoverCommand())
	group("Write an application:", c.conformCommand())
	root.AddCommand(c.versionCommand())
	return root
}

func defaultHome() string {
	user, _ := os.UserHomeDir() // without one, the working directory will do
	return cmp.Or(os.Getenv("MEGABLOCK_HOME"), filepath.Join(user, ".megablock"))
}

// release returns the version that the Go toolchain stamped on this program.
func release() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		info = new(debug.BuildInfo)
	}
	return releaseOf(info)
}

// releaseOf sees that a version names its commit, which a tag alone does not.
func releaseOf(info *debug.BuildInfo) string {
	version := cmp.Or(info.Main.Version, "(devel)")
	for _, setting := range info.Settings {
		if commit := fmt.Sprintf("%.12s", setting.Value); setting.Key == "vcs.revision" && !strings.Contains(version, commit) {
			return version + " " + commit
		}
	}
	if version == "(devel)" {
		return "(devel, built without -buildvcs)"
	}
	return version
}

type versionView struct {
	Release string `json:"release"`
	Go      string `json:"go"`
}

func (v versionView) writeText(w io.Writer) {
	fmt.Fprintf(w, "megablock %s, built with %s\n", v.Release, v.Go)
}

func (c *cli) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return c.show(versionView{release(), runtime.Version()})
		},
	}
}

// programName returns how to run this program again, for commands to paste.
func programName() string {
	if strings.Contains(os.Args[0], "go-build") {
		return "go run ./cmd/megablock"
	}
	return os.Args[0]
}
