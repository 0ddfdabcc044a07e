package load

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/traffic"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
)

// A roll is the payers of one stream. Payer n has the keys of the accounts from n on. With one key it is that account itself.
type roll struct {
	accounts *Accounts
	keyed    int // how many accounts have keys
	count    int
	signers  weighted[[2]int] // a threshold, and a number of keys
	seed     uint64
}

func newRoll(w *workload.Workload, p *workload.Payments, accounts *Accounts) roll {
	r := roll{accounts: accounts, keyed: w.Accounts, count: min(p.Payers, w.Accounts), seed: w.Rand("signers").Uint64()}
	for _, c := range orElse(p.Signers, "1") {
		threshold, keys := c.Value.Policy()
		r.signers.add([2]int{threshold, keys}, c.Weight)
	}
	return r
}

func orElse[T any](choices []workload.Choice[T], only T) []workload.Choice[T] {
	if choices == nil {
		return []workload.Choice[T]{{Value: only, Weight: 1}}
	}
	return choices
}

func weighChoices[T any](choices []workload.Choice[T], only T) (w weighted[T]) {
	for _, c := range orElse(choices, only) {
		w.add(c.Value, c.Weight)
	}
	return w
}

// payer returns a payer's account, and the keys that seal for it.
func (r roll) payer(n int) (format.Party, []secret) {
	size := r.signers.draw(rand.New(rand.NewPCG(r.seed, uint64(n))))
	policy, keys := format.Policy{Threshold: size[0]}, make([]secret, 0, size[0])
	for i := range size[1] {
		key := r.accounts.secret((n + i) % r.keyed)
		if policy.Keys = append(policy.Keys, key.address); i < size[0] {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(policy.Keys, func(a, b format.Address) int { return bytes.Compare(a[:], b[:]) })
	return policy.Party(), keys
}

// A gateway draws the payments of one worker.
type gateway struct {
	roll
	payers    *workload.Picker
	shapes    weighted[workload.PaymentShape]
	once      weighted[workload.Once]
	deadlines weighted[workload.Seconds]
	start     time.Time // of the run
	resends   resends
}

func newGateway(w *workload.Workload, s workload.Stream, accounts *Accounts, start time.Time) *gateway {
	p, senders := s.Payments, s.Senders
	g := &gateway{
		roll: newRoll(w, p, accounts), start: start,
		shapes: weighChoices(p.Shapes, workload.Transfer), once: weighChoices(p.Once, workload.NoKey), deadlines: weighChoices(p.Deadline, 0),
	}
	for i := range senders.Range {
		senders.Range[i] *= float64(g.count) / float64(w.Accounts)
	}
	g.payers = w.Picker(senders, "senders")
	return g
}

// An order is a payment as its payer stores it.
type order struct {
	payer, payee, other int
	sender              int
	shape               workload.PaymentShape
	amount              uint64
	key                 string
	life                time.Duration // from its sending to its deadline
	first, due          time.Duration // when it was first sent, and when it is sent next
}

// resends are the orders that will be sent again, soonest first.
type resends []order

func (r resends) Len() int           { return len(r) }
func (r resends) Less(i, j int) bool { return r[i].due < r[j].due }
func (r resends) Swap(i, j int)      { r[i], r[j] = r[j], r[i] }
func (r *resends) Push(o any)        { *r = append(*r, o.(order)) }

func (r *resends) Pop() any {
	last := (*r)[len(*r)-1]
	*r = (*r)[:len(*r)-1]
	return last
}

// payment draws a new payment, unless an earlier one is due again.
func (d *drawer) payment(at time.Duration) intent {
	g, resend := d.gateway, d.Payments.Resend
	if len(g.resends) > 0 && g.resends[0].due <= at {
		o := heap.Pop(&g.resends).(order)
		switch resend.As {
		case workload.Later:
			o.first = at
		case workload.Other:
			o.amount++
		case workload.Same:
		}
		return d.pay(o, at)
	}
	o := order{payer: g.payers.Pick(d.rand, at), payee: d.payee(at), shape: g.shapes.draw(d.rand), amount: 2 + d.rand.Uint64N(500), first: at}
	if o.sender, o.other = o.payer, (o.payer+1+d.rand.IntN(max(g.keyed-1, 1)))%g.keyed; d.rand.Float64() < d.Payments.SponsoredShare {
		o.sender = d.rand.IntN(g.keyed)
	}
	if d.rand.Float64() < d.FailShare {
		o.amount = traffic.TooMuch
	}
	switch g.once.draw(d.rand) {
	case workload.UUID:
		o.key = string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, d.rand.Uint64()), d.rand.Uint64()))
	case workload.TextKey:
		o.key = fmt.Sprintf("E2E%016X%016X", d.rand.Uint64(), d.rand.Uint64())
	case workload.NoKey:
	}
	if o.life = g.deadlines.draw(d.rand).Duration(); o.key != "" && resend != nil && d.rand.Float64() < resend.Share {
		o.due = at + (resend.After[0] + workload.Seconds(d.rand.Float64())*(resend.After[1]-resend.After[0])).Duration()
		heap.Push(&g.resends, o)
	}
	return d.pay(o, at)
}

