package store

// This file makes a large genesis in the background. That takes minutes and as much disk as the state,
// and a copy that has lost its disk needs none of it. Only its node can tell, by sending it ranges.

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/appkit/internal/trie"
)

// foundingPause is how long the genesis stands still after a range has come.
const foundingPause = 30 * time.Second

var errAbandoned = errors.New("the genesis is no longer needed")

// A founding is the making of the genesis. Until that is done, or ranges are committed, the store has only
// a stand-in for a state, which is never saved or shown: see [Options.Later].
type founding struct {
	rangeAt    atomic.Int64  // when the last came, in Unix nanoseconds
	stop, done chan struct{} // nil unless it has been begun; guarded by [stage.use]
}

func (f *founding) noteRange() { f.rangeAt.Store(time.Now().UnixNano()) }

// beginFounding begins to make the genesis, unless the store has a state.
func (s *Store) beginFounding() {
	f := &s.founding
	if s.isFounded() {
		return
	}
	stop, done := make(chan struct{}), make(chan struct{})
	f.stop, f.done = stop, done
	go func() {
		defer close(done)
		if err := s.found(func() error { return f.yield(stop) }); err != nil && !errors.Is(err, errAbandoned) {
			s.saver.fail(fmt.Errorf("make the first state: %w", err))
		}
		debug.FreeOSMemory() // Its garbage would otherwise linger for minutes.
	}()
}

// end returns once the genesis is made or given up.
func (f *founding) end() {
	if f.stop != nil {
		close(f.stop)
		<-f.done
		f.stop = nil
	}
}

// yield waits while ranges are coming. It fails once stop is closed.
func (f *founding) yield(stop <-chan struct{}) error {
	for {
		left := foundingPause - time.Since(time.Unix(0, f.rangeAt.Load()))
		select {
		case <-stop:
			return errAbandoned
		default:
		}
		if left <= 0 {
			return nil
		}
		select {
		case <-stop:
		case <-time.After(left):
		}
	}
}

func (s *Store) isFounded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.unfounded
}

func (s *Store) found(yield func() error) error {
	b := s.saver.newBuilder(s.options)
	forest, err := b.finish(writeGenesis(b, s.options.FS, s.saver.disk.scratch, s.options.Genesis, yield))
	if err != nil {
		return err
	}
	err = s.supplant(forest, 0, func(head *trie.Tree) error { return s.options.Later(uint64(head.Size().Bytes)) })
	if err == nil {
		s.options.Log.Info("made the first state")
		go s.tidyStage()
	}
	return err
}
