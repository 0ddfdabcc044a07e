package hostile

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/report"
)

var (
	peerFloods     = flag.String("peer-floods", "", "with -long, a pattern for the names of the peers' floods that are staged")
	peerFloodFor   = flag.Duration("peer-flood-time", 12*time.Second, "with -long, how long each of them goes on")
	peerFloodPeers = flag.Int("peer-flood-peers", 1, "with -long, how many faulty validators take part")
)

// The topics that their packages keep to themselves.
var (
	noticeTopic      = mesh.Topic{ID: 0x30, Class: mesh.Batches, MaxBytes: 4 + format.MaxManifestBytes}
	fingerprintTopic = mesh.Topic{ID: 0x32, Class: mesh.Sync, MaxBytes: format.MaxCutBytes / 16}
	pageTopic        = mesh.Topic{ID: 0x40, Class: mesh.Sync, MaxBytes: 5 << 20}
	chunkTopic       = mesh.Topic{ID: 0x41, Class: mesh.Sync, MaxBytes: 16 << 20}
	newestTopic      = mesh.Topic{ID: 0x50, Class: mesh.Votes, MaxBytes: 16}

	messageTopics = []mesh.Topic{
		wire.VoteTopic, wire.ProposalTopic, wire.PassTopic,
		lane.TopicBatch, lane.TopicPackedBatch, lane.TopicHints, lane.TopicHoldings, lane.TopicTranscript, lane.TopicHandOff, lane.TopicPause, noticeTopic, execute.ReportTopic,
	}
	callTopics = []mesh.Topic{
		wire.AskTopic, wire.RollTopic, wire.ValidTopic, newestTopic,
		lane.TopicSubmit, lane.TopicFetch, lane.TopicReminder, fingerprintTopic, pageTopic, chunkTopic,
	}
)

func frameOf(topic mesh.Topic, body []byte) meshFrame {
	if slices.Contains(callTopics, topic) {
		return meshFrame{kind: requestFrame, topic: topic.ID, body: body}
	}
	return meshFrame{kind: messageFrame, topic: topic.ID, body: body}
}

func anyOf[T any](options ...T) T { return options[rand.N(len(options))] }

// An arsenal makes the frames of intruders.
type arsenal struct {
	*Diary
	zeros, transcript []byte
	large             format.Height // has megabytes of batches
	tips              []format.Hash // of those
}

func newArsenal(d *Diary) *arsenal {
	a := &arsenal{Diary: d, zeros: make([]byte, chunkTopic.MaxBytes)}
	a.transcript = lane.PackTranscript(a.zeros[:format.MaxTranscriptBytes])
	receipts := make([]*client.Receipt, 30)
	var tasks sync.WaitGroup
	for i := range receipts {
		tasks.Go(func() {
			receipts[i], _ = d.Client.Submit(Patient(d.T), SignedBy(Alice, client.Leg("ledger", "nothing", format.Bytes(a.zeros[:LargeBytes]))))
		})
	}
	if tasks.Wait(); slices.Contains(receipts, nil) {
		d.T.Fatal("a large transaction has no receipt")
	}
	slices.SortFunc(receipts, func(a, b *client.Receipt) int { return int(a.Height) - int(b.Height) })
	median := receipts[len(receipts)/2]
	a.large = median.Height
	for _, run := range median.Certificate.Manifest.Cut {
		a.tips = append(a.tips, run.Tip)
	}
	return a
}

func (a *arsenal) height() format.Height {
	return format.Height(a.Newest.Load()) + rand.N[format.Height](3)
}

func (a *arsenal) hash() format.Hash { return format.Sum(binary.AppendUvarint(nil, rand.Uint64())) }

// largest returns junk of the most bytes that any topic of a class allows.
func (a *arsenal) largest(class mesh.Class, topics ...mesh.Topic) func(*intruder) meshFrame {
	topics = slices.DeleteFunc(slices.Clone(topics), func(t mesh.Topic) bool { return t.Class != class })
	return func(*intruder) meshFrame {
		topic := anyOf(topics...)
		return frameOf(topic, a.zeros[:topic.MaxBytes])
	}
}

// batch returns a batch that is nearly full. It has either valid large transactions, or the densest, unsigned.
func (a *arsenal) batch(in *intruder, valid bool) []byte {
	draft := format.Draft{Genesis: a.Genesis.Hash(), Salt: rand.Uint64(), Expiry: a.height() + 1000, Legs: slices.Repeat([]format.Leg{{App: "a"}}, format.MaxLegs)}
	if !valid {
		tx := must.Get(format.ParseTx(append(draft.Unsigned(format.AddressOf(Alice)), a.zeros[:ed25519.SignatureSize]...)))
		return format.NewBatch(in.lane, 1, a.hash(), slices.Repeat([]*format.Tx{tx}, (format.MaxBatchBytes-64)/(len(tx.Bytes)+3))).Bytes
	}
	var txs []*format.Tx
	for draft.Legs = []format.Leg{client.Leg("ledger", "nothing", format.Bytes(a.zeros[:LargeBytes]))}; len(txs) < 10; draft.Salt++ {
		txs = append(txs, must.Get(draft.Sign(Alice)))
	}
	return format.NewBatch(in.lane, 1, a.hash(), txs).Bytes
}

