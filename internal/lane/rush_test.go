package lane

import (
	"context"
	"crypto/ed25519"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
)

// The rates of a rush are a hundredth of the real ones, in transactions a second.
const (
	rushSpeed    = 450 // what two cores carry
	rushInterval = 125 * time.Millisecond
	rushStep     = rushInterval / 5
)

// A rush is the lanes of four validators in fake time. The test plays the clients and
// consensus, in which a height lasts until the slowest needed voter has run it.
type rush struct {
	*testing.T
	lanes    []*Lanes
	handlers [4][256]func(mesh.Peer, []byte)
	services [4][256]func(context.Context, mesh.Peer, []byte) ([]byte, error)

	voterSpeed int
	height     format.Height
	open       []*format.Batch
	decision   time.Time

	admitted map[format.ID]entrance
	longest  map[route]time.Duration // from admission to the decision, or until now
	settled  map[route]int
}

// A route is where transactions enter, and for which application.
type route struct {
	validator int
	app       string
}

type entrance struct {
	route
	at time.Time
}

// A rushLink delivers at once to the validators that run.
type rushLink struct {
	r    *rush
	self mesh.Peer
}

func (k rushLink) Self() mesh.Peer                        { return k.self }
func (k rushLink) Up(peer mesh.Peer) bool                 { return int(peer) < len(k.r.lanes) }
func (rushLink) Connections(mesh.Peer, mesh.Class) uint64 { return 0 }

func (k rushLink) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	k.r.services[k.self][topic.ID] = answer
}

func (k rushLink) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	if !k.Up(to) {
		return nil, mesh.ErrDown
	}
	return k.r.services[to][topic.ID](ctx, k.self, request)
}

func (k rushLink) Handle(topic mesh.Topic, handler func(mesh.Peer, []byte)) {
	k.r.handlers[k.self][topic.ID] = handler
}

func (k rushLink) Send(to mesh.Peer, topic mesh.Topic, message []byte) {
	if k.Up(to) && to != k.self {
		k.r.handlers[to][topic.ID](k.self, message)
	}
}

func (k rushLink) Broadcast(topic mesh.Topic, message []byte) {
	for to := range k.r.lanes {
		k.Send(mesh.Peer(to), topic, message)
	}
}

func (k rushLink) BroadcastSoon(topic mesh.Topic, message []byte) { k.Broadcast(topic, message) }

// runRush runs so many of the validators for a while. It calls clients at each step.
func runRush(t *testing.T, running, voterSpeed int, length time.Duration, clients func(*rush)) *rush {
	// So each lane has one worker on any machine, and no two threads fire fake timers, which crashes the race detector.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r := &rush{voterSpeed: voterSpeed, admitted: map[format.ID]entrance{}, longest: map[route]time.Duration{}, settled: map[route]int{}}
	synctest.Test(t, func(t *testing.T) {
		r.T = t
		g := testGenesis(len(r.handlers), rushInterval)
		g.Applications = []genesis.Application{{Name: "exchange"}, {Name: "ledger"}}
		for i := range running {
			log := must.Get(batchlog.Open("log", batchlog.Options{FS: vfs.NewMem()}))
			t.Cleanup(func() { must.Do(log.Close()) })
			r.lanes = append(r.lanes, New(Config{
				Genesis: g, Network: rushLink{r: r, self: mesh.Peer(i)}, Log: log, Capacity: DefaultCapacity / 100, Speed: rushSpeed,
				Upcoming: func(mesh.Peer, int) bool { return true },
			}))
		}
		var tasks sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer tasks.Wait()
		defer cancel()
		for _, l := range r.lanes {
			tasks.Go(func() { must.Do(l.log.Run(ctx)) })
			tasks.Go(func() { must.Do(l.Run(ctx)) })
		}
		time.Sleep(time.Microsecond) // So no step falls on the instant of a chore.
		for range length / rushStep {
			r.advance()
			clients(r)
			time.Sleep(rushStep)
			synctest.Wait()
		}
	})
	return r
}

