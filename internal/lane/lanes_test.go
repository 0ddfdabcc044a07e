package lane

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

// A network is lanes on a real mesh and real logs. The test plays consensus.
type network struct {
	testing.TB
	*meshtest.Cluster
	genesis     *genesis.Genesis
	genesisHash format.Hash
	capacity    int
	disk        vfs.FS
	nodes       []*node
	height      format.Height
	ordered     map[format.ID]int // how often
	telling     atomic.Bool       // whether every validator is about to propose, or none
}

type node struct {
	*Lanes
	dir  string
	stop func()
	mute atomic.Bool // its broadcasts are lost
}

type mutable struct {
	mesh.Network
	mute *atomic.Bool
}

func (m mutable) Broadcast(topic mesh.Topic, message []byte) {
	if !m.mute.Load() {
		m.Network.Broadcast(topic, message)
	}
}

func newNetwork(t testing.TB, validators, followers, capacity int) *network {
	n := &network{
		TB: t, Cluster: meshtest.New(t, validators, followers), capacity: capacity, disk: vfs.Default,
		genesis: testGenesis(validators, time.Second), ordered: map[format.ID]int{},
	}
	// Blame ends after 5 s by the clock, and a few syncs of a busy disk can take longer.
	if _, timed := t.(*testing.B); !timed {
		n.disk = vfs.NewMem()
	}
	n.genesisHash = n.genesis.Hash()
	for i := range validators + followers {
		n.nodes = append(n.nodes, n.run(i, t.TempDir()))
	}
	n.Start()
	return n
}

func (n *network) newTxs(count int) []*format.Tx { return newTxsFor(n.genesisHash, count) }

// foreign returns a transaction for a network that has this one's name and a later genesis.
func (n *network) foreign() *format.Tx {
	successor := *n.genesis
	successor.Time = successor.Time.Add(time.Hour)
	return signAs(successor.Hash(), 1)
}

// fromNobody returns a transaction from the zero address, which ZIP-215 alone would accept.
func (n *network) fromNobody() *format.Tx {
	draft := format.Draft{Genesis: n.genesisHash, Expiry: 1 << 40, Legs: []format.Leg{{App: "a"}}}
	tx, err := format.ParseTx(append(draft.Unsigned(format.Address{}), make([]byte, ed25519.SignatureSize)...))
	n.must(err)
	return tx
}

func (n *network) run(i int, dir string) *node {
	log, err := batchlog.Open(dir, batchlog.Options{FS: n.disk})
	n.must(err)
	node := &node{dir: dir}
	node.Lanes = New(Config{
		Genesis: n.genesis, Network: mutable{n.Mesh(i), &node.mute}, Log: log, Height: n.height, Capacity: n.capacity,
		Upcoming: func(mesh.Peer, int) bool { return n.telling.Load() },
	})
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 2)
	go func() { done <- log.Run(ctx) }()
	go func() { done <- node.Run(ctx) }()
	node.stop = sync.OnceFunc(func() {
		cancel()
		n.must(errors.Join(<-done, <-done, log.Close()))
	})
	n.Cleanup(node.stop)
	return node
}

func (n *network) restart(i int) {
	n.Stop(i)
	n.nodes[i].stop()
	n.nodes[i] = n.run(i, n.nodes[i].dir)
	n.Start()
}

func (n *network) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n *network) submit(i int, txs []*format.Tx) []*format.Tx {
	n.Helper()
	n.must(errors.Join(n.nodes[i].Submit(n.Context(), txs)...))
	return txs
}

// decide has one validator propose a height and all accept it.
func (n *network) decide(proposer int) {
	n.Helper()
	n.height++
	cut := n.nodes[proposer].Cut(0, 0, nil)
	var batches []*format.Batch
	for i := range n.genesis.Validators {
		var err error
		batches, err = n.nodes[i].Batches(n.Context(), cut, mesh.Peer(proposer))
		n.must(err)
		defer n.nodes[i].Ordered(n.height, batches)
	}
	for _, b := range batches {
		for _, tx := range b.Txs {
			n.ordered[tx.ID]++
		}
	}
}

