package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/order"
)

// A way is how the lanes or a replay answer.
type way func(context.Context) error

func works(context.Context) error { return nil }
func fails(context.Context) error { return errors.New("it failed") }

func hangs(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

// A node is all that a feed works with. It records the calls to the lanes and to catch-up.
type node struct {
	mesh.Network
	newest             format.Height
	lanes, replay      way
	last               format.Height
	unsynced, released format.Height // how many heights history has yet to sync, and what the engine was last told

	mu    sync.Mutex
	calls []string
}

func (n *node) record(call string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.calls = append(n.calls, call)
}

func (n *node) Self() mesh.Peer              { return 0 }
func (n *node) Newest() format.Height        { return n.newest }
func (n *node) Release(h format.Height)      { n.released = h }
func (n *node) Last() (format.Height, int64) { return n.last, 0 }
func (n *node) Durable() format.Height       { return n.last - n.unsynced }

func (n *node) Sync() error {
	n.unsynced = 0
	return nil
}

func (n *node) Await(_ context.Context, height format.Height) (*certificate.Certificate, error) {
	return &certificate.Certificate{Manifest: &format.Manifest{Height: height}}, nil
}

func (n *node) DecidedBatches(ctx context.Context, _ format.Cut, _ mesh.Peer) ([]*format.Batch, error) {
	n.record("lanes")
	return nil, n.lanes(ctx)
}

func (n *node) Transcript(context.Context, format.Hash, mesh.Peer) ([]byte, error) { return nil, nil }

func (n *node) Replay(ctx context.Context, height format.Height) (*order.Megablock, error) {
	n.record("replay")
	return &order.Megablock{Manifest: &format.Manifest{Height: height}}, n.replay(ctx)
}

func (n *node) Recover(context.Context, format.Height, error) (bool, error) {
	n.record("recover")
	n.last = n.newest
	return true, nil
}

func (n *node) Passed(height format.Height) bool {
	n.record(fmt.Sprint("passed ", height))
	return height < n.newest
}

func (n *node) feed() *Feed {
	g := &genesis.Genesis{BlockInterval: genesis.Duration{Duration: time.Second}, Validators: make([]genesis.Validator, 4)}
	return New(Config{Genesis: g, Network: n, Engine: n, Lanes: n, History: n, Catchup: n})
}

func TestCatchUpIsAskedOnlyWhenTheLiveWayWillNotDo(t *testing.T) {
	for _, c := range []struct {
		name          string
		newest        format.Height
		lanes, replay way
		calls         []string
		took          time.Duration
		err           error
	}{
		{"at the tip", 1, works, works, []string{"lanes"}, 0, nil},
		{"near the tip", LiveLag, works, works, []string{"lanes"}, 0, nil},
		{"the lanes fail", 1, fails, works, []string{"lanes", "replay", "passed 1"}, 0, nil},
		{"the lanes are late", 1, hangs, works, []string{"lanes", "replay", "passed 1"}, headStart, nil},
		{"behind", 1 + LiveLag, works, works, []string{"replay", "passed 1"}, 0, nil},
		{"the replay is late", 1 + LiveLag, works, hangs, []string{"replay", "lanes", "passed 1"}, headStart, nil},
		{"it is late for an old height", 10 + LiveLag, works, hangs, []string{"replay", "lanes", "passed 1"}, 10 * headStart, nil},
		{"or a very old one", 1000, works, hangs, []string{"replay", "lanes", "passed 1"}, maxHeadStarts * headStart, nil},
		{"the replay fails", 100, works, fails, []string{"replay", "recover", "passed 100"}, 0, execute.ErrRestored},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := &node{newest: c.newest, lanes: c.lanes, replay: c.replay}
				began := time.Now()
				_, err := n.feed().Next(t.Context(), 1)
				if took := time.Since(began); !errors.Is(err, c.err) || took != c.took || !slices.Equal(n.calls, c.calls) {
					t.Errorf("after %v and the calls %q: %v", took, n.calls, err)
				}
			})
		})
	}
}

func TestAReplayRunsToTheTipAndIsThenLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{newest: 4, lanes: works, replay: works}
		f := n.feed()
		for height := format.Height(1); height <= 5; height++ {
			n.newest = max(n.newest, height)
			if _, err := f.Next(t.Context(), height); err != nil {
				t.Fatal(err)
			}
		}
		want := []string{"replay", "passed 1", "replay", "passed 2", "replay", "passed 3", "replay", "passed 4", "lanes"}
		if !slices.Equal(n.calls, want) {
			t.Errorf("the calls were %q", n.calls)
		}
	})
}

// After a power loss of every validator, the engine's copy is the only one of a
// certificate that history had not synced.
func TestTheEngineKeepsEveryCertificateThatHistoryHasNotSynced(t *testing.T) {
	const last, unsynced = 1000, 900
	n := &node{newest: last + 1, last: last, unsynced: unsynced, lanes: works, replay: works}
	if _, err := n.feed().Next(t.Context(), last+1); err != nil {
		t.Fatal(err)
	}
	if n.released != last-unsynced {
		t.Errorf("it may forget the certificates below %d, and history is synced up to %d", n.released, last-unsynced)
	}
}

// No application commits, so nothing else syncs history.
func TestAValidatorSyncsWhatItHasReplayedBeforeItGetsTheNewestHeight(t *testing.T) {
	n := &node{newest: 10, lanes: works, replay: works}
	f := n.feed()
	for height := format.Height(1); height <= n.newest; height++ {
		if n.Durable() > 0 {
			t.Fatalf("it has synced at height %d, far from the tip", n.last)
		}
		if _, err := f.Next(t.Context(), height); err != nil {
			t.Fatal(err)
		}
		n.last++
		n.unsynced++
	}
	if n.Durable() != n.newest-1 {
		t.Errorf("history is durable at height %d", n.Durable())
	}
}

// The chain goes on, so the validator is never given the newest height.
func TestAValidatorThatStillTrailsIsSecuredOnlyByASync(t *testing.T) {
	n := &node{newest: 10, lanes: fails, replay: works}
	f := n.feed()
	replayTo := func(last format.Height) {
		for ; n.last < last; n.last, n.unsynced = n.last+1, n.unsynced+1 {
			n.newest = max(n.newest, n.last+2)
			if _, err := f.Next(t.Context(), n.last+1); err != nil {
				t.Fatal(err)
			}
		}
	}
	if replayTo(12); f.Secured() {
		t.Errorf("it has replayed %d heights and synced %d, and is secured", n.last, n.Durable())
	}
	_ = n.Sync()
	if replayTo(15); !f.Secured() {
		t.Error("heights that were decided after its return keep it from voting")
	}
}
