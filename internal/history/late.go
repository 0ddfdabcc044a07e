package history

import (
	"slices"
	"sync"

	"tidewater.example/megablock/format"
)

// lateResults is how far [Store.Late] has come for one application. A restart forgets it.
type lateResults struct {
	mu      sync.Mutex
	scanned format.Height
	missing []format.Height // up to there, oldest first
}

// complete returns the height up to which no result was missing.
func (l *lateResults) complete() format.Height {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.missing) > 0 {
		return l.missing[0] - 1
	}
	return l.scanned
}

// Late returns the oldest heights up to through, limit at most, whose results an application has not made.
// Unlike those that are [Store.Missing], it may yet make them, so they are never abandoned.
func (s *Store) Late(part format.Part, through format.Height, limit int) ([]format.Height, error) {
	s.mu.RLock()
	from, last := max(s.marks[part].checked, s.oldest()-1), s.last
	s.mu.RUnlock()
	l := &s.late[part]
	l.mu.Lock()
	defer l.mu.Unlock()
	var missing []format.Height
	look := func(height format.Height) error {
		lacks, err := s.Lacks(height, part)
		if lacks && height > from {
			missing = append(missing, height)
		}
		return err
	}
	for _, height := range l.missing {
		if err := look(height); err != nil {
			return nil, err
		}
	}
	scanned := max(l.scanned, from)
	for end := min(through, last, scanned+maxScan); scanned < end && len(missing) < limit; scanned++ {
		if err := look(scanned + 1); err != nil {
			return nil, err
		}
	}
	l.scanned, l.missing = scanned, missing
	return slices.Clone(missing), nil
}
