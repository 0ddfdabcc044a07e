package history

import (
	"slices"
	"sync/atomic"

	"tidewater.example/megablock/format"
)

// A batch is logged before anyone knows which height will order it, so it is marked to stay for some 16 seconds
// of heights. Most are ordered at once. Their files would outstay their heights by that much, and the
// retention would take newer heights in their place. So pruning looks at which files the kept heights really use.

// maxSpentHeights bounds that search. No batch is marked to stay for so long.
const maxSpentHeights = 1024

// spent describes the files of the live log that no kept height uses, and that stay because a height to come may.
// No pruning would free them sooner, so they do not count against the retention.
type spent struct {
	bytes atomic.Int64
	// Guarded by moving: the first height whose data may be in the live log alone, and the last mark of those files.
	from, until format.Height
}

// freeSpent deletes the oldest files of the live log, as far as no height from a given one on can use them.
// The lower heights must be durably pruned, or have their data in another log.
func (s *Store) freeSpent(from format.Height) error {
	s.spent.from = max(s.spent.from, from, 1)
	passed := s.passed()
	below := s.firstUsed(s.spent.from)
	if err := s.logs.live.Prune(max(min(below, passed), from)); err != nil {
		return err
	}
	bytes, until := s.logs.live.Below(below)
	s.spent.bytes.Store(bytes)
	s.spent.until = until
	return nil
}

// passed returns a height below which all are decided, and on the disk with some slack.
func (s *Store) passed() format.Height { return max(s.Durable(), minHeights) - minHeights }

// freeRipe deletes the spent files that had to stay, once the chain has passed their marks.
func (s *Store) freeRipe() error {
	if s.spent.bytes.Load() == 0 || s.passed() <= s.spent.until {
		return nil
	}
	defer s.prunings.Add(1)
	return s.drop(s.held().floor)
}

// firstUsed returns a mark below which no file of the live log has data of the held heights from a given one on.
// A height needs no file whose mark is below it, so the search ends at the mark, and at a height whose data it cannot list.
func (s *Store) firstUsed(from format.Height) format.Height {
	below, last := from+maxSpentHeights, s.held().last
	for height := from; height < below && height <= last; height++ {
		digests, err := s.Digests(height)
		c, certificateErr := s.Certificate(height)
		if err != nil || certificateErr != nil {
			return height
		}
		below = s.logs.live.FirstHolding(append(slices.Clip(digests), c.Manifest.Transcript), from, below)
	}
	return below
}
