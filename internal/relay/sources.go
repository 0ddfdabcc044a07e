package relay

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// wantedSources lets a follower lose one without a gap.
	wantedSources = 2
	// renewEvery is how often it renews a seat, and so hears how far that source has come.
	renewEvery = 400 * time.Millisecond
	// maxLag is how far a source may be behind, for as long again, before another is sought.
	maxLag = time.Second
	// starvedAfter is how long a follower goes without a stamp, or without a height that it knows of, before it seeks another.
	starvedAfter = 5 * time.Second
	// banFor is how long it keeps away from a source that has lied, and shunFor from any other that it has left or could not reach.
	banFor, shunFor = 10 * time.Minute, 3 * time.Second
	// A search gives each node askTimeout. One that fails is repeated after a pause, which doubles from leastPause to mostPause.
	askTimeout            = 3 * time.Second
	leastPause, mostPause = 100 * time.Millisecond, 2 * time.Second
	// blameDelay is ample for checking an answer that has arrived.
	blameDelay = 2 * time.Second
	// complainAfter is how long a follower is without any source before it says so.
	complainAfter = 30 * time.Second
)

// sources are the nodes that feed a follower. One that dies, lies or takes back its seat is left at once.
// One that only lags is left when a better is found, or else a slow network would lose all its followers.
type sources struct {
	*Relay
	self format.Address

	mu      sync.Mutex
	bySlot  map[mesh.Peer]*source
	vacated map[mesh.Peer]time.Time      // when each slot last lost a source
	shunned map[format.Address]time.Time // until when
	tip     format.Height                // the highest that a stamp has shown
	stamped time.Time                    // when the last came
	held    format.Height
	moved   time.Time // when held was last the tip, or rose
}

// A node is where a follower can ask for a seat.
type node struct {
	key     format.Address
	address string
}

type source struct {
	node
	offer   offer // its last
	since   time.Time
	abreast time.Time // when it was last within maxLag
	leave   context.CancelCauseFunc
}

func newSources(r *Relay) *sources {
	return &sources{
		Relay: r, self: format.AddressOf(r.config.Key()),
		bySlot: map[mesh.Peer]*source{}, vacated: map[mesh.Peer]time.Time{}, shunned: map[format.Address]time.Time{},
	}
}

// current returns the slots of the sources that are up.
func (s *sources) current() []mesh.Peer {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.bySlot)), func(slot mesh.Peer) bool { return !s.Up(slot) })
}

func (s *sources) pick() (mesh.Peer, bool) {
	slots := s.current()
	if len(slots) == 0 {
		return 0, false
	}
	return slots[rand.IntN(len(slots))], true
}

// above returns the nodes that feed this one however indirectly, and whether it can feed others.
func (s *sources) above() (marks []mark, fed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, source := range s.bySlot {
		marks = append(append(marks, source.offer.above...), markOf(source.key))
	}
	slices.Sort(marks)
	marks = slices.Compact(marks)
	return marks[:min(len(marks), maxAbove)], len(marks) > 0 && len(marks) <= maxAbove
}

var (
	errLied     = errors.New("it has lied")
	errReplaced = errors.New("another is further, or this follower was starved")
	errUnseated = errors.New("it has no seat for this follower any more")
)

// ban spares a source that has only just taken another's slot, since the lie may be that one's. A liar soon lies again.
func (s *sources) ban(slot mesh.Peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if source := s.bySlot[slot]; source != nil && time.Since(s.vacated[slot]) > blameDelay {
		s.shunned[source.key] = time.Now().Add(banFor)
		source.leave(errLied)
	}
}

// lags reports whether a height is more than maxLag behind the newest that is known. The mutex is held.
func (s *sources) lags(height format.Height) bool {
	allowed := max(format.Height(maxLag/s.config.Book.Interval()), spread)
	return height+allowed < max(s.tip, s.heights.Newest())
}