// settle decides heights until all of txs are ordered.
func (n *network) settle(txs []*format.Tx, proposer int) {
	n.Helper()
	n.telling.Store(true)
	meshtest.Await(n, "the transactions to be ordered", func() bool {
		n.decide(proposer)
		return !slices.ContainsFunc(txs, func(tx *format.Tx) bool { return n.ordered[tx.ID] == 0 })
	})
}

// awaitCut waits until a validator would propose that many transactions, and has checked them.
func (n *network) awaitCut(i, txs int) {
	n.Helper()
	meshtest.Await(n, "batches to arrive", func() bool {
		l, count := n.nodes[i], 0
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, b := range l.pool.named(l.pool.cut(0, 0, nil, l.book.Now(), time.Now())) {
			if l.pool.all[b.Digest].status == valid {
				count += len(b.Txs)
			}
		}
		return count == txs
	})
}

func (n *network) await(what string, i int, condition func(*Lanes) bool) {
	n.Helper()
	meshtest.Await(n, what, func() bool {
		n.nodes[i].mu.Lock()
		defer n.nodes[i].mu.Unlock()
		return condition(n.nodes[i].Lanes)
	})
}

func (l *Lanes) blames(validator int, offence blame.Offence) bool {
	return slices.ContainsFunc(l.blame.List(), func(e blame.Entry) bool { return e.Validator == validator && e.Offence == offence })
}

func value(c prometheus.Counter) int {
	var metric dto.Metric
	_ = c.Write(&metric)
	return int(metric.GetCounter().GetValue())
}

func TestAdmittedTransactionsAreOrderedOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 4, 0, 0)
	var txs []*format.Tx
	for i := range 4 {
		txs = append(txs, n.submit(i, n.submit(i, n.newTxs(500)))...)
	}
	n.awaitCut(2, len(txs))
	n.decide(2)
	n.decide(1)
	for _, tx := range txs {
		if n.ordered[tx.ID] != 1 {
			t.Fatalf("ordered %d times", n.ordered[tx.ID])
		}
	}
}

func TestVerdicts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 0)
	for i := range 2 {
		good := signAs(n.genesisHash, 1)
		got := n.nodes[i].Submit(t.Context(), []*format.Tx{forged(good), good, n.foreign(), forged(good), good})
		if want := []error{ErrBadSignature, nil, ErrWrongNetwork, ErrBadSignature, nil}; !slices.Equal(got, want) {
			t.Errorf("node %d: %v", i, got)
		}
		if got := n.nodes[i].Submit(t.Context(), []*format.Tx{forged(good)}); !errors.Is(got[0], ErrBadSignature) {
			t.Errorf("node %d: a proven ID vouched for another signature: %v", i, got)
		}
		n.settle([]*format.Tx{good}, 0)
	}
}

func TestIdenticalBytesAreVerifiedOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 4, 0, 0)
	txs := n.newTxs(1)
	for i := range 4 {
		n.submit(i, txs)
		n.awaitCut(0, i+1)
	}
	if got := value(n.nodes[0].metrics.signatures); got != 1 {
		t.Errorf("verified %d signatures", got)
	}
}

// An ID has 192 bits of hash, so 2^96 tries find two transactions that share one.
func TestASignatureProvesNothingForAnotherSender(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 0, 0)
	own := n.submit(0, n.newTxs(1))[0]
	theft := signAs(n.genesisHash, 1)
	theft.ID = own.ID
	copy(theft.Signature(), own.Signature())
	if n.nodes[0].newChecker().all([]*held{{Batch: &format.Batch{Txs: []*format.Tx{theft}}}}) {
		t.Error("one sender's signature passes for another's")
	}
}

