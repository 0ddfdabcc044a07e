package catchup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/mesh"
)

// A conduct is how a peer treats a call for a height that the others have pruned.
type conduct int

const (
	serves conduct = iota
	isAway
	failsToRead
	hangs
)

// A scripted network is a [slowKeeper] whose peers behave as a script says for each time. Its keeper may be a follower.
type scripted struct {
	*slowKeeper
	keeperAt mesh.Peer
	began    time.Time
	script   func(keeper bool, at time.Duration) conduct
}

func (w *scripted) conduct(peer mesh.Peer) conduct {
	return w.script(peer == w.keeperAt, time.Since(w.began))
}

func (w *scripted) Up(peer mesh.Peer) bool { return w.conduct(peer) != isAway }

func (w *scripted) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, message []byte) ([]byte, error) {
	old := must.Get(parseRequest(message)).height <= 80
	for old && w.conduct(to) == hangs && wait.Sleep(ctx, time.Second) {
	}
	switch {
	case !wait.Sleep(ctx, time.Millisecond):
		return nil, ctx.Err()
	case w.conduct(to) == isAway:
		return nil, mesh.ErrDown
	case w.conduct(to) == failsToRead && old:
		return nil, mesh.RemoteError("not readable now")
	case to == w.keeperAt:
		return w.keeper.answer(ctx, w.self, message)
	}
	return w.prunedWorld.Call(ctx, to, topic, message)
}

func TestAnArchiveSkipsAHeightOnlyOnceEachPeerHasDeclinedItOrHasLongBeenAway(t *testing.T) {
	const m = time.Minute
	keeper := func(c conduct, until time.Duration, then conduct) func(bool, time.Duration) conduct {
		return func(keeper bool, at time.Duration) conduct {
			if !keeper {
				return serves
			} else if at < until {
				return c
			}
			return then
		}
	}
	for name, c := range map[string]struct {
		script func(keeper bool, at time.Duration) conduct
		skips  bool
		at     time.Duration
	}{
		"the keeper serves":                 {keeper(serves, 0, serves), false, 0},
		"it is away for a while":            {keeper(isAway, 9*m, serves), false, 9 * m},
		"it fails to read for long":         {keeper(failsToRead, 25*m, serves), false, 25 * m},
		"it hangs for long":                 {keeper(hangs, 60*m, serves), false, 60 * m},
		"it is away for good":               {keeper(isAway, 0, isAway), true, archivePatience},
		"it fails to read, and is shut out": {keeper(failsToRead, 15*m, isAway), true, 15*m + archivePatience},
		"it hangs, and is shut out":         {keeper(hangs, 30*m, isAway), true, 30*m + archivePatience},
		"the archive is cut off, and the keeper is the last to connect": {func(keeper bool, at time.Duration) conduct {
			if keeper && at < 31*m || at > m && at < 30*m {
				return isAway
			}
			return serves
		}, false, 31 * m},
	} {
		for role, followers := range map[string]int{"a validator": 0, "a follower": 1} {
			t.Run(role+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w, old, _ := behindSlowKeeper(t, Config{Snapshots: true, Archive: true, Followers: followers}, 0, false)
					config, began := old.config, time.Now()
					config.Network = &scripted{w, soleKeeper + mesh.Peer(followers), began, c.script}
					s := New(config)
					t.Cleanup(s.replay.close)
					ctx, cancel := context.WithTimeout(t.Context(), c.at+m)
					defer cancel()
					_, err := feed.New(feed.Config{Genesis: w.genesis, Network: config.Network, Engine: s.engine.(*engine), History: s.history, Catchup: s}).Next(ctx, 1)
					if took := time.Since(began); took < c.at-5*time.Second || c.skips && !errors.Is(err, execute.ErrRestored) || !c.skips && err != nil {
						t.Errorf("after %v it ends with: %v", took, err)
					}
				})
			})
		}
	}
}
