package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

func (s *stranding) HeldRanges(context.Context) (protocol.Held, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		s.held = ranges.Uniform[format.Height](0)
	}
	return protocol.Held{Ranges: slices.Clone(s.held), Reach: 600}, nil
}

func (s *stranding) ImportRange(_ context.Context, w ranges.Want, _ format.Hash, _ []byte) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held.Set(w.Range, w.Height)
	return false, nil
}

func (s *stranding) CommitRanges(_ context.Context, height format.Height, _ format.Hash) error {
	if slices.ContainsFunc(s.held, func(part ranges.Part[format.Height]) bool { return part.Value != height }) {
		return protocol.ErrUnknownVersion
	}
	return nil
}

// Peer 3 has the only copy that runs. It has passed every height that is chosen in the first so many seconds, and serves all later ones.
func TestNoFetchOfRangesWaitsLongForAHeightThatWasPassed(t *testing.T) {
	t.Parallel()
	const running = 3
	for _, passed := range []format.Height{0, 10, 100, 300} {
		for _, holds := range []bool{false, true} {
			s := &stranding{ranged: true, resumes: true}
			s.export = func(ctx context.Context, from mesh.Peer, q request) verdict {
				switch {
				case from == faultyPeer && holds:
					<-ctx.Done()
				case from == running && q.height > firstChoice+passed:
					return served
				case from == running:
					return gone
				}
				return notYet
			}
			if s.restore(t, time.Duration(passed)*time.Second+2*longestGrace); !s.restored {
				t.Errorf("after %d passed heights, beside a peer that holds its requests (%t), it has only tried %v", passed, holds, s.heights)
			}
		}
	}
}

func TestALiarCannotKeepAFetchOfRangesAheadOfCopiesThatAreLate(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{3 * time.Second, 20 * time.Second, chunkTimeout - 10*time.Second} {
		// It may also serve one range of each new height, to lure the fetch there.
		for _, lures := range []bool{false, true} {
			s := &stranding{ranged: true}
			s.export = func(_ context.Context, from mesh.Peer, q request) verdict {
				if from != faultyPeer {
					return s.lateBy(lag, q)
				} else if lures && q.within.Prefix[0] == 0 {
					return served
				}
				return gone
			}
			if s.restore(t, 3*lag+firstGrace); !s.restored {
				t.Errorf("with copies that are %v late, and a liar that lures (%t), it has only tried %v", lag, lures, s.heights)
			}
		}
	}
}

func TestALiarCannotCutOffRangesThatAreOnTheirWay(t *testing.T) {
	t.Parallel()
	const slow = chunkTimeout - 10*time.Second
	s := &stranding{ranged: true, export: func(ctx context.Context, from mesh.Peer, _ request) verdict {
		if from == faultyPeer {
			return gone
		}
		wait.Sleep(ctx, slow)
		return served
	}}
	if s.restore(t, 2*slow); !s.restored {
		t.Errorf("it has only tried heights %v", s.heights)
	}
}

