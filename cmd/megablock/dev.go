package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
	"tidewater.example/megablock/internal/node/testnet"
)

const (
	maxDevValidators = 100
	// devStartTimeout allows for 1,300 processes, or for a busy small machine.
	devStartTimeout = 5 * time.Minute
	// nodeGrace outlasts the grace that a node gives its own applications.
	nodeGrace    = 30 * time.Second
	logTailLines = 10
	demoLoan     = 100_000_000 // 100 USD
)

type devFlags struct {
	once       bool
	validators int
	interval   time.Duration
	apps       []string
	abci       []string
	configs    []string
	dir        string
	load       int
	instances  int
	evm        devEVM // what is made of those
}

func (c *cli) devCommand() *cobra.Command {
	var f devFlags
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a network on this machine, and settle a bundle on it",
		Long: `It starts validators on free ports, each with the twelve applications and two EVM instances as processes beside it,
settles one borrow-swap-repay bundle, and runs until Ctrl-C. Then it removes its directory,
unless you have put a key or a genesis there.`,
		Example: "  megablock dev --validators 7 --app counter='./counter -v'",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if f.once && !cmd.Flags().Changed("evm") {
				f.instances = 0
			}
			if f.evm, err = c.prepareEVM(cmd.Context(), f.instances); err != nil {
				return err
			}
			return c.dev(cmd.Context(), f)
		},
	}
	flags := cmd.Flags()
	// Off by default, so the network stays up to be used. Turn it on in a script that only checks that a
	// bundle settles, which took 1.8 s with four validators (journal/decisions/processes.md).
	flags.BoolVar(&f.once, "once", false, "exit after the bundle's receipt")
	flags.IntVar(&f.validators, "validators", 4, fmt.Sprintf("how many validators, up to %d", maxDevValidators))
	flags.DurationVar(&f.interval, "block-interval", time.Second, "the least time between megablocks")
	flags.IntVar(&f.instances, "evm", 2, "how many EVM instances, each with a gateway for Ethereum's tools; none with --once")
	flags.StringArrayVar(&f.apps, "app", nil, "add an application, or replace one of the twelve: `NAME=COMMAND`")
	flags.StringArrayVar(&f.abci, "abci", nil, "add an ABCI application, run as 'megablock abci' describes: `NAME=COMMAND`")
	flags.StringArrayVar(&f.configs, "config", nil, "give an added application this JSON as its config in the genesis: `NAME=FILE`")
	// Off by default, so dev removes what it has made. Set it to keep the homes. See
	// journal/bugs/command/dev-deleted-keys.md.
	flags.StringVar(&f.dir, "dir", "", "put the homes in this new `directory`, and keep them afterwards")
	// Off by default, so the network is idle after its one bundle. Turn it on to have traffic to watch. No
	// gain was measured, and no journal entry discusses it.
	flags.IntVar(&f.load, "load", 0, "keep sending transactions; --load=RATE sets how many a second")
	flags.Lookup("load").NoOptDefVal = "100"
	return cmd
}

func (c *cli) dev(ctx context.Context, f devFlags) (err error) {
	temporary := f.dir == ""
	if temporary {
		if f.dir, err = os.MkdirTemp("", "megablock-dev-"); err != nil {
			return err
		}
	}
	network, err := writeDevNetwork(f)
	if temporary {
		made, _ := valuablesIn(f.dir) // one that it misses keeps the directory
		defer c.removeDevDir(f.dir, made)
	}
	if err != nil {
		return err
	}
	c.note("Starting %d validators, with homes and logs in %s", f.validators, network.Home)

	running, stop := context.WithCancel(ctx)
	var nodes sync.WaitGroup
	defer nodes.Wait()
	defer stop()
	// A node that ends during the start fails it. Later, killing one is an
	// experiment that the others should survive.
	starting, fail := context.WithCancelCause(running)
	defer fail(nil)
	for _, node := range network.Nodes {
		nodes.Go(func() {
			if err := runDevNode(running, node, f.validators); err != nil && starting.Err() == nil {
				fail(fmt.Errorf("%w. Its log ends:\n%s", err, logTail(nodeLog(node))))
			} else if err != nil {
				c.note("%v. Start it again with: %s start --home %s", err, programName(), node.Home)
			}
		})
	}

	s, err := openSession(network.Home, dialFlags{})
	if err != nil {
		return err
	}
	defer s.Close()
	receipt, err := c.settleDemo(starting, s, network)
	if err == nil {
		for _, instance := range f.evm.instances {
			nodes.Go(func() {
				gateway := f.evm.gateway(network.Home, instance)
				if err := gateway.Run(running); err != nil && starting.Err() == nil {
					fail(fmt.Errorf("%w. Its log ends:\n%s", err, logTail(gateway.Log)))
				} else if err != nil {
					c.note("%v. Start it again with: %s", err, strings.Join(gateway.Command, " "))
				}
			})
		}
		err = f.evm.awaitGateways(starting, network.Home)
	}
	if err != nil {
		if cause := context.Cause(starting); cause != nil {
			err = cause
		}
		return err
	}
	fail(nil)
	if err := c.show(devView{network, receipt, f.evm.instances, f.once}); err != nil || f.once {
		return err
	}
	return s.sendLoad(running, f.load)
}

