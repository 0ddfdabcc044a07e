package catchup

// This file fetches the ranges of an application's state that a [ranges.Plan] wants.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// rangesEach bounds the ranges that one application seeks at once. The scheduler gives each peer only as many as it delivers.
	rangesEach = 12
	// If none comes for firstGrace, a [ranges.Detour] is made. That wait doubles up to longestGrace, and openDetours are sought at once.
	longestGrace, openDetours = 32 * time.Second, 2
)

var (
	// errUnmade means that an application must replay, since no peer has supplied the results that it would skip.
	errUnmade = errors.New("only a replay can make the results that it would skip")
	errReplan = errors.New("the plan must be made anew")
)

// A fetch is what an importer of ranges has learnt so far.
type fetch struct {
	floor, reach format.Height // see [ranges.Begin]
	lag          format.Height // by which the peers' copies seem to trail the chain
	whole        bool          // it has needed more than net writes
	began        time.Time
	movedAt      time.Time // when the last range came, if any has
}

// runRanges brings the application from the state that info describes to that of the importer's height, or of a later one, which it then
// puts there. It fails with [errGone] if peers do not serve the ranges, the first of them while offer lasts. Those that have come are kept.
func (i *importer) runRanges(ctx, offer context.Context, info protocol.Info) error {
	s, name := i.source, i.name()
	defer s.progress.end(i.part)
	if i.deadline.IsZero() && info.Height == 0 {
		s.progress.seek(i.part, name)
	}
	if err := i.fetchRanges(ctx, offer); err != nil {
		return fmt.Errorf("fetch the ranges of %s: %w", name, err)
	}
	// The target may have moved, and the present state may be the last from which the results up to there can be made.
	if safe, err := s.maySkip(ctx, *i, info, info.Height); err != nil {
		return err
	} else if !safe {
		return errUnmade
	}
	if err := s.history.Skip(i.part, i.height); err != nil {
		return err
	}
	if err := i.app.CommitRanges(ctx, i.height, i.root); err != nil {
		return fmt.Errorf("restore %s: %w", name, err)
	}
	kind, message := "leap", "an application has leapt"
	if i.whole {
		kind, message = "application", "restored an application"
	}
	s.progress.setObstacle(i.part, "")
	s.metrics.snapshots.WithLabelValues(kind).Inc()
	s.logger.Info(message, "application", name, "from", info.Height, "height", i.height, "took", time.Since(i.began))
	return nil
}

// fetchRanges returns once the application holds every range at one height, and sets the importer's height and root to that.
func (i *importer) fetchRanges(ctx, offer context.Context) error {
	s := i.source
	i.grace, i.fetch = firstGrace, fetch{lag: importLag, began: time.Now()}
	for {
		held, err := i.app.HeldRanges(ctx)
		if err != nil {
			return err
		} else if held.Height >= i.height {
			return errGone // It has got there by itself.
		}
		// On a state that is wrong, honest writes would look like lies.
		if i.floor < held.Height {
			seeking, cancel := context.WithTimeout(ctx, min(lastChance, i.patience()))
			if c, err := s.certificate(seeking, held.Height); err != nil || c.Manifest.App(i.part).Root != held.Root {
				i.floor = held.Height
			}
			cancel()
		}
		plan := ranges.Begin(held.Ranges, i.floor, i.height, cmp.Or(i.reach, held.Reach))
		err = i.follow(ctx, offer, plan, held.Height)
		i.floor, i.reach = max(i.floor, plan.Floor()), plan.Reach()
		if !errors.Is(err, errReplan) && !errors.Is(err, protocol.ErrUnknownVersion) || !wait.Sleep(ctx, applyPause) {
			return err
		}
	}
}

// newest returns the highest height at which peers are thought to serve ranges. It passes the halt height only if the importer's does.
func (i *importer) newest(lag format.Height) format.Height {
	newest := max(i.source.Newest(), i.height+lag) - lag
	if i.source.beyondHalt(newest) && !i.source.beyondHalt(i.height) {
		return i.source.config.HaltHeight
	}
	return newest
}