func TestOverloadIsRefusedUncheckedUntilACutReturnsCredit(t *testing.T) {
	t.Parallel()
	const capacity = 100
	n := newNetwork(t, 4, 0, capacity)
	// A lane that is alone may hold all the credit.
	credit := int(capacity * leastCredit / time.Second)
	txs := n.newTxs(credit + 70)
	for i, verdict := range n.nodes[0].Submit(t.Context(), txs) {
		refusal, refused := errors.AsType[*OverloadedError](verdict)
		if i < credit && verdict != nil || i >= credit && (!refused || refusal.RetryAfter <= 0) {
			t.Fatalf("with credit for %d, transaction %d got %v", credit, i, verdict)
		}
	}
	if n.nodes[0].Submit(t.Context(), txs[credit:])[0] == nil {
		t.Error("credit returned before a cut")
	}
	if got := value(n.nodes[0].metrics.signatures); got != credit {
		t.Errorf("verified %d signatures", got)
	}
	n.submit(1, n.newTxs(30)) // another lane keeps its share
	n.settle(txs[:credit], 0)
	n.submit(0, txs[credit:credit+50])
}

func TestReceiverBoundsALanesCredit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 4, 0, 100)
	l := n.nodes[0].Lanes
	for _, b := range newChain(3, 200, n.newTxs(50)) {
		l.receiveBatch(3, b.Bytes)
	}
	l.receiveBatch(2, newChain(1, 1, n.newTxs(1))[0].Bytes)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pool.weight > 2*l.limits.most+2*format.MaxTxBytes || l.pool.lanes[1].weight > 0 {
		t.Errorf("holds a weight of %d", l.pool.weight)
	}
}

func TestValidatorCannotCrowdOutAnothersClients(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 0, 100)
	l := n.nodes[0].Lanes
	junk := encodeTxs(n.newTxs(l.limits.total / txWeight))
	l.receiveHandOff(3, junk)
	_, _ = l.answerSubmit(t.Context(), 3, junk)
	n.submit(0, n.newTxs(10))
}

// Bad transactions return their credit at once, so it cannot bound what they cost to check.
func TestAfterABadHandOffThatValidatorsNextAreNotChecked(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		handOff := func(from mesh.Peer, tx *format.Tx) bool {
			s.receiveHandOff(from, encodeTxs([]*format.Tx{tx}))
			s.mu.Lock()
			defer s.mu.Unlock()
			admitted := s.intake.has(tx.ID)
			return admitted
		}
		txs := newTxsFor(s.genesisHash, 4)
		if handOff(3, forged(txs[0])) || handOff(3, txs[1]) {
			t.Error("it goes on checking what the offender hands off")
		}
		if !handOff(2, txs[2]) {
			t.Error("another validator's hand-off is dropped")
		}
		if time.Sleep(time.Minute); !handOff(3, txs[3]) {
			t.Error("the offender is never trusted again")
		}
	})
}

func TestInvalidBatchHarmsOnlyItself(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, bad := range map[string]func(*network) *format.Tx{
		"signature": func(n *network) *format.Tx { return forged(n.newTxs(1)[0]) },
		"network":   (*network).foreign,
		"sender":    (*network).fromNobody,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 4, 0, 0)
			b := newChain(3, 1, append(n.newTxs(20), bad(n)))[0]
			good := n.submit(1, n.newTxs(20))
			n.nodes[0].receiveBatch(3, b.Bytes)
			n.await("the lane to be restricted", 0, func(l *Lanes) bool { return l.pool.lanes[3].restricted })

			// Validator 2 has to fetch it, and so cannot blame the lane's owner.
			for _, i := range []int{2, 0} {
				if _, err := n.nodes[i].Batches(t.Context(), format.Cut{{Lane: 3, Tip: b.Digest, Count: 1}}, 0); !errors.Is(err, ErrInvalid) {
					t.Errorf("validator %d: %v", i, err)
				}
			}
			if n.nodes[2].blames(3, blame.InvalidBatch) {
				t.Error("the owner is blamed for a batch that it did not send")
			}
			// Nor does it get into the log as a transcript.
			n.nodes[2].receiveTranscript(0, b.Bytes)
			if _, err := n.nodes[2].Transcript(t.Context(), b.Digest, 0); !errors.Is(err, ErrInvalid) {
				t.Errorf("as a transcript: %v", err)
			}
			if n.settle(append(good, n.submit(3, n.newTxs(5))...), 0); n.ordered[b.Txs[0].ID] > 0 {
				t.Error("part of an invalid batch was ordered")
			}
		})
	}
}