// advance decides the open height if it is time, and then opens the next.
func (r *rush) advance() {
	for _, e := range r.admitted {
		r.longest[e.route] = max(r.longest[e.route], time.Since(e.at))
	}
	if time.Now().Before(r.decision) {
		return
	}
	r.height++
	for _, l := range r.lanes {
		l.Ordered(r.height, r.open)
	}
	for _, b := range r.open {
		for _, tx := range b.Txs {
			r.settled[r.admitted[tx.ID].route]++
			delete(r.admitted, tx.ID)
		}
	}
	synctest.Wait()
	cut, txs := r.lanes[0].Cut(0, 0, nil), 0
	for _, l := range r.lanes {
		r.open = must.Get(l.Batches(r.Context(), cut, 0))
	}
	for _, b := range r.open {
		txs += len(b.Txs)
	}
	r.decision = time.Now().Add(max(rushInterval, time.Duration(txs)*time.Second/time.Duration(r.voterSpeed)))
}

// All have one payer, since the door's table of payers has a random seed.
var rushPayer = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func (r *rush) sign(app string) *format.Tx {
	draft := format.Draft{Genesis: r.lanes[0].genesisHash, Salt: salt.Add(1), Expiry: 1 << 40, Legs: []format.Leg{{App: app}}}
	return must.Get(draft.Sign(rushPayer))
}

// offer submits those of some new transactions that the door lets in.
func (r *rush) offer(way route, count int) {
	for range count {
		tx := r.sign(way.app)
		verdicts, leave := r.lanes[way.validator].Enter("", [][]byte{tx.Bytes})
		if verdicts[0] == nil {
			r.submit(way, tx)
		}
		leave()
	}
}

func (r *rush) submit(way route, tx *format.Tx) {
	if r.lanes[way.validator].Submit(r.Context(), []*format.Tx{tx})[0] == nil {
		r.admitted[tx.ID] = entrance{way, time.Now()}
	}
	synctest.Wait()
}

// These are the proportions of workloads/starved.json. A needed voter must run every transaction, so it sets the chain's rate.
// But the others measure their queues by their own speed, and so admit far more than can settle soon.
func TestWhatIsAdmittedSettlesSoonWhileANeededVoterIsStarved(t *testing.T) {
	slowtest.SkipIfShort(t)
	bug := knownbug.Expect(t, "with a third faulty and a needed machine starved of CPU, receipts take many seconds")
	const seconds, limit = 15, 1500 * time.Millisecond
	run := func(voterSpeed int) (longest time.Duration, rate int) {
		r := runRush(t, 3, voterSpeed, seconds*time.Second, func(r *rush) { // 320 a second, and none at the starved validator
			for _, way := range []route{{0, "exchange"}, {0, "ledger"}, {1, "exchange"}, {1, "ledger"}} {
				r.offer(way, 2)
			}
		})
		for way, wait := range r.longest {
			longest, rate = max(longest, wait), rate+r.settled[way]
		}
		return longest, rate / seconds
	}
	if longest, rate := run(rushSpeed); longest > limit || rate < 300 {
		t.Fatalf("with nobody starved, %d settle a second, after up to %v", rate, longest)
	}
	longest, rate := run(rushSpeed / 2)
	if rate < rushSpeed/2*3/4 {
		t.Errorf("only %d settle a second", rate)
	}
	if longest > limit {
		bug.Errorf("an admitted transaction waits %v, while %d settle a second", longest, rate)
	}
}

// As in workloads/rush-traitor.json, one validator passes its door by, and takes all that it has credit for. Neither
// that credit nor the lane knows applications, so whoever else enters there would wait behind the flood.
func TestAValidatorThatFloodsItsLaneDelaysNoOtherApplication(t *testing.T) {
	slowtest.SkipIfShort(t)
	const flooder, steps, limit = 3, 200, 800 * time.Millisecond
	r := runRush(t, 4, rushSpeed, steps*rushStep, func(r *rush) {
		for honest := range flooder {
			r.offer(route{honest, "ledger"}, 1)
		}
		for _, app := range append([]string{"ledger"}, slices.Repeat([]string{"exchange"}, 20)...) {
			r.submit(route{flooder, app}, r.sign(app))
		}
	})
	for honest := range flooder {
		if way := (route{honest, "ledger"}); r.longest[way] > limit || r.settled[way] < steps-int(limit/rushStep) {
			t.Errorf("at validator %d, %d of %d payments settle, after up to %v", honest, r.settled[way], steps, r.longest[way])
		}
	}
	if wait := r.longest[route{flooder, "ledger"}]; wait > limit {
		t.Errorf("a payment that the flooder has admitted waits %v, and one elsewhere %v", wait, r.longest[route{0, "ledger"}])
	}
}
