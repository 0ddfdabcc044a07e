package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/batchlog"
	"tidewater.example/megablock/internal/catchup"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/protocol"
)

const (
	logDir, historyDir = "batches", "history"
	// logFileBytes is small, so that the batch log rotates and can be pruned.
	logFileBytes = 4 << 10
)

// A node is one machine: what outlives its crashes.
type node struct {
	*world
	peer      mesh.Peer
	power     int64      // zero on a follower
	adversary *adversary // nil if it is honest
	fragile   bool       // it may lose its data
	unsound   bool       // some application of it has computed wrong results

	logDisk, historyDisk *vfs.MemFS
	syncTime             time.Duration
	failSync             bool
	wipes                int
	processes            []*process
	engine               *engineStub

	life *life // the latest
}

// A life is one run of a node's process, wired as in package node.
type life struct {
	*node
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup // all that may use the stores
	voting sync.Mutex     // consensus makes one call at a time

	endpoint *endpoint
	store    *history.Store
	lanes    *lane.Lanes
	executor *execute.Executor // nil until the node has started
	accepted map[format.Hash]bool
	early    *earlyBuild // on the manifest that it accepted last, if it proposes next
}

func newNode(w *world, peer mesh.Peer) *node {
	n := &node{world: w, peer: peer, logDisk: vfs.NewCrashableMem(), historyDisk: vfs.NewCrashableMem(), syncTime: usualSyncTime}
	n.engine = newEngineStub(n)
	if int(peer) < len(w.genesis.Validators) {
		n.power = w.genesis.Validators[peer].Power
	}
	for part := range w.genesis.Applications {
		n.processes = append(n.processes, newProcess(n, format.Part(part)))
	}
	return n
}

func (n *node) String() string { return fmt.Sprint("node", int(n.peer)) }

// evidenceDir is the only part of a node that is on the real disk.
func (n *node) evidenceDir() string { return filepath.Join(n.dir, fmt.Sprint(n, "-", n.wipes)) }

func (n *node) alive() bool   { return n.life != nil && n.life.ctx.Err() == nil }
func (n *node) running() bool { return n.alive() && n.life.executor != nil }

func (n *node) start() {
	if n.alive() || n.ctx.Err() != nil {
		return
	}
	l := &life{node: n, accepted: map[format.Hash]bool{}}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	n.life, l.endpoint = l, newEndpoint(l)
	n.tell("%v starts", n)
	logDisk, historyDisk := disk{n.logDisk, l.awaitSyncOrFail}, disk{n.historyDisk, l.awaitSync}
	go func() { l.stopped("start", l.run(logDisk, historyDisk)) }()
}

func (n *node) halt() {
	if n.life != nil {
		n.life.cancel()
	}
}

// crash ends the process, and keeps so many percent of what it had not synced.
// What the process still does goes to disks that nobody will read.
func (n *node) crash(percent int) {
	n.halt()
	loss := vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: n.Rand}
	n.logDisk, n.historyDisk = n.logDisk.CrashClone(loss), n.historyDisk.CrashClone(loss)
}

// kill leaves the applications running.
func (n *node) kill() { n.crash(100) }

func (n *node) losePower() {
	n.crash(pick(n.dice, 0, 0, 50))
	for _, p := range n.processes {
		p.crash(0)
	}
}

func (n *node) wipe() {
	n.halt()
	n.wipes++
	n.logDisk, n.historyDisk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	n.engine = newEngineStub(n)
	for _, p := range n.processes {
		p.wipe()
	}
}

// stopped judges why a part of the node has ended. Only a failed disk may stop it.
func (l *life) stopped(part string, err error) {
	switch {
	case l.ctx.Err() != nil:
	case errors.Is(err, errDisk):
		l.tell("%v stops: %v", l.node, err)
		l.losePower()
		l.later(l.start)
	default:
		l.fail("recovery: %v stopped in its %s: %v", l.node, part, err)
	}
}

func (l *life) run(logDisk, historyDisk disk) error {
	logger := slog.New(storyHandler{life: l})
	log, err := batchlog.Open(logDir, batchlog.Options{FileBytes: logFileBytes, FS: logDisk, Logger: logger})
	if err != nil {
		return err
	}
	config := history.Config{Genesis: l.genesis, Dir: historyDir, Log: log, FS: historyDisk, Logger: logger}
	if l.pruning {
		config.Retention.Age = time.Second
	}
	if l.store, err = history.Open(config); err != nil {
		return err
	}
	defer func() { _ = l.store.Close() }()
	if l.ctx.Err() != nil {
		return nil
	}
	l.oracle.checkRecovery(l)
	defer l.store.Subscribe(func(s history.Settled) { l.oracle.checkSettled(l, s) })()

	source, err := l.assemble(log, logger)
	if err != nil {
		return err
	}
	run := func(part string, run func(context.Context) error) {
		l.tasks.Go(func() { l.stopped(part, run(l.ctx)) })
	}
	run("batch log", log.Run)
	run("history", l.store.Run)
	run("lanes", l.lanes.Run)
	run("catch-up", source.Run)
	run("executor", l.executor.Run)
	l.tasks.Wait()
	return nil
}

func (l *life) assemble(log *batchlog.Log, logger *slog.Logger) (_ *catchup.Source, err error) {
	var apps []protocol.Application
	for _, p := range l.processes {
		apps = append(apps, connection{p, l})
	}
	last, _ := l.store.Last()
	l.lanes = lane.New(lane.Config{Genesis: l.genesis, Network: l.endpoint, Log: log, Height: last, Capacity: laneCapacity, Logger: logger})
	catching := catchup.Config{
		Genesis: l.genesis, Network: l.endpoint, History: l.store, Log: log, Engine: l.engine,
		Applications: apps, Snapshots: l.pruning, Logger: logger,
	}
	executing := execute.Config{
		Genesis: l.genesis, Applications: apps, History: l.store, Logger: logger,
		EvidenceDir: l.evidenceDir(),
	}
	if l.power > 0 {
		catching.Lanes = l.lanes
		executing.Network, executing.Lanes, executing.Proposes = l.endpoint, l.lanes, l.consensus.proposes
	}
	if l.adversary != nil {
		executing.Lanes = crookedLanes{l.lanes, l.adversary}
	}
	source := catchup.New(catching)
	executing.Source = source
	l.executor, err = execute.New(executing)
	return source, err
}

// A storyHandler counts the messages that a node logs, and prints them in a story.
type storyHandler struct {
	life  *life
	attrs []slog.Attr
}

func (h storyHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h storyHandler) WithGroup(string) slog.Handler            { return h }

func (h storyHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return storyHandler{h.life, append(attrs, h.attrs...)}
}

func (h storyHandler) Handle(_ context.Context, r slog.Record) error {
	if h.life.ctx.Err() != nil {
		return nil
	}
	if r.Level > slog.LevelDebug || strings.HasPrefix(r.Message, "pruned") {
		h.life.count(fmt.Sprintf("log: %.70s", r.Message))
	}
	if *storyFlag {
		attrs := h.attrs[:len(h.attrs):len(h.attrs)]
		for attr := range r.Attrs {
			attrs = append(attrs, attr)
		}
		fmt.Printf("%10.6f   %v logs: %s %v\n", time.Since(h.life.began).Seconds(), h.life.node, r.Message, attrs)
	}
	return nil
}