// valuablesIn returns the content of each key and each genesis under dir, by its path.
func valuablesIn(dir string) (map[string]string, error) {
	found := map[string]string{}
	return found, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		if home := config.Home(filepath.Dir(path)); filepath.Ext(path) == ".key" || path == home.GenesisFile() && !isNodeData(dir, path) {
			var content []byte
			content, err = os.ReadFile(path)
			found[path] = string(content)
		}
		return err
	})
}

// isNodeData reports whether a path lies in the data of one of dev's nodes, where an
// application may keep a genesis of its own.
func isNodeData(dir, path string) bool {
	inside, _ := filepath.Rel(dir, path)
	names := strings.Split(inside, string(filepath.Separator))
	return len(names) > 2 && names[1] == config.Default().Data
}

// removeDevDir removes dev's directory, unless that has come to hold a key or a genesis
// beside those that dev made. People export it as their home, so other commands write there.
func (c *cli) removeDevDir(dir string, made map[string]string) {
	found, err := valuablesIn(dir)
	maps.DeleteFunc(found, func(path, content string) bool { return made[path] == content })
	if len(found) > 0 {
		err = fmt.Errorf("dev did not make %s. Move what you need, since the system may empty this place", strings.Join(slices.Sorted(maps.Keys(found)), ", "))
	}
	if err == nil {
		err = os.RemoveAll(dir)
	}
	if err != nil {
		c.warn("%s is kept: %v", dir, err)
	}
}

func writeDevNetwork(f devFlags) (view networkView, err error) {
	if f.validators < 1 || f.validators > maxDevValidators {
		return view, fmt.Errorf("--validators must be 1 to %d: for more, use 'megablock testnet' and several machines", maxDevValidators)
	}
	added, commands, err := devApplications(f)
	if err != nil {
		return view, err
	}
	instances, err := f.evm.sections(commands)
	if err != nil {
		return view, err
	}
	powers, err := nodePowers(f.validators, 0, nil)
	if err != nil {
		return view, err
	}
	spec := testnet.Spec{Name: "dev", BlockInterval: f.interval, Applications: append(added, instances...)}
	if spec.Nodes, err = testnet.LocalNodes(powers...); err != nil {
		return view, err
	}
	dir, err := filepath.Abs(f.dir)
	if err != nil {
		return view, err
	}
	if view, err = writeNetwork(dir, spec, commands); err != nil {
		return view, err
	}
	return view, f.evm.writeKeys(view.Home)
}

