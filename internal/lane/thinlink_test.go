package lane

import (
	"context"
	"crypto/ed25519"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
)

// queued is the network of validator 1, whose batches and calls wait for one link.
type queued struct {
	*stage
	frames chan frame
	// reply returns how long a peer takes to reply to a call that has left the link.
	reply func(mesh.Peer) time.Duration
}

// A frame is a batch, or a call whose channel is closed once it has left the link.
type frame struct {
	batch []byte
	hints bool // it has a batch's hints instead
	left  chan struct{}
}

func (queued) Self() mesh.Peer { return 1 }
func (q queued) Broadcast(topic mesh.Topic, message []byte) {
	q.frames <- frame{batch: message, hints: topic == TopicHints}
}

func (q queued) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, _ []byte) ([]byte, error) {
	left := make(chan struct{})
	q.frames <- frame{left: left}
	select {
	case <-left:
		wait.Sleep(ctx, q.reply(to))
	case <-ctx.Done():
	}
	return nil, ctx.Err()
}

// A load is offered to validator 1, in transactions of 4 KiB that live for 30 s.
type load struct {
	spans          int // of 30 s
	perHeight      int
	bytesPerSecond time.Duration                 // of the link
	reply          func(mesh.Peer) time.Duration // nil for at once
	noCuts         bool
}

const txLife = 240 // heights

// run returns for each span how many were ordered before they expired, and how many were refused.
func (o load) run(t *testing.T) (inTime, refused []int) {
	const interval, txBytes = 125 * time.Millisecond, 4 << 10
	open := func(network mesh.Network) *Lanes {
		log := must.Get(batchlog.Open("log", batchlog.Options{FS: vfs.NewMem()}))
		return New(Config{Genesis: testGenesis(4, interval), Network: network, Log: log})
	}
	link := queued{new(stage), make(chan frame, 1<<14), o.reply}
	if o.reply == nil {
		link.reply = func(mesh.Peer) time.Duration { return 0 }
	}
	owner, proposer := open(link), open(new(stage))
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { _ = owner.send(ctx) })
	running.Go(func() { _ = proposer.verify(ctx) })
	for _, peer := range []mesh.Peer{0, 2, 3} {
		running.Go(func() { owner.runProbes(ctx, peer) })
	}
	running.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case f := <-link.frames:
				if f.left != nil {
					close(f.left)
					continue
				}
				wait.Sleep(ctx, time.Duration(len(f.batch))*time.Second/o.bytesPerSecond)
				if f.hints {
					proposer.receiveHints(1, f.batch)
				} else {
					proposer.receiveBatch(1, f.batch)
				}
			}
		}
	})

	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	inTime, refused = make([]int, o.spans), make([]int, o.spans)
	for height := range format.Height(o.spans * txLife) {
		for salt := range uint64(o.perHeight) {
			draft := format.Draft{Genesis: owner.genesisHash, Salt: salt, Expiry: height + txLife, Legs: []format.Leg{{App: "a", Call: make([]byte, txBytes)}}}
			if owner.Submit(ctx, []*format.Tx{must.Get(draft.Sign(key))})[0] != nil {
				refused[height/txLife]++
				break
			}
		}
		time.Sleep(interval)
		if o.noCuts {
			continue
		}
		batches := must.Get(proposer.Batches(ctx, proposer.Cut(0, 0, nil), 0))
		proposer.Ordered(height+1, batches)
		owner.Ordered(height+1, batches)
		for _, b := range batches {
			for _, tx := range b.Txs {
				if tx.ID.Expiry() > height {
					inTime[height/txLife]++
				}
			}
		}
	}
	return inTime, refused
}

// A validator's clients offer twice what its links carry.
// It should refuse half of them, and the rest should be ordered in time.
func TestALaneAdmitsNoMoreThanItsLinksCarry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inTime, refused := load{spans: 3, perHeight: 1, bytesPerSecond: 16 << 10}.run(t)
		const enough = txLife / 4 // half of what the link carries
		if slices.Min(inTime) < enough {
			t.Errorf("in each 30 s, so many were ordered before they expired: %v", inTime)
		}
		t.Logf("in time: %v; refused: %v", inTime, refused)
	})
}

// Nothing is known of a link before it is full, so the first seconds of such a load take minutes to drain.
// If the door then opened wide again, that would repeat without end.
func TestALaneThatHasOverrunItsLinksDoesNotDoSoAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inTime, refused := load{spans: 8, perHeight: 10, bytesPerSecond: 16 << 10}.run(t)
		if slices.Min(inTime[5:]) < txLife*3/8 {
			t.Errorf("in each 30 s, so many were ordered before they expired: %v", inTime)
		}
		t.Logf("in time: %v; refused: %v", inTime, refused)
	})
}

// The link is busy all the while, but with batches that have expired.
func TestABurstOnAThinLinkShutsALaneForNoLongerThanItsTransactionsLive(t *testing.T) {
	bug := knownbug.Expect(t, "a burst far beyond what its links carry makes a validator refuse everything for minutes")
	synctest.Test(t, func(t *testing.T) {
		inTime, _ := load{spans: 3, perHeight: 10, bytesPerSecond: 16 << 10}.run(t)
		if inTime[2] < txLife/4 {
			bug.Errorf("in each 30 s, so many were ordered before they expired: %v", inTime)
		}
	})
}

func TestNeitherAFaultyThirdNorDistanceClosesALane(t *testing.T) {
	const farthest = 4500 * time.Millisecond
	for name, faulty := range map[string]time.Duration{"silent": time.Hour, "late": lateProbe} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				reply := func(peer mesh.Peer) time.Duration {
					if peer == 3 {
						return faulty
					}
					return farthest
				}
				if _, refused := (load{spans: 2, perHeight: 1, bytesPerSecond: 1 << 20, reply: reply, noCuts: true}).run(t); slices.Max(refused) > 0 {
					t.Errorf("in each 30 s, so many were refused: %v", refused)
				}
			})
		})
	}
}

func TestALaneOpensAgainAfterAStallOfItsLinks(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			end := time.Now().Add(20 * time.Second)
			reply := func(mesh.Peer) time.Duration { return max(time.Until(end), roundTrip) }
			_, refused := load{spans: 3, perHeight: 2, bytesPerSecond: 1 << 20, reply: reply}.run(t)
			if t.Log(refused); refused[0] == 0 || refused[2] > 0 || roundTrip == 0 && refused[1] > 0 {
				t.Errorf("at a round trip of %v, so many were refused in each 30 s: %v", roundTrip, refused)
			}
		})
	}
}

func TestALaneGoesByTheLinksToAQuorumOfThePower(t *testing.T) {
	g, now := testGenesis(4, time.Second), time.Now()
	g.Validators[0].Power, g.Validators[1].Power = 3, 4 // of 9, so 7 are a quorum
	bounded := func(bound int) gauge { return gauge{bound: bound, until: now.Add(time.Second)} }
	for want, gauges := range map[int][]gauge{
		math.MaxInt: {{}, {}, bounded(1), bounded(2)},
		3:           {{}, bounded(3), {}, {}},
		4:           {{}, bounded(4), bounded(1), bounded(9)},
		0:           {{}, {owing: now.Add(-lateProbe)}, {}, {}},
	} {
		if got := quorumReach(g.Roster(), gauges, now); got != want {
			t.Errorf("%+v reach %d, want %d", gauges, got, want)
		}
	}
}