// replays returns a message of hand-offs that has one new transaction, and a megabyte of copies.
func (a *arsenal) replays() []byte {
	draft := format.Draft{Genesis: a.Genesis.Hash(), Salt: rand.Uint64(), Expiry: a.height() + 1000, Legs: []format.Leg{client.Leg("ledger", "nothing")}}
	tx := must.Get(draft.Sign(Alice))
	return format.NewBatch(0, 1, format.Hash{}, slices.Repeat([]*format.Tx{tx}, (format.MaxBatchBytes-64)/(len(tx.Bytes)+3))).Bytes
}

func (a *arsenal) consensus(*intruder) meshFrame {
	turn := wire.Turn{Height: a.height(), Round: anyOf(0, 1, rand.N(1<<20))}
	statement := signer.Statement{Position: signer.Position{Height: turn.Height, Round: turn.Round, Step: signer.Prevote}, ValidRound: -1}
	switch rand.N(200) {
	case 0:
		statement.Step, statement.Block = signer.Propose, signer.Block{Hash: a.hash(), Parts: 16, PartsHash: a.hash()}
		return frameOf(wire.ProposalTopic, (&wire.Proposal{Statement: statement, Content: a.zeros[:wire.MaxBlockBytes]}).Append(nil))
	case 1:
		return meshFrame{kind: cancelFrame}
	}
	return anyOf(
		frameOf(wire.VoteTopic, statement.Append(nil)), frameOf(wire.PassTopic, turn.Append(nil)), frameOf(wire.RollTopic, turn.Append(nil)),
		frameOf(newestTopic, nil), frameOf(wire.ValidTopic, nil))
}

func (a *arsenal) greeting(*intruder) meshFrame {
	return frameOf(wire.AskTopic, wire.Ask{Turn: wire.Turn{Height: anyOf(1, a.height())}, Greeting: anyOf(true, false), ValidRound: -1}.Append(nil))
}

// hint returns a reminder, a probe, a pause, holdings, a report or a notice.
func (a *arsenal) hint(in *intruder) meshFrame {
	switch rand.N(5) {
	case 0:
		return frameOf(lane.TopicReminder, codec.AppendList(nil, make([]int, anyOf(0, 1024)), func(_ int, b []byte) []byte {
			return binary.BigEndian.AppendUint64(append(b, a.zeros[:24]...), rand.Uint64())
		}))
	case 1:
		return frameOf(lane.TopicPause, []byte{anyOf[byte](0, 1)})
	case 2:
		return frameOf(lane.TopicHoldings, []byte{3, 1, 0, 1, 1, 2})
	case 3:
		standing := report.Standing{Part: anyOf[format.Part](0, 1), Epoch: rand.Uint64(), Late: true, Dissenting: anyOf(true, false)}
		for range report.MaxReports {
			standing.Reports = append(standing.Reports, report.Report{Input: a.hash()})
		}
		return frameOf(execute.ReportTopic, report.Encode([]report.Standing{standing}))
	}
	m := format.Manifest{Height: a.height(), Cut: format.Cut{{Lane: in.lane, Count: 1, Tip: a.hash()}}}
	m.Root = m.CombinedRoot()
	return frameOf(noticeTopic, append(make([]byte, 4), m.Encode()...))
}

func (a *arsenal) fetch(*intruder) meshFrame {
	return frameOf(lane.TopicFetch, codec.AppendList(nil, slices.Repeat(a.tips, 20), func(tip format.Hash, b []byte) []byte {
		return codec.AppendUint(append(b, tip[:]...), 100)
	}))
}

// history returns a request for a page of any kind, for a chunk, for a hold or for fingerprints.
func (a *arsenal) history(*intruder) meshFrame {
	const batches, chunk, digest, megablock, hold = 2, 6, 7, 8, 9
	kind, height, topic := anyOf[byte](batches, megablock, byte(rand.N(hold+1))), anyOf(a.large, a.large, 1+rand.N(a.height())), pageTopic
	switch {
	case rand.N(20) == 0:
		return frameOf(fingerprintTopic, a.zeros[:1+len(format.Hash{})])
	case kind == chunk || kind == digest:
		height, topic = a.height()-rand.N[format.Height](4), chunkTopic
	}
	return frameOf(topic, codec.AppendUint(codec.AppendUint([]byte{kind, byte(rand.N(2))}, height), 0))
}

