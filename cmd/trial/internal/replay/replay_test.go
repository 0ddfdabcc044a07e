package replay

import (
	"context"
	"flag"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh/meshtest"
	"tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/config"
)

const (
	validators = 4
	blockTxs   = 30_000
	// nearTip is how many heights before the tip are hashed one by one, at most.
	nearTip = 80
)

var (
	heights  = flag.Uint64("heights", 320, "how many megablocks a new chain has")
	chainDir = flag.String("chain", "", "a `directory` that keeps the chain between runs")
)

// TestMain lets the test binary serve as an application's process.
func TestMain(m *testing.M) {
	if app, ok := apps.Lookup(os.Getenv("MEGABLOCK_APPLICATION")); ok {
		appkit.Main(app)
		return
	}
	os.Exit(m.Run())
}

// BenchmarkReplay times a node from its first request to a peer until every
// application has committed the last height with the certified root. The three
// peers are in this process, so their serving counts against the same cores.
//
// It also reports the rate until the node is near the tip, which is the rate of
// all but a hundredth of a two-hour gap.
func BenchmarkReplay(b *testing.B) {
	debug.SetGCPercent(node.GCPercent)
	dir := *chainDir
	if dir == "" {
		dir = b.TempDir()
	}
	genesisFile := filepath.Join(dir, "genesis.json")
	if _, err := os.Stat(genesisFile); err != nil {
		makeChain(b, genesisFile, format.Height(*heights))
	}
	g := must.Get(genesis.Load(genesisFile))
	peers := openMachine(b, g, dir, &keptOpen{FS: vfs.Default})
	defer peers.stop()
	last, _ := peers.history.Last()
	tip, far := must.Get(peers.history.Record(last)).Manifest, last-min(last, nearTip)

	var whileFar time.Duration
	for b.Loop() {
		b.StopTimer()
		cluster, m := meshtest.New(b, validators, 1), openMachine(b, g, b.TempDir(), vfs.Default)
		for i := range validators - 1 {
			catchup.New(catchup.Config{Genesis: g, Network: cluster.Mesh(i), History: peers.history, Log: peers.log})
		}
		catchup.New(catchup.Config{Genesis: g, Network: cluster.Mesh(validators - 1), History: m.history, Log: m.log})
		m.startApplications(genesisFile)
		source := catchup.New(catchup.Config{Genesis: g, Network: cluster.Mesh(validators), History: m.history, Log: m.log, Engine: jumped(last)})
		decided := feed.New(feed.Config{Genesis: g, Network: cluster.Mesh(validators), Engine: jumped(last), History: m.history, Catchup: source})
		executor := m.executor(execute.Config{Source: decided, Catchup: source})
		cluster.Start()
		b.StartTimer()

		began := time.Now()
		m.run(source.Run)
		m.run(executor.Run)
		m.await(far)
		whileFar += time.Since(began)
		infos := m.await(last)

		b.StopTimer()
		for part, info := range infos {
			if info.Root != tip.Apps[part].Root {
				b.Errorf("%s ends with the root %s, not %s", info.Name, info.Root, tip.Apps[part].Root)
			}
		}
		m.stop()
		b.StartTimer()
	}
	b.ReportMetric(float64(b.N)*float64(last*blockTxs)/b.Elapsed().Seconds(), "tx/s")
	b.ReportMetric(float64(b.N)*float64(far*blockTxs)/whileFar.Seconds(), "far-tx/s")
}

// jumped is an engine that has jumped to a height, and holds no certificate.
type jumped format.Height

func (j jumped) Newest() format.Height { return format.Height(j) }
func (jumped) Release(format.Height)   {}

func (jumped) Certificate(format.Height) (*certificate.Certificate, error) {
	return nil, engine.ErrNotHeld
}

func (jumped) Await(context.Context, format.Height) (*certificate.Certificate, error) {
	return nil, engine.ErrNotHeld
}

// keptOpen opens each file once. That halves what the peers take from the cores
// of the node that is measured.
type keptOpen struct {
	vfs.FS
	files sync.Map
}

type unclosed struct{ vfs.File }

func (unclosed) Close() error { return nil }

func (k *keptOpen) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if file, ok := k.files.Load(name); ok {
		return file.(vfs.File), nil
	}
	file, err := k.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	k.files.Store(name, unclosed{file})
	return unclosed{file}, nil
}

// A machine is a node's stores and applications, and whatever runs on them.
type machine struct {
	b            *testing.B
	genesis      *genesis.Genesis
	dir          string
	log          *batchlog.Log
	history      *history.Store
	applications []protocol.Application

	ctx     context.Context
	running sync.WaitGroup
	stop    func()
}

func openMachine(b *testing.B, g *genesis.Genesis, dir string, disk vfs.FS) *machine {
	m := &machine{b: b, genesis: g, dir: dir, log: must.Get(batchlog.Open(filepath.Join(dir, "batches"), batchlog.Options{FS: disk}))}
	m.history = must.Get(history.Open(history.Config{Genesis: g, Dir: filepath.Join(dir, "history"), Log: m.log}))
	ctx, cancel := context.WithCancel(b.Context())
	m.ctx, m.stop = ctx, sync.OnceFunc(func() {
		cancel()
		m.running.Wait()
		check(m.history.Close())
		check(m.log.Close())
	})
	b.Cleanup(m.stop)
	m.run(m.log.Run)
	m.run(m.history.Run)
	return m
}

// run starts a part, whose failure ends the benchmark.
func (m *machine) run(part func(context.Context) error) {
	m.running.Go(func() {
		if err := part(m.ctx); m.ctx.Err() == nil {
			check(err)
		}
	})
}

// startApplications starts the twelve as a node does, and waits until they have
// made their first states.
func (m *machine) startApplications(genesisFile string) {
	home := config.Home(m.b.TempDir())
	for _, app := range m.genesis.Applications {
		endpoint, process, err := node.Command(home, config.Default(), genesisFile, app.Name, []string{must.Get(os.Executable())})
		check(err)
		m.run(process.Run)
		client := must.Get(protocol.Dial(endpoint))
		m.b.Cleanup(func() { _ = client.Close() })
		m.applications = append(m.applications, client)
	}
	for _, app := range m.applications {
		check(node.AwaitApplication(m.ctx, app))
	}
}

func (m *machine) executor(c execute.Config) *execute.Executor {
	c.Genesis, c.Applications, c.History, c.EvidenceDir = m.genesis, m.applications, m.history, m.dir
	c.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	return must.Get(execute.New(c))
}

// await returns once every application has committed a height, with what each says.
func (m *machine) await(height format.Height) (infos []protocol.Info) {
	poll := time.Tick(10 * time.Millisecond)
	for _, app := range m.applications {
		info := must.Get(app.Info(m.ctx))
		for ; info.Height < height; info = must.Get(app.Info(m.ctx)) {
			<-poll
		}
		infos = append(infos, info)
	}
	return infos
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
