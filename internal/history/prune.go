package history

import (
	"context"
	"errors"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
)

const (
	pruneEvery = 2 * time.Second
	// minHeights stay above the base whatever the retention, and so does a window.
	// Proven reads reach 60 heights back, and a client must have time to learn
	// that its transaction lapsed.
	minHeights = 64
	// pruneSteps is into how many steps the retention is divided. Each step cuts
	// tables, so many small ones would cost more than a few large.
	pruneSteps = 16
)

// Run keeps history within its retention. It returns nil when ctx ends, and an
// error if the store fails, upon which the node must stop.
func (s *Store) Run(ctx context.Context) error {
	ticker := time.NewTicker(pruneEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.db.halted:
			return s.db.fail(nil)
		case <-ticker.C:
		}
		if err := errors.Join(s.db.fail(nil), s.Prune()); err != nil {
			return err
		}
	}
}

// Size returns the bytes that the store and the batch log take on disk.
func (s *Store) Size() int64 { return s.db.size() + s.log.Size() }

// Prune deletes the oldest heights, if history has outgrown its retention.
//
// It spares what an application has yet to run or to make durable, however long that
// takes: if the application is down on every validator, nothing else can bring it back.
// History then grows, and says so.
func (s *Store) Prune() error {
	s.moving.Lock()
	defer s.moving.Unlock()
	s.mu.RLock()
	held, retained := s.extent, s.retained
	s.mu.RUnlock()
	keep := max(minHeights, s.genesis.Window)
	limit := max(held.last, keep) - keep
	if s.retention == (Retention{}) || limit <= held.base {
		return nil
	}
	wanted, err := s.nextBase(held, limit)
	if err != nil {
		return err
	}
	if base := min(wanted, retained); base > held.base {
		err = s.moveBase(held, base)
	}
	var overdue format.Height
	if needed := s.held().floor + keep; wanted > max(held.base, needed) {
		overdue = wanted - needed
	}
	s.noteOverdue(overdue)
	return err
}

// noteOverdue reports how many heights outlive the retention for an application's sake.
func (s *Store) noteOverdue(heights format.Height) {
	if heights > 0 && s.overdue == 0 {
		s.logger.Warn("history has outgrown its retention, and will fill the disk unless every application catches up: see 'megablock status'",
			"needed from", s.held().floor)
	}
	s.overdue = heights
	s.metrics.overdue.Set(float64(heights))
}

func (s *Store) moveBase(held extent, base format.Height) error {
	at, err := s.summary(base)
	if err != nil {
		return err
	}
	held.base, held.floor = base, max(held.floor, at.oldest)
	if err := s.db.commit(func(b *pebble.Batch) { set(b, baseKey, held.encodeBase()) }); err != nil {
		return err
	}
	s.mu.Lock()
	s.base, s.floor = held.base, held.floor
	s.mu.Unlock()
	s.logger.Debug("pruned history", "oldest", base+1)
	return s.drop(held.floor)
}

// nextBase returns where the base belongs, from where it is up to limit.
func (s *Store) nextBase(held extent, limit format.Height) (format.Height, error) {
	first, err := s.summary(held.base + 1)
	if err != nil {
		return 0, err
	}
	// Age is counted from the newest header, so a halted chain keeps its history.
	beforeTime, beforeVolume := int64(0), int64(0)
	if age := s.retention.Age.Milliseconds(); age > 0 && held.tip.time-first.time > age+age/pruneSteps {
		beforeTime = held.tip.time - age
	}
	if size, bound := s.Size(), s.retention.Bytes; bound > 0 && size > bound {
		// A height's share of the disk is taken to be its share of the volume.
		share := float64(bound-bound/pruneSteps) / float64(size)
		beforeVolume = held.tip.volume - int64(share*float64(held.tip.volume-first.volume))
	}
	if beforeTime <= 0 && beforeVolume == 0 {
		return held.base, nil
	}
	doomed := sort.Search(int(limit-held.base), func(i int) bool {
		at, failure := s.summary(held.base + 1 + format.Height(i))
		err = errors.Join(err, failure)
		return err != nil || at.time >= beforeTime && at.volume > beforeVolume
	})
	return held.base + format.Height(doomed), err
}

// drop deletes what lies below a new floor, once a crash could not bring back the
// old one. What a crash leaves undeleted goes with the next step.
func (s *Store) drop(floor format.Height) error {
	if err := s.Sync(); err != nil {
		return err
	}
	return errors.Join(s.db.dropBelow(floor), s.log.Prune(floor))
}