// startedBefore is how long before its sending a payment becomes valid. The chain's time is later than the clocks' after a halt.
const startedBefore = 2 * time.Minute

// pay returns the transaction of an order.
func (d *drawer) pay(o order, at time.Duration) intent {
	g, t, s := d.gateway, d.transaction(o.sender, traffic.NoFailure), new(signing)
	if t.apps = workload.AppsOf(workload.App(traffic.Ledger)); o.amount >= traffic.TooMuch {
		t.failLeg = 0
	}
	party, keys := g.payer(o.payer)
	payee, other := d.accounts[o.payee], g.accounts.secret(o.other)
	usd, amount := format.Text("USD"), format.Uint(o.amount)
	switch o.shape {
	case workload.Transfer:
		t.legs = []format.Leg{client.Leg("ledger", "transfer", payee.Value(), usd, amount)}
	case workload.Via:
		t.legs = []format.Leg{
			client.Leg("ledger", "withdraw", usd, amount),
			client.Leg("ledger", "deposit", payee.Value(), usd, format.Uint(o.amount-1)),
			client.Leg("ledger", "deposit", other.address.Value(), usd, format.Text("all")),
		}
	case workload.DvP:
		t.legs = []format.Leg{
			client.Leg("ledger", "transfer", other.address.Value(), usd, amount),
			client.Leg("ledger", "transfer", party.Account.Value(), format.Text("EUR"), amount),
		}
	}
	if party.Account != d.accounts[o.sender] || o.shape == workload.DvP {
		s.act(party, keys...)
		s.Actors = make([]uint8, len(t.legs))
	}
	if o.shape == workload.DvP && other.address != party.Account {
		s.act(format.OneKey(other.address).Party(), other)
		s.Actors[1] = 1
	}
	if o.key != "" {
		deadline := g.start.Add(o.first + o.life)
		s.Once = format.Once{Key: o.key, Keep: max(d.Payments.KeepMinutes-format.LeastKeep, 0)}
		s.NotBefore, s.NotAfter = min(g.start.Add(o.first-startedBefore).UnixMilli(), deadline.UnixMilli()), deadline.UnixMilli()
		t.mayFail = o.first+o.life <= at || o.due != 0 // Either of two copies may come first.
	}
	if o.key != "" || s.Parties != nil {
		t.signing = s
	}
	return t
}

// payee draws who is paid: mostly somebody with a subscriber, if there are any.
func (d *drawer) payee(at time.Duration) int {
	payee := d.targets.Pick(d.rand, at)
	if len(d.watched) > 0 && (d.unwatched == 0 || d.rand.Float64() >= d.unwatched) {
		payee = d.everyone - len(d.watched) + d.rand.IntN(len(d.watched))
	}
	return payee
}
