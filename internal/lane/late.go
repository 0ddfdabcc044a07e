package lane

import (
	"slices"
	"time"

	"tidewater.example/megablock/internal/mesh"
)

const (
	// After a reply that took slowReply or longer, prefetches rest from that peer for restFactor times
	// as long. They would otherwise take all that the lanes leave of its link, and its queue would never drain.
	slowReply  = time.Second
	restFactor = 4
)

// mayAsk reports whether a peer may be sent a request that begins with a want. The caller holds l.mu.
//
// A request stays open after its fetch has ended, because nothing can call back a reply that is
// queued on a slow link. If every round asked anew, and threw away what the last had asked for,
// those copies would fill the link, and no data would arrive in time again.
//
// So a peer is not asked twice at once for the same, nor at all while its reply to another fetch is
// overdue. Only the requests of the same source count, for the reason given at [claim]. But for a
// prefetch all do, unless it asks its poller. Otherwise faulty lanes could fill an honest link by
// giving their batches to one end of it.
func (f *fetcher) mayAsk(to mesh.Peer, first want, now time.Time) bool {
	if f.background && now.Before(f.lanes.resting[to]) {
		return false
	}
	yields, ours := f.background && to != f.holder, 0
	for _, r := range f.lanes.requests[to] {
		same := r.by.source == f.source
		overdue := r.by != f && now.Sub(r.began) >= maxHedge
		if (same || yields) && (overdue || r.wants[0] == first) {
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
	if took := time.Since(r.began); took >= slowReply && len(r.offered) > 0 {
		l.resting[r.to] = time.Now().Add(min(restFactor*took, fetchTimeout))
	}
}

// keepLate leaves a reply whose fetch has ended to the cache. The next proposal is likely to name the
// same batches, but not the same transcript. A prefetch may bring only what it has been charged for.
//
// The batches are verified once a round or a poll names them. A round has that done ahead of every lane,
// so a proposer must not be able to have it go on after its turn.
func (l *Lanes) keepLate(r *request) {
	if len(r.offered) == 0 || r.by.background || isForTranscript(r.wants) {
		return
	}
	offers := parseBatches(r.offered)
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
