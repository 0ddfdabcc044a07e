package catchup

import (
	"context"
	"errors"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/lane/batchlog"
)

const (
	// mendTimeout bounds the search for a damaged height, for which applications wait.
	mendTimeout = 2 * attemptTimeout
	// mendPatience is how long a height is sought again while its loss may yet pass.
	mendPatience = 30 * time.Second
)

// Mend implements [replica.Catchup]. If the peers have pruned the height, and the
// applications can import a snapshot, then they are left to pass it by one.
func (s *Source) Mend(ctx context.Context, height format.Height) error {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, mendTimeout)
	defer cancel()
	// Every application meets the same damage. The first mends it, and the rest find it done.
	select {
	case s.mending <- struct{}{}:
		defer func() { <-s.mending }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if uint64(height) <= s.lost.Load() || s.readData(height) == nil {
		return nil
	}
	s.logger.Warn("the disk has lost data of a height, so it is fetched again: have the disk checked", "height", height)
	err := s.fetchAgain(ctx, height)
	for errors.Is(err, errGone) {
		own := s.readData(height)
		if own == nil {
			return nil
		}
		doubtful := errors.Is(own, batchlog.ErrUnreadable) || s.config.Archive && errors.Is(err, errUnanswered)
		if !doubtful || time.Since(began) >= mendPatience || !wait.Sleep(ctx, stuckPause) {
			break
		}
		err = s.fetchAgain(ctx, height)
	}
	if errors.Is(err, errGone) && s.config.Snapshots && s.mayPass(ctx, height) {
		s.logger.Warn("no peer has the damaged height any more, so an application that needs it takes a snapshot", "height", height)
		s.lost.Store(uint64(height))
		return nil
	}
	// An error stops the node, so a peer that holds the height has all the time that is left to read it.
	for errors.Is(err, errUnread) && wait.Sleep(ctx, stuckPause) {
		err = s.fetchAgain(ctx, height)
	}
	return err
}

// mayPass reports whether the applications may pass a damaged height by a snapshot. In an archive
// they may only if it lies below a gap that they have passed before, where they need a snapshot anyway.
// One that has not passed the gap objects only if it says that it has yet to save the height. It skips nothing either way: see [Source.runsBelowGap].
func (s *Source) mayPass(ctx context.Context, height format.Height) bool {
	if !s.config.Archive {
		return s.canImport(ctx)
	}
	passed := false
	for part := range s.genesis.Applications {
		if s.history.PassedGap(format.Part(part), height) {
			passed = true
		} else if s.needs(ctx, part, height) {
			return false
		}
	}
	return passed
}

// needs reports whether an application has yet to save a height. One that is down must not stop the node, so it does not count.
func (s *Source) needs(ctx context.Context, part int, height format.Height) bool {
	if part >= len(s.config.Applications) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, infoTimeout)
	defer cancel()
	info, err := s.config.Applications[part].Info(ctx)
	return err == nil && info.Durable < height
}

func (s *Source) fetchAgain(ctx context.Context, height format.Height) error {
	c, err := s.history.Certificate(height)
	if err != nil {
		return err
	}
	late := s.fetcher
	late.log = s.history.Logs()
	if _, err := late.batches(ctx, c.Manifest); err != nil {
		return err
	}
	if s.history.Keeps(height) {
		if _, err := late.transcript(ctx, c.Manifest); err != nil {
			return err
		}
	}
	if err := late.log.Sync(); err != nil {
		return err
	}
	return s.readData(height) // A disk that loses this copy too must not be fed for ever.
}

// readData fails if history cannot read the batches or the transcript that it keeps of a height.
func (s *Source) readData(height format.Height) error {
	_, err := s.history.Batches(height)
	if err == nil && s.history.Keeps(height) {
		_, err = s.history.Transcript(height)
	}
	return err
}