// An honest validator that took one of these would have its lane restricted everywhere.
func TestPeersCannotPutInvalidTransactionsInALane(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 1, 0)
	l, good := n.nodes[0].Lanes, n.newTxs(2)
	bad := []*format.Tx{forged(n.newTxs(1)[0]), n.foreign(), n.fromNobody()}
	l.receiveHandOff(3, encodeTxs(slices.Concat(bad, good[:1])))
	_, err := l.answerSubmit(t.Context(), 4, encodeTxs(slices.Concat(bad, good[1:])))
	n.must(err)
	n.settle(good, 1)
	if len(n.ordered) != len(good) {
		t.Errorf("%d transactions were ordered", len(n.ordered))
	}
}

func TestInvalidCuts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 2, 0, 0)
	b := newChain(1, 1, n.newTxs(100))[0]
	n.nodes[0].receiveBatch(1, b.Bytes)
	run := format.Run{Lane: 1, Tip: b.Digest, Count: 1}
	txs := n.newTxs(1000)
	long := newChain(1, format.MaxCutBytes/(len(txs)*len(txs[0].Bytes))+1, txs)
	for _, b := range long {
		n.nodes[0].receiveBatch(1, b.Bytes)
	}
	empty := newChain(1, 1, nil)[0]
	n.nodes[1].share(empty)
	var apart format.Cut
	for range maxRuns + 1 {
		b := newChain(1, 1, txs[:1])[0]
		n.nodes[0].receiveBatch(1, b.Bytes)
		apart = append(apart, format.Run{Lane: 1, Tip: b.Digest, Count: 1})
	}
	longRun := format.Run{Lane: 1, Tip: long[len(long)-1].Digest, Count: len(long)}
	// Each must fail for its own reason, and not for that of another.
	for reason, cut := range map[string]format.Cut{
		"there is no lane": {{Lane: 2, Count: 1}},
		"is not of lane":   {{Lane: 0, Tip: b.Digest, Count: 1}},
		"the cut is over":  {longRun},
		"lane 1 has over":  apart,
		"is named twice":   {run, run},
		"is empty":         {{Lane: 1, Tip: empty.Digest, Count: 1}},
	} {
		if _, err := n.nodes[0].Batches(t.Context(), cut, 1); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, got %v", reason, err)
		}
	}
	if _, err := n.nodes[0].Batches(t.Context(), apart[:maxRuns], 1); err != nil {
		t.Errorf("a small cut of as many runs as are allowed: %v", err)
	}
}

func TestWithheldLaneIsFetchedInOneRoundAndThenLeftOut(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 4, 0, 0)
	chain := newChain(3, 6, n.newTxs(1))
	for _, b := range chain[:3] {
		n.nodes[0].receiveBatch(3, b.Bytes)
	}
	n.awaitCut(0, 3)
	n.decide(0)
	for _, b := range chain[3:] {
		n.nodes[0].receiveBatch(3, b.Bytes)
	}
	n.awaitCut(0, 3)
	n.awaitTardy(0, 3)
	for _, b := range chain[3:] {
		n.nodes[1].receiveBatch(3, b.Bytes)
		n.nodes[2].receiveBatch(3, b.Bytes)
	}
	n.await("a quorum to hold them", 0, func(l *Lanes) bool {
		l.pool.judgeLanes(l.book.Now(), time.Now())
		return !slices.ContainsFunc(chain[3:], func(b *format.Batch) bool { return !l.pool.all[b.Digest].cleared })
	})
}

