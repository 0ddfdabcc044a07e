package lane

import (
	"slices"
	"time"

	"tidewater.example/megablock/internal/mesh"
)

// mayAsk reports whether a peer may be sent a request that begins with a want. The caller holds l.mu.
//
// A request stays open after its fetch has ended, because nothing can call back a reply that is
// queued on a slow link. If every round asked anew, and threw away what the last had asked for,
// those copies would fill the link, and no data would arrive in time again.
//
// So a peer is not asked twice at once for the same, nor at all while its reply to another fetch is
// overdue. Only the requests of the same source count, for the reason given at [claim].
func (f *fetcher) mayAsk(to mesh.Peer, first want, now time.Time) bool {
	ours := 0
	for _, r := range f.lanes.requests[to] {
		same := r.by.source == f.source
		overdue := r.by != f && now.Sub(r.began) >= maxHedge
		if same && (overdue || r.wants[0] == first) {
			return false
		}
		if same {
			ours++
		}
	}
	return ours < maxRequests
}

// isFree is mayAsk for a caller that does not hold l.mu.
func (f *fetcher) isFree(to mesh.Peer, first want) bool {
	f.lanes.mu.Lock()
	defer f.lanes.mu.Unlock()
	return f.mayAsk(to, first, time.Now())
}

// enter opens a request, if its peer may be asked.
func (l *Lanes) enter(r *request) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !r.by.mayAsk(r.to, r.wants[0], r.began) {
		return false
	}
	l.requests[r.to] = append(l.requests[r.to], r)
	return true
}

// leave closes a request.
func (l *Lanes) leave(r *request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests[r.to] = slices.DeleteFunc(l.requests[r.to], func(other *request) bool { return other == r })
}

// keepLate leaves a reply whose fetch has ended to the cache. The next proposal is likely to name the
// same batches, but not the same transcript.
//
// The batches are verified once a round names them. A round has that done ahead of every lane,
// so a proposer must not be able to have it go on after its turn.
func (l *Lanes) keepLate(r *request) {
	if len(r.offered) == 0 || isForTranscript(r.wants) {
		return
	}
	offers := l.parseBatches(r.offered)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range r.wants {
		for ; w.count > 0; w.count-- {
			b := offers[w.digest]
			if b == nil || len(b.Txs) == 0 {
				break
			}
			delete(offers, w.digest)
			l.pool.keep(b)
			w.digest = b.Prev
		}
	}
	l.changed.Fire()
}
