package catchup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// A sparseCopy exports the heights from first on, and says that it stands at a height.
type sparseCopy struct {
	protocol.Application
	first, height format.Height
}

func (c sparseCopy) Info(context.Context) (protocol.Info, error) {
	return protocol.Info{Height: c.height}, nil
}

func (c sparseCopy) Export(_ context.Context, height format.Height, _, _ int) (protocol.Chunk, error) {
	if height < c.first || height > c.height {
		return protocol.Chunk{}, protocol.ErrHeightNotKept
	}
	return protocol.Chunk{Data: []byte("state"), Count: 1}, nil
}

// A strandedCopy cannot replay from where it stands, and takes any chunk for the whole state.
type strandedCopy struct{ protocol.Application }

func (strandedCopy) Info(context.Context) (protocol.Info, error) {
	return protocol.Info{Snapshots: true, RulesFrom: 10}, nil
}

func (strandedCopy) Import(_ context.Context, _ format.Height, _ format.Hash, chunk []byte) (protocol.ImportProgress, error) {
	if chunk == nil {
		return protocol.ImportProgress{Missing: []int{0}}, nil
	}
	return protocol.ImportProgress{Done: true}, nil
}

// exporters is the network of validator 0, with a server for each of the others.
type exporters struct {
	crowdMember
	servers map[mesh.Peer]*server
}

func (exporters) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

func (e exporters) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, message []byte) ([]byte, error) {
	if !wait.Sleep(ctx, time.Millisecond) {
		return nil, ctx.Err()
	}
	return e.servers[to].answer(ctx, e.self, message)
}

// The node has pruned the height while a leap to it failed, and too few peers say that they have too.
func TestAnImportAwaitsItsCertificateNoLongerThanItsFirstChunk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		g, network := historytest.Genesis(validators, 1, window), exporters{servers: map[mesh.Peer]*server{}}
		store, log := catchuptest.OpenInMemory(t, g)
		for peer := mesh.Peer(1); peer < validators; peer++ {
			network.servers[peer] = newServer(Config{History: store}, newMetrics(nil, nil))
		}
		s := New(Config{Genesis: g, Network: network, History: store, Log: log, Engine: newEngine(), Snapshots: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		offer, withdraw := s.offer(ctx, 0, protocol.Info{}, 0, false)
		defer withdraw()
		if err := (importer{source: s, app: strandedCopy{}, height: 20}).run(ctx, offer); !errors.Is(err, errGone) {
			t.Errorf("the replay was held up until: %v", err)
		}
	})
}

// An application was out everywhere. The copies that came back first replayed past the height that an import
// had chosen, and keep only later ones. The rest need a snapshot themselves, so they answer "not yet".
func TestAnImportMovesOnFromAHeightThatTheOnlyRunningCopyHasPassed(t *testing.T) {
	t.Parallel()
	const chosenBy, limit = 20, 30 * time.Second
	restore := func(running mesh.Peer) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			g := historytest.Genesis(validators, 1, window)
			chain, network := historytest.NewChain(g), exporters{servers: map[mesh.Peer]*server{}}
			store, log := catchuptest.OpenInMemory(t, g)
			for range chosenBy {
				chain.Next(nil).Write(t, store)
			}
			for peer := mesh.Peer(1); peer < validators; peer++ {
				var app sparseCopy
				if peer <= running {
					app = sparseCopy{first: chosenBy, height: 1000}
				}
				network.servers[peer] = newServer(Config{History: store, Applications: []protocol.Application{app}}, newMetrics(nil, nil))
			}
			s := New(Config{Genesis: g, Network: network, History: store, Log: log, Engine: newEngine(), Snapshots: true})

			ctx, cancel := context.WithTimeout(t.Context(), chunkTimeout+limit)
			defer cancel()
			go func() {
				defer cancel()
				began := time.Now()
				if restored, err := s.RestoreApplication(ctx, 0, strandedCopy{}, 0); !restored {
					t.Errorf("beside %d running copies it is never restored: %v", running, err)
				}
				took = time.Since(began)
			}()
			for wait.Sleep(ctx, time.Second) {
				chain.Next(nil).Write(t, store)
			}
			synctest.Wait()
		})
		return took
	}
	if took := restore(2); took > limit {
		t.Fatalf("beside two running copies it is restored after %v", took)
	}
	if took := restore(1); took > limit {
		t.Errorf("beside one running copy it is restored after %v", took.Round(time.Second))
	}
}