// vacancy returns a slot that wants another source, if there is one. Sources stand in the slots of the first validators.
func (s *sources) vacancy(now time.Time) (_ mesh.Peer, wanted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if held := s.heights.Held(); held != s.held || !s.lags(held) {
		s.held, s.moved = held, now
	}
	validators := s.config.Book.Now()
	for slot := range mesh.Peer(len(validators)) {
		if len(s.bySlot) < wantedSources && s.bySlot[slot] == nil && !validators[slot].IsVacant() {
			return slot, true
		}
	}
	var oldest mesh.Peer
	starved := now.Sub(s.stamped) > starvedAfter || now.Sub(s.moved) > starvedAfter
	for slot, source := range s.bySlot {
		if now.Sub(source.abreast) > maxLag+renewEvery || validators[slot].IsVacant() {
			return slot, true
		}
		if starved = starved && now.Sub(source.since) > starvedAfter; s.bySlot[oldest] == nil || source.since.Before(s.bySlot[oldest].since) {
			oldest = slot
		}
	}
	return oldest, starved
}

func (s *sources) run(ctx context.Context) error {
	var keeping sync.WaitGroup
	defer keeping.Wait()
	for pause, fed := leastPause, time.Now(); wait.Sleep(ctx, pause/2+rand.N(pause)); {
		if len(s.current()) > 0 {
			fed = time.Now()
		}
		slot, wanted := s.vacancy(time.Now())
		if !wanted {
			pause = leastPause
			continue
		}
		found, err := s.search(ctx)
		if err != nil {
			if pause = min(2*pause, mostPause); time.Since(fed) > complainAfter {
				fed = time.Now()
				s.config.Logger.Warn("no node feeds this follower: check that its pass holds, and that it can reach the validators' mesh", "error", err)
			}
			continue
		}
		ctx, leave := context.WithCancelCause(ctx)
		found.leave, pause = leave, leastPause
		s.put(slot, nil, found)
		keeping.Go(func() {
			leave(s.keep(ctx, slot, found))
			s.put(slot, found, nil)
			if cause := context.Cause(ctx); !errors.Is(cause, context.Canceled) {
				s.config.Logger.Info("left a source", "address", found.address, "reason", cause)
			}
		})
	}
	return nil
}

// put gives a slot to a source, or takes it from one if that still has it.
func (s *sources) put(slot mesh.Peer, gone, come *source) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch old := s.bySlot[slot]; {
	case come != nil:
		if s.bySlot[slot] = come; old != nil {
			old.leave(errReplaced)
			s.vacated[slot] = time.Now()
		}
		s.config.Logger.Info("found a source", "address", come.address)
	case old == gone:
		delete(s.bySlot, slot)
		s.vacated[slot] = time.Now()
	}
	if gone != nil {
		s.shun(gone.key)
	}
	dialled := make([]mesh.Validator, s.config.Book.Slots())
	for slot, source := range s.bySlot {
		dialled[slot] = mesh.Validator{Key: source.key[:], Address: source.address}
	}
	if err := s.config.Mesh.SetValidators(dialled); err != nil { // No key is there twice, so it is a bug.
		s.config.Logger.Error("cannot dial a source", "error", err)
	}
}

// shun keeps a search away from a node for a moment. The mutex is held.
func (s *sources) shun(key format.Address) {
	now := time.Now()
	maps.DeleteFunc(s.shunned, func(_ format.Address, until time.Time) bool { return now.After(until) })
	if _, already := s.shunned[key]; !already {
		s.shunned[key] = now.Add(shunFor)
	}
}

// seatRequest returns what to tell a source, or with nil a node that is none yet: see [Relay.answerSeat].
func (s *sources) seatRequest(to *source) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, other := range s.bySlot {
		if other != to {
			return nil
		}
	}
	return []byte{1}
}

