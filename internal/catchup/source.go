// Package catchup hands the executor each decided megablock, however far behind
// the node is, and serves this node's history to others.
//
// At the tip, a megablock is the engine's certificate and data that the lanes
// hold already. Behind the tip it is replayed: many heights are fetched at once,
// from many peers. Far behind, the node's own state and then each application are
// restored from a snapshot, and a backfill later fetches the history that this skipped.
// A follower is a node that is always a height behind.
//
// No peer is trusted. Certificates are checked against the genesis, and all else
// against a certificate. Transactions' signatures are not checked again: the
// validators that certified their batch did that.
package catchup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/batchlog"
	"tidewater.example/megablock/internal/blame"
	"tidewater.example/megablock/internal/certificate"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/protocol"
	"tidewater.example/megablock/internal/wait"
)

const (
	// liveLag is how many decided heights a node may lack and still be at the tip.
	liveLag = 3
	// grace is how long the likelier way to a decided megablock runs alone.
	grace = 500 * time.Millisecond
	// glance is how often a wait looks whether the engine has heard of more.
	glance = 100 * time.Millisecond
	// stuckPause separates attempts at something that no peer had.
	stuckPause = time.Second
)

// An Engine is consensus, as catching up sees it.
type Engine interface {
	// Await returns a height's certificate once it is decided, and fails if the
	// engine is past that height without it. Certificate does not wait.
	Await(ctx context.Context, height format.Height) (*certificate.Certificate, error)
	Certificate(height format.Height) (*certificate.Certificate, error)
	// Release lets it forget the certificates below a height.
	Release(height format.Height)
	// Newest returns the highest height that it knows to be decided.
	Newest() format.Height
}

// Config is what a [Source] works with.
type Config struct {
	Genesis *genesis.Genesis
	Network mesh.Network
	Blame   *blame.Record // nil gives the source one of its own
	History *history.Store
	Log     *batchlog.Log // the one that History and Lanes use
	Engine  Engine        // may be nil if the source is only to mend
	Lanes   execute.Lanes // nil on a follower
	// Applications, in genesis order, export their snapshots to peers.
	Applications []protocol.Application
	// Snapshots lets this node skip heights. It serves snapshots either way.
	Snapshots bool
	// ServeRate bounds the bytes a second that all peers together may fetch from
	// behind the tip, and again at the tip. Zero means [DefaultServeRate].
	ServeRate int
	// BackfillRate bounds the bytes a second of a backfill. Zero means [DefaultBackfillRate].
	BackfillRate int

	Logger  *slog.Logger          // may be nil
	Metrics prometheus.Registerer // may be nil
}

// A Source implements [execute.Source]. Only Next must not be called concurrently.
type Source struct {
	fetcher
	config   Config
	logger   *slog.Logger
	metrics  *metrics
	replay   *pipeline
	backfill *backfill
	progress progress
	chunks   chan struct{} // a token for each chunk on its way to an application
	mending  chan struct{} // a token for the one damaged height that is being fetched

	nextSurvey time.Time // when Next may again ask whether a snapshot is faster

	mu         sync.Mutex
	nextImport []time.Time // by application: when it may again try a snapshot by choice
}

var _ execute.Source = (*Source)(nil)

// New returns a source, and registers its services with a network that is not
// running yet.
func New(config Config) *Source {
	config.Blame = cmp.Or(config.Blame, blame.New(config.Genesis, config.Logger, nil))
	s := &Source{
		config:     config,
		logger:     cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		mending:    make(chan struct{}, 1),
		chunks:     make(chan struct{}, maxChunks),
		nextImport: make([]time.Time, len(config.Genesis.Applications)),
	}
	s.metrics = newMetrics(config.Metrics, s.Status)
	s.fetcher = fetcher{
		genesis: config.Genesis, verifier: certificate.NewVerifier(config.Genesis), engine: config.Engine, history: config.History,
		peers: newPeers(config.Genesis, config.Network, config.Blame, s.metrics), log: config.Log,
	}
	s.backfill = newBackfill(s)
	s.replay = newPipeline(s.megablock)
	server := newServer(config, s.metrics)
	config.Network.Serve(topicPages, server.answer)
	config.Network.Serve(topicChunks, server.answer)
	return s
}

