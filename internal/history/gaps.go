package history

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// An application that jumps to a snapshot, or whose store is ahead of history,
// never runs some heights, and leaves a gap in their results. Those results read
// as not yet here while they are fetched from peers. If that fails, the height is
// abandoned: they read as pruned, and [Store.Oldest] moves past it until a backfill
// reclaims it.

// maxScan bounds the heights that one call of [Store.Missing] looks at.
const maxScan = 4096

// marks is how far one application's results have come.
type marks struct {
	skipped format.Height // see [Store.Skip]
	checked format.Height // up to here they are present, pruned or abandoned
}

// mark changes an application's marks. It does not wait for the disk.
func (s *Store) mark(part format.Part, change func(*marks)) error {
	s.adding[part].Lock()
	defer s.adding[part].Unlock()
	s.mu.Lock()
	change(&s.marks[part])
	value := codec.AppendUint(codec.AppendUint(nil, s.marks[part].skipped), s.marks[part].checked)
	s.mu.Unlock()
	return s.db.commit(func(b *pebble.Batch) { set(b, marksKey(part), value) })
}

// Skip durably notes that an application is at height, or is about to jump to it.
//
// It first looks for the results up to there. After a plain restart they are all
// present, and must not count as [Store.Unchecked] even for a moment.
func (s *Store) Skip(part format.Part, height format.Height) error {
	if _, err := s.missing(part, height, 1); err != nil {
		return err
	}
	if err := s.mark(part, func(m *marks) { m.skipped = max(m.skipped, height) }); err != nil {
		return err
	}
	return s.Sync()
}

// Skipped returns the highest height that was given to [Store.Skip] for an
// application. If that is above its own, an interrupted import was heading there.
func (s *Store) Skipped(part format.Part) format.Height {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.marks[part].skipped
}

// PassedGap reports whether an application has ever been taken over a gap that lies above a height.
func (s *Store) PassedGap(part format.Part, height format.Height) bool {
	held, skipped := s.held(), s.Skipped(part)
	for i, above := range held.stretches[1:] {
		if last := held.stretches[i].last; height <= last && last < min(above.base, skipped) {
			return true
		}
	}
	return false
}

// Missing returns the oldest heights, limit at most, whose results an application
// has passed over. The caller should add them or abandon the height.
func (s *Store) Missing(part format.Part, limit int) ([]format.Height, error) {
	s.mu.RLock()
	passed := max(s.retained, s.marks[part].skipped)
	s.mu.RUnlock()
	return s.missing(part, passed, limit)
}

// missing is [Store.Missing] for the heights up to passed. It notes how far none is missing.
func (s *Store) missing(part format.Part, passed format.Height, limit int) (missing []format.Height, err error) {
	s.mu.RLock()
	from := max(s.marks[part].checked, s.oldest()-1)
	checked := max(from, min(s.last, passed, s.Book().Absent(part)))
	through := min(s.last, passed, checked+maxScan)
	s.mu.RUnlock()

	for height := checked + 1; height <= through && len(missing) < limit; height++ {
		switch lacks, err := s.Lacks(height, part); {
		case err != nil:
			return nil, err
		case lacks:
			missing = append(missing, height)
		case len(missing) == 0:
			checked = height
		}
	}
	if checked > from {
		err = s.mark(part, func(m *marks) { m.checked = max(m.checked, checked) })
	}
	return missing, err
}

// Unmade returns the heights, oldest first, whose results history lacks and an application would
// make if it replayed from one height up to another. The replay would end at the first gap that it cannot step over.
func (s *Store) Unmade(part format.Part, from, to format.Height) (unmade []format.Height, err error) {
	held := s.held()
	run, steps := held.idleRun(part), held.whole(from+1)
	for height := from + 1; height <= min(to, held.last); height++ {
		if !held.whole(height) {
			if !steps || !run.has(height) {
				break
			}
			height = run.last
			continue
		}
		switch lacks, err := s.Lacks(height, part); {
		case err != nil:
			return nil, err
		case lacks:
			unmade = append(unmade, height)
		}
	}
	return unmade, nil
}

// Lacks reports whether history has a height, and not an application's results of it.
func (s *Store) Lacks(height format.Height, part format.Part) (bool, error) {
	c, err := s.Certificate(height)
	if err == nil && c.Manifest.App(part).Results != (format.Hash{}) {
		err = s.db.view(key(height, kindResults, byte(part)), func([]byte) {})
	}
	if errors.Is(err, pebble.ErrNotFound) {
		return true, nil
	}
	if _, pruned := errors.AsType[*PrunedError](err); pruned {
		return false, nil
	}
	return false, err
}

// Unchecked returns how many heights an application has passed over, and
// [Store.Missing] has yet to find complete.
func (s *Store) Unchecked() (heights format.Height) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, m := range s.marks[:s.parts()] {
		from, to := max(m.checked, s.oldest()-1), min(m.skipped, s.last)
		heights = max(heights, max(from, to)-from)
	}
	return heights
}

// checked returns the height up to which every application's results are checked.
func (s *Store) checked() format.Height {
	s.mu.RLock()
	defer s.mu.RUnlock()
	checked := s.last
	for _, m := range s.marks[:s.parts()] {
		checked = min(checked, m.checked)
	}
	return checked
}

// Abandon leaves all results that are missing up to a height to a backfill.
func (s *Store) Abandon(height format.Height) error {
	s.moving.Lock()
	defer s.moving.Unlock()
	return s.move(s.held().doubted(s.checked(), height))
}
