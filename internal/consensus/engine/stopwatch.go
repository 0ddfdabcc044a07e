package engine

import (
	"slices"
	"sync"
	"time"
)

// lapMemory is for how long the finished waits predict the next. Without a limit, stalls of
// everybody's disks could leave every proposer absent, and then nothing would be written again.
const lapMemory = time.Second

// A stopwatch times waits for the disk, one after another. The zero value has timed none.
type stopwatch struct {
	mu    sync.Mutex
	began time.Time        // zero between waits
	ended time.Time        // of the last wait
	laps  [8]time.Duration // the last waits, newest first
}

func (s *stopwatch) start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.began = time.Now()
}

func (s *stopwatch) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	copy(s.laps[1:], s.laps[:])
	s.laps[0], s.began, s.ended = time.Since(s.began), time.Time{}, time.Now()
}

// expected returns how long the next wait may well take: as long as the present one, or as two of
// the last few. One stall happens on any disk, and a disk that stutters has quick writes too.
func (s *stopwatch) expected() (d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.ended) < lapMemory {
		d = slices.Sorted(slices.Values(s.laps[:]))[len(s.laps)-2]
	}
	if !s.began.IsZero() {
		d = max(d, time.Since(s.began))
	}
	return d
}

// explained is like [stopwatch.expected], but also counts a single stall that has just ended.
func (s *stopwatch) explained() time.Duration {
	expected := s.expected()
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(expected, s.laps[0], s.laps[1])
}
