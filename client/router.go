package client

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/genesis"
)

// none stands where an endpoint's index is wanted and there is no such
// endpoint.
const none = -1

const (
	// The near endpoints are the quickest nearShare of them by weight, and all that
	// are within nearMargin of those. At 100 validators an eighth is 12 lanes, which
	// carry 15,000 transactions a second.
	nearShare = 1.0 / 8
	// While receipts are slow, one submission in scoutEvery goes beyond the near endpoints. If those
	// all hide their receipts, nothing else would show that the network works. It is prime,
	// so as not to fall in step with a pattern in the traffic.
	scoutEvery = 127
	// Any attempt but the first goes to the best of so many even draws. With a third
	// of the endpoints penalised, one in 243 goes to such a one. The very best would
	// always be near, and get all the retries after a stall.
	draws = 5

	// Each unit of penalty halves an endpoint's weight. A miss adds missPenalty, a success
	// keeps keptPenalty of it, and one unit is forgotten in each [memory]. So one that
	// misses every other request, or more, gets a 256th of its share.
	maxPenalty  = 8
	missPenalty = 2
	keptPenalty = 0.75
)

// A kind is a kind of request. An endpoint may be good at one and bad at another,
// and a surge of bundles that every node refuses must not move the singles.
type kind int

const (
	singles kind = iota
	bundles
	reads
	kinds
)

// A router knows which endpoints are worth asking, and how much their word
// weighs. It is safe for concurrent use, and never reads the clock.
//
// It keeps two things about an endpoint. Probes say whether it answers and how
// soon, which a faulty one can make look as good as it likes. Its penalty says how
// it has lately served real requests, which it cannot.
type router struct {
	weights    sync.RWMutex // guards these, and each member's validator and power; they change under mu too
	everyone   []int
	roster     genesis.Roster
	totalPower int64
	era        int // counts the rosters

	mu       sync.Mutex // guards the rest, but for each member's validator and power
	members  []member
	rand     *rand.Rand
	rankedAt time.Time
	stale    bool // a member has failed, or has been probed, since then
	near     [kinds][]candidate
	pool     []int // scratch for eligible
	// Probes follow demand, and trouble: see [router.startProbes].
	troubledAt           time.Time
	surveys              int
	partial              *survey // the last, unless it has asked everyone
	chosenAt, surveyedAt time.Time
	routed, surveyed     int // first attempts that went by the ranking: in all, and before the last survey
	// Surveys have found samples lacking from the one time to the other: see [router.lose].
	lackingSince, lackedAt time.Time
}

type member struct {
	// validator is the slot, or none for a node without power.
	validator int
	power     int64

	penalty [kinds]float64
	record  record
	// An endpoint that fails gets nothing until avoidUntil, and is down from then on too.
	// Only a probe that leaves after notBefore ends either.
	downSince, avoidUntil, notBefore time.Time
	// One that is catching up may refuse submissions while its status says that it admits. So no probe ends this.
	behindUntil time.Time

	probing  bool
	probedAt time.Time
	// trips are the last two round trips. The shorter counts, so that one hiccup
	// does not send the traffic far away.
	trips  [2]time.Duration
	unwell bool // it is behind or busy, or lacks an application, by its own word
	// spared means that it is unwell, and that some honest validator is not. The quorum may be waiting for it,
	// and the others then seem late. To turn to it would feed the very backlog that they are late with.
	spared bool

	sample sample    // for the next survey
	lostAt time.Time // when a survey last found that its lane does not deliver
	// withheldAt is when it last did so although the client was in a crowd.
	withheldAt time.Time
}

func (m *member) trip() time.Duration { return min(m.trips[0], m.trips[1]) }

// latency is about how long the endpoint takes to have a result.
func (m *member) latency() time.Duration {
	if m.unwell {
		return m.trip() + guessAfter
	}
	return m.trip()
}

// silent reports whether the endpoint is down or catching up, or its probe is overdue.
func (m *member) silent(now time.Time) bool {
	return !m.downSince.IsZero() || now.Before(m.behindUntil) || m.probing && now.Sub(m.probedAt) > readPatience(m.trip(), 1)
}

// A candidate is an endpoint with its relative chance of being drawn.
type candidate struct {
	endpoint int
	weight   float64
}

func newRouter(endpoints int, totalPower int64, seed uint64) *router {
	r := &router{totalPower: totalPower, rand: rand.New(rand.NewPCG(seed, 0))}
	for range endpoints {
		r.add(func() {})
	}
	return r
}

// add adds an endpoint. Nobody can choose or weigh it before publish has returned.
func (r *router) add(publish func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.weights.Lock()
	defer r.weights.Unlock()
	r.everyone = append(r.everyone, len(r.members))
	r.members = append(r.members, member{validator: none, trips: [2]time.Duration{spread, spread}}) // until it is probed
	publish()
}

// allBut returns every other endpoint.
func (r *router) allBut(endpoint int) []int {
	r.weights.RLock()
	defer r.weights.RUnlock()
	return slices.Delete(slices.Clone(r.everyone), endpoint, endpoint+1)
}

// view returns a copy of what is known of an endpoint.
func (r *router) view(endpoint int) member {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.members[endpoint]
}

// served notes a request that an endpoint saw through in good time. That earns nothing
// soon after it has lost one, or a lane that delivers by fits would keep its share.
func (r *router) served(endpoint int, k kind, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := &r.members[endpoint]; k == reads || now.Sub(m.lostAt) > memory {
		m.penalty[k] *= keptPenalty
	}
}

// missed notes a request that an endpoint refused or sat on. That proves no fault,
// so the endpoint only gets less of the traffic.
func (r *router) missed(endpoint int, k kind) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := &r.members[endpoint]
	m.penalty[k] = min(m.penalty[k]+missPenalty, maxPenalty)
}

