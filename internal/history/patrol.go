package history

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/lane/batchlog"
)

const (
	// A patrol reads for patrolStep, and then rests patrolRest times as long.
	patrolStep, patrolRest = 10 * time.Millisecond, 31
	// It passes over some heights patrolPasses times in the time that the chain took to make them, if it is
	// quick enough. At least patrolPause lies between two passes.
	patrolPasses, patrolPause = 16, 10 * time.Second
)

// unsound has the heights that the last patrol could not read, and that no peer's copy can mend in place.
type unsound struct {
	mu      sync.Mutex
	heights heights.Set
}

// Patrol reads an archive's history again and again until ctx ends, so that damage shows while there is another copy.
// One patrol covers all of it. A second keeps to the heights that validators still hold, of which copied returns the first, or zero.
//
// What the batch logs have lost becomes [Store.Damaged], and is fetched again. Other damage is
// reported, and leaves the archive's [Store.Holdings], so that validators keep their copies.
func (s *Store) Patrol(ctx context.Context, copied func() format.Height) error {
	var resumed format.Height
	if err := s.db.getHeights(patrolKey, &resumed); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for from := resumed; ctx.Err() == nil; from = 0 {
			if err := s.pass(ctx, from, s.savePatrol); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		for ctx.Err() == nil {
			if from := copied(); from == 0 {
				wait.Sleep(ctx, pruneEvery)
			} else if err := s.pass(ctx, from, func(format.Height) error { return nil }); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (s *Store) savePatrol(next format.Height) error {
	return s.db.commit(func(b *pebble.Batch) { set(b, patrolKey, codec.AppendUint(nil, next)) })
}

// pass reads the heights from one up to the present last, and waits until the next pass is due.
// It tells reached where it would go on, and zero at the end.
func (s *Store) pass(ctx context.Context, from format.Height, reached func(format.Height) error) error {
	last, _ := s.Last()
	began := time.Now()
	for height, stepped := s.NextKept(max(from, 1)), began; height <= last; height = s.NextKept(height + 1) {
		if err := s.inspect(height); err != nil || ctx.Err() != nil {
			return err
		}
		if took := time.Since(stepped); took >= patrolStep {
			if err := reached(height + 1); err != nil {
				return err
			}
			wait.Sleep(ctx, patrolRest*min(took, time.Second)) // A longer step was a pause of the machine.
			stepped = time.Now()
		}
	}
	err := reached(0)
	if err == nil {
		wait.Sleep(ctx, max(s.Book().Span(min(from, last), last)/patrolPasses-time.Since(began), patrolPause))
	}
	return err
}

// inspect reads all that is stored of a height, and notes what is wrong with it. It fails only if the store has.
func (s *Store) inspect(height format.Height) error {
	if s.Damaged().Has(height) {
		return nil
	}
	err := s.db.survey(func() error {
		if err := s.db.readAll(key(height), key(height+1)); err != nil {
			return err
		}
		return s.readLogged(height)
	})
	if err != nil { // A copy in memory would pass for a sound one on disk.
		s.batches.forget(func(cached format.Height) bool { return cached == height })
	}
	if errors.Is(err, batchlog.ErrNotFound) && s.NoteLoss(height, err) {
		s.logs.live.CountDamage()
		err = nil
	} else if _, pruned := errors.AsType[*PrunedError](err); pruned {
		err = nil
	}
	return s.setUnsound(height, err)
}

// setUnsound durably notes why a height cannot be read, or with nil that it can.
func (s *Store) setUnsound(height format.Height, cause error) error {
	u := &s.unsound
	u.mu.Lock()
	defer u.mu.Unlock()
	if cause != nil {
		s.logs.live.CountDamage()
	}
	if u.heights.Has(height) == (cause != nil) {
		return nil
	}
	if u.heights = u.heights.Minus(heights.Only(height)); cause != nil {
		if !u.heights.Has(height - 1) {
			s.logger.Error("the disk has damaged this archive's history, so validators keep their copies from here on: start another archive, or restore a backup", "height", height, "error", cause)
		}
		u.heights = u.heights.Plus(heights.Only(height))
		u.heights = u.heights[max(len(u.heights)-maxDamaged, 0):]
	}
	return s.db.commit(func(b *pebble.Batch) { set(b, unsoundKey, codec.AppendList(nil, u.heights, heights.Range.Append)) })
}

// Unsound returns the heights that a [Store.Patrol] could not read, and that are not merely [Store.Damaged].
func (s *Store) Unsound() heights.Set {
	s.unsound.mu.Lock()
	defer s.unsound.mu.Unlock()
	return s.unsound.heights
}

func (s *Store) loadUnsound() error {
	encoded, err := s.db.get(unsoundKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	s.unsound.heights, err = codec.Parse(encoded, func(r *codec.Reader) heights.Set {
		return heights.Of(codec.List(r, math.MaxInt32, 2, "ranges", heights.ReadRange)...)
	})
	return err
}
