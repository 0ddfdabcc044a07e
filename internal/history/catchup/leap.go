package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

// A leap takes an application over heights by their net writes, which a peer merges from its log. That costs
// a quarter of running them, and follows the size of the change where a snapshot follows that of the state.
const (
	// A node whose applications leap skips a replay that would last longer than leapTime.
	leapTime = snapshotTime / 20
	// An application that trails its own node leaps if that saves over trailTime at the pace that it has shown for leapTime,
	// or skips over trailBytes, which are as many seconds of Tidewater's traffic.
	trailTime, trailBytes = 3 * time.Second, 16 << 20
	// Many peers share the pages, so that none has a whole merge to do. But pages can be checked only together.
	// So if they are false, leapPeers are each asked for all of them, before a snapshot is tried.
	leapPeers = 3
	// The first politeCalls for a page let a peer that is short of CPU decline. While a third returns, the quorum waits for the slowest of the rest.
	politeCalls = 4
)

// mayLeap reports whether every application leaps, by its last word. One that has yet to answer is judged by the genesis.
func (s *Source) mayLeap() bool {
	for i := range s.config.applications() {
		if word := s.lastWords[i].Load(); s.config.network().Applications[i].SinglesOnly || word != nil && !word.Leaps {
			return false
		}
	}
	return len(s.config.applications()) > 0
}

// A takeoff is a version that an application has made from a peer's writes, and has yet to commit.
type takeoff struct {
	height format.Height
	done   chan struct{} // closed once the rest is set
	// version has the certified root of that height, or is zero. It grows from parent, which is zero if nothing was tried.
	parent, version protocol.Version
}

// takeOff has the applications make their states at a height while the node fetches its own, which is until ctx ends.
// Each first runs the heights up to last, which the node has, unless it is waiting to leap anyway.
func (s *Source) takeOff(ctx context.Context, last, height format.Height) {
	for part, app := range s.config.applications() {
		t := &takeoff{height: height, done: make(chan struct{})}
		s.takeoffs[part].Store(t)
		s.replay.adopt(func(running context.Context) {
			defer close(t.done)
			for ok := true; ok; ok = wait.Sleep(ctx, applyPause) {
				if info, err := app.Info(ctx); err == nil && (info.Height >= last || s.waiting[part].Load()) {
					if t.parent = info.Version; info.Leaps && info.Height < height {
						// The leap meets any fault of the application again.
						t.version, _ = importer{source: s, app: app, part: format.Part(part), height: height}.fetchWrites(running, info)
					}
					return
				}
			}
		})
	}
}

// keepUp has an application leap that trails its node, and reports whether it has. A machine that is too slow for the load
// would otherwise fall ever further behind, unnoticed, and all would wait for that backlog once the quorum needs it.
//
// A leap that fails is followed by no snapshot, since the replay that it would have saved is short.
func (s *Source) keepUp(ctx context.Context, part format.Part, app protocol.Application, info protocol.Info) (leapt bool, _ error) {
	began := time.Now()
	i := importer{source: s, app: app, part: part, height: s.trailTarget(part, info), deadline: began.Add(offerTimeout)}
	if i.height == 0 {
		return false, nil
	}
	defer func() {
		if !leapt {
			s.pauseImports(part, replayShare*max(time.Since(began), leapTime))
		}
	}()
	if safe, err := s.maySkip(ctx, i, info, info.Height); !safe || err != nil {
		return false, err
	}
	if err := s.history.Sync(); err != nil {
		return false, err
	}
	i.deadline = time.Now().Add(offerTimeout)
	reached, err := i.leap(ctx, info, nil)
	return reached > 0, err
}

