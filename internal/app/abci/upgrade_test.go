package abci

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
)

// The application saves only when it is stopped. A queued transaction crashes it, at every start, until it is upgraded.
func TestALateSaverThatKeepsCrashingSavesWhatIsSettled(t *testing.T) {
	var (
		dir     = shortDir(t)
		app     *versioned
		crashed atomic.Bool
	)
	earlier := program{open: func(dir string) (types.Application, error) {
		crashed.Store(false)
		app = new(versioned)
		if saved, _ := os.ReadFile(filepath.Join(dir, "saved")); len(saved) > 0 { // The file's length tells the number.
			app.hash, app.number = format.Hash(saved), int64(len(saved)-len(app.hash))
		}
		return app, nil
	}}
	config := earlier.config(dir)
	run := config.Run
	config.Run = func(ctx context.Context, dir string) error {
		if err := run(ctx, dir); err != nil || crashed.Load() {
			return errors.Join(err, errors.New("it has crashed"))
		}
		return os.WriteFile(filepath.Join(dir, "saved"), slices.Concat(app.hash[:], make([]byte, app.number)), 0o600)
	}
	var want format.Hash
	for range 2 {
		r := open(t, config)
		r.advance(5)
		want = r.info().Root
		crashed.Store(true)
		check(t, r.close())
	}

	config = earlier.faultyOn("height=").config(dir)
	config.RulesFrom = 6
	if got := open(t, config).info(); got.Height != 5 || got.Root != want {
		t.Errorf("the new release starts at height %d with the root %s, not at 5 with %s", got.Height, got.Root, want)
	}
}

// The earlier program has not saved its last settled blocks, and is not started again. Nor does it save when it is stopped.
func TestALateSaverStartsAfterAnUpgradeByHand(t *testing.T) {
	var copies []rig
	for _, saveEvery := range []uint64{1, 4} {
		p, dir := snapshotting(saveEvery), shortDir(t)
		r := p.start(t, dir)
		r.advance(5) // block 6
		check(t, r.close())

		config := p.faultyOn("height=").config(dir)
		config.Rules = 1
		copies = append(copies, open(t, config))
	}
	sound, late := copies[0], copies[1]
	for height := format.Height(6); height <= 9; height++ {
		request := segment(sound.info().Version, height, "later=1")
		request.Rules = 1
		sound.commit(must.Get(sound.Execute(t.Context(), request)).Version, height)
	}
	if !late.info().NeedsSnapshot {
		t.Error("the late saver asks for no snapshot")
	}
	check(t, late.importFrom(sound, bytes.Clone))
	late.wantValue(9, "later", "1")
}

// The new release has run the earlier program's last block again, and the next. Neither has settled.
func TestNewRulesRunTheEarlierProgramsLastBlockAsOftenAsItIsLost(t *testing.T) {
	for name, replay := range map[string]bool{"by a late saver": false, "by a replay": true} {
		t.Run(name, func(t *testing.T) {
			p, dir := snapshotting(map[bool]uint64{false: 4, true: 1}[replay]), shortDir(t)
			p.settings = `{"committed_reads": true}`
			r := p.start(t, dir)
			r.advance(3) // block 4, which is saved
			settled := r.info().Version
			r.commit(settled, 5)
			r.execute(settled, 5, "queued=1")
			check(t, r.close())

			upgraded := p.config(dir)
			upgraded.RulesFrom = 6
			run := func() format.Hash {
				r = open(t, upgraded)
				settled = r.info().Version
				return r.execute(r.execute(settled, 5, "queued=1").Version, 6, "later=1").Root
			}
			want := run()
			if replay {
				request := segment(settled, 5, "queued=1")
				request.Trace = true
				_, err := r.Execute(t.Context(), request)
				check(t, err)
			}
			check(t, r.close())
			if got := run(); got != want {
				t.Errorf("the root is %s, not %s", got, want)
			}
		})
	}
}

// The program was replaced too early, and the other copies may settle that block by the earlier rules.
func TestRulesFromAVoteRunNoBlockOfTheEarlierProgramAgain(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	p.settings = `{"committed_reads": true}`
	r := p.start(t, dir)
	r.advance(3)
	settled := r.info().Version
	r.commit(settled, 5)
	r.execute(settled, 5, "queued=1")
	check(t, r.close())

	upgraded := p.config(dir)
	upgraded.Rules = 1
	r = open(t, upgraded)
	if _, err := r.Execute(t.Context(), segment(r.info().Version, 5, "queued=1")); !errors.Is(err, protocol.ErrEarlierRules) {
		t.Errorf("the error is %v", err)
	}
}

// No copy could run the segment of height 5, so the new rules run it after the halt at height 9.
func TestAReplayWorksOnABacklogThatOnlyTheNewRulesCouldRun(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	p.settings = `{}`
	r := p.start(t, dir)
	r.advance(4)
	r.commit(r.info().Version, 9)
	check(t, r.close())

	for _, trace := range []bool{false, true} {
		config := p.faultyOn("height=").config(dir)
		config.RulesFrom, config.BacklogFrom = 10, 5
		r = open(t, config)
		request := segment(r.info().Version, 5, "queued=1")
		request.Trace = trace
		_, err := r.Execute(t.Context(), request)
		check(t, errors.Join(err, r.close()))
	}
}
