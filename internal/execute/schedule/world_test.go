package schedule_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute/schedule"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

const interval = 125 * time.Millisecond

var network = &genesis.Genesis{Window: 480, Applications: []genesis.Application{
	{Name: "a", Issues: []string{"X"}}, {Name: "b"}, {Name: "c"}, {Name: "d"},
}}

const everyApp = bundle.Set(0b1111)

// A world is a chain with one proposer, whose applications take made-up time.
type world struct {
	state     *order.State
	below     schedule.Below
	cut       []*format.Tx
	salt      uint64
	callTime  [4]time.Duration
	stalled   bundle.Set
	quotas    schedule.Quotas
	failing   bundle.Set          // their calls end in an error
	rehearsal schedule.Rehearsal  // for the next height
	scheduler *schedule.Scheduler // of the last one

	settledAt map[format.ID]format.Height
	took      time.Duration // by the last height's passes
	passes    int           // likewise
	items     int           // of all calls
	mostBytes int           // of any call
	failures  int           // the calls that failed
}

func newWorld() *world {
	const call = time.Millisecond / 2
	return &world{state: order.New(network), callTime: [...]time.Duration{call, call, call, call}, settledAt: map[format.ID]format.Height{}}
}

// legs reads a bundle such as "a:spend b a:save". A call is a word, which [toy.run] knows.
func legs(text string) (legs []format.Leg) {
	for field := range strings.FieldsSeq(text) {
		app, call, _ := strings.Cut(field, ":")
		legs = append(legs, format.Leg{App: app, Call: []byte(call)})
	}
	return legs
}

// chainThrough returns a bundle that cannot settle before the last one like it has.
func chainThrough(apps string) string { return "a:spend " + apps + " a:save" }

func address(payer int) (a format.Address) {
	binary.BigEndian.PutUint64(a[:], uint64(payer)+1)
	return a
}

func (w *world) send(payer, count int, text string) (ids []format.ID) {
	for range count {
		w.salt++
		unsigned := format.Draft{Salt: w.salt, Expiry: w.state.Height() + network.Window, Legs: legs(text)}.Unsigned(address(payer))
		tx := must.Get(format.ParseTx(append(unsigned, make([]byte, ed25519.SignatureSize)...)))
		w.cut, ids = append(w.cut, tx), append(ids, tx.ID)
	}
	return ids
}

// crowd sends one bundle each from so many new keys.
func (w *world) crowd(keys int, text string) (ids []format.ID) {
	for range keys {
		ids = append(ids, w.send(1000+int(w.salt), 1, text)...)
	}
	return ids
}

func (w *world) order() *order.Ordering {
	o := w.state.Order(0, []*format.Batch{{Txs: w.cut}})
	w.cut = nil
	return o
}

// commit settles a transcript, and every segment but those of stalled applications.
func (w *world) commit(o *order.Ordering, m *format.Manifest, transcript format.Transcript) *order.Settlement {
	segments := make([]int, len(o.Queues))
	for part := range (everyApp &^ w.stalled).All() {
		segments[part] = len(o.Queues[part])
	}
	s := must.Get(o.Settle(segments, transcript))
	for _, b := range s.Run {
		w.settledAt[b.Tx.ID] = o.Height
	}
	m.Height = o.Height
	w.state.Advance(s)
	w.below = schedule.Below{Manifest: m, Settlement: s}
	return s
}

// skip plays a proposer that orders all, and runs nothing.
func (w *world) skip(hints format.Manifest) { w.commit(w.order(), &hints, nil) }

// decide plays an honest proposer.
func (w *world) decide() *order.Settlement {
	ordered := schedule.CutOf([]*format.Batch{{Txs: w.cut}})
	o := w.order()
	limits := schedule.LimitsFor(interval, ordered, time.Hour)
	limits.Quotas = w.quotas
	s := schedule.New(o, everyApp&^w.stalled, w.below, limits)
	rehearsal := w.rehearsal
	s.StartFrom(&rehearsal)
	toys := []toy{{0}, {0}, {0}, {0}}
	w.rehearsal, w.scheduler, w.took, w.passes = schedule.Rehearsal{}, s, 0, 0
	for pass, ok := s.Next(); ok; pass, ok = s.Next() {
		replies, longest := w.run(toys, pass)
		w.took += longest
		w.passes++
		s.Observe(pass, replies, w.took)
	}
	return w.commit(o, &format.Manifest{Overruns: s.Overruns(), Full: s.Full()}, s.Transcript())
}

// run makes the calls of a pass, and returns how long the longest took.
func (w *world) run(toys []toy, pass schedule.Pass) (replies []schedule.Reply, longest time.Duration) {
	for _, call := range pass.Calls {
		reply := toys[call.Part].run(call, pass.Budget)
		if w.failing.Has(call.Part) {
			reply = schedule.Reply{Failed: true}
			w.failures++
		}
		reply.Took += w.callTime[call.Part]
		replies, longest = append(replies, reply), max(longest, reply.Took)
		w.items += len(call.Items)
		w.mostBytes = max(w.mostBytes, callBytes(call))
	}
	return replies, longest
}

func callBytes(call bundle.Call) (size int) {
	for _, item := range call.Items {
		for _, leg := range item.Legs {
			size += len(leg.Call)
		}
	}
	return size
}

func (w *world) hasSettled(ids ...format.ID) bool {
	return !slices.ContainsFunc(ids, func(id format.ID) bool { return w.settledAt[id] == 0 })
}

// A toy is an application. It holds its state before each item that it has run, and after the last.
type toy []uint64

// run takes a call that reads as a duration for a leg of that length.
func (t *toy) run(call bundle.Call, budget time.Duration) (reply schedule.Reply) {
	*t = (*t)[:len(*t)-call.Rewind]
	for _, item := range call.Items {
		state, result := (*t)[len(*t)-1], protocol.Result{}
		for _, leg := range item.Legs {
			purse := leg.Purse
			switch string(leg.Call) {
			case "spend":
				purse = purse.WithAmount("X", state+1)
			case "save":
				state, purse = (31*state+purse.Amount("X")+7)%1_000_003, format.Purse{}
			case "give":
				purse = purse.WithAmount("X", 1)
			case "take":
				purse = format.Purse{}
			default:
				length, _ := time.ParseDuration(string(leg.Call))
				reply.Took += length
			}
			result.Purses = append(result.Purses, purse)
		}
		if reply.Took > budget {
			reply.Took = budget
			break
		}
		*t = append(*t, state)
		reply.Results = append(reply.Results, result)
	}
	return reply
}