// awaitNode holds back an application that would leap while its node is itself far behind, and reports whether it has.
// The leap would only lead to the next, and take the CPU that the node needs to vote.
func (s *Source) awaitNode(ctx context.Context, part format.Part, info protocol.Info) bool {
	behind := func() bool {
		last, _ := s.history.Last()
		return s.Newest() > last+s.config.book().MaxLag() && !s.endsAt(last) && info.Height >= s.replayBase(part, info)
	}
	target := s.trailTarget(part, info)
	if target == 0 || !behind() {
		return false
	}
	s.waiting[part].Store(true)
	defer s.waiting[part].Store(false)
	ctx, cancel := context.WithTimeout(ctx, surveyEvery)
	defer cancel()
	if unmade, err := s.history.Unmade(part, info.Height, target); err == nil {
		_ = s.holdResults(ctx, part, unmade, lastChance) // The leap needs them, and meets any fault again.
	}
	for behind() && wait.Sleep(ctx, applyPause) {
	}
	return true
}

// trailTarget returns the height to which an application should leap to keep up with its node, or zero.
func (s *Source) trailTarget(part format.Part, info protocol.Info) format.Height {
	last, _ := s.history.Last()
	target := min(last, max(s.Newest(), importLag)-importLag)
	if !info.Leaps || info.Height == 0 || info.Height >= target || s.beyondHalt(target) || s.importsPaused(part) {
		return 0
	}
	// What lies beyond the target must be run either way. Where heights are large, it would make each leap the reason for the next.
	if !s.worthALeap(part, info.Height, target) {
		return 0
	}
	// Unless its root has lately moved it may have been down everywhere, and then nobody is ahead.
	middle, middleErr := s.history.Certificate((info.Height + target) / 2)
	end, endErr := s.history.Certificate(target)
	if middleErr != nil || endErr != nil || middle.Manifest.App(part).Root == end.Manifest.App(part).Root {
		return 0
	}
	return target
}

// leap tries to commit the importer's height on the state that info describes, or one on the way there, and returns which it has.
// If that is zero, the committed state is as it was. An error is the application's, or history's.
func (i importer) leap(ctx context.Context, info protocol.Info, early *takeoff) (_ format.Height, err error) {
	s, began := i.source, time.Now()
	var version protocol.Version
	if early != nil && early.height == i.height {
		select {
		case <-early.done:
			if early.parent == info.Version {
				version = early.version
			}
		case <-ctx.Done():
		}
	}
	for version == 0 {
		if version, err = i.fetchWrites(ctx, info); errors.Is(err, errDeclined) {
			if i.height = s.halfway(i.part, info.Height, i.height); i.height == 0 {
				return 0, nil
			}
		} else if version == 0 {
			return 0, err
		}
	}
	if err = s.history.Skip(i.part, i.height); err == nil {
		_, err = i.app.Commit(ctx, version, i.height)
	}
	if err != nil {
		return 0, fmt.Errorf("leap to height %d: %w", i.height, err)
	}
	s.progress.setObstacle(i.part, "")
	s.metrics.snapshots.WithLabelValues("leap").Inc()
	s.logger.Info("an application has leapt", "application", s.config.network().Applications[i.part].Name, "from", info.Height, "height", i.height, "took", time.Since(began))
	return i.height, nil
}

// halfway returns the target that follows one whose writes may be too many for their pages, or zero. Without such parts
// a state whose import takes longer than one leap covers would be followed only by the next import.
func (s *Source) halfway(part format.Part, from, to format.Height) format.Height {
	middle := (from + to) / 2
	if from < s.history.Base() || !s.worthALeap(part, from, middle) {
		return 0
	}
	return middle
}

// worthALeap reports whether the heights between two that history has are so much work for an application.
func (s *Source) worthALeap(part format.Part, from, to format.Height) bool {
	if s.pace(part).timeFor(to-from, leapTime) > trailTime {
		return true
	}
	trail, trailErr := s.history.Volume(from)
	beyond, beyondErr := s.history.Volume(to)
	return trailErr == nil && beyondErr == nil && trail-beyond > trailBytes/int64(max(s.config.Scale, 1))
}

// errDeclined means that every peer has declined some page of a leap's writes.
var errDeclined = errors.New("no peer has those writes")