// Run fills the gaps in history. It returns nil when ctx ends, and an error if
// history fails. Either way, all that was being fetched ahead has ended.
func (s *Source) Run(ctx context.Context) error {
	defer s.replay.close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.fillSkipped(ctx) })
	group.Go(func() error { return s.backfill.run(ctx) })
	return group.Wait()
}

// Newest implements [execute.Source].
func (s *Source) Newest() format.Height {
	last, _ := s.config.History.Last()
	return max(last, s.config.Engine.Newest())
}

// Next implements [execute.Source].
func (s *Source) Next(ctx context.Context, height format.Height) (*execute.Megablock, error) {
	s.config.Engine.Release(s.config.History.Durable())
	defer s.progress.setObstacle(format.NodePart, "")
	for pruned := false; ; {
		if s.wantSnapshot(ctx, height, pruned) {
			if err := s.restore(ctx); err == nil {
				return nil, execute.ErrRestored
			} else if !errors.Is(err, errGone) {
				return nil, err
			}
		}
		block, err := s.await(ctx, height)
		switch {
		case err == nil:
			s.progress.advance(time.Now(), s.Newest()-min(height, s.Newest()))
			return block, nil
		case errors.Is(err, errFarBehind):
			continue
		case !errors.Is(err, errGone):
			return nil, err
		case pruned:
			s.obstruct(format.NodePart, "the peers have pruned the next height: allow snapshots, or connect to an archive")
			if !wait.Sleep(ctx, stuckPause) {
				return nil, ctx.Err()
			}
		}
		pruned = true
	}
}

// errFarBehind ends a wait during which the node learned that it is far behind.
var errFarBehind = errors.New("far behind")

// await returns a megablock from the engine and the lanes, or from the replay,
// whichever has it first. It starts with the likelier, and adds the other if that
// is slow. Neither is enough alone: the lanes forget what is old, and after a
// crash of all validators the last height may be in nobody's history.
func (s *Source) await(ctx context.Context, height format.Height) (*execute.Megablock, error) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(glance)
	defer ticker.Stop()

	var (
		live, replayed *task
		decided        time.Time // when the height was first known to be
		noLive         bool      // it has been tried
	)
	for {
		newest := s.Newest()
		if newest >= height && decided.IsZero() {
			decided = time.Now()
		}
		behind := newest >= height+liveLag || s.replay.has(height)
		late := newest >= height && time.Since(decided) >= grace
		if live == nil && !noLive && (!behind || late) {
			live = newTask(cancel)
			running.Go(func() { live.finish(s.live(ctx, height)) })
		}
		if newest >= height && (behind || late || noLive) {
			if s.surveyDue(height) {
				return nil, errFarBehind
			}
			replayed = s.replay.reach(height, newest)
		}

		select {
		case <-live.done():
			if live.err == nil {
				s.replay.forget(height)
				s.metrics.heights.WithLabelValues("live").Inc()
				return live.block, nil
			}
			live, noLive = nil, true
		case <-replayed.done():
			s.replay.forget(height)
			if replayed.err == nil {
				s.metrics.heights.WithLabelValues("replay").Inc()
			}
			return replayed.block, replayed.err
		case <-ticker.C:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// errNoLanes is how a follower's live way ends, the moment that a height is decided.
var errNoLanes = errors.New("a follower holds no batches")

// live returns a megablock that this node saw being decided.
func (s *Source) live(ctx context.Context, height format.Height) (*execute.Megablock, error) {
	c, err := s.config.Engine.Await(ctx, height)
	if err != nil {
		return nil, err
	} else if s.config.Lanes == nil {
		return nil, errNoLanes
	}
	block, holder := newMegablock(c), s.peers.signer(c)
	if block.Batches, err = s.config.Lanes.Batches(ctx, c.Manifest.Cut, holder); err != nil {
		return nil, err
	}
	if digest := c.Manifest.Transcript; digest != (format.Hash{}) {
		block.Transcript, err = s.config.Lanes.Transcript(ctx, digest, holder)
	}
	return block, err
}

func newMegablock(c *certificate.Certificate) *execute.Megablock {
	return &execute.Megablock{Certificate: c.Bytes, HeaderTime: c.Time, Manifest: c.Manifest}
}

// obstruct reports, once, why a part cannot catch up.
func (s *Source) obstruct(part format.Part, obstacle string) {
	if s.progress.setObstacle(part, obstacle) {
		s.logger.Error("cannot catch up", "reason", obstacle)
	}
}
