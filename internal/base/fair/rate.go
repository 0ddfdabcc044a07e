package fair

import (
	"container/heap"
	"container/list"
	"context"
	"math"
	"sync"
	"time"
)

// A Rate shares a flow of work among parties, which are named by keys of type K.
// Costs are in any unit. It is safe for concurrent use.
//
// Each party has a debt of its own, and the flow pays off all debts at the same
// speed. So among n parties, a request of cost c waits at most n·c/perSecond behind
// its own party's earlier requests, however much the others owe. One queue for
// all would let a party with large requests delay everyone.
//
// This is processor sharing, kept in virtual time: level is how much a debtor of weight one has
// been paid, and a debt is the level at which it will be cleared. A party that owes
// nothing and runs nothing takes no memory.
type Rate[K comparable] struct {
	perSecond, burst float64
	turns            Turns[K] // of the calls of Do
	weigh            func(K) int

	mu      sync.Mutex
	updated time.Time
	saved   float64 // the flow that nobody needed, up to burst; zero while anyone owes
	level   float64
	weight  float64 // of all debtors; a whole number, so that no error gathers in it
	debts   map[K]*debt[K]
	soonest soonestFirst[K] // the same debts
	timer   *time.Timer     // fires when the first of them is cleared
}

// NewRate returns a rate that saves up to burst while it is not used.
func NewRate[K comparable](perSecond, burst int) *Rate[K] {
	return NewWeightedRate(perSecond, burst, func(K) int { return 1 })
}

// NewWeightedRate is like [NewRate], but pays each debt in proportion to its party's weight, which counts as
// at least one. It calls weigh, with its own lock held, whenever a party begins to owe.
func NewWeightedRate[K comparable](perSecond, burst int, weigh func(K) int) *Rate[K] {
	return &Rate[K]{
		weigh:     weigh,
		perSecond: float64(perSecond),
		burst:     float64(burst),
		updated:   time.Now(),
		saved:     float64(burst),
		debts:     map[K]*debt[K]{},
	}
}

// A debt is what one party owes: all that it has been charged, and the cost of its
// first waiter. The other waiters' costs are added as they come to the front.
type debt[K comparable] struct {
	key     K
	weight  float64
	cleared float64   // the level at which it is paid off
	waiters list.List // of *waiter, oldest first
	index   int       // in Rate.soonest
}

type waiter struct {
	cost float64
	paid chan struct{}
}

// Take waits until the party's debt and cost have been paid, and is for work whose
// cost is known beforehand. If ctx ends first, the party owes nothing for this call.
// A new key earns nothing by being new, so strangers may choose their keys.
func (r *Rate[K]) Take(ctx context.Context, key K, cost int) error {
	w := &waiter{cost: float64(cost), paid: make(chan struct{})}
	var (
		d     *debt[K]
		place *list.Element
	)
	r.update(func() {
		d = r.debtOf(key)
		place = d.waiters.PushBack(w)
		if d.waiters.Len() == 1 {
			r.add(d, w.cost)
		}
	})
	if w.isPaid() {
		return nil
	}
	select {
	case <-w.paid:
		return nil
	case <-ctx.Done():
	}
	r.update(func() {
		if !w.isPaid() {
			r.withdraw(d, place)
		}
	})
	return context.Cause(ctx)
}

// Charge adds the cost of work that is already done to the party's debt. That
// delays the party's own requests, and nobody else's.
func (r *Rate[K]) Charge(key K, cost int) {
	r.update(func() { r.add(r.debtOf(key), float64(cost)) })
}

// Delay returns how long the party's debt takes to pay, if as many others keep owing.
func (r *Rate[K]) Delay(key K) (delay time.Duration) {
	r.update(func() {
		if d := r.debts[key]; d != nil {
			delay = time.Duration((d.cleared - r.level) * r.weight / r.perSecond * float64(time.Second))
		}
	})
	return delay
}

// Owed returns the party's debt.
func (r *Rate[K]) Owed(key K) (owed int) {
	r.update(func() {
		if d := r.debts[key]; d != nil {
			owed = int((d.cleared - r.level) * d.weight)
		}
	})
	return owed
}

// Debtors returns how many parties owe anything, or wait.
func (r *Rate[K]) Debtors() (parties int) {
	r.update(func() { parties = len(r.debts) })
	return parties
}