// awaitTardy waits until a validator would cut nothing of a lane whose batches it alone has. It keeps
// those recent, so that no slow machine outlasts the term.
func (n *network) awaitTardy(i, lane int) {
	n.Helper()
	n.telling.Store(true)
	n.await("the lane to be left out", i, func(l *Lanes) bool {
		for j := range l.pool.lanes[lane].delivered {
			l.pool.lanes[lane].delivered[j].at = time.Now().Add(-tardyTerm / 2)
		}
		return len(l.pool.cut(0, 0, nil, l.book.Now(), time.Now())) == 0
	})
}

// A lane that withholds more than can be fetched in a round must not fail every round.
func TestWithheldLaneIsLeftOutThoughNoFetchSucceeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 4, 0, 0)
	n.nodes[0].receiveBatch(3, newChain(3, 1, n.newTxs(1))[0].Bytes)
	n.awaitCut(0, 1)
	cut := n.nodes[0].Cut(0, 0, nil)
	over, cancel := context.WithCancel(t.Context())
	cancel()
	for _, voter := range n.nodes[1:3] {
		if _, err := voter.Batches(over, cut, 0); err == nil {
			t.Fatal("it was fetched in no time")
		}
	}
	n.awaitTardy(0, 3)
}

func TestLaneCatchesUpAfterAPartition(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 0, 0)
	n.Isolate(3)
	n.submit(3, n.newTxs(10))
	meshtest.Await(t, "the links to go down", func() bool { return !n.Mesh(3).Up(0) && !n.Mesh(0).Up(3) })
	n.submit(3, n.newTxs(10))
	n.Heal()
	n.awaitCut(0, 20)
}

func TestLostBatchesAreSentAgain(t *testing.T) {
	t.Parallel()
	for _, heights := range []format.Height{0, 1000} {
		n := newNetwork(t, 4, 0, 0)
		n.nodes[3].mute.Store(true)
		txs := n.submit(3, n.newTxs(10))
		n.awaitCut(3, len(txs))
		n.nodes[3].mute.Store(false)
		n.height += heights // a long skip makes them stale, and they are batched anew
		n.settle(txs, 0)
		n.await("the intake to empty", 3, func(l *Lanes) bool { return l.intake.inFlight.Len()+l.intake.waiting == 0 })
	}
}

func TestAcceptedDataSurvivesARestartOfEveryone(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 3, 0, 0)
	n.awaitCut(0, len(n.submit(1, n.newTxs(10))))
	cut, transcript := n.nodes[0].Cut(0, 0, nil), format.Transcript{{}}
	n.nodes[0].Publish(transcript.Encode())
	_, err := n.nodes[2].Batches(t.Context(), cut, 0)
	n.must(err)
	_, err = n.nodes[2].Transcript(t.Context(), transcript.Digest(), 0)
	n.must(err)
	n.nodes[0].dir, n.nodes[1].dir = t.TempDir(), t.TempDir()
	for i := range 3 {
		n.restart(i)
	}
	batches, err := n.nodes[0].Batches(t.Context(), cut, 1)
	n.must(err)
	got, err := n.nodes[0].Transcript(t.Context(), transcript.Digest(), 1)
	if err != nil || len(batches[0].Txs) != 10 || !bytes.Equal(got, transcript.Encode()) {
		t.Errorf("got %v, %x, %v", batches, got, err)
	}
	n.settle(n.submit(1, n.newTxs(10)), 0)
}

