package engine

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/engine/wire"
)

// A stintFile keeps the last stints with which each other validator has greeted this one. They are unchecked.
type stintFile struct {
	register *durable.Register
	news     wait.Bell

	mu    sync.Mutex
	heard [][]wire.Stint // by validator
	saved [][]wire.Stint // likewise
	next  chan struct{}  // is closed once all that is heard now has been saved
}

func openStintFile(fs vfs.FS, path string, validators int) (*stintFile, error) {
	register, content, err := durable.OpenRegister(fs, path)
	if err != nil {
		return nil, err
	}
	// What cannot be read is not remembered.
	saved, _ := codec.Parse(content, func(r *codec.Reader) [][]wire.Stint {
		return codec.List(r, format.MaxValidators, 1, "validators", wire.ReadStints)
	})
	saved = append(saved, make([][]wire.Stint, max(validators-len(saved), 0))...)
	return &stintFile{register: register, news: wait.NewBell(), heard: slices.Clone(saved), saved: saved, next: make(chan struct{})}, nil
}

// exchange returns a validator's other stints, once this one would survive a power loss.
func (f *stintFile) exchange(ctx context.Context, validator int, s wire.Stint) ([]wire.Stint, error) {
	f.mu.Lock()
	others := slices.DeleteFunc(slices.Clone(f.heard[validator]), func(other wire.Stint) bool { return other == s })
	if len(others) == len(f.heard[validator]) {
		f.heard[validator] = appendBounded(slices.Clone(others), s, wire.KeptStints)
	}
	isSaved, next := slices.Contains(f.saved[validator], s), f.next
	f.mu.Unlock()
	if isSaved {
		return others, nil
	}
	f.news.Ring()
	select {
	case <-next:
		return others, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// run saves what is heard until ctx ends. All greet at once after a blackout, and one save then does for many.
func (f *stintFile) run(ctx context.Context) error {
	for {
		select {
		case <-f.news:
		case <-ctx.Done():
			return nil
		}
		f.mu.Lock()
		heard, done := slices.Clone(f.heard), f.next
		f.next = make(chan struct{})
		f.mu.Unlock()
		if err := f.register.Save(codec.AppendList(nil, heard, wire.AppendStints)); err != nil {
			return fmt.Errorf("save the validators' stints: %w", err)
		}
		f.mu.Lock()
		f.saved = heard
		f.mu.Unlock()
		close(done)
	}
}

func (f *stintFile) hasMet(validator int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.heard[validator]) > 0
}
