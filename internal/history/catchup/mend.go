package catchup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/lane/batchlog"
)

// mendTimeout bounds how long applications wait for a damaged height. It stays wanted after that.
const mendTimeout = 2 * attemptTimeout

// Mend implements [replica.Catchup]. If the peers have pruned the height, and the
// applications can import a snapshot, then they are left to pass it by one, and the backfill goes on seeking it.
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
		if s.config.Archive && errors.Is(s.readData(height), batchlog.ErrUnreadable) { // The application meets it again.
			s.logger.Error("the disk fails to read a height that no peer has, and an archive lets no application skip it: mend the disk, or copy what it can read to another", "height", height)
			return nil
		}
		s.logger.Warn("no peer supplies the damaged height, so an application that needs it takes a snapshot", "height", height)
		s.lost.Store(uint64(height))
		return s.history.SetDamaged(height, true)
	}
	return err
}

// seekDamaged fetches a height again. It fails with [errGone] once all in reach have declined it, or its time is up.
func (s *Source) seekDamaged(ctx context.Context, height format.Height) error {
	began, late := time.Now(), s.fetcher
	seeking, cancel := context.WithTimeout(ctx, mendTimeout)
	defer cancel()
	late.log, late.circle = s.history.Logs(), circle{members: s.peers.others(), patient: true}
	for {
		err := late.fetchAgain(seeking, height)
		own := s.readData(height)
		if own == nil {
			return s.history.SetDamaged(height, false)
		} else if seeking.Err() != nil {
			return fmt.Errorf("%w, or fail to supply it: %w", errGone, err)
		} else if !errors.Is(err, errGone) {
			return err
		}
		// A peer that has yet to connect is awaited only if the height's loss would stop the node, or cost an archive its states.
		silent, absent := undeclined(err)
		mayHeal := time.Since(began) < mendTimeout/4 &&
			(errors.Is(own, batchlog.ErrUnreadable) || len(absent) > 0 && (s.config.Archive || !s.mayPass(ctx, height)))
		if _, heard := s.peers.inReach(); heard && len(silent) == 0 && !mayHeal || !wait.Sleep(seeking, stuckPause) {
			return err
		}
	}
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
	for part := range s.book.Network().Applications {
		if s.history.PassedGap(format.Part(part), height) {
			return true
		}
	}
	return false
}

func (f *fetcher) fetchAgain(ctx context.Context, height format.Height) error {
	c, err := f.history.Certificate(height)
	if err != nil {
		return err
	}
	if _, err := f.batches(ctx, c.Manifest); err != nil {
		return err
	}
	if f.history.Keeps(height) {
		if _, err := f.transcript(ctx, c.Manifest); err != nil {
			return err
		}
	}
	if err := f.log.Sync(); err != nil {
		return err
	}
	return f.readData(height) // A disk that loses this copy too must not be fed for ever.
}

// readData fails if history cannot read the batches or the transcript that it keeps of a height.
func (f *fetcher) readData(height format.Height) error {
	_, err := f.history.Batches(height)
	if err == nil && f.history.Keeps(height) {
		_, err = f.history.Transcript(height)
	}
	return err
}