func TestRangesThatNobodyServesAreReportedBesideALiar(t *testing.T) {
	t.Parallel()
	for limit, want := range map[time.Duration]bool{chunkTimeout - time.Second: false, 2 * chunkTimeout: true} {
		s := &stranding{ranged: true, export: func(_ context.Context, from mesh.Peer, _ request) verdict {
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

// The liar serves only later heights than the first that was chosen, and not the results that lead to them.
func TestATargetThatMovesSkipsNoResultsThatNoPeerSupplies(t *testing.T) {
	t.Parallel()
	s := &stranding{ranged: true, lacking: true, export: func(_ context.Context, from mesh.Peer, q request) verdict {
		if from != faultyPeer {
			return notYet
		} else if q.height == firstChoice {
			return gone
		}
		return served
	}}
	s.restore(t, 2*attemptTimeout+30*time.Second)
	if s.restored || len(s.heights) < 2 || !strings.Contains(s.detail, "no peer supplies receipts") {
		t.Errorf("restored: %t, after trying heights %v, and its status says %q", s.restored, s.heights, s.detail)
	}
}

// A homecoming is a wiped validator at the end of a link, on a chain with a height each second, or each interval. Its peers' state is only a size.
type homecoming struct {
	scriptedNetwork
	protocol.Application
	validators, liars, stallers int
	stateBytes, rate            int
	crashes                     bool // once, half way
	// The net writes take writtenBytes a height, and the peers' logs have reach heights.
	writtenBytes int
	reach        format.Height
	interval     time.Duration

	link   *catchuptest.Link
	newest atomic.Uint64

	mu       sync.Mutex
	held     ranges.Map[format.Height]
	imported int
}

const rangeBytes = 3 << 20

func (h *homecoming) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, message []byte) ([]byte, error) {
	q, reply := must.Get(parseRequest(message)), page{oldest: 1, payload: []byte{1}}
	bytes := h.stateBytes >> q.within.Bits
	if q.since > 0 {
		bytes = min(bytes, int(q.height-q.since)*h.writtenBytes>>q.within.Bits)
	}
	switch {
	case int(to) <= h.stallers:
		<-ctx.Done()
	case q.kind != kindRange:
		reply, bytes = page{verdict: notYet}, 0
	case int(to) <= h.stallers+h.liars:
		reply.payload, bytes = []byte{0}, min(bytes, rangeBytes)
	case q.since > 0 && q.since+h.reach < format.Height(h.newest.Load()):
		reply, bytes = page{verdict: gone}, 0
	case bytes > rangeBytes:
		reply.payload, bytes = []byte{2}, 0
	}
	if !wait.Sleep(ctx, 80*time.Millisecond) || !h.link.Carry(ctx, int(to), bytes+2000) {
		return nil, ctx.Err()
	}
	reply.payload = append(reply.payload, filling[:bytes]...)
	return reply.encode(), nil
}

var filling = make([]byte, rangeBytes)

func (*homecoming) Info(context.Context) (protocol.Info, error) {
	return protocol.Info{Ranges: true, RulesFrom: 10}, nil
}

func (h *homecoming) HeldRanges(context.Context) (protocol.Held, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return protocol.Held{Ranges: slices.Clone(h.held), Reach: h.reach}, nil
}

func (h *homecoming) ImportRange(_ context.Context, w ranges.Want, _ format.Hash, data []byte) (bool, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch parts := h.held.Over(w.Range); {
	case data[0] == 0:
		return false, protocol.ErrBadChunk
	case data[0] == 2:
		return true, nil
	case w.Since > 0 && (len(parts) > 1 || parts[0].Value != w.Since):
		return false, protocol.ErrUnknownVersion
	case h.crashes && h.imported > h.stateBytes/2:
		h.crashes = false
		return false, errCrashed
	}
	h.imported += len(data)
	h.held.Set(w.Range, w.Height)
	return false, nil
}

func (h *homecoming) CommitRanges(_ context.Context, height format.Height, _ format.Hash) error {
	if slices.ContainsFunc(h.held, func(part ranges.Part[format.Height]) bool { return part.Value != height }) {
		return protocol.ErrUnknownVersion
	}
	return nil
}

func TestAWipedCopyReturnsInLittleMoreThanItsStateDividedByItsLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, h := range []*homecoming{
		{validators: 4, rate: 40e6},
		{validators: 7, rate: 10e6, liars: 2},
		{validators: 7, rate: 10e6, stallers: 2, crashes: true},
		{validators: 4, rate: 1.25e6}, // It takes half as long again as the logs reach.
		{validators: 25, rate: 1.25e6, liars: 4, stallers: 4, crashes: true},
		// A dozen ranges take two thirds as long as the logs reach.
		{validators: 4, rate: 1.5e6, stateBytes: 160 << 20, writtenBytes: 1500, reach: 600, interval: 50 * time.Millisecond},
		{validators: 4, rate: 1.5e6, stateBytes: 320 << 20, writtenBytes: 1500, reach: 600, interval: 50 * time.Millisecond, liars: 1, crashes: true},
	} {
		h.stateBytes, h.writtenBytes, h.reach = cmp.Or(h.stateBytes, 1<<30), cmp.Or(h.writtenBytes, 200_000), cmp.Or(h.reach, 600)
		t.Run(fmt.Sprintf("%d validators, %d liars, %d stallers, %d bytes a second", h.validators, h.liars, h.stallers, h.rate), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := historytest.Genesis(h.validators, 1, window)
				chain := historytest.NewChain(g)
				store, log := catchuptest.OpenInMemory(t, g)
				grow := func() {
					chain.Next(nil).Write(t, store)
					h.newest.Store(uint64(chain.Height()))
				}
				for range 20 {
					grow()
				}
				floor := time.Duration(math.Round(float64(h.stateBytes)/float64(h.rate))) * time.Second
				ctx, cancel := context.WithTimeout(t.Context(), 3*floor)
				h.held, h.link = ranges.Uniform[format.Height](0), catchuptest.NewLink(t.Context(), h.rate, h.validators)
				s := New(Config{Genesis: g, Network: h, History: store, Log: log, Engine: newEngine(), Snapshots: true})
				defer s.replay.close()
				var restoring sync.WaitGroup
				restoring.Go(func() {
					defer cancel()
					began := time.Now()
					restored, err := s.RestoreApplication(ctx, 0, h, 0)
					if errors.Is(err, errCrashed) {
						restored, err = s.RestoreApplication(ctx, 0, h, 0)
					}
					times := time.Since(began).Seconds() / floor.Seconds()
					if t.Logf("%.2f times %v", times, floor); !restored || times > 1.3 || h.crashes {
						t.Errorf("restored: %t, %v", restored, err)
					}
				})
				for wait.Sleep(ctx, cmp.Or(h.interval, time.Second)) {
					grow()
				}
				restoring.Wait()
			})
		})
	}
}