// An arrival is how the search for a range has ended.
type arrival struct {
	ranges.Want
	beside   *ranges.Want // the stalled one, if this is a detour
	tooLarge bool
	err      error
}

// A courier makes the calls that one plan decides on.
type courier struct {
	*importer
	plan *ranges.Plan
	base format.Height // the application's committed one

	ctx, seeking context.Context // the second ends with the plan
	calls        sync.WaitGroup
	arrivals     chan arrival
	certificates map[format.Height]func() (*certificate.Certificate, error)
	open         []ranges.Want        // oldest first
	detours      []context.CancelFunc // since the last range came
	detoured     bool
	liars        sync.Map // of mesh.Peer. Blame would end long before a large state has come.
	stalled      <-chan time.Time
	writesBytes  atomic.Int64 // of the last net writes that came
}

// follow returns once a plan is done, or with [errReplan].
func (i *importer) follow(ctx, offer context.Context, plan *ranges.Plan, base format.Height) error {
	seeking, cancel := context.WithCancel(ctx)
	c := &courier{
		importer: i, plan: plan, base: base, ctx: ctx, seeking: seeking, stalled: time.After(i.grace),
		arrivals: make(chan arrival), certificates: map[format.Height]func() (*certificate.Certificate, error){},
	}
	defer c.calls.Wait()
	defer cancel()
	for !plan.Done() {
		for len(c.open) < rangesEach {
			w, ok := plan.Next(i.newest(i.lag))
			if !ok {
				break
			} else if w.Since == 0 && i.writesOnly {
				return errGone
			}
			c.open = append(c.open, w)
			c.seek(seeking, arrival{Want: w})
		}
		if err := c.await(offer); err != nil {
			return err
		}
	}
	if i.height = plan.Target(); c.detoured { // One that has lost may yet be imported.
		return errReplan
	}
	certified, err := c.certificate(i.height)()
	if err == nil {
		i.root = certified.Manifest.App(i.part).Root
	}
	return err
}

// certificate returns a function that gets a height's certificate, once for all its ranges.
func (c *courier) certificate(height format.Height) func() (*certificate.Certificate, error) {
	if c.certificates[height] == nil {
		// Those who wait do so on a channel. Waiting on a lock, as in [sync.OnceValues], would stop the clock of a test in fake time.
		turn := make(chan struct{}, 1)
		once := sync.OnceValues(func() (*certificate.Certificate, error) { return c.source.certificate(c.seeking, height) })
		c.certificates[height] = func() (*certificate.Certificate, error) {
			turn <- struct{}{}
			defer func() { <-turn }()
			return once()
		}
	}
	return c.certificates[height]
}

func (c *courier) seek(seeking context.Context, a arrival) {
	certified := c.certificate(a.Height)
	c.calls.Go(func() {
		a.tooLarge, a.err = c.importRange(seeking, a, certified)
		select {
		case c.arrivals <- a:
		case <-c.seeking.Done():
		}
	})
}