// failed notes a broken connection, a lie, or an endpoint that is unfit by its own word.
func (r *router) failed(endpoint int, lied bool, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := &r.members[endpoint]
	m.downSince = cmp.Or(m.downSince, now)
	m.avoidUntil = now.Add(avoidFor)
	if lied {
		m.penalty = [kinds]float64{maxPenalty, maxPenalty, maxPenalty}
		m.notBefore = m.avoidUntil
	} else if now.After(m.notBefore) {
		m.notBefore = now
	}
	r.stale = true
}

// catchesUp notes that an endpoint has refused a submission for that reason.
func (r *router) catchesUp(endpoint int, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.members[endpoint].behindUntil = now.Add(defaultAfter)
}

// first picks the endpoint for a request's first attempt, or none if all are avoided. With scouts, it is now and then a far one.
func (r *router) first(k kind, entry []int, scouts bool, now time.Time) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rank(now)
	if len(entry) > 0 {
		if e := entry[r.rand.IntN(len(entry))]; !now.Before(r.members[e].avoidUntil) {
			return e
		}
		if pool := r.eligible(entry, now, anyone); len(pool) > 0 {
			return pool[r.rand.IntN(len(pool))]
		}
		return r.drawBest(k, now, 1, anyone)
	}
	r.routed++
	near := r.near[k]
	if len(near) == 0 || scouts && r.routed%scoutEvery == 0 {
		far := func(e int) bool {
			return !slices.ContainsFunc(near, func(c candidate) bool { return c.endpoint == e })
		}
		return r.drawBest(k, now, draws, far, anyone)
	}
	left := r.rand.Float64() * weigh(near)
	for _, c := range near[1:] {
		if left -= c.weight; left < 0 {
			return c.endpoint
		}
	}
	return near[0].endpoint
}

func anyone(int) bool { return true }

// sparingTries is for how many of a submission's attempts the spared are left out. The one honest
// validator that is well may have a lane that does not deliver.
const sparingTries = maxHedgedTries / 2

// sparing narrows a choice for [router.next] to those that are not spared.
func (r *router) sparing(tries int, choice func(int) bool) func(int) bool {
	return func(e int) bool { return (tries >= sparingTries || !r.members[e].spared) && choice(e) }
}

// next picks the endpoint for a later attempt, from the first of the choices that leaves
// any, or none. It takes a silent one only if none of the choices leaves another.
func (r *router) next(k kind, now time.Time, choices ...func(endpoint int) bool) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rank(now)
	return r.drawBest(k, now, draws, choices...)
}

func (r *router) drawBest(k kind, now time.Time, count int, choices ...func(int) bool) int {
	cost := func(e int) time.Duration {
		m := &r.members[e]
		return m.latency() + time.Duration(max(m.penalty[k], m.record.penalty(k))*float64(slack))
	}
	for _, silent := range []bool{false, true} {
		for _, choice := range choices {
			pool := r.eligible(r.everyone, now, func(e int) bool { return r.members[e].silent(now) == silent && choice(e) })
			best := none
			for i := 0; i < count && len(pool) > 0; i++ {
				if e := pool[r.rand.IntN(len(pool))]; best == none || cost(e) < cost(best) {
					best = e
				}
			}
			if best != none {
				return best
			}
		}
	}
	return none
}

// eligible returns those of some endpoints that are not avoided, and pass a test.
func (r *router) eligible(endpoints []int, now time.Time, test func(int) bool) []int {
	r.pool = r.pool[:0]
	for _, e := range endpoints {
		if !now.Before(r.members[e].avoidUntil) && test(e) {
			r.pool = append(r.pool, e)
		}
	}
	return r.pool
}

// reachable returns the endpoints that are not avoided, and pass a test.
func (r *router) reachable(now time.Time, test func(int) bool) []int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.eligible(r.everyone, now, test))
}

// rank lets penalties fade, and finds the near endpoints. A silent member's penalty
// stands still, since it has no chance to miss.
func (r *router) rank(now time.Time) {
	r.chosenAt = now
	elapsed := max(now.Sub(r.rankedAt), 0)
	if !r.stale && elapsed < grain {
		return
	}
	r.rankedAt = r.rankedAt.Add(elapsed)
	r.stale = false
	order := r.eligible(r.everyone, now, func(e int) bool { return !r.members[e].silent(now) })
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(r.members[a].latency(), r.members[b].latency()) })
	var well int64
	for _, e := range order {
		if !r.members[e].unwell {
			well += r.members[e].power
		}
	}
	for e := range r.members {
		r.members[e].spared = r.members[e].unwell && well > r.totalPower/3
	}
	for k := range kinds {
		ranked := r.near[k][:0]
		for _, e := range order {
			penalty := &r.members[e].penalty[k]
			*penalty = max(0, *penalty-elapsed.Seconds()/memory.Seconds())
			if !r.members[e].spared {
				ranked = append(ranked, candidate{e, math.Exp2(-*penalty)})
			}
		}
		r.near[k] = r.nearest(ranked)
	}
	r.compareRecords(elapsed)
}

// nearest returns the near ones, which are the front of a ranking. A penalised one counts
// for little, so the circle widens as those in it disappoint.
func (r *router) nearest(ranked []candidate) []candidate {
	var reach time.Duration
	wanted := nearShare * weigh(ranked)
	for i, c := range ranked {
		latency := r.members[c.endpoint].latency()
		if wanted > 0 {
			reach = latency + nearMargin
		} else if latency > reach {
			return ranked[:i]
		}
		wanted -= c.weight
	}
	return ranked
}

func weigh(candidates []candidate) (total float64) {
	for _, c := range candidates {
		total += c.weight
	}
	return total
}
