package appkit

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/store"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
)

const (
	// saveEvery trades the work of saving against that of replaying after a crash.
	saveEvery = 5 * time.Second
	// leastKept is how many past heights stay readable by default, however old.
	leastKept = 64
	// keptBytes of changed records take about 10 MiB as past trees. Thirty seconds of a ledger under load would take
	// 500, all in fresh pages as the load begins. See journal/decisions/application-cpu.md.
	keptBytes = 1 << 20
	// defaultReads is how far back heights can be read, unless [Options.Reads] says otherwise.
	defaultReads = 10 * time.Minute
	// defaultMemory holds two million accounts, or the hot ones among any number. See journal/decisions/pages.md.
	defaultMemory = 384 << 20
	// maxLogRate is the bytes that each second of that may take even on a disk that is short. 27,000 writes a second to accounts take a sixth of it.
	maxLogRate = 8 << 20
)

// Options say as what, and where, an application runs.
type Options struct {
	// Genesis is the network's, and is required.
	Genesis *genesis.Genesis
	// Accounts, unless nil, stand in for those that the genesis lists.
	Accounts []Address
	// Name is the application's name in the genesis, if not that of the [App].
	Name string
	// RulesFrom raises the network's entry in [App.RulesFrom], for a release that was built without
	// knowing the upgrade's height.
	//
	// It is off by default: [App.RulesFrom] says what it gains, and when to set it.
	RulesFrom format.Height

	// Dir holds its state. Without one, the state ends with the process.
	Dir string
	// Keep is how many heights before the newest stay in memory, at a
	// cost that grows with their writes. Zero means 64, or up to as
	// many as are due in 30 seconds if that is more: in 10, under load.
	Keep int
	// Memory is how many MiB of the newest state stay in memory. The rest stays on the disk, and
	// takes 6 bytes of memory a record. Zero means 384. It changes no result.
	Memory uint32
	// Reads is how far back older heights can be read and proved, from the disk, at
	// the network's block interval. Zero means ten minutes. They take at most 8 MiB a second, or an eighth of the free disk if that is more.
	Reads time.Duration
	// Archive keeps every height readable, on disk.
	//
	// It is off by default for its cost: the disk grows for ever, by about 150 bytes for each record that a height changes.
	// Turn it on beside a node that is an archive, which does so itself for the applications that it starts.
	// See journal/decisions/archive-cells.md.
	Archive bool

	// Listen is where [Serve] awaits the node: unix:PATH, or tls:HOST:PORT. With
	// TLS the application proves itself by Key, and admits only NodeKey.
	Listen  string
	Key     ed25519.PrivateKey
	NodeKey Address

	// Logger may be nil.
	Logger *slog.Logger

	later bool        // see [store.Options.Later]
	halt  func(error) // see [store.Options]
	disk  vfs.FS      // has Dir, if not the plain one
}

// A Host is an application with its state, in this process. Its methods are
// those that a node calls, and are described in application.proto. An author
// needs only [Main], or package appkittest.
type Host struct {
	app       App
	rulesFrom format.Height
	log       *slog.Logger
	store     *store.Store
	limit     sizeLimit
	room      uint64
	reads     time.Duration           // how far back the log reaches, or zero if there is none
	interval  atomic.Int64            // between blocks, as last told
	founders  func() map[Address]bool // or nil
	schema    []byte                  // or nil
	trials    trials
	census    *censusTaker           // or nil
	table     atomic.Pointer[[]byte] // that the last execution has taught its [forecast]
	posts     atomic.Bool            // a single has called [Posting.Post], so segments are worth rehearsing
	// inSpareTime runs what is done for other copies. [Serve] gives that a low priority.
	inSpareTime func(work func())
	// Anyone may send a query that hangs, so those must not crowd out executions.
	executions, queries running
	preparing           chan struct{} // has a token for each goroutine in [App.Ahead]
}

var _ protocol.Application = (*Host)(nil)

