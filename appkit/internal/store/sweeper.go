package store

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/internal/base/wait"
)

const (
	// maxFolds bounds the folds that await a commit, and so what a seal may have to do for them: a millisecond each.
	maxFolds = 64
	// recentSweeps is for how many sweeps a page that was written counts as hot, and stays in memory.
	// So the faster they follow each other, the less they spare.
	recentSweeps = trie.Shards / 8
)

// A sweeper keeps the committed tree within its memory. While that is exceeded it writes the shards anew, in turn,
// and leaves a fold for each. The next seal applies those, so folding never makes a head that a sealed version does not extend.
type sweeper struct {
	files  *pageFiles
	memory int64 // or zero for no limit
	fail   func(error)

	wake    wait.Bell
	closing chan struct{}
	stopped chan struct{}

	// sweepMu is held, before mu, during a sweep. It guards the fields below.
	sweepMu     sync.Mutex
	buffers     trie.Sweeper
	sweeps      int
	generations [recentSweeps]uint32 // of the head at the last sweeps

	mu       sync.Mutex   // taken after the store's
	head     *trie.Tree   // held by the store, or nil
	folds    []*trie.Fold // that the head lacks; replaced, never changed
	idle     int          // the sweeps in a row that have found nothing to fold, since the head moved
	progress wait.Change
}

func newSweeper(files *pageFiles, memory int64, fail func(error)) *sweeper {
	return &sweeper{files: files, memory: memory, fail: fail, wake: wait.NewBell(), closing: make(chan struct{}), stopped: make(chan struct{})}
}

// restart is told of a head that is unrelated to the last one, or of none.
func (s *sweeper) restart(head *trie.Tree) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.head, s.folds, s.idle = head, nil, 0
	s.progress.Fire()
}

// advance is told of the next head.
func (s *sweeper) advance(head *trie.Tree) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.head, s.idle = head, 0
	s.folds = slices.DeleteFunc(slices.Clone(s.folds), func(f *trie.Fold) bool { return head.Shard(f.Index) == f.Shard })
	if s.due(s.memory) {
		s.wake.Ring()
	}
}

// pending returns the folds that the head lacks.
func (s *sweeper) pending() []*trie.Fold {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.folds
}

// due reports whether the head exceeds a limit by more than its folds will free, and another sweep may help. The mutex is held.
func (s *sweeper) due(limit int64) bool {
	if s.memory == 0 || s.head == nil || len(s.folds) >= maxFolds || s.idle > trie.Shards+recentSweeps {
		return false
	}
	hot := s.head.Hot()
	for _, f := range s.folds {
		hot -= f.Frees
	}
	if !s.head.Paged() { // Pages would bring a cache, and slow every key's first write.
		limit = max(limit, wholeMemory(s.memory))
	}
	return hot > limit
}

// wholeMemory returns how large a state may be and still have no pages.
func wholeMemory(memory int64) int64 { return memory + memory/4 }

// awaitRoom waits while writes have outrun the sweeps by half of the memory.
func (s *sweeper) awaitRoom(ctx context.Context) error {
	for {
		s.mu.Lock()
		full, progress := s.due(s.memory+s.memory/2), s.progress.Next()
		s.mu.Unlock()
		if !full {
			return nil
		}
		s.wake.Ring()
		select {
		case <-progress:
		case <-s.stopped:
			return nil // The saver has the cause.
		case <-ctx.Done():
			return fmt.Errorf("wait for the disk: %w", ctx.Err())
		}
	}
}

// pause keeps it from writing files until resume is called.
func (s *sweeper) pause() (resume func()) {
	s.sweepMu.Lock()
	return func() {
		s.generations = [recentSweeps]uint32{} // They may be another forest's.
		s.sweepMu.Unlock()
	}
}

func (s *sweeper) run() {
	defer close(s.stopped)
	for {
		select {
		case <-s.wake:
		case <-s.closing:
			return
		}
		if err := s.catchUp(); err != nil {
			s.fail(fmt.Errorf("move a part of the state to the disk: %w", err))
			return
		}
	}
}

// catchUp sweeps until no sweep is due.
func (s *sweeper) catchUp() error {
	for {
		if swept, err := s.sweep(); err != nil || !swept {
			return err
		}
	}
}

// sweep writes the next shard, if a sweep is due.
func (s *sweeper) sweep() (swept bool, err error) {
	s.sweepMu.Lock()
	defer s.sweepMu.Unlock()
	index := s.sweeps % trie.Shards
	s.mu.Lock()
	if !s.due(s.memory) {
		s.mu.Unlock()
		return false, nil
	}
	head, waiting := s.head.Hold(), slices.ContainsFunc(s.folds, func(f *trie.Fold) bool { return f.Index == index })
	s.mu.Unlock()
	defer head.Release()

	recent := &s.generations[s.sweeps%recentSweeps]
	var fold *trie.Fold
	if !waiting {
		if fold, err = s.write(head, index, *recent); err != nil {
			return false, err
		}
	}
	*recent = head.Generation()
	s.sweeps++

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.idle++; fold != nil && s.head != nil {
		s.folds, s.idle = append(slices.Clip(s.folds), fold), 0
	}
	s.progress.Fire()
	return true, nil
}

func (s *sweeper) write(head *trie.Tree, index int, recent uint32) (*trie.Fold, error) {
	file, fold, err := s.buffers.Sweep(head, index, recent)
	if fold != nil {
		fold.Shard, err = s.files.write(index, file)
	}
	return fold, err
}

func (s *sweeper) close() {
	close(s.closing)
	<-s.stopped
}
