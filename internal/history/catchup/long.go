package catchup

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
)

const (
	// longBytes is the size from which results are kept in memory while peers fetch their pages.
	longBytes = 4 * pageBytes
	// keptLongBytes bounds those together, but there is always room for one.
	keptLongBytes = 256 << 20
	// longPatience is how long they are kept after the last request.
	longPatience = attemptTimeout
)

// longResults holds the long encodings of results that are being served. History can read one only as a whole,
// so otherwise the cost of serving it would grow with the square of its size. The zero value is empty.
type longResults struct {
	mu   sync.Mutex
	kept []*longResult // the last used is last
}

type longResult struct {
	height  format.Height
	part    format.Part
	encoded []byte
	unused  *time.Timer
}

// get returns an encoding, or nil if it is not kept.
func (l *longResults) get(height format.Height, part format.Part) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.kept, func(r *longResult) bool { return r.height == height && r.part == part })
	if i < 0 {
		return nil
	}
	r := l.kept[i]
	r.unused.Reset(longPatience)
	l.kept = append(slices.Delete(l.kept, i, i+1), r)
	return r.encoded
}

// keep copies an encoding if it is long.
func (l *longResults) keep(height format.Height, part format.Part, encoded []byte) {
	if len(encoded) < longBytes || l.get(height, part) != nil {
		return
	}
	r := &longResult{height: height, part: part, encoded: bytes.Clone(encoded)}
	l.mu.Lock()
	defer l.mu.Unlock()
	r.unused = time.AfterFunc(longPatience, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.kept = slices.DeleteFunc(l.kept, func(other *longResult) bool { return other == r })
	})
	total := len(encoded)
	for _, other := range l.kept {
		total += len(other.encoded)
	}
	for ; total > keptLongBytes && len(l.kept) > 0; l.kept = slices.Delete(l.kept, 0, 1) {
		l.kept[0].unused.Stop()
		total -= len(l.kept[0].encoded)
	}
	l.kept = append(l.kept, r)
}
