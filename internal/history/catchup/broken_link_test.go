package catchup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

// The peers of a [slowKeeper] that a test may meddle with.
const troubled, soleKeeper mesh.Peer = 1, 6

// A meddler is a [slowKeeper] in which each call for a pruned height first passes a function, which may hold it or fail it.
type meddler struct {
	*slowKeeper
	began  time.Time
	meddle func(ctx context.Context, to mesh.Peer, at time.Duration) error
}

func (w *meddler) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, message []byte) ([]byte, error) {
	if q := must.Get(parseRequest(message)); q.height <= 80 {
		if err := w.meddle(ctx, to, time.Since(w.began)); err != nil {
			return nil, err
		}
	}
	return w.slowKeeper.Call(ctx, to, topic, message)
}

// firstHeight has an empty archive seek its first height among meddled peers, for so long at most.
func firstHeight(t *testing.T, limit time.Duration, meddle func(context.Context, mesh.Peer, time.Duration) error, writtenOff ...mesh.Peer) error {
	w, old, _ := behindSlowKeeper(t, Config{Snapshots: true, Archive: true}, time.Millisecond, false)
	config := old.config
	config.Network = &meddler{w, time.Now(), meddle}
	for _, peer := range writtenOff {
		config.WrittenOff = append(config.WrittenOff, w.genesis.Validators[peer].Name)
	}
	return firstState(t, New(config), limit)
}

func TestAnArchiveAsksItsKeeperAgainBesideAPeerThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := firstHeight(t, 2*time.Minute, func(ctx context.Context, to mesh.Peer, at time.Duration) error {
			if to == troubled {
				<-ctx.Done()
				return ctx.Err()
			} else if to == soleKeeper && at < time.Minute {
				return mesh.ErrDown
			}
			return nil
		})
		if err != nil {
			t.Errorf("a minute after the keeper's return: %v", err)
		}
	})
}

func TestTwoPeersThatTakeTurnsKeepNoArchiveFromItsSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := firstHeight(t, 6*replyTimeout, func(ctx context.Context, to mesh.Peer, _ time.Duration) error {
			if to != troubled && to != soleKeeper {
				return nil
			}
			wait.Sleep(ctx, time.Minute+time.Duration(to)*7*time.Second)
			return mesh.ErrDown
		}, troubled, soleKeeper)
		if !errors.Is(err, errSkipped) {
			t.Errorf("it has no snapshot: %v", err)
		}
	})
}

// The keeper is out of reach for nearly ten minutes. Then it begins a slow reply, which one break of the link cuts off.
func TestOneBrokenReplyAfterALongWaitCostsAnArchiveNoHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const back, broken = archivePatience - time.Minute, archivePatience + time.Minute
		err := firstHeight(t, time.Hour, func(ctx context.Context, to mesh.Peer, at time.Duration) error {
			if to != soleKeeper || at >= broken {
				return nil
			} else if at >= back {
				wait.Sleep(ctx, broken-at)
			}
			return mesh.ErrDown
		})
		if errors.Is(err, errSkipped) {
			t.Errorf("it has taken a snapshot")
		} else if err != nil {
			t.Error(err)
		}
	})
}

// One peer's call breaks, and it holds the next. The keeper's call breaks too, and it is away for a while.
func TestAnArchiveAsksItsKeeperAgainInWhateverOrderCallsBreak(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct{ hungBreaks, keeperBreaks, keeperBack time.Duration }{
		"the hung peer's first":        {20 * s, 24 * s, 25 * s},
		"the keeper's first":           {24 * s, 20 * s, 60 * s},
		"both at once":                 {20 * s, 20 * s, 60 * s},
		"the keeper is away for long":  {20 * s, 24 * s, 7 * time.Minute},
		"both shortly before timeouts": {7 * time.Minute, 7*time.Minute + 4*s, 9 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				err := firstHeight(t, c.keeperBack+30*s, func(ctx context.Context, to mesh.Peer, at time.Duration) error {
					switch {
					case to == troubled && at < c.hungBreaks:
						wait.Sleep(ctx, c.hungBreaks-at)
					case to == troubled:
						<-ctx.Done()
						return ctx.Err()
					case to == soleKeeper && at < c.keeperBack:
						wait.Sleep(ctx, max(c.keeperBreaks-at, time.Millisecond))
					default:
						return nil
					}
					return mesh.ErrDown
				})
				if err != nil {
					t.Errorf("half a minute after the keeper's return: %v", err)
				}
			})
		})
	}
}