// The next height's transcript may be run ahead between the vote on this one and its decision.
func TestOverlappingHeightsLogEachTranscriptOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3, 0, 0)
	l, transcripts := n.nodes[2], []format.Transcript{{{}}, {{Bundle: format.Position{Index: 1}}}}
	for proposer, transcript := range transcripts {
		l.receiveTranscript(mesh.Peer(proposer), transcript.Encode())
	}
	var sizes [2]int64
	for i := range sizes {
		for proposer, transcript := range transcripts {
			_, err := l.Transcript(t.Context(), transcript.Digest(), mesh.Peer(proposer))
			n.must(err)
		}
		sizes[i] = l.log.Size()
	}
	if sizes[1] != sizes[0] {
		t.Errorf("asked again, the log grew from %d to %d bytes", sizes[0], sizes[1])
	}
}

func TestDataComesPastALiarAndASilentProposer(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 0, 0)
	txs := n.newTxs(300)
	var cut format.Cut
	for lane := range 2 {
		chain := newChain(lane, 40, txs) // more than one reply holds
		for _, b := range chain {
			n.must(n.nodes[0].log.Put(batchlog.Entry{Digest: b.Digest, Bytes: b.Bytes, Until: 1}))
		}
		cut = append(cut, format.Run{Lane: lane, Tip: chain[39].Digest, Count: 40})
	}
	n.Mesh(1).Serve(TopicFetch, func(context.Context, mesh.Peer, []byte) ([]byte, error) {
		return encodeOffers([][]byte{newChain(1, 1, txs[:1])[0].Bytes}, 0), nil
	})
	n.Mesh(2).Serve(TopicFetch, func(ctx context.Context, _ mesh.Peer, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	batches, err := n.nodes[3].Batches(t.Context(), cut, 2)
	n.must(err)
	for i, b := range batches {
		if len(batches) != 80 || b.Lane != i/40 || b.Seq != uint64(i%40+1) {
			t.Fatalf("batch %d of %d is number %d of lane %d", i, len(batches), b.Seq, b.Lane)
		}
	}
}

func TestWhatOneWalkFetchesServesTheOthers(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 0, 0)
	chain := newChain(1, 3, n.newTxs(1))
	l, cut := n.nodes[0].Lanes, format.Cut{{Lane: 1, Tip: chain[2].Digest, Count: 3}}
	advance := func(offered ...[]byte) []want {
		wants, err := l.newWalk(cut, format.MaxCutBytes, source{}).advance(offered)
		n.must(err)
		return wants
	}
	advance(chain[2].Bytes, chain[1].Bytes)
	if wants := advance(); len(wants) != 1 || wants[0].digest != chain[0].Digest {
		t.Errorf("after an unfinished walk, the next wants %v", wants)
	}
}

func TestOldBatchThatIsNamedAgainOutlivesPruning(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 0, 0)
	n.awaitCut(0, len(n.submit(0, n.newTxs(1))))
	cut := n.nodes[0].Cut(0, 0, nil)
	n.decide(0)
	n.height = 5000
	n.restart(0)
	_, err := n.nodes[0].Batches(t.Context(), cut, 0)
	n.must(err)
	n.restart(0)
	n.must(n.nodes[0].log.Prune(n.height + 1))
	_, err = n.nodes[0].log.Get(cut[0].Tip)
	n.must(err)
}

func TestGatewayHandsOffAndTakesBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newNetwork(t, handOffValidators, 0, 4000)
	var swallowed atomic.Int64
	n.Mesh(2).Handle(TopicHandOff, func(mesh.Peer, []byte) { swallowed.Add(1) })
	txs := n.submit(0, n.newTxs(1500))
	meshtest.Await(t, "a hand-off to be lost", func() bool { return swallowed.Load() > 0 })
	n.settle(txs, 1)
	if got := value(n.nodes[0].metrics.handedOff); got < len(txs)/4 {
		t.Errorf("handed off %d of %d", got, len(txs))
	}
	meshtest.Await(t, "the gateway's books to close", func() bool {
		n.decide(1)
		l := n.nodes[0]
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.intake.inFlight.Len()+len(l.intake.handed)+l.intake.handedWeight+l.intake.waiting == 0 && l.blames(2, blame.LostHandOff)
	})
}
