package lane

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/internal/mesh"
)

const (
	// grace is how long proposed data may take to arrive unasked. The proposer's
	// way round can be a little faster than the direct one.
	grace = 25 * time.Millisecond
	// A peer that has not answered after its hedge is not given up on, but another is asked too.
	urgentHedge  = 400 * time.Millisecond
	historyHedge = 1500 * time.Millisecond
	// fetchTimeout is when it is given up on.
	fetchTimeout = 10 * time.Second
	// fetchPause follows a wave of requests that brought nothing.
	fetchPause = 25 * time.Millisecond
	// A wave asks this many peers for a part each, and this many requests of one
	// fetch may be open.
	waveRequests = 4
	maxRequests  = 3 * waveRequests

	nobody mesh.Peer = -1
)

// A source says how to fetch.
type source struct {
	topic mesh.Topic
	first mesh.Peer // has the data if it is honest; may be nobody
	grace time.Duration
	hedge time.Duration
}

func (l *Lanes) proposed(by mesh.Peer) source {
	return source{topic: TopicFetch, first: by, grace: grace, hedge: urgentHedge}
}

// fetch finishes a quest. It asks in waves, each for all that is still missing.
// Every other wave goes to the first source, and the rest to peers at random, so
// that none can stall the quest by silence, lies or a trickle.
func (l *Lanes) fetch(ctx context.Context, q quest, from source) error {
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()

	var (
		replies    = make(chan [][]byte, maxRequests)
		offered    [][]byte
		before     []want
		open, wave int
		due        = time.NewTimer(from.grace)
	)
	defer due.Stop()
	for {
		l.mu.Lock()
		changed := l.changes()
		l.mu.Unlock()
		wants, err := q.advance(offered)
		if err != nil || len(wants) == 0 {
			return err
		}
		if len(offered) > 0 && open == 0 && !slices.Equal(wants, before) {
			due.Reset(0)
		}
		offered = nil
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		case offered = <-replies:
			if open--; open == 0 {
				due.Reset(fetchPause)
			}
		case <-due.C:
			for part := range slices.Chunk(wants, min((len(wants)+waveRequests-1)/waveRequests, maxWants)) {
				if peer, ok := l.choose(from, wave); ok && open < maxRequests {
					open++
					requests.Go(func() { replies <- l.ask(ctx, peer, from, part) })
				}
			}
			before, wave = wants, wave+1
			due.Reset(from.hedge)
		}
	}
}

func (l *Lanes) choose(from source, wave int) (mesh.Peer, bool) {
	if wave%2 == 0 && from.first != nobody && int(from.first) != l.self && l.network.Up(from.first) {
		return from.first, true
	}
	return l.anyPeer()
}

// ask returns what a peer offers for wants, if anything.
func (l *Lanes) ask(ctx context.Context, peer mesh.Peer, from source, wants []want) [][]byte {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	began := time.Now()
	reply, err := l.network.Call(ctx, peer, from.topic, encodeWants(wants))
	offered, malformed := parseOffers(reply)
	l.metrics.fetchedBytes.Add(float64(len(reply)))
	if time.Since(began) > from.hedge || err == nil && (malformed != nil || !answers(offered, wants)) {
		l.shun(peer)
	}
	return offered
}

// anyPeer returns a validator that is up, at random. It mostly prefers those
// that are not shunned, but not always: only a shunned one may have the data.
func (l *Lanes) anyPeer() (mesh.Peer, bool) {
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
	if len(trusted) > 0 && rand.IntN(32) > 0 {
		up = trusted
	}
	if len(up) == 0 {
		return nobody, false
	}
	return up[rand.IntN(len(up))], true
}

func (l *Lanes) shun(peer mesh.Peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shunned[peer] = time.Now().Add(shunLife)
}
