package catchup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// firstChoice is the height at which the import of a [stranding] begins.
const firstChoice = 20 - importLag

// A stranding is validator 0, whose copy of an application needs a snapshot, on a chain that grows by a height each second.
type stranding struct {
	crowdMember
	protocol.Application
	began   time.Time
	export  func(ctx context.Context, from mesh.Peer, q request) verdict // how the peers answer
	chunks  int                                                          // of a snapshot, if more than one
	lacking bool                                                         // nobody has the results of the heights after the first 20
	ranged  bool                                                         // it has ranges, and no snapshots
	resumes bool                                                         // an import at firstChoice was interrupted

	heights  []format.Height // at which it has begun an import
	restored bool
	mu       sync.Mutex
	held     ranges.Map[format.Height]
	detail   string // of its status at the end
}

func (*stranding) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

func (s *stranding) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, message []byte) ([]byte, error) {
	q, reply := must.Get(parseRequest(message)), page{oldest: 1, verdict: notYet}
	if wait.Sleep(ctx, 50*time.Millisecond) && q.kind.isExport() {
		if s.mu.Lock(); s.ranged && !slices.Contains(s.heights, q.height) {
			s.heights = append(s.heights, q.height)
		}
		s.mu.Unlock()
		if reply.verdict = s.export(ctx, to, q); reply.verdict == served {
			reply.payload = []byte{byte(q.cursor)}
		}
	}
	return reply.encode(), ctx.Err()
}

func (s *stranding) Info(ctx context.Context) (protocol.Info, error) {
	info, err := strandedCopy{}.Info(ctx)
	info.Ranges = s.ranged
	return info, err
}

func (s *stranding) Import(_ context.Context, height format.Height, _ format.Hash, chunk []byte) (protocol.ImportProgress, error) {
	next := 0
	if chunk == nil {
		s.heights = append(s.heights, height)
	} else if next = int(chunk[0]) + 1; next >= s.chunks {
		return protocol.ImportProgress{Done: true}, nil
	}
	return protocol.ImportProgress{Missing: []int{next}}, nil
}

// lateBy answers as an honest copy does that commits each height so long after an import could choose it.
func (s *stranding) lateBy(lag time.Duration, q request) verdict {
	if time.Since(s.began) < time.Duration(q.height-firstChoice)*time.Second+lag {
		return notYet
	}
	return served
}

// restore tries for so long, and calls again whenever it is told to replay, as a replica does.
func (s *stranding) restore(t *testing.T, limit time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		g := historytest.Genesis(validators, 1, window)
		chain := historytest.NewChain(g)
		store, log := catchuptest.OpenInMemory(t, g)
		for chain.Height() < firstChoice+importLag {
			chain.Next(nil).Write(t, store)
		}
		if s.resumes {
			if err := store.Skip(0, firstChoice); err != nil {
				t.Fatal(err)
			}
		}
		source := New(Config{Genesis: g, Network: s, History: store, Log: log, Engine: newEngine(), Snapshots: true})
		defer source.replay.close()
		s.began = time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		var restoring sync.WaitGroup
		restoring.Go(func() {
			defer cancel()
			for !s.restored && wait.Sleep(ctx, time.Millisecond) {
				s.restored, _ = source.RestoreApplication(ctx, 0, s, 0)
			}
			s.detail = source.Status().Detail
		})
		for wait.Sleep(ctx, time.Second) {
			if !s.lacking {
				chain.Next(nil).Write(t, store)
				continue
			}
			h := chain.Next([]*format.Tx{chain.Tx(chain.Height()+2, 0)})
			h.Log(t, log)
			h.Write(t, store, 0)
		}
		restoring.Wait()
	})
}

const faultyPeer = 1

// The only copy that runs replays for over a minute, and keeps no height until it is at the tip.
func TestAnImportMovesOnAgainWhileTheOnlyRunningCopyReplays(t *testing.T) {
	t.Parallel()
	const running, replay = 3, 80 * time.Second
	s := new(stranding)
	s.export = func(_ context.Context, from mesh.Peer, q request) verdict {
		chosen := time.Duration(q.height-firstChoice) * time.Second
		switch {
		case from != running || time.Since(s.began) < replay-(replay-chosen)/8:
			return notYet
		case chosen < replay-time.Second:
			return gone
		}
		return served
	}
	if s.restore(t, replay+30*time.Second); !s.restored {
		t.Errorf("it has only tried heights %v", s.heights)
	}
}

