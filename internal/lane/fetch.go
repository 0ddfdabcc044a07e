package lane

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// grace is how long proposed data may take to arrive unasked. The proposer's
	// way round can be a little faster than the direct one.
	grace = 25 * time.Millisecond
	// A peer that has not answered after hedge is not given up on, but another is asked too.
	hedge = 400 * time.Millisecond
	// fetchTimeout is when it is given up on.
	fetchTimeout = 10 * time.Second
	// fetchPause follows a reply that leaves something missing, and grows with each wave.
	fetchPause = 25 * time.Millisecond
	// claimPoll is how often a fetch looks for claims that have lapsed.
	claimPoll = 25 * time.Millisecond
	// A wave asks this many peers for a part each, and this many requests of one
	// fetch may be open.
	waveRequests = 4
	maxRequests  = 3 * waveRequests
)

// fetch finishes a quest. It asks in waves, each for all that is still missing and
// that nobody has just been asked for. Every other wave goes to the proposer, and the
// rest to peers at random, so that none can stall the quest by silence, lies or a
// trickle. A peer whose reply was full of what was wanted is asked for more at once.
func (l *Lanes) fetch(ctx context.Context, q quest, proposer mesh.Peer) error {
	f := &fetcher{lanes: l, replies: make(chan reply, maxRequests)}
	defer f.end()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	due := time.NewTimer(grace)
	defer due.Stop()
	for last, wave := (reply{}), 0; ; {
		l.mu.Lock()
		arrived := l.changed.Next()
		l.mu.Unlock()
		had := q.size()
		wants, err := q.advance(last.offered)
		l.unclaim(last.asked)
		if err != nil || len(wants) == 0 {
			return err
		}
		if last.offered != nil && q.size()-had >= replyBytes {
			f.request(ctx, wants, func() (mesh.Peer, bool) { return last.from, true })
		}
		last = reply{}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-arrived:
		case last = <-f.replies:
			f.open--
			due.Reset(min(time.Duration(wave-1)*fetchPause, hedge))
		case <-due.C:
			if f.request(ctx, wants, func() (mesh.Peer, bool) { return l.choose(proposer, wave+1) }) {
				wave++
			}
			due.Reset(claimPoll)
		}
	}
}

// A fetcher holds the requests of one fetch.
type fetcher struct {
	lanes   *Lanes
	replies chan reply
	open    int // requests whose reply has not been taken
}

type reply struct {
	from    mesh.Peer
	asked   []want
	offered [][]byte
}

// request asks for the wants that it can claim, in parts, each of the peer that next
// names. It reports whether there were any.
func (f *fetcher) request(ctx context.Context, wants []want, next func() (mesh.Peer, bool)) bool {
	if wants = f.lanes.claim(slices.Clone(wants)); len(wants) == 0 {
		return false
	}
	for part := range slices.Chunk(wants, min((len(wants)+waveRequests-1)/waveRequests, maxWants)) {
		if peer, ok := next(); ok && f.open < maxRequests {
			f.open++
			go func() { f.replies <- reply{peer, part, f.lanes.ask(ctx, peer, part)} }()
		}
	}
	return true
}

// end waits for the requests, whose context has ended, and gives up their claims.
func (f *fetcher) end() {
	for range f.open {
		f.lanes.unclaim((<-f.replies).asked)
	}
}

// claim returns the wants that no fetch is waiting on, and marks them as waited on
// for a hedge. A proposal's notices and its verification all seek the same data.
func (l *Lanes) claim(wants []want) []want {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.claimed, func(_ format.Hash, at time.Time) bool { return now.Sub(at) >= hedge })
	wants = slices.DeleteFunc(wants, func(w want) bool { return !l.claimed[w.digest].IsZero() })
	for _, w := range wants {
		l.claimed[w.digest] = now
	}
	return wants
}

func (l *Lanes) unclaim(wants []want) {
	if len(wants) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range wants {
		delete(l.claimed, w.digest)
	}
}

// choose gives the proposer the odd waves. One that is shunned must wait for the third.
func (l *Lanes) choose(proposer mesh.Peer, wave int) (mesh.Peer, bool) {
	if wave%2 == 1 && int(proposer) != l.self && l.network.Up(proposer) && (wave > 1 || !l.isShunned(proposer)) {
		return proposer, true
	}
	// If the fetch drags on, perhaps only a shunned peer has the data.
	return l.anyPeer(wave%4 == 0)
}

// ask returns what a peer offers for wants, if anything.
func (l *Lanes) ask(ctx context.Context, peer mesh.Peer, wants []want) [][]byte {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	defer time.AfterFunc(hedge, func() { l.shun(peer) }).Stop()
	reply, err := l.network.Call(ctx, peer, TopicFetch, encodeWants(wants))
	offered, malformed := parseOffers(reply)
	l.metrics.fetchedBytes.Add(float64(len(reply)))
	if err == nil && (malformed != nil || !answers(offered, wants)) {
		l.shun(peer)
	}
	return offered
}

// anyPeer returns a validator that is up, at random. Unless desperate it prefers
// those that are not shunned.
func (l *Lanes) anyPeer(desperate bool) (mesh.Peer, bool) {
	var up, trusted []mesh.Peer
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, until := range l.shunned {
		if peer := mesh.Peer(i); i != l.self && l.network.Up(peer) {
			if up = append(up, peer); now.After(until) {
				trusted = append(trusted, peer)
			}
		}
	}
	if len(trusted) > 0 && !desperate {
		up = trusted
	}
	if len(up) == 0 {
		return 0, false
	}
	return up[rand.IntN(len(up))], true
}

func (l *Lanes) shun(peer mesh.Peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shunned[peer] = time.Now().Add(shunLife)
}

func (l *Lanes) isShunned(peer mesh.Peer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Now().Before(l.shunned[peer])
}