// MostOwed returns the largest debt of any party. It looks at them all.
func (r *Rate[K]) MostOwed() (most int) {
	r.update(func() {
		for _, d := range r.soonest {
			most = max(most, int((d.cleared-r.level)*d.weight))
		}
	})
	return most
}

// Do is for work whose cost is known only afterwards. It waits for the party's debt
// to be paid, runs work, and charges what that returns, even if ctx has ended meanwhile.
//
// At most atOnce calls of one party run together, which bounds what it can overdraw.
// All calls on one Rate must give the same number. Every party can overdraw that
// much, so Do suits a bounded set of parties, such as peers.
func (r *Rate[K]) Do(ctx context.Context, key K, atOnce int, work func() (cost int)) error {
	done, err := r.turns.Take(ctx, key, atOnce)
	if err != nil {
		return err
	}
	defer done()
	if err := r.Take(ctx, key, 0); err != nil {
		return err
	}
	r.Charge(key, work())
	return nil
}

// update brings the debts up to the present, makes a change, and sets the timer.
func (r *Rate[K]) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.saved += now.Sub(r.updated).Seconds() * r.perSecond
	r.updated = now
	r.pay()
	change()
	r.pay()

	if r.timer != nil {
		r.timer.Stop()
	}
	if len(r.soonest) > 0 {
		nanoseconds := r.needed() / r.perSecond * float64(time.Second)
		r.timer = time.AfterFunc(time.Duration(math.Ceil(nanoseconds)), func() { r.update(func() {}) })
	}
}

// needed returns the flow that it takes to clear the smallest debt.
func (r *Rate[K]) needed() float64 {
	return max(0, r.soonest[0].cleared-r.level) * r.weight
}

// pay spends what is saved on all debts by their weights, and lets the waiters go that it pays for.
func (r *Rate[K]) pay() {
	for len(r.soonest) > 0 {
		needed := r.needed()
		if needed > r.saved {
			r.level += r.saved / r.weight
			r.saved = 0
			return
		}
		d := r.soonest[0]
		r.saved -= needed
		r.level = d.cleared
		if first := d.waiters.Front(); first != nil {
			close(d.waiters.Remove(first).(*waiter).paid)
		}
		if d.waiters.Len() > 0 {
			r.add(d, d.firstCost())
			continue
		}
		heap.Pop(&r.soonest)
		delete(r.debts, d.key)
		r.weight -= d.weight
	}
	r.level = 0
	r.saved = min(r.saved, r.burst)
}

func (r *Rate[K]) debtOf(key K) *debt[K] {
	d := r.debts[key]
	if d == nil {
		d = &debt[K]{key: key, weight: float64(max(r.weigh(key), 1)), cleared: r.level}
		r.debts[key], r.weight = d, r.weight+d.weight
		heap.Push(&r.soonest, d)
	}
	return d
}

// add changes a debt. It never falls below nothing.
func (r *Rate[K]) add(d *debt[K], cost float64) {
	d.cleared = max(r.level, d.cleared+cost/d.weight)
	heap.Fix(&r.soonest, d.index)
}

// withdraw removes a waiter that has not been paid for.
func (r *Rate[K]) withdraw(d *debt[K], place *list.Element) {
	before := d.firstCost()
	d.waiters.Remove(place)
	r.add(d, d.firstCost()-before)
}

// firstCost returns the cost of the first waiter, or zero if there is none.
func (d *debt[K]) firstCost() float64 {
	if first := d.waiters.Front(); first != nil {
		return first.Value.(*waiter).cost
	}
	return 0
}

func (w *waiter) isPaid() bool {
	select {
	case <-w.paid:
		return true
	default:
		return false
	}
}

// soonestFirst is a [heap.Interface].
type soonestFirst[K comparable] []*debt[K]

func (h soonestFirst[K]) Len() int           { return len(h) }
func (h soonestFirst[K]) Less(i, j int) bool { return h[i].cleared < h[j].cleared }

func (h soonestFirst[K]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index = i
	h[j].index = j
}

func (h *soonestFirst[K]) Push(x any) {
	d := x.(*debt[K])
	d.index = len(*h)
	*h = append(*h, d)
}

func (h *soonestFirst[K]) Pop() any {
	last := len(*h) - 1
	d := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return d
}
