package appkit

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/logqueue"
	"tidewater.example/megablock/internal/base/spare"
)

// Main is the whole of an application's main function. It serves app as the
// command line says until a signal stops it, and exits if that fails.
func Main(app App) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := Run(ctx, app, os.Args[1:]); err != nil && !errors.Is(err, flag.ErrHelp) {
		stderr := logqueue.New(os.Stderr)
		fmt.Fprintf(stderr, "%s: %v\n", app.Name, err)
		stderr.Flush()
		os.Exit(1)
	}
}

// gcPercent saves a tenth of the applications' CPU. The state is outside the heap, so the memory that it
// costs does not grow with that. See journal/decisions/roofline.md.
const gcPercent = 200

// ballastBytes are never touched, and let twice as much garbage gather. Most applications keep only a few MiB on the heap, and would
// be collected several times a second. Each time all their threads must stop, and the height waits for any that has lost its core.
const ballastBytes = 16 << 20

// Below thriftyMiB of [Options.Memory], that headroom would be much of all that the application may take.
const thriftyMiB, thriftyGCPercent = 128, 50

// Run is [Serve] with options from command-line arguments, and a log on standard
// error. A flag that is not given comes from the environment, which is how a
// node configures the applications that it starts; --help lists both. The process
// should end when Run returns, since a failed disk can leave goroutines stuck.
func Run(ctx context.Context, app App, args []string) error {
	options, err := parseOptions(app.Name, args)
	if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		if debug.SetGCPercent(gcPercent); options.Memory != 0 && options.Memory < thriftyMiB {
			debug.SetGCPercent(thriftyGCPercent)
		} else {
			defer runtime.KeepAlive(make([]byte, ballastBytes))
		}
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // The log's reader may end first.
	// The reader may also stall.
	stderr := logqueue.New(os.Stderr)
	defer stderr.Flush()
	options.Logger = slog.New(slog.NewTextHandler(stderr, nil)).With("application", cmp.Or(options.Name, app.Name))
	stderr.ReportTo(options.Logger)
	ended := make(chan error)
	options.halt = func(err error) {
		ended <- err
		select {} // until the process ends
	}
	go func() { ended <- Serve(ctx, app, options) }()
	return <-ended
}

func parseOptions(program string, args []string) (options Options, err error) {
	var genesisFile, keyFile string
	flags := flag.NewFlagSet(program, flag.ContinueOnError)
	flags.StringVar(&genesisFile, "genesis", "", "the network's genesis `file`")
	flags.StringVar(&options.Name, "name", program, "the application's `name` in the genesis")
	flags.StringVar(&options.Dir, "dir", "", "the `directory` for its state")
	flags.StringVar(&options.Listen, "listen", "", "the `address` at which to await the node: unix:PATH or tls:HOST:PORT")
	flags.StringVar(&keyFile, "key", "", "with tls, the `file` of its private key, which is made if it is missing")
	flags.TextVar(&options.NodeKey, "node-key", Address{}, "with tls, the node's public `key`")
	flags.IntVar(&options.Keep, "keep", 0, "how many past `heights` stay in memory (default: 64, or 10 to 30 seconds' worth if more)")
	flags.Func("memory", "how many `MiB` of the state stay in memory; the rest stays on the disk (default 384)", func(text string) error {
		size, err := strconv.ParseUint(text, 10, 32)
		options.Memory = uint32(size)
		return err
	})
	flags.DurationVar(&options.Reads, "reads", defaultReads, "the `time` for which past heights can be read from the disk")
	// Off by default, since only a release that changes results needs it: set it then, to spare a wiped node a
	// false dissent. See journal/bugs/kit/built-in-results-changed-silently.md.
	flags.Uint64Var((*uint64)(&options.RulesFrom), "rules-from", 0, "for a chain whose results changed at a halt, the first `height` that this release ran")
	// Off by default: [Options.Archive] says why, and when to turn it on.
	flags.BoolVar(&options.Archive, "archive", false, "keep every height readable, on disk")

	renamed := map[string]string{"name": "application", "dir": "data", "node-key": "node_key", "rules-from": "rules_from"}
	flags.VisitAll(func(f *flag.Flag) {
		variable := "MEGABLOCK_" + strings.ToUpper(cmp.Or(renamed[f.Name], f.Name))
		f.Usage += " ($" + variable + ")"
		if value := os.Getenv(variable); value != "" && f.Value.Set(value) != nil {
			err = fmt.Errorf("%s=%s is not valid", variable, value)
		}
	})
	if err := errors.Join(err, flags.Parse(args)); err != nil {
		return Options{}, err
	}
	if flags.NArg() > 0 || genesisFile == "" || options.Dir == "" || options.Listen == "" {
		return Options{}, errors.New("give --genesis, --dir and --listen, and nothing but flags; see --help")
	}
	if keyFile != "" {
		if options.Key, err = loadOrMakeKey(keyFile); err != nil {
			return Options{}, err
		}
	}
	options.Genesis, err = genesis.Load(genesisFile)
	return options, err
}

func loadOrMakeKey(path string) (ed25519.PrivateKey, error) {
	key, err := keyfile.Load(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if _, key, err = ed25519.GenerateKey(nil); err != nil {
		return nil, err
	}
	return key, keyfile.Save(path, key)
}

// A genesis with laterAccounts takes seconds or more. The node may bring a newer state meanwhile.
const laterAccounts = 1 << 19

// Serve opens an application and serves it to its node. When ctx ends it saves
// the committed state and returns nil. It returns early only if it cannot go on,
// as when its disk fails.
func Serve(ctx context.Context, app App, options Options) (err error) {
	start := time.Now()
	if options.Dir != "" { // It may have been moved or copied there just now.
		inventory, release, err := durable.Claim(options.Dir)
		if err != nil {
			return err
		}
		defer release()
		options.disk = inventory.FS()
	}
	options.later = options.Genesis != nil && options.Genesis.Accounts.Count >= laterAccounts
	host, err := Open(app, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, host.Close()) }()
	host.inSpareTime = spare.Do
	debug.FreeOSMemory() // Loading leaves garbage that would otherwise linger for minutes.

	listener, err := protocol.Listen(ctx, protocol.Endpoint{Address: options.Listen, Key: options.Key, Peer: options.NodeKey})
	if err != nil {
		return err
	}
	log := host.log
	if options.Key != nil {
		log = log.With("key", format.AddressOf(options.Key))
	}
	if info, err := host.Info(ctx); err == nil {
		log.Info("serving", "address", options.Listen, "height", info.Height, "root", info.Root,
			"took", time.Since(start).Round(time.Millisecond))
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-host.store.Failed():
			cancel() // Close returns the cause.
		case <-ctx.Done():
		}
	}()
	return protocol.Serve(ctx, listener, host)
}