// mix draws each frame from one of several makers.
func mix(makers ...func(*intruder) meshFrame) func(*intruder) meshFrame {
	return func(in *intruder) meshFrame { return anyOf(makers...)(in) }
}

// after sends so many frames of one maker that their unread replies fill the socket, and then another's.
func after(count int64, first, then func(*intruder) meshFrame) func(*intruder) meshFrame {
	var made atomic.Int64
	return func(in *intruder) meshFrame {
		if made.Add(1)%(8*count) <= count {
			return first(in)
		}
		return then(in)
	}
}

func unfinished(next func(*intruder) meshFrame) func(*intruder) meshFrame {
	return func(in *intruder) meshFrame {
		f := next(in)
		f.unfinished = true
		return f
	}
}

// A peerFlood is some barrages that every intruder fires at once.
type peerFlood struct {
	name     string
	barrages []barrage
	answered []mesh.Topic // with -long, it goes on until each of these has had a reply
	outage   bool         // no quorum is up meanwhile
	spam     bool         // it has valid transactions, which anyone may have stored
}

func (a *arsenal) floods() []peerFlood {
	all := slices.Concat(messageTopics, callTopics)
	dense := func(in *intruder) meshFrame { return frameOf(lane.TopicBatch, a.batch(in, false)) }
	valid := func(in *intruder) meshFrame { return frameOf(lane.TopicBatch, a.batch(in, true)) }
	transcript := func(*intruder) meshFrame { return frameOf(lane.TopicTranscript, a.transcript) }
	handOff := func(txs func(*intruder) []byte) func(*intruder) meshFrame {
		return func(in *intruder) meshFrame {
			if in.Power == 0 {
				return frameOf(lane.TopicSubmit, txs(in))
			}
			return frameOf(lane.TopicHandOff, txs(in))
		}
	}
	replays := handOff(func(*intruder) []byte { return a.replays() })
	fresh := handOff(func(in *intruder) []byte { return a.batch(in, true) })
	forged := handOff(func(in *intruder) []byte { return a.batch(in, false) })
	hoarded := []barrage{
		{class: mesh.Votes, next: a.largest(mesh.Votes, wire.AskTopic), deaf: true},
		{class: mesh.Batches, next: after(8, a.fetch, a.largest(mesh.Batches, lane.TopicFetch)), deaf: true},
		{class: mesh.Sync, next: after(30, a.history, a.largest(mesh.Sync, chunkTopic)), deaf: true},
	}
	each := func(b barrage, next ...func(*intruder) meshFrame) (barrages []barrage) {
		for class, next := range next {
			b.class, b.next = mesh.Class(class), next
			barrages = append(barrages, b)
		}
		return barrages
	}
	largest := []func(*intruder) meshFrame{a.largest(mesh.Votes, all...), a.largest(mesh.Batches, all...), a.largest(mesh.Sync, all...)}
	everything := each(barrage{}, mix(a.consensus, a.greeting), mix(a.hint, a.hint, a.hint, a.hint, a.fetch, mix(dense, transcript, replays)), a.history)
	return []peerFlood{
		{name: "nothing"},
		{name: "largest junk", barrages: each(barrage{}, largest...)},
		{name: "unfinished frames", barrages: each(barrage{connections: 3}, unfinished(largest[0]), unfinished(largest[1]), unfinished(largest[2]))},
		{name: "votes and roll calls", barrages: []barrage{{class: mesh.Votes, next: a.consensus}}},
		{name: "hints", barrages: []barrage{{class: mesh.Batches, next: a.hint}}},
		{name: "transcripts", barrages: []barrage{{class: mesh.Batches, next: transcript}}},
		{name: "read replies", barrages: each(barrage{}, a.greeting, a.fetch, a.history)},
		{name: "unread replies", barrages: each(barrage{deaf: true}, a.greeting, a.fetch, a.history)},
		{name: "reconnections", barrages: each(barrage{connections: 15, frames: 3}, a.greeting, mix(a.fetch, a.hint, transcript), a.history)},
		{name: "replayed hand-offs", barrages: []barrage{{class: mesh.Batches, next: replays}}},
		{name: "forged hand-offs", barrages: []barrage{{class: mesh.Batches, next: forged}}},
		{name: "dense batches", barrages: []barrage{{class: mesh.Batches, next: dense}}},
		{name: "replayed hand-offs in an outage", barrages: []barrage{{class: mesh.Batches, next: replays}}, outage: true},
		{name: "largest requests behind unread replies", barrages: hoarded},
		{name: "every topic", barrages: everything, answered: slices.DeleteFunc(slices.Clone(callTopics), func(t mesh.Topic) bool { return t == fingerprintTopic })},
		{name: "every topic, beside the largest requests", barrages: slices.Concat(everything, hoarded)},
		{name: "valid batches", barrages: []barrage{{class: mesh.Batches, next: valid}}, spam: true},
		{name: "new hand-offs and batches in an outage", barrages: []barrage{{class: mesh.Batches, next: mix(fresh, valid, dense)}}, outage: true, spam: true},
	}
}

