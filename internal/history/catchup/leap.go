package catchup

import (
	"context"
	"errors"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/wait"
)

// This file decides when an application that has ranges leaps over heights that it could run. It then fetches only their net
// writes, which cost a fraction of running them, and follow the size of the change where a snapshot follows that of the state.
const (
	// A node whose applications leap skips a replay that would last longer than leapTime.
	leapTime = snapshotTime / 20
	// An application that trails its own node leaps if that saves over trailTime at the pace that it has shown for paceAfter,
	// or skips over trailBytes, which are as many seconds of Tidewater's traffic.
	trailTime, trailBytes = 3 * time.Second, 16 << 20
	// The first politeCalls for a range let a peer that is short of CPU decline. While a third returns, the quorum waits for the slowest of the rest.
	politeCalls = 4
)

// mayLeap reports whether every application leaps, by its last word. One that has yet to answer is judged by the genesis.
func (s *Source) mayLeap() bool {
	for i := range s.config.running {
		if word := s.lastWords[i].Load(); s.config.network().Applications[i].SinglesOnly || word != nil && !word.Ranges {
			return false
		}
	}
	return len(s.config.applications()) > 0
}

// A takeoff is an application's fetching of ranges, beside the node's of its own state.
type takeoff struct {
	height format.Height
	done   chan struct{}
}

// takeOff has the applications fetch their states at a height while the node fetches its own, which is until ctx ends.
// Each first runs the heights up to last, which the node has, unless it is waiting to leap anyway.
func (s *Source) takeOff(ctx context.Context, last, height format.Height) {
	for part, app := range s.config.running {
		t := &takeoff{height: height, done: make(chan struct{})}
		s.takeoffs[part].Store(t)
		s.replay.adopt(func(running context.Context) {
			defer close(t.done)
			for ok := true; ok; ok = wait.Sleep(ctx, applyPause) {
				if info, err := app.Info(ctx); err == nil && (info.Height >= last || s.waiting[part].Load()) {
					if info.Ranges && info.Height > 0 && info.Height < height {
						offer, withdraw := context.WithTimeoutCause(running, lastChance, errGone)
						defer withdraw()
						i := importer{source: s, app: app, part: part, height: height, deadline: time.Now().Add(snapshotTime), writesOnly: true}
						_ = i.fetchRanges(running, offer) // What has come is kept, and the next attempt meets any fault again.
					}
					return
				}
			}
		})
	}
}

// awaitTakeoff returns once an application is fetching no ranges by itself.
func (s *Source) awaitTakeoff(ctx context.Context, part format.Part) {
	if early := s.takeoffs[part].Swap(nil); early != nil {
		select {
		case <-early.done:
		case <-ctx.Done():
		}
	}
}

// keepUp has an application leap that trails its node, and reports whether it has. A machine that is too slow for the load
// would otherwise fall ever further behind, unnoticed, and all would wait for that backlog once the quorum needs it.
//
// It takes no range whole, since the replay that this would save is short.
func (s *Source) keepUp(ctx context.Context, part format.Part, app protocol.Application, info protocol.Info) (leapt bool, _ error) {
	began := time.Now()
	i := importer{source: s, app: app, part: part, height: s.trailTarget(part, info), deadline: began.Add(offerTimeout), writesOnly: true}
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
	s.awaitTakeoff(ctx, part)
	offer, withdraw := context.WithTimeoutCause(ctx, offerTimeout, errGone)
	defer withdraw()
	i.deadline = time.Now().Add(snapshotTime)
	err := i.runRanges(ctx, offer, info)
	if errors.Is(err, errGone) || errors.Is(err, errUnmade) {
		return false, ctx.Err()
	}
	return err == nil, err
}

// awaitNode holds back an application that would leap while its node is itself far behind, and reports whether it has.
// The leap would only lead to the next, and take the CPU that the node needs to vote.
func (s *Source) awaitNode(ctx context.Context, part format.Part, info protocol.Info) bool {
	behind := func() bool {
		last, _ := s.history.Last()
		return s.Newest() > last+s.nearLag() && !s.endsAt(last) && info.Height >= s.replayBase(part, info)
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
	if !info.Ranges || info.Height == 0 || info.Height >= target || s.beyondHalt(target) || s.importsPaused(part) {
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

// worthALeap reports whether the heights between two that history has are so much work for an application.
func (s *Source) worthALeap(part format.Part, from, to format.Height) bool {
	if s.pace(part).timeFor(to-from) > trailTime {
		return true
	}
	trail, trailErr := s.history.Volume(from)
	beyond, beyondErr := s.history.Volume(to)
	return trailErr == nil && beyondErr == nil && trail-beyond > trailBytes/int64(max(s.config.Scale, 1))
}