// Peer 3 has the only copy that runs. It has passed the heights that are chosen early, and serves all later ones.
func TestNoImportWaitsTwoMinutesForAHeightThatWasPassed(t *testing.T) {
	t.Parallel()
	const running = 3
	for name, c := range map[string]struct {
		resumes, holds bool
		passes         int // how many of the import's choices
	}{
		"after an interruption":          {resumes: true, passes: 1},
		"while a peer holds its request": {holds: true, passes: 1},
		"after its last move":            {passes: maxMoves + 1},
	} {
		t.Run(name, func(t *testing.T) {
			bug := knownbug.Expect(t, "an import waits two minutes for a height that was passed, "+name)
			var refused, supplied time.Time // the last height that was passed, and the next
			s := &stranding{resumes: c.resumes}
			s.export = func(ctx context.Context, from mesh.Peer, _ request) verdict {
				switch {
				case from == faultyPeer && c.holds:
					<-ctx.Done()
				case from != running:
				case len(s.heights) > c.passes:
					supplied = time.Now()
					return served
				default:
					if len(s.heights) == c.passes && refused.IsZero() {
						refused = time.Now()
					}
					return gone
				}
				return notYet
			}
			if s.restore(t, 3*chunkTimeout); !s.restored {
				t.Fatalf("it is never restored, after trying heights %v", s.heights)
			}
			if waited := supplied.Sub(refused); waited > 3*chunkTimeout/4 {
				bug.Errorf("it has waited %v for height %d", waited.Round(time.Second), s.heights[c.passes-1])
			}
		})
	}
}

func TestALiarCannotKeepAnImportAheadOfCopiesThatAreLate(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{3 * time.Second, 20 * time.Second, chunkTimeout - 10*time.Second} {
		for name, silence := range map[string]time.Duration{"at once": 0, "at the last moment": lag - 2*time.Second} {
			t.Run(fmt.Sprint(lag, " ", name), func(t *testing.T) {
				s := new(stranding)
				s.export = func(_ context.Context, from mesh.Peer, q request) verdict {
					if from != faultyPeer {
						return s.lateBy(lag, q)
					} else if s.lateBy(silence, q) == notYet {
						return notYet
					}
					return gone
				}
				if s.restore(t, (maxMoves+2)*lag); !s.restored || len(s.heights) > maxMoves+1 || lag < firstGrace && len(s.heights) > 1 {
					t.Errorf("restored: %t, after trying heights %v", s.restored, s.heights)
				}
			})
		}
	}
}

// Two peers wait for a snapshot themselves, and answer "not yet" for ever. That is no reason to move.
func TestImportersDoNotDriveEachOtherAheadOfALateCopy(t *testing.T) {
	t.Parallel()
	const late = 3
	s := new(stranding)
	s.export = func(_ context.Context, from mesh.Peer, q request) verdict {
		if from != late {
			return notYet
		}
		return s.lateBy(time.Minute, q)
	}
	if s.restore(t, chunkTimeout); !s.restored || len(s.heights) > 1 {
		t.Errorf("restored: %t, after trying heights %v", s.restored, s.heights)
	}
}

func TestALiarCannotCutOffAFirstChunkThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	for _, silence := range []time.Duration{0, 2 * firstGrace} {
		s := new(stranding)
		s.export = func(ctx context.Context, from mesh.Peer, _ request) verdict {
			if from == faultyPeer {
				wait.Sleep(ctx, silence)
				return gone
			}
			wait.Sleep(ctx, chunkTimeout-10*time.Second)
			return served
		}
		if s.restore(t, chunkTimeout); !s.restored || len(s.heights) > 1 {
			t.Errorf("if it lies after %v, restored: %t, after trying heights %v", silence, s.restored, s.heights)
		}
	}
}

func TestALiarCannotMakeAnImportThrowAwayItsChunks(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]*stranding{"after an interruption": {resumes: true}, "after the first": {chunks: 2}} {
		s.export = func(_ context.Context, from mesh.Peer, q request) verdict {
			if from == faultyPeer {
				return gone
			} else if q.cursor+1 < s.chunks {
				return served
			}
			return s.lateBy(30*time.Second, q)
		}
		if s.restore(t, chunkTimeout); !s.restored || len(s.heights) > 1 {
			t.Errorf("%s, restored: %t, after trying heights %v", name, s.restored, s.heights)
		}
	}
}

// Only the operator can help. A liar neither brings that verdict on, nor puts it off for ever.
func TestAnImportThatNobodyServesIsReportedBesideALiar(t *testing.T) {
	t.Parallel()
	for limit, want := range map[time.Duration]bool{chunkTimeout - time.Second: false, 2 * chunkTimeout: true} {
		s := &stranding{export: func(_ context.Context, from mesh.Peer, _ request) verdict {
			if from == faultyPeer {
				return gone
			}
			return notYet
		}}
		if s.restore(t, limit); strings.Contains(s.detail, "no peer exports") != want {
			t.Errorf("after %v its status says %q", limit, s.detail)
		}
	}
}

// The liar has the import move on, and offers the newer state without the results that lead to it.
func TestAnImportThatMovesOnSkipsNoResultsThatNoPeerSupplies(t *testing.T) {
	t.Parallel()
	s := &stranding{lacking: true, export: func(_ context.Context, from mesh.Peer, q request) verdict {
		if from != faultyPeer {
			return notYet
		} else if q.height == firstChoice {
			return gone
		}
		return served
	}}
	s.restore(t, attemptTimeout+30*time.Second)
	if s.restored || !slices.Equal(s.heights, []format.Height{firstChoice}) || !strings.Contains(s.detail, "no peer supplies receipts") {
		t.Errorf("restored: %t, after trying heights %v, and its status says %q", s.restored, s.heights, s.detail)
	}
}