// stage keeps a flood up for a time, and beyond that until new heights have settled
// payments. It fails the test if the victim takes more than docs/design/security.md allows.
func (a *arsenal) stage(flood peerFlood, span time.Duration, victim *Node, intruders []*intruder) {
	t, counts := a.T, intruders[0].traffic
	*counts = traffic{}
	ctx, relent := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer relent()
	before, settled, height, began := victim.Usage(), a.Count(), a.Newest.Load(), time.Now()
	for _, in := range intruders {
		for _, b := range flood.barrages {
			tasks.Go(func() { in.fire(ctx, victim, b) })
		}
	}
	// Each of the mesh's two lobbies has 1,024 places. Many faulty lanes hold more than one can.
	mostMiB, mostDescriptors := 2355, before.Descriptors+20*len(intruders)+2*1024
	if len(intruders) > 2 {
		mostMiB = 3072
	}
	var gap time.Duration
	most, last, seen := before, began, settled
	Await(t, "payments and replies during "+flood.name, func() bool {
		u := victim.Usage()
		u.ResidentMiB, u.Descriptors = max(u.ResidentMiB, most.ResidentMiB), max(u.Descriptors, most.Descriptors)
		if most = u; u.ResidentMiB > mostMiB && !HasRaceDetector() || u.Descriptors > mostDescriptors {
			t.Fatalf("%s: the node has %d MiB resident and %d descriptors", flood.name, u.ResidentMiB, u.Descriptors)
		}
		if gap = max(gap, time.Since(last)); a.Count() > seen {
			last, seen = time.Now(), a.Count()
		}
		unanswered := *Long && slices.ContainsFunc(flood.answered, func(topic mesh.Topic) bool { return counts.replies[topic.ID].Load() == 0 })
		return time.Since(began) >= span && !unanswered && (flood.outage || a.Newest.Load() >= height+5)
	})
	written, logged := most.DiskMiB-before.DiskMiB, most.LogBytes-before.LogBytes
	t.Logf("%s, for %v: %d connections sent %d MiB and read %d. The node had %d MiB resident and %d descriptors, worked for %v, and wrote %d MiB and %d bytes of log. %d payments settled, with gaps of up to %v",
		flood.name, time.Since(began).Round(time.Second), counts.connections.Load(), counts.sent.Load()>>20, counts.received.Load()>>20,
		most.ResidentMiB, most.Descriptors, most.Busy-before.Busy, written, logged, seen-settled, gap.Round(100*time.Millisecond))
	if written > 128 && !flood.spam || logged > 1<<20 {
		t.Errorf("%s: the node has written %d MiB, and %d bytes of log", flood.name, written, logged)
	}
}

// The victim is a validator that every quorum needs. A few floods are staged briefly, and with -long each in turn.
func TestFloodsOfAFaultyValidatorAndFollowerStayWithinTheStatedCosts(t *testing.T) {
	names, span, faulty := "every topic$|reconnections|replayed hand-offs in", 2*time.Second, int64(1)
	if *Long {
		names, span, faulty = *peerFloods, *peerFloodFor, int64(*peerFloodPeers)
	}
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), slices.Concat([]int64{faulty, faulty, faulty}, slices.Repeat([]int64{1}, int(faulty)), []int64{0})...)
	honest := n.Nodes[:3]
	n.Client = n.Connect(honest...)
	var (
		intruders []*intruder
		counts    traffic
		hosts     sync.WaitGroup
	)
	t.Cleanup(hosts.Wait)
	junk := make([]byte, wire.AskTopic.MaxBytes)
	for _, v := range n.Nodes[len(honest):] {
		in := newIntruder(v, &counts)
		if intruders = append(intruders, in); v.Power > 0 {
			hosts.Go(func() { in.host(t.Context(), junk) })
		}
	}
	d := StartDiary(n, honest...)
	a := newArsenal(d)
	for _, flood := range a.floods() {
		if !regexp.MustCompile(names).MatchString(flood.name) {
			continue
		}
		func() {
			if flood.outage {
				Signal(syscall.SIGSTOP, honest[2])
				defer Signal(syscall.SIGCONT, honest[2])
			}
			a.stage(flood, span, honest[0], intruders)
		}()
		d.GoOn()
	}
	d.Close(honest...)
}
