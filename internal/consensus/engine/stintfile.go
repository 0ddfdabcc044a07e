package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/engine/wire"
)

// A stintFile keeps the [traces] of the validators' machines. It lies beside the signer's record, since
// any number of validators may lose all else.
type stintFile struct {
	register *durable.Register
	news     wait.Bell

	mu           sync.Mutex
	heard, saved traces
	next         chan struct{} // is closed once all that is heard now has been saved
}

type traces struct {
	stints [][]wire.Stint // by validator: the last in which it has spoken with this one, unchecked
	own    uint64         // the last stint in which this machine has had a memo
}

func (t traces) clone() traces { return traces{slices.Clone(t.stints), t.own} }

// encode leaves an empty list where format 3 kept fences.
func (t traces) encode() []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendList(nil, t.stints, wire.AppendStints), 0), t.own)
}

func readTraces(r *codec.Reader) (t traces) {
	t.stints = codec.List(r, format.MaxValidators, 1, "validators", wire.ReadStints)
	codec.List(r, format.MaxValidators, 1, "fences", (*codec.Reader).Uint)
	t.own = r.Uint()
	return t
}

// openStintFile begins a new file if it is missing or unreadable. Before that it calls lost, so that no crash hides the loss.
func openStintFile(config Config, validators int, lost func() error) (*stintFile, error) {
	register, content, err := durable.OpenRegister(config.FS, config.FS.PathJoin(config.SignerDir, stintsFile))
	if err != nil {
		return nil, err
	}
	t, unreadable := codec.Parse(content, readTraces)
	if unreadable != nil {
		if t, err = (traces{}), lost(); err == nil {
			err = register.Save(t.encode())
		}
	}
	if err != nil {
		return nil, errors.Join(err, register.Close())
	}
	t.stints = append(t.stints, make([][]wire.Stint, max(validators-len(t.stints), 0))...)
	return &stintFile{register: register, news: wait.NewBell(), next: make(chan struct{}), heard: t, saved: t.clone()}, nil
}

// exchange returns a validator's other stints, once this one would survive a power loss.
func (f *stintFile) exchange(ctx context.Context, validator int, s wire.Stint) (others []wire.Stint, err error) {
	f.mu.Lock()
	others = slices.DeleteFunc(slices.Clone(f.heard.stints[validator]), func(other wire.Stint) bool { return other == s })
	if len(others) == len(f.heard.stints[validator]) {
		f.heard.stints[validator] = appendBounded(slices.Clone(others), s, wire.KeptStints)
	}
	isSaved, next := slices.Contains(f.saved.stints[validator], s), f.next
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

// noteOwn does not wait. If the note is lost, that costs at most a start which counts as a reboot.
func (f *stintFile) noteOwn(number uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.heard.own != number {
		f.heard.own = number
		f.news.Ring()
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
		heard, done := f.heard.clone(), f.next
		f.next = make(chan struct{})
		f.mu.Unlock()
		if err := f.register.Save(heard.encode()); err != nil {
			return fmt.Errorf("save the validators' stints: %w", err)
		}
		f.mu.Lock()
		f.saved = heard
		f.mu.Unlock()
		close(done)
	}
}
