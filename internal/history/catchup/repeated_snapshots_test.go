package catchup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// A distantChain is both the engine and the network of a follower whose links take a second. Only
// validator 0 serves megablocks: the others hold those requests for ever, and answer the rest.
type distantChain struct {
	crowdMember
	server  *server
	heights []*historytest.Height
	began   time.Time
}

func (d *distantChain) Newest() format.Height {
	const missed, interval = 100, 100 * time.Millisecond
	return missed + format.Height(time.Since(d.began)/interval)
}

// Certificate has only the newest, like an engine that keeps jumping to the tip.
func (d *distantChain) Certificate(height format.Height) (*certificate.Certificate, error) {
	if height != d.Newest() {
		return nil, errors.New("not held")
	}
	return certificate.Parse(d.heights[height-1].Certificate)
}

func (*distantChain) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

func (d *distantChain) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, message []byte) ([]byte, error) {
	q, trip := must.Get(parseRequest(message)), time.Second
	if q.kind == kindMegablock && to != 0 {
		trip = time.Hour
	}
	if !wait.Sleep(ctx, trip) {
		return nil, ctx.Err()
	}
	if q.kind == kindHave && to != 0 { // Honest peers say as much of a chain under heavy load.
		return page{oldest: 1, payload: codec.AppendUint(nil, 1<<40)}.encode(), nil
	}
	return d.server.answer(ctx, d.self, message)
}

// A snapshot leaves the node 30 heights behind. The replay then loses as many again before the
// honest peer has taken over the requests that the others hold, which is reason for the next snapshot.
func TestAReplayThatStartsSlowlyIsNotGivenUpForOneSnapshotAfterAnother(t *testing.T) {
	t.Parallel()
	const near, limit = 20, time.Minute
	g := historytest.Genesis(validators, 1, window)
	synctest.Test(t, func(t *testing.T) {
		chain, d := historytest.NewChain(g), &distantChain{crowdMember: crowdMember{self: follower}}
		store, log := catchuptest.OpenInMemory(t, g)
		for range 800 {
			h := chain.Next(nil)
			h.Log(t, log)
			h.Write(t, store)
			d.heights = append(d.heights, h)
		}
		d.server = newServer(Config{History: store}, newMetrics(nil, nil))

		follow := func(allowed bool) (arrived bool, snapshots int) {
			d.began = time.Now()
			config := Config{Genesis: g, Engine: d, Network: d, Snapshots: allowed, Followers: listOf(1)}
			config.History, config.Log = catchuptest.OpenInMemory(t, g)
			s := New(config)
			defer s.replay.close()
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			for ctx.Err() == nil {
				last, _ := config.History.Last()
				if last+near >= d.Newest() {
					return true, snapshots
				}
				s.Passed(last)
				_, err := s.Replay(ctx, last+1)
				if err == nil {
					d.heights[last].Write(t, config.History)
				} else if restored, err := s.Recover(ctx, last+1, err); restored {
					snapshots++
				} else if err != nil && ctx.Err() == nil {
					t.Fatal(err)
				}
			}
			return false, snapshots
		}
		if arrived, _ := follow(false); !arrived {
			t.Fatal("the node does not arrive by replay alone")
		}
		if arrived, snapshots := follow(true); !arrived && snapshots < 3 {
			t.Errorf("it has not arrived, though it took only %d snapshots", snapshots)
		} else if !arrived {
			t.Errorf("after %v and %d snapshots it has never been within %d heights of the tip", limit, snapshots, near)
		}
	})
}