// await waits for one event, and handles it.
func (c *courier) await(offer context.Context) error {
	withdrawn, exhausted := offer.Done(), (<-chan time.Time)(nil)
	if !c.movedAt.IsZero() {
		withdrawn, exhausted = nil, time.After(min(c.patience(), replyTimeout-time.Since(c.movedAt)))
	}
	select {
	case a := <-c.arrivals:
		return c.receive(a)
	case <-c.stalled:
		c.detour()
		return nil
	case <-withdrawn:
		return context.Cause(offer)
	case <-exhausted:
		return errGone
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

func (c *courier) detour() {
	detouring, end := context.WithCancel(c.seeking)
	if w := ranges.Detour(c.open[0], c.newest(importLag), len(c.detours)); w != c.open[0] && (w.Since != 0 || !c.writesOnly) {
		c.detoured = true
		c.seek(detouring, arrival{Want: w, beside: new(c.open[0])})
	}
	if c.detours = append(c.detours, end); len(c.detours) > openDetours {
		c.detours[len(c.detours)-1-openDetours]()
	}
	if c.deadline.IsZero() && !c.whole { // No replay will take its place, so the operator must see what is awaited.
		c.source.progress.seek(c.part, c.name())
	}
	c.grace = min(2*c.grace, longestGrace)
	c.stalled = time.After(c.grace)
}

func (c *courier) receive(a arrival) error {
	if a.beside == nil {
		c.open = slices.DeleteFunc(c.open, func(w ranges.Want) bool { return w == a.Want })
	}
	switch gone := errors.Is(a.err, errGone); {
	case a.beside != nil && (gone || errors.Is(a.err, context.Canceled)):
		return nil
	case gone && a.Since != 0:
		c.plan.Gone(a.Want, c.base)
		return nil
	case gone && !c.movedAt.IsZero() && c.newest(c.lag) > a.Height: // The peers have skipped that height.
		c.height = c.newest(c.lag)
		return errReplan
	case a.err != nil:
		return a.err
	}
	if c.noteRange(a); len(c.detours) > 0 {
		c.lag = max(c.source.Newest(), a.Height+importLag) - a.Height
	}
	for _, end := range c.detours {
		end()
	}
	switch c.detours, c.stalled = nil, time.After(c.grace); {
	case a.beside != nil:
		if c.height = a.Height; a.Since == 0 {
			c.floor = max(c.floor, a.beside.Since)
		}
		return errReplan
	case a.tooLarge:
		c.plan.TooLarge(a.Want)
	default:
		c.plan.Served(a.Want)
		c.source.progress.step(c.part, c.plan.Left())
	}
	return nil
}

// noteRange notes that a peer has served a range.
func (i *importer) noteRange(a arrival) {
	s := i.source
	if i.movedAt = time.Now(); a.Since != 0 {
		s.leaptAt.Store(i.movedAt.UnixNano())
	} else if !i.whole {
		s.logger.Info("restoring an application from a snapshot", "application", i.name(), "height", a.Height)
		s.progress.begin(i.part, i.name(), i.began)
		s.progress.setObstacle(i.part, "")
		i.whole = true
	}
}

// importRange gives the application one range, which it asks peers for until seeking ends. Only a detour turns to those that have lied about another.
func (c *courier) importRange(seeking context.Context, a arrival, certify func() (*certificate.Certificate, error)) (tooLarge bool, _ error) {
	certified, err := certify()
	if err != nil {
		return false, err
	}
	sub := certified.Manifest.App(c.part)
	if sub.IsUnnamed() {
		return false, errGone // Every honest range would be taken for a lie.
	}
	peers, q := c.source.peers, request{kind: kindRange, part: c.part, height: a.Height, within: a.Range, since: a.Since}
	if a.Since != 0 { // Taken for whole ranges, small renewals would go one at a time.
		q.bytes = int(c.writesBytes.Load())
	}
	tried := slices.DeleteFunc(peers.others(), func(peer mesh.Peer) bool {
		_, lied := c.liars.Load(peer)
		return !lied || a.beside != nil
	})
	for {
		if reach, _ := peers.inReach(); len(tried) > 0 && !slices.ContainsFunc(reach, func(peer mesh.Peer) bool { return !slices.Contains(tried, peer) }) {
			tried = nil // Nobody else could be asked, and their fault may pass.
			wait.Sleep(seeking, stuckPause)
		}
		data, peer, err := ask(seeking, peers, q, protocol.MaxChunkBytes, onePage, tried...)
		if err != nil {
			return false, err
		}
		if tooLarge, err = c.app.ImportRange(c.ctx, a.Want, sub.Root, data); !errors.Is(err, protocol.ErrBadChunk) {
			if a.Since != 0 && !tooLarge {
				c.writesBytes.Store(int64(len(data)))
			}
			return tooLarge, err
		}
		peers.blame(peer, lied("it is not a range of height %d: %w", a.Height, err))
		c.liars.Store(peer, true)
		tried = append(tried, peer)
	}
}
