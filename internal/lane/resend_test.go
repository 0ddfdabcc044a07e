package lane

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
)

// Copies would keep a full link full, and a full link is the likeliest reason that a batch waits.
func TestBatchThatCutsPassOverIsNeitherSentAgainNorBatchedAnew(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		own, _ := s.withheld(0, 1)
		s.receiveBatch(0, own[0].Bytes)
		reminders := 0
		for height := range 20 * s.limits.patience {
			s.Ordered(height+1, nil)
			if len(s.passedOver) > 0 {
				<-s.passedOver
				reminders++
			}
		}
		if kept := len(s.ownUnordered()); kept != 1 || reminders != 20 || s.sent.Load() > 0 {
			t.Errorf("it keeps %d batches, after %d reminders and %d copies", kept, reminders, s.sent.Load())
		}
	})
}

func TestSlowHeightsDoNotPutOffAReminder(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		own, _ := s.withheld(0, 1)
		s.receiveBatch(0, own[0].Bytes)
		s.mu.Lock()
		s.pool.limits.patience = 4 * s.pool.limits.stuckAfter
		s.mu.Unlock()
		for height := range s.pool.limits.stuckAfter {
			time.Sleep(remindPeriod / 2)
			s.Ordered(height+1, nil)
		}
		if len(s.passedOver) == 0 {
			t.Error("it has not reminded its peers")
		}
	})
}

func TestOnlyItsOwnersReminderKeepsABatch(t *testing.T) {
	for from, kept := range map[mesh.Peer]bool{3: true, 2: false} {
		onStage(t, 4, func(t *testing.T, s *stage) {
			chain, _ := s.withheld(3, 2)
			s.receiveBatch(3, chain[0].Bytes)
			request := encodeReminder([]*held{{Batch: chain[0]}, {Batch: chain[1]}})
			for i := range format.Height(20) {
				must.Get(s.answerReminder(t.Context(), from, request))
				s.Ordered((i+1)*s.limits.patience, nil)
			}
			if reply := must.Get(s.answerReminder(t.Context(), 3, request)); (reply[0] == 1) != kept || reply[1] != 0 {
				t.Errorf("after reminders from %d it answers %v", from, reply)
			}
		})
	}
}

// forgetful is a network whose peers say that they lack so many batches.
type forgetful struct {
	mesh.Network
	batches int
}

func (f forgetful) Call(context.Context, mesh.Peer, mesh.Topic, []byte) ([]byte, error) {
	return make([]byte, f.batches), nil
}

// A whole lane can take a slow link longer than its peer keeps a batch without a reminder.
func TestAReminderHasOneWindowSentAgainAtMost(t *testing.T) {
	l := &Lanes{network: forgetful{batches: 20}, limits: newLimits(4, time.Second, DefaultCapacity)}
	var lane []*held
	for range 20 {
		lane = append(lane, &held{weight: l.limits.windowWeight / 4})
	}
	if lost := l.remind(t.Context(), 1, nil, lane); !slices.Equal(lost, lane[:4]) {
		t.Errorf("it sends %d batches, and the oldest window is 4", len(lost))
	}
}

func TestAnOwnerLetsGoOfExpiredBatchesButLeavesNoGap(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		key, last := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), new(format.Batch)
		for _, expiries := range [][]format.Height{{1}, {1, 3}, {2}, {9}} {
			for _, expiry := range expiries {
				draft := format.Draft{Genesis: s.genesisHash, Salt: salt.Add(1), Expiry: expiry, Legs: []format.Leg{{App: "a"}}}
				s.intake.admit([]*format.Tx{must.Get(draft.Sign(key))}, []error{nil}, false)
			}
			h, _ := s.seal(last)
			last = h.Batch
		}
		for i, want := range []int{3, 3, 1, 1} {
			s.Ordered(format.Height(i+1), nil)
			if kept := len(s.ownUnordered()); kept != want || len(s.intake.bound) > 0 {
				t.Errorf("at height %d it keeps %d batches, not %d, and batches %d transactions anew", i+1, kept, want, len(s.intake.bound))
			}
		}
	})
}

// No rate limits reminders, so each must cost about as little as reading it did.
func TestTheLargestReminderCostsAboutItsSize(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		const reminders = 100
		var named []*held
		for i := range 2 * maxUnordered {
			named = append(named, &held{Batch: &format.Batch{Lane: 3, Digest: format.Sum(fmt.Append(nil, i))}})
		}
		request := encodeReminder(named)
		synctest.Wait() // The stage allocates as it starts.
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range reminders {
			must.Get(s.answerReminder(t.Context(), 3, request))
		}
		runtime.ReadMemStats(&after)
		if each := int(after.TotalAlloc-before.TotalAlloc) / reminders; each > 2*len(request) {
			t.Errorf("a reminder of %d bytes allocates %d", len(request), each)
		}
		time.Sleep(time.Second)
		s.mu.Lock()
		defer s.mu.Unlock()
		if asked := s.takeAsked(); len(s.pool.all)+len(asked) > 0 {
			t.Errorf("it holds %d batches and has asked %v", len(s.pool.all), asked)
		}
		if _, err := s.answerReminder(t.Context(), 3, encodeReminder(append(named, named[0]))); err == nil {
			t.Error("a larger one is answered")
		}
	})
}

func TestAPeerThatKeepsHangingUpIsSentTheLaneOnceASecond(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		own, _ := s.withheld(0, 1)
		s.receiveBatch(0, own[0].Bytes)
		for range 95 {
			s.connections.Add(1)
			time.Sleep(100 * time.Millisecond)
		}
		during := s.sent.Load()
		time.Sleep(5 * time.Second)
		if after := s.sent.Load() - during; during != 10 || after != 1 {
			t.Errorf("it was sent %d copies in 9.5 s, and %d after the last loss", during, after)
		}
	})
}

// An owner lets go of expired batches at once, while its peers keep them until they are stale.
func TestExpiredHandOffsLeaveALaneItsRoomAtItsPeers(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		l := New(Config{Genesis: testGenesis(4, 125*time.Millisecond), Network: s, Log: s.log, Capacity: 1000})
		peer, last := newPool(l.limits, 4, 0), new(format.Batch)
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		handOff := func(expiry format.Height) (taken bool) {
			var txs []*format.Tx
			for weighAll(txs) < l.limits.share {
				draft := format.Draft{Genesis: l.genesisHash, Salt: salt.Add(1), Expiry: expiry, Legs: []format.Leg{{App: "a", Call: make([]byte, 16<<10)}}}
				txs = append(txs, must.Get(draft.Sign(key)))
			}
			l.receiveHandOff(3, encodeTxs(txs))
			for ; l.intake.waiting > 0; taken = true {
				if !peer.hasRoom(l.self) {
					t.Fatalf("at height %d the peer has no room for the lane, whose owner holds %d bytes", peer.height, l.pool.lanes[l.self].weight)
				}
				h, _ := l.seal(last)
				last = h.Batch
				peer.extend(last, time.Now())
			}
			return taken
		}
		order := func() {
			l.Ordered(peer.height+1, nil)
			peer.order(peer.height+1, nil)
		}
		l.pool.expiry = 1 << 40 // Another lane has a live batch.
		for range 4 * l.limits.patience {
			handOff(peer.height + 1)
			order()
		}
		for range 2 * l.limits.patience {
			order()
		}
		if !handOff(1 << 40) {
			t.Error("the lane takes no hand-off any more")
		}
	})
}
