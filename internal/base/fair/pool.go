package fair

import (
	"cmp"
	"container/heap"
	"container/list"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"
)

// ErrOverShare means that there is no room, and that nobody who holds more than
// the claimant could be made to give way.
var ErrOverShare = errors.New("over the fair share")

// A Holder is one connection of one host. Connection is never zero.
type Holder struct {
	Host       string
	Connection uint64
}

// A Pool shares an amount among holders that cannot be trusted to give it back.
// Its capacity is in any unit. It is safe for concurrent use.
//
// While there is room, anyone may take any amount. When there is none, whoever
// holds the most gives way to whoever holds less: first among hosts, and then among
// the connections of one host. So a busy gateway may use the whole of a quiet
// node, and nobody can keep others out by getting there first.
//
// The accounts say who is entitled to what, and drop a claim the moment that it
// is evicted. The semaphore says what is in use, and counts that claim until it
// is released. Neither ever exceeds the capacity, so a claim that the accounts
// admit waits only for evicted ones to leave.
type Pool struct {
	capacity, perConnection int64
	inUse                   *semaphore.Weighted

	mu       sync.Mutex
	all      account
	opened   uint64              // how many accounts have been
	accounts map[Holder]*account // a host's own has no Connection; none is without a claim
}

// NewPool returns a pool of which no connection ever gets more than perConnection.
func NewPool(capacity, perConnection int64) *Pool {
	return &Pool{
		capacity: capacity, perConnection: min(perConnection, capacity),
		inUse: semaphore.NewWeighted(capacity), accounts: map[Holder]*account{},
	}
}

// A Claim is a part of a pool.
type Claim struct {
	pool   *Pool
	holder Holder
	size   int64
	evict  func()
	entry  *list.Element // in its connection's account; nil once evicted or released
}

// Take claims size, which must be positive. If the claim later has to give way,
// the pool calls evict, which must neither block nor use the pool. Its holder must
// then release it within a bounded time, because the next Take waits for that.
func (p *Pool) Take(ctx context.Context, h Holder, size int64, evict func()) (*Claim, error) {
	c := &Claim{pool: p, holder: h, size: size, evict: evict}
	if !p.admit(c) {
		return nil, ErrOverShare
	}
	if p.inUse.Acquire(ctx, size) != nil {
		p.withdraw(c)
		return nil, context.Cause(ctx)
	}
	return c, nil
}

// Release gives a claim back. It must be called once, evicted or not.
func (c *Claim) Release() {
	c.pool.inUse.Release(c.size)
	c.pool.withdraw(c)
}

func (p *Pool) admit(c *Claim) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held(c.holder)+c.size > p.perConnection {
		return false
	}
	for p.all.held+c.size > p.capacity {
		victim := p.victim(c)
		if victim == nil {
			return false
		}
		p.remove(victim)
		victim.evict()
	}
	host := p.open(&p.all, c.holder.host())
	connection := p.open(host, c.holder)
	c.entry = connection.claims.PushBack(c)
	p.adjust(connection, c.size)
	return true
}

// victim returns the claim that gives way to c, or nil. It is the oldest of a
// holder that has at least as much as the claimant asks to have.
func (p *Pool) victim(c *Claim) *Claim {
	if largest := p.all.members[0]; largest.held >= p.held(c.holder.host())+c.size {
		return largest.members[0].oldest()
	}
	if own := p.accounts[c.holder.host()]; own != nil && own.members[0].held >= p.held(c.holder)+c.size {
		return own.members[0].oldest()
	}
	return nil
}

func (p *Pool) withdraw(c *Claim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.entry != nil {
		p.remove(c)
	}
}

func (p *Pool) remove(c *Claim) {
	connection := p.accounts[c.holder]
	connection.claims.Remove(c.entry)
	c.entry = nil
	p.adjust(connection, -c.size)
}

func (h Holder) host() Holder { return Holder{Host: h.Host} }

func (p *Pool) held(h Holder) int64 {
	if a := p.accounts[h]; a != nil {
		return a.held
	}
	return 0
}

// open returns a holder's account, which it adds to parent if it is new.
func (p *Pool) open(parent *account, h Holder) *account {
	a := p.accounts[h]
	if a == nil {
		p.opened++
		a = &account{holder: h, serial: p.opened, parent: parent}
		p.accounts[h] = a
		heap.Push(&parent.members, a)
	}
	return a
}

// adjust changes what an account and those above it hold, and closes the empty ones.
func (p *Pool) adjust(a *account, change int64) {
	for ; a.parent != nil; a = a.parent {
		a.held += change
		if a.held > 0 {
			heap.Fix(&a.parent.members, a.index)
			continue
		}
		heap.Remove(&a.parent.members, a.index)
		delete(p.accounts, a.holder)
	}
	a.held += change
}

// An account is what the whole pool, a host or a connection holds.
type account struct {
	holder Holder
	serial uint64
	held   int64
	parent *account
	index  int // among its parent's members

	members largestFirst // the pool's hosts, or a host's connections
	claims  list.List    // a connection's, oldest first
}

func (a *account) oldest() *Claim { return a.claims.Front().Value.(*Claim) }

// largestFirst is a [heap.Interface]. Among equals the oldest is first, so that a
// newcomer has time to do what it came for.
type largestFirst []*account

func (h largestFirst) Len() int { return len(h) }

func (h largestFirst) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[j].held, h[i].held), cmp.Compare(h[i].serial, h[j].serial)) < 0
}

func (h largestFirst) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index = i
	h[j].index = j
}

func (h *largestFirst) Push(x any) {
	a := x.(*account)
	a.index = len(*h)
	*h = append(*h, a)
}

func (h *largestFirst) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return a
}