// Open loads an application's state, or makes it from the genesis.
func Open(app App, options Options) (*Host, error) {
	app.Name = cmp.Or(options.Name, app.Name)
	switch {
	case app.Run == nil:
		return nil, fmt.Errorf("application %s has no Run function", app.Name)
	case app.KitRules > app.newestRules():
		return nil, fmt.Errorf("application %s has KitRules %d, and so needs Rules of at least that", app.Name, app.KitRules)
	case app.Controls != nil && app.PolicyRules == 0:
		return nil, fmt.Errorf("application %s has Controls, and so needs PolicyRules", app.Name)
	case options.Genesis == nil:
		return nil, errors.New("an application needs the network's genesis")
	case options.Keep < 0:
		return nil, errors.New("the number of heights to keep is negative")
	case options.Reads < 0:
		return nil, errors.New("the time for which heights can be read is negative")
	}
	if options.Genesis.Format >= genesis.Format3 { // No earlier kit reads such a genesis, and its accounts are distinct.
		app.KitRules, app.Recount = 1, nil
	}
	if options.Genesis.Format >= genesis.Format5 { // likewise
		app.SecondKitRules = 1
	}
	if options.Genesis.Format < genesis.Format4 {
		app.LeastRules = 0
	} else if app.LeastRules > app.newestRules() {
		return nil, fmt.Errorf("application %s has LeastRules %d, and so needs Rules of at least that", app.Name, app.LeastRules)
	}
	app.network = options.Genesis
	h := &Host{
		app:         app,
		rulesFrom:   max(app.RulesFrom[options.Genesis.Network], options.RulesFrom),
		log:         cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		limit:       limitOf(&app, options),
		room:        roomOf(&app, options),
		founders:    foundersOf(options.Genesis),
		inSpareTime: func(work func()) { work() },
		executions:  make(running, maxRunning),
		queries:     make(running, maxRunning),
		preparing:   make(chan struct{}, max(1, workersDuring())),
	}
	var err error
	if described := app.Describe(); described != nil {
		if h.schema, err = described.Encode(); err != nil {
			return nil, fmt.Errorf("application %s: %w", app.Name, err)
		}
		if described.HasAgenda() && app.KitRules == 0 {
			h.log.Warn("a large task, or a price on room, can stop this program's due work: have its author set App.KitRules")
		}
	}
	fs, dir := cmp.Or(options.disk, vfs.Default), options.Dir
	if dir == "" {
		fs, dir = vfs.NewMem(), app.Name
	}
	keep := store.Retention{Least: options.Keep, Most: options.Keep}
	if options.Keep == 0 {
		most := int(genesis.ReadHeights(options.Genesis.BlockInterval.Duration))
		keep = store.Retention{Least: min(leastKept, most), Most: most, For: time.Duration(most) * options.Genesis.BlockInterval.Duration}
	}
	var memory int64
	if options.Dir != "" {
		memory = cmp.Or(int64(options.Memory)<<20, defaultMemory)
	}
	h.interval.Store(int64(options.Genesis.BlockInterval.Duration))
	var reach store.Reach
	if reads := cmp.Or(options.Reads, defaultReads); !options.Archive && options.Dir != "" {
		h.reads = reads
		reach = store.Reach{Heights: h.readHeights(options.Genesis.BlockInterval.Duration), Bytes: int64(reads.Seconds() * maxLogRate)}
	}
	if reach.Heights >= keep.Most { // The log answers for the rest.
		keep.Bytes = keptBytes
	}
	var later func(uint64) error
	if options.later {
		later = h.checkFirstSize
	}
	network := options.Genesis.Hash()
	h.store, err = store.Open(store.Options{
		FS: fs, Dir: dir,
		Identity:  format.Sum(append(network[:], app.Name...)),
		Genesis:   func(g *store.Genesis) error { return h.writeGenesis(g, options) },
		Later:     later,
		Keep:      keep,
		Reach:     reach,
		Memory:    memory,
		Archive:   options.Archive,
		SaveEvery: saveEvery,
		Halt:      options.halt,
		Spare:     func(work func()) { h.inSpareTime(work) },
		Log:       h.log,
	})
	if err != nil {
		return nil, err
	}
	if info, _ := h.store.Info(); info.Height == 0 {
		if err := h.checkFirstSize(info.Usage.Bytes); err != nil {
			return nil, errors.Join(err, h.Close())
		}
	}
	if app.Recount != nil {
		h.census = &censusTaker{options: options}
		if err := h.census.take().err; err != nil {
			h.log.Warn("this copy cannot run newer rules without the genesis accounts: copy the file from another node", "from_rules", app.KitRules, "error", err)
		}
	}
	return h, nil
}

func (h *Host) checkFirstSize(bytes uint64) error {
	if bytes > uint64(h.limit) {
		return fmt.Errorf("the first state of %s takes %d bytes, and its limit is %d: give it App.Room, or more max_growth in the genesis", h.app.Name, bytes, h.limit)
	}
	return nil
}

func (h *Host) writeGenesis(v view, options Options) (err error) {
	accounts := options.Accounts
	if accounts == nil && h.app.Genesis != nil {
		var file mappedFile
		defer file.evict()
		if accounts, err = options.Genesis.ReadAccounts(file.read); err != nil {
			return err
		}
	}
	return newRunner(&h.app, h.log, 0, options.Genesis.Time.UnixMilli()).runGenesis(v, options.Genesis, accounts)
}

// Close saves the committed state and frees the host's memory and files. It does
// not wait for the author's code.
func (h *Host) Close() error { return h.store.Close() }

// Info describes the application and its committed state.
func (h *Host) Info(context.Context) (protocol.Info, error) {
	info, err := h.store.Info()
	info.Name, info.Release = h.app.Name, h.app.Version
	info.Bundles, info.Proofs, info.Ranges, info.ManyKeys, info.Flat, info.Joins = true, true, true, true, true, true
	info.RulesFrom, info.Usage.Limit, info.Context = h.rulesFrom, uint64(h.limit), h.app.Context
	if info.OldestRules, info.NewestRules = h.app.OldestRules, h.app.newestRules(); h.schema != nil {
		info.Schema = format.Sum(h.schema)
	}
	// So the council is not advised to pass rules that this copy cannot run.
	if h.census != nil && h.app.KitRules > max(1, h.app.OldestRules) && h.census.recent().err != nil {
		info.NewestRules, info.Schema = h.app.KitRules-1, format.Hash{}
	}
	return info, err
}

// Describe returns the application's schema under some rules.
func (h *Host) Describe(_ context.Context, rules uint64) ([]byte, error) {
	if h.schema == nil || rules >= h.app.newestRules() {
		return h.schema, nil
	}
	return h.app.describe(max(rules, h.app.LeastRules)).Encode()
}

// Seal returns a version's root.
func (h *Host) Seal(_ context.Context, version protocol.Version) (format.Hash, error) {
	return h.store.Seal(version)
}

// Commit makes a version the state at a height, and returns the durable height.
func (h *Host) Commit(ctx context.Context, version protocol.Version, height format.Height) (format.Height, error) {
	defer h.store.Release(h.trials.expire()...)
	return h.store.Commit(ctx, version, height)
}

// Pace is told the block interval, so that reads reach as far back in time when the council has changed that.
func (h *Host) Pace(blockInterval time.Duration) {
	h.interval.Store(int64(blockInterval))
	h.store.SetReach(h.readHeights(blockInterval))
}

func (h *Host) readHeights(blockInterval time.Duration) int {
	return int(h.reads / max(blockInterval, genesis.MinBlockInterval))
}