// fetchWrites returns a version with the certified root of the importer's height, or zero if no peer has led to one.
func (i importer) fetchWrites(ctx context.Context, info protocol.Info) (protocol.Version, error) {
	s := i.source
	s.leaping.Add(1)
	defer s.leaping.Add(-1)
	patience := lastChance
	if !i.deadline.IsZero() {
		patience = min(patience, time.Until(i.deadline))
	}
	seeking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	start, startErr := s.certificate(seeking, info.Height)
	end, endErr := s.certificate(seeking, i.height)
	// On a state that is wrong, honest writes would look like lies.
	if startErr != nil || endErr != nil || start.Manifest.App(i.part).Root != info.Root {
		return 0, ctx.Err()
	}
	q := request{kind: kindWrites, height: i.height, part: i.part, from: info.Height}
	declined := true // so far
	for tried, shared := []mesh.Peer{}, true; len(tried) < leapPeers; shared = false {
		asked := time.Now()
		first, peer, err := ask(seeking, s.peers, q, protocol.MaxChunkBytes, onePage, tried...)
		if err != nil {
			break
		}
		get := func(ctx context.Context, q request) ([]byte, error) {
			writes, _, err := ask(ctx, s.peers, q, protocol.MaxChunkBytes, onePage)
			return writes, err
		}
		if !shared {
			tried, get = append(tried, peer), func(ctx context.Context, q request) ([]byte, error) {
				reply, err := s.peers.call(ctx, peer, q)
				s.peers.blame(peer, err)
				return reply.payload, err
			}
		}
		version, err := i.applyWrites(ctx, q, get, info.Version, first, offerTimeout+protocol.WritesPages*time.Since(asked))
		var root format.Hash
		if err == nil {
			root, err = i.app.Seal(ctx, version)
		}
		switch declined = declined && errors.Is(err, errGone); {
		case err == nil && root == end.Manifest.App(i.part).Root:
			return version, nil
		case err == nil, errors.Is(err, protocol.ErrBadChunk):
			if !shared {
				s.peers.blame(peer, lied("the writes up to height %d do not give its root", i.height))
			}
		case !errors.Is(err, errGone):
			return 0, fmt.Errorf("apply the writes up to height %d: %w", i.height, err)
		}
	}
	if declined && seeking.Err() == nil {
		return 0, errDeclined
	}
	return 0, ctx.Err()
}

// applyWrites applies the first page, and the others as they come. It fails with [errGone] unless they all do within patience.
func (i importer) applyWrites(ctx context.Context, q request, get func(context.Context, request) ([]byte, error), version protocol.Version, first []byte, patience time.Duration) (_ protocol.Version, err error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	seeking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	type arrival struct {
		writes []byte
		err    error
	}
	arrivals := make(chan arrival, protocol.WritesPages)
	arrivals <- arrival{writes: first}
	for q.cursor = 1; q.cursor < protocol.WritesPages; q.cursor++ {
		q := q
		calls.Go(func() {
			writes, err := get(seeking, q)
			arrivals <- arrival{writes, err}
		})
	}
	for range protocol.WritesPages {
		a := <-arrivals
		if a.err != nil {
			return 0, errGone
		}
		if version, err = i.app.Apply(ctx, version, a.writes); err != nil {
			return 0, err
		}
	}
	return version, nil
}

// writes asks an application for a page of net writes, and charges the peer. Too many have cost a whole page's merge.
func (s *server) writes(ctx context.Context, from mesh.Peer, app protocol.Application, q request) (page, error) {
	writes, err := app.Writes(ctx, q.from, q.height, q.cursor)
	s.past.Charge(from, len(writes))
	switch {
	case errors.Is(err, protocol.ErrBadQuery):
		s.past.Charge(from, protocol.MaxChunkBytes)
		return page{verdict: gone}, nil
	case ctx.Err() != nil, errors.Is(err, protocol.ErrHeightNotKept) && isBelow(ctx, app, q.height):
		return page{verdict: notYet}, nil
	}
	return page{payload: slices.Clip(writes)}, err
}
