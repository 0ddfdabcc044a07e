package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// chunksEach bounds the chunks on their way to one application. Imports share
	// nothing, so an application that hangs in one holds up no other.
	chunksEach = 4
	// Small chunks would leave an import waiting for round trips. So up to smallChunksEach go at once, if they weigh no more than one large.
	smallChunksEach = 16
	// chunkTimeout is how long the first chunk is sought before a newer height is tried. The others share the link.
	chunkTimeout = 2 * attemptTimeout
	// One peer's word can end that search after firstGrace, maxMoves times: see [Source.grace].
	firstGrace = 4 * time.Second
	maxMoves   = 4
	// An import that fails without taking a chunk keeps its height, and the chunks that it has, until the chain is staleHeights further.
	staleHeights = 512
	// Nor does it fail so more often than fruitlessImports, and once for each chunk that it has. A new start then costs no more than the failures have.
	fruitlessImports = 6
)

// An importer brings one application to its certified state at a height. The application
// remembers the chunks that it has. It also checks each, unless unchecked is set:
// then [peers.confirm] says what each must be.
type importer struct {
	source    *Source
	app       protocol.Application
	part      format.Part
	height    format.Height
	unchecked bool
	deadline  time.Time     // after which no chunk is sought; zero if there is none
	grace     time.Duration // of the request for the first chunk, or before the next detour
	// resumeOnly has the height count as gone unless the application has kept some of its chunks.
	resumeOnly bool
	// writesOnly has it give up sooner than fetch a range whole.
	writesOnly bool

	root  format.Hash // from the height's certificate
	fetch             // of an application that has ranges
}

func (i *importer) name() string { return i.source.book.Network().Applications[i.part].Name }

// run fails with [errGone] if peers do not serve the snapshot. Its certificate and first chunk are
// sought while offer lasts. Until they have come the import changes nothing, and holds up nothing else.
func (i importer) run(ctx, offer context.Context) error {
	s, began := i.source, time.Now()
	c, err := s.certificate(offer, i.height)
	if err != nil {
		return err
	}
	sub := c.Manifest.App(i.part)
	if sub.IsUnnamed() {
		return errGone // Every honest chunk would be taken for a lie.
	}
	i.root = sub.Root
	s.taken[i.part].Store(0)
	name := i.name()
	defer s.progress.end(i.part)
	if i.deadline.IsZero() { // No replay will take its place, so the operator must see what is awaited.
		s.progress.seek(i.part, name)
	}
	progress, err := i.app.Import(ctx, i.height, i.root, nil)
	if err == nil && i.resumeOnly && slices.Equal(progress.Missing, []int{0}) {
		return errGone
	}
	if err == nil && len(progress.Missing) > 0 {
		progress, err = i.chunk(ctx, offer, progress.Missing[0])
	}
	if err == nil {
		s.logger.Info("restoring an application from a snapshot", "application", name, "height", i.height)
		s.progress.begin(i.part, name, began)
		s.progress.setObstacle(i.part, "")
		err = s.config.History.Skip(i.part, i.height)
	}
	i.grace = 0
	for err == nil && !progress.Done {
		progress, err = i.round(ctx, progress.Missing)
	}
	if err != nil {
		return fmt.Errorf("import %s at height %d: %w", name, i.height, err)
	}
	s.metrics.snapshots.WithLabelValues("application").Inc()
	s.logger.Info("restored an application", "application", name, "height", i.height, "took", time.Since(began))
	return nil
}

// round imports the given chunks, and returns the progress after them.
func (i importer) round(ctx context.Context, missing []int) (protocol.ImportProgress, error) {
	if len(missing) == 0 {
		return protocol.ImportProgress{}, errors.New("the application needs no chunk, and yet has not finished")
	}
	var done atomic.Bool
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(min(max(protocol.MaxChunkBytes/max(int(i.source.taken[i.part].Load()), 1), chunksEach), smallChunksEach))
	for _, index := range missing {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			seeking, cancel := context.WithTimeoutCause(groupCtx, i.patience(), errGone)
			defer cancel()
			progress, err := i.chunk(groupCtx, seeking, index)
			if err != nil {
				return err
			}
			i.source.progress.step(i.part, len(progress.Missing))
			if progress.Done {
				done.Store(true)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || done.Load() {
		return protocol.ImportProgress{Done: err == nil}, err
	}
	return i.app.Import(ctx, i.height, i.root, nil)
}

// patience returns how long to seek the next chunk.
func (i importer) patience() time.Duration {
	if i.deadline.IsZero() {
		return replyTimeout
	}
	return min(replyTimeout, time.Until(i.deadline))
}

// chunk imports one chunk, which it asks peers for until seeking ends.
func (i importer) chunk(ctx, seeking context.Context, index int) (protocol.ImportProgress, error) {
	peers, q := i.source.peers, request{kind: kindChunk, height: i.height, part: i.part, cursor: index, grace: i.grace}
	var (
		none      protocol.ImportProgress
		confirmed format.Hash
		// Were a liar asked again, it could keep up an import that no honest peer can serve.
		tried []mesh.Peer
		err   error
	)
	if i.unchecked {
		if confirmed, err = peers.confirm(seeking, q); err != nil {
			return none, err
		}
	}
	for {
		data, peer, err := ask(seeking, peers, q, protocol.MaxChunkBytes, onePage, tried...)
		if err != nil {
			return none, err
		}
		tried = append(tried, peer)
		if i.unchecked && format.Sum(data) != confirmed {
			// That need not be a lie: an honest application may offer another snapshot.
			peers.blame(peer, errStalled)
			// All may have turned to that one since their word was taken, and then nobody would be left to ask.
			if now, err := peers.confirm(seeking, q); err != nil || now != confirmed {
				return none, cmp.Or(err, errGone)
			}
			continue
		}
		switch progress, err := i.app.Import(ctx, i.height, i.root, data); {
		case err == nil && !slices.Contains(progress.Missing, index):
			i.source.taken[i.part].Store(int64(len(data)))
			i.source.credit[i.part].Add(1)
			return progress, nil
		case err != nil && !errors.Is(err, protocol.ErrBadChunk):
			return none, err
		case i.unchecked: // The peers have turned to another snapshot since the import began.
			return none, errGone
		default:
			peers.blame(peer, lied("it is not chunk %d of the snapshot", index))
		}
	}
}

func onePage(payloads [][]byte) ([]byte, error) {
	if len(payloads) > 1 {
		return nil, errors.New("it has several pages")
	}
	return payloads[0], nil
}
