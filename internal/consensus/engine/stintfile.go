package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	stints [][]wire.Stint  // by validator: the last with which it has greeted this one, unchecked, or that others have passed on
	fences []format.Height // by validator: see fence.go
	own    uint64          // the last stint in which this machine has had a memo
}

func (t traces) clone() traces { return traces{slices.Clone(t.stints), slices.Clone(t.fences), t.own} }

func (t traces) encode() []byte {
	b := codec.AppendList(nil, t.stints, wire.AppendStints)
	b = codec.AppendList(b, t.fences, func(fence format.Height, b []byte) []byte { return codec.AppendUint(b, fence) })
	return codec.AppendUint(b, t.own)
}

func readTraces(r *codec.Reader) (t traces) {
	if t.stints = codec.List(r, format.MaxValidators, 1, "validators", wire.ReadStints); r.Len() > 0 {
		t.fences = codec.List(r, format.MaxValidators, 1, "fences", func(r *codec.Reader) format.Height { return format.Height(r.Uint()) })
		t.own = r.Uint()
	}
	return t
}

// openStintFile takes over from the file in the engine's directory, if an earlier release has left one.
func openStintFile(config Config, validators int) (*stintFile, error) {
	fs := config.FS
	register, content, err := durable.OpenRegister(fs, fs.PathJoin(config.SignerDir, "stints"))
	if err != nil {
		return nil, err
	}
	f := &stintFile{register: register, news: wait.NewBell(), next: make(chan struct{})}
	if f.saved = parseTraces(content, validators); content == nil {
		content = readIfThere(fs, config.Dir, "stints")
	}
	f.heard = parseTraces(content, validators)
	return f, nil
}

// parseTraces does not remember what it cannot read.
func parseTraces(content []byte, validators int) traces {
	t, _ := codec.Parse(content, readTraces)
	t.stints = append(t.stints, make([][]wire.Stint, max(validators-len(t.stints), 0))...)
	t.fences = append(t.fences, make([]format.Height, max(validators-len(t.fences), 0))...)
	return t
}

// readIfThere returns the value of a register, and creates none.
func readIfThere(fs vfs.FS, dir, name string) []byte {
	if names, _ := fs.List(dir); !slices.ContainsFunc(names, func(file string) bool { return strings.HasPrefix(file, name) }) {
		return nil
	}
	register, content, err := durable.OpenRegister(fs, fs.PathJoin(dir, name))
	if err == nil {
		_ = register.Close() // Nothing was written.
	}
	return content
}

// exchange returns a validator's other stints, once this one would survive a power loss.
func (f *stintFile) exchange(ctx context.Context, validator int, s wire.Stint) (others []wire.Stint, err error) {
	err = f.change(ctx, func() (isSaved bool) {
		others = slices.DeleteFunc(slices.Clone(f.heard.stints[validator]), func(other wire.Stint) bool { return other == s })
		if len(others) == len(f.heard.stints[validator]) {
			f.heard.stints[validator] = appendBounded(slices.Clone(others), s, wire.KeptStints)
		}
		return slices.Contains(f.saved.stints[validator], s)
	})
	return others, err
}

// learn takes stints that others have passed on, and returns once none of them would be news after a power loss.
func (f *stintFile) learn(ctx context.Context, all []wire.Hearsay) error {
	return f.change(ctx, func() (isSaved bool) {
		isSaved = true
		for _, h := range all {
			if kept := f.heard.stints[h.Validator]; h.Number > newestOf(kept).Number {
				f.heard.stints[h.Validator] = appendBounded(slices.Clone(kept), h.Stint, wire.KeptStints)
			}
			isSaved = isSaved && h.Number <= newestOf(f.saved.stints[h.Validator]).Number
		}
		return isSaved
	})
}

// newestOf returns the stint with the highest number, as it was last signed.
func newestOf(stints []wire.Stint) (newest wire.Stint) {
	for _, s := range stints {
		if s.Number >= newest.Number {
			newest = s
		}
	}
	return newest
}

func (f *stintFile) newest(validator int) wire.Stint {
	f.mu.Lock()
	defer f.mu.Unlock()
	return newestOf(f.heard.stints[validator])
}

// raise returns once a validator's fence would be at least so high after a power loss.
func (f *stintFile) raise(ctx context.Context, validator int, fence format.Height) error {
	return f.change(ctx, func() (isSaved bool) {
		f.heard.fences[validator] = max(f.heard.fences[validator], fence)
		return f.saved.fences[validator] >= fence
	})
}

// change changes what is heard, and waits for that to be saved unless it is.
func (f *stintFile) change(ctx context.Context, hear func() (isSaved bool)) error {
	f.mu.Lock()
	isSaved, next := hear(), f.next
	f.mu.Unlock()
	if isSaved {
		return nil
	}
	f.news.Ring()
	select {
	case <-next:
		return nil
	case <-ctx.Done():
		return ctx.Err()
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

func (f *stintFile) hasMet(validator int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.heard.stints[validator]) > 0
}

func (f *stintFile) fence(validator int) format.Height {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.heard.fences[validator]
}
