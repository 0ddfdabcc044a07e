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
	// mendPatience is how long a height is sought again while its loss may yet pass. It also separates the later attempts.
	mendPatience = 30 * time.Second
)

// Mend implements [replica.Catchup]. If the peers have pruned the height, and the
// applications can import a snapshot, then they are left to pass it by one, and [Source.keepMending] goes on.
func (s *Source) Mend(ctx context.Context, height format.Height) error {
	// Every application meets the same damage. The first mends it, and the rest find it done.
	select {
	case s.mending <- struct{}{}:
		defer func() { <-s.mending }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if s.readData(height) == nil {
		return nil
	} else if uint64(height) <= s.lost.Load() {
		return s.history.SetDamaged(height, true)
	}
	s.logger.Warn("the disk has lost data of a height, so it is fetched again: have the disk checked", "height", height)
	err := s.seekDamaged(ctx, height)
	if errors.Is(err, errGone) && ctx.Err() == nil && s.mayPass(ctx, height) {
		s.logger.Warn("no peer supplies the damaged height, so an application that needs it takes a snapshot", "height", height)
		s.lost.Store(uint64(height))
		s.unmended.raiseIfUnanswered(err)
		return s.history.SetDamaged(height, true)
	}
	return err
}

// keepMending seeks the damaged heights that applications have had to pass, until each reads again or is pruned.
func (s *Source) keepMending(ctx context.Context) error {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = mendPatience {
		heights, err := s.history.Damaged()
		for _, height := range heights {
			if !s.history.Keeps(height) || s.mendAgain(ctx, height) {
				err = errors.Join(err, s.history.SetDamaged(height, false))
			}
		}
		if err != nil {
			return err
		}
		s.unmended.endPass()
	}
	return nil
}

func (s *Source) mendAgain(ctx context.Context, height format.Height) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*replyTimeout)
	defer cancel()
	err := s.fetchAgain(ctx, height, true)
	s.unmended.raiseIfUnanswered(err)
	return err == nil
}

// seekDamaged fetches a height again. Once a third have said that it is gone, a peer in reach that has not
// declined it has all the time that is left, and the error stays [errGone] however that peer spends it.
func (s *Source) seekDamaged(ctx context.Context, height format.Height) error {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, mendTimeout)
	defer cancel()
	err := s.fetchAgain(ctx, height, false)
	for errors.Is(err, errGone) {
		own := s.readData(height)
		if own == nil {
			return nil
		}
		// A peer that has yet to connect is awaited only if the height's loss would stop the node, or cost an archive its states.
		silent, absent := undeclined(err)
		mayHeal := time.Since(began) < mendPatience &&
			(errors.Is(own, batchlog.ErrUnreadable) || len(absent) > 0 && (s.config.Archive || !s.mayPass(ctx, height)))
		if len(silent) == 0 && !mayHeal || !wait.Sleep(ctx, stuckPause) {
			break
		}
		if again := s.fetchAgain(ctx, height, true); again == nil || ctx.Err() == nil {
			err = again
		}
	}
	return err
}

// mayPass reports whether the applications may pass a damaged height by a snapshot. In an archive
// they may only if it lies below a gap that one has passed before, where it needs a snapshot anyway.
// One that has not passed the gap skips nothing, and stays down if it needs the height: see [Source.runsBelowGap].
func (s *Source) mayPass(ctx context.Context, height format.Height) bool {
	if !s.config.Snapshots {
		return false
	} else if !s.config.Archive {
		return s.canImport(ctx)
	}
	for part := range s.genesis.Applications {
		if s.history.PassedGap(format.Part(part), height) {
			return true
		}
	}
	return false
}

func (s *Source) fetchAgain(ctx context.Context, height format.Height, vital bool) error {
	c, err := s.history.Certificate(height)
	if err != nil {
		return err
	}
	late := s.fetcher
	late.log, late.vital = s.history.Logs(), vital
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