// keep renews a seat until the source must be left, and returns why.
func (s *sources) keep(ctx context.Context, slot mesh.Peer, source *source) error {
	for renewed, pause := source.since, leastPause/4; wait.Sleep(ctx, pause); {
		asking, cancel := context.WithDeadline(ctx, renewed.Add(seatLife))
		reply, err := s.Call(asking, slot, topicSeat, s.seatRequest(source))
		cancel()
		if errors.Is(err, mesh.ErrDown) && renewed.Equal(source.since) && time.Since(renewed) < seatLife {
			continue // It is still being dialled.
		} else if err != nil {
			return err
		}
		o, err := codec.Parse(reply, readOffer)
		if err != nil || !o.seated || o.isBelow(s.self) {
			return errors.Join(errUnseated, err)
		}
		renewed, pause = time.Now(), renewEvery
		s.mu.Lock()
		if source.offer = o; !s.lags(o.height) {
			source.abreast = renewed
		}
		s.mu.Unlock()
	}
	return nil
}

// search goes down from a validator, by referrals at random, to the first node that gives a seat and is fit to be a source.
func (s *sources) search(ctx context.Context) (*source, error) {
	var next []node
	for _, v := range s.config.Validators() {
		if v.Address != "" {
			next = append(next, node{format.Address(v.Key), v.Address})
		}
	}
	failure := errors.New("no node has a seat")
	for step := 0; step < maxHops && len(next) > 0 && ctx.Err() == nil; step++ {
		i := rand.IntN(len(next))
		at := next[i]
		next = slices.Delete(next, i, i+1)
		o, fit, err := s.ask(ctx, at)
		if now := time.Now(); fit {
			return &source{node: at, offer: o, since: now, abreast: now}, nil
		} else if err != nil {
			failure = err
		}
		var below []node
		for _, referral := range o.referrals { // Only an address that a validator has signed is dialled.
			if p, err := s.checkPass(referral); err == nil && p.Address != "" && p.Follower != s.self {
				below = append(below, node{p.Follower, p.Address})
			}
		}
		if below != nil {
			next = below
		}
	}
	return nil, failure
}

// ask returns a node's offer, unless the node is shunned. One that is a source already is not asked again.
func (s *sources) ask(ctx context.Context, at node) (o offer, fit bool, err error) {
	s.mu.Lock()
	shunned := time.Now().Before(s.shunned[at.key])
	for _, source := range s.bySlot {
		if source.key == at.key {
			o, shunned = source.offer, true
		}
	}
	s.mu.Unlock()
	if shunned {
		return o, false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reply, err := s.config.Mesh.CallAt(ctx, at.address, topicSeat, s.seatRequest(nil))
	if err == nil {
		o, err = codec.Parse(reply, readOffer)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.shun(at.key)
		return offer{}, false, err
	}
	return o, o.seated && !o.isBelow(s.self) && (len(s.bySlot) == 0 || !s.lags(o.height)), nil
}

// fetchStamp asks every source, and returns the first stamp that is a quorum's.
func (s *sources) fetchStamp(ctx context.Context, hash format.Hash) (stamp, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		slot  mesh.Peer
		reply []byte
		err   error
	}
	slots := s.current()
	answers := make(chan answer, len(slots))
	for _, slot := range slots {
		calls.Go(func() {
			reply, err := s.Call(ctx, slot, topicStamp, hash[:])
			answers <- answer{slot, reply, err}
		})
	}
	for range slots {
		a := <-answers
		if a.err != nil {
			continue
		}
		got, err := codec.Parse(a.reply, readStamp)
		var tip format.Height
		if err == nil {
			got, tip, err = got.check(s.config.Book.Now(), s.network, hash)
		}
		if err == nil && len(got.lists) < maxHops {
			s.mu.Lock()
			s.tip, s.stamped = max(s.tip, tip), time.Now()
			s.mu.Unlock()
			return got, nil
		} else if err != nil && !errors.Is(err, errNoQuorum) {
			s.ban(a.slot)
		}
	}
	return stamp{}, errNoQuorum
}
