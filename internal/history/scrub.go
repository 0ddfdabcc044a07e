package history

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/heights"
)

// scrubStep is after how many heights a scrub saves its place, and rests.
const scrubStep = 256

// unscrubbed returns the height up to which the logs may have lost data that no read has missed yet.
func (s *Store) unscrubbed() format.Height { return format.Height(s.scrubTop.Load()) }

// Unscrubbed returns the heights that are held, and may yet turn out to be [Store.Damaged].
func (s *Store) Unscrubbed() heights.Set { return heights.Above(s.First()-1, s.unscrubbed()) }

func (s *Store) setUnscrubbed(top format.Height) error {
	s.scrubTop.Store(uint64(top))
	return s.db.commit(func(b *pebble.Batch) { set(b, scrubKey, codec.AppendUint(nil, top)) })
}

// loadScrub resumes a scrub, or begins one if a log was not as it had been left. The next start would no longer see that.
func (s *Store) loadScrub() error {
	if s.last > 0 && (s.logs.suspect() || s.lacksNewestBatch()) {
		return errors.Join(s.setUnscrubbed(s.last), s.db.sync())
	}
	var top format.Height
	err := s.db.getHeights(scrubKey, &top)
	s.scrubTop.Store(uint64(top))
	return err
}

// lacksNewestBatch finds a log that is an older copy, or was cut between two records.
func (s *Store) lacksNewestBatch() bool {
	for height := s.last; height+maxScan > s.last && s.Keeps(height); height-- {
		if at, err := s.summary(height); err == nil && len(at.batches) > 0 {
			return s.readLogged(height) != nil
		}
	}
	return false
}

// scrub reads the data of the [Store.unscrubbed] heights, so that what is lost becomes [Store.Damaged].
// It begins with the newest, which the peers still have, and rests half of the time.
func (s *Store) scrub(ctx context.Context) error {
	for _, height := range *s.damaged.Load() { // A file may have been put back.
		if s.readLogged(height) == nil {
			if err := s.SetDamaged(height, false); err != nil || ctx.Err() != nil {
				return err
			}
		}
	}
	for top := s.unscrubbed(); top > 0; top = s.unscrubbed() {
		for s.Damaged().Within(heights.From(top)).Count() > maxDamaged/2 && wait.Sleep(ctx, pruneEvery) {
		}
		began := time.Now()
		for end := top - min(top, scrubStep); top > end && ctx.Err() == nil; top-- {
			if err := s.readLogged(top); s.NoteLoss(top, err) {
				s.logs.live.CountDamage()
			}
		}
		if top < s.First() {
			top = 0
		}
		if err := s.setUnscrubbed(top); err != nil || !wait.Sleep(ctx, time.Since(began)) {
			return err
		}
	}
	return nil
}

// readLogged reads a height's batches and its transcript, past the cache.
func (s *Store) readLogged(height format.Height) error {
	digests, err := s.Digests(height)
	for i := 0; i < len(digests) && err == nil; i++ {
		_, err = s.logs.Get(digests[i])
	}
	if err == nil {
		_, err = s.Transcript(height)
	}
	return err
}