// devApplications returns the applications that the flags name, and their commands.
func devApplications(f devFlags) (added []genesis.Application, commands map[string]config.Application, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	commands = map[string]config.Application{}
	for i, flag := range slices.Concat(f.apps, f.abci) {
		name, line, _ := strings.Cut(flag, "=")
		command, isABCI := strings.Fields(line), i >= len(f.apps)
		if !format.ValidName(name) || len(command) == 0 {
			return nil, nil, fmt.Errorf("%s: write NAME=COMMAND", flag)
		}
		if command[0], err = findProgram(command[0]); err != nil {
			return nil, nil, fmt.Errorf("application %s: %w", name, err)
		}
		if isABCI {
			command = append([]string{self, "abci", "--"}, command...)
		}
		added, commands[name] = append(added, genesis.Application{Name: name, SinglesOnly: isABCI}), config.Application{Command: command}
	}
	for _, flag := range f.configs {
		name, file, _ := strings.Cut(flag, "=")
		i := slices.IndexFunc(added, func(app genesis.Application) bool { return app.Name == name })
		if i < 0 {
			return nil, nil, fmt.Errorf("--config %s: write NAME=FILE, with a name from --app or --abci", flag)
		}
		if added[i].Config, err = usertext.ReadFile(file); err != nil {
			return nil, nil, err
		}
		if added[i].SinglesOnly {
			if err := checkConfig(added[i], true); err != nil {
				return nil, nil, err
			}
		}
	}
	return added, commands, nil
}

func nodeLog(node nodeView) string { return node.Home.Path("node.log") }

func runDevNode(ctx context.Context, node nodeView, validators int) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	// Every process would otherwise start as many threads as the machine has cores.
	share := max(2, runtime.GOMAXPROCS(0)/validators)
	return supervise.Process{
		Name:    node.Name,
		Command: []string{self, "start", "--home", string(node.Home)},
		Env:     []string{fmt.Sprint("GOMAXPROCS=", share)},
		Log:     nodeLog(node),
		Grace:   nodeGrace,
	}.Run(ctx)
}

func logTail(path string) string {
	log, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLines):], "\n")
}

// settleDemo waits for the network, and then borrows, swaps and repays.
func (c *cli) settleDemo(ctx context.Context, s *session, network networkView) (receiptView, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, devStartTimeout, errors.New("the network did not start: run it with --dir to keep the logs"))
	defer cancel()
	var urls []string
	for _, node := range network.Nodes {
		urls = append(urls, node.API)
	}
	nodes, err := newProber(urls, dialFlags{})
	if err != nil {
		return receiptView{}, err
	}
	if err := c.awaitReady(ctx, &nodes); err != nil {
		return receiptView{}, err
	}
	s.awaitCharter(ctx)
	key, err := loadAccountKey(s.home, fundedNames[0])
	if err != nil {
		return receiptView{}, err
	}
	receipt, err := s.submit(ctx, client.Transaction{Key: key, Legs: apps.BorrowSwapRepay(demoLoan, demoLoan)})
	if err != nil {
		return receiptView{}, err
	}
	return receipt.(receiptView), nil
}

type devView struct {
	networkView
	Receipt receiptView    `json:"receipt"`
	EVM     []instanceView `json:"evm,omitempty"`

	once bool
}

// devExamples are printed for pasting, and run by the end-to-end tests.
var devExamples = []string{
	"tx --from alice ledger transfer @bob USD 100",
	"tx --from bob --dry-run ledger withdraw USD 5000, exchange swap 0 USD all 1, ledger deposit @carol EUR all",
	"query ledger account @bob",
	"status",
}

func (v devView) writeText(w io.Writer) {
	fmt.Fprintf(w, "\n@%s borrowed, swapped and repaid in one bundle:\n", fundedNames[0])
	v.Receipt.writeText(w)
	if v.once {
		return
	}
	fmt.Fprintln(w, "\nnode\tAPI\tmetrics")
	for _, node := range v.Nodes {
		fmt.Fprintf(w, "%s\t%s\t%s\n", node.Name, node.API, node.Metrics)
	}
	writeInstances(w, v.EVM)
	fmt.Fprintf(w, "\nWatch it in a browser: %s\n", v.Nodes[0].API)
	fmt.Fprintln(w, "\nFunded accounts:")
	v.Accounts.writeText(w)
	fmt.Fprintf(w, "\nTry these in another terminal, and stop the network with Ctrl-C:\n  export MEGABLOCK_HOME=%s\n", v.Home)
	for _, example := range devExamples {
		fmt.Fprintf(w, "  %s %s\n", programName(), example)
	}
}

// findProgram makes a program's path absolute, so that a node finds it from
// wherever it is started.
func findProgram(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}
