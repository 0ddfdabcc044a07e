package api

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/wait"
)

const (
	// maxWatches bounds the receipts that the node owes, in about 100 MB. It is
	// 25 seconds of 40,000 submissions a second.
	maxWatches = 1 << 20
	// Once the lane is full, its capacity is taken to be what was owed
	// then, but at least minCapacity, for crowdedFor.
	minCapacity = 4096
	crowdedFor  = time.Second
)

// A watcher is owed the receipts of the IDs that it watches.
type watcher struct {
	wake wait.Bell // rung when there is news

	// The rest is guarded by the lock of the watch list.
	watches int
	news    news
	gone    bool
}

// news is what a watcher has yet to be told.
type news struct {
	receipts []due
	// lapsed will never be ordered. Of pruned the node cannot tell.
	lapsed, pruned []format.ID
}

func (n *news) len() int { return len(n.receipts) + len(n.lapsed) + len(n.pruned) }

// A due is a receipt that is yet to be sent. Making it is usually left to the
// sender, so that announcing a sub-block costs one map lookup a result.
type due struct {
	settled        *history.Settled
	segment, index int
	made           *format.Receipt // if set, only the certificate of settled is
}

func (d due) height() format.Height { return d.settled.Certificate.Height }

func (d due) receipt() format.Receipt {
	if d.made != nil {
		return *d.made
	}
	return d.settled.Results.Receipt(d.height(), d.settled.Part, d.segment, d.index)
}

func newWatcher() *watcher { return &watcher{wake: wait.NewBell()} }

// A watchList knows who waits for which receipt.
//
// A submission is watched before anything is asked about it. History stores a
// result before announcing it. So every result is either found by the question
// or announced to the watch. It may be both; whichever removes the watch tells.
type watchList struct {
	mu      sync.Mutex
	watches map[format.ID]watch
	count   int
	streams []*watcher // which share the capacity

	latency func(seconds float64) // unless nil, hears how long each receipt took

	capacity     int // applies until crowdedUntil
	crowdedUntil time.Time
}

// A watch has an entry for each submission of one ID.
type watch struct {
	first *watcher
	more  []*watcher
	since int64 // when the first came, in Unix milliseconds
	// ordered spares the sweep from looking the ID up again.
	ordered bool
}

// allowance returns how many more of a capacity one of several users may take,
// when it holds held and all together hold total. The last eighth is kept for
// those below an equal share, so that a flood cannot crowd out a trickle.
func allowance(capacity, users, total, held int) int {
	common := capacity - capacity/8 - total
	own := capacity/8/max(users, 1) - held
	return max(common, own, 0)
}

// add watches as many of the transactions as w's allowance covers, from the
// first on, and returns how many.
func (l *watchList) add(w *watcher, txs []*format.Tx, now time.Time) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	capacity := maxWatches
	if now.Before(l.crowdedUntil) {
		capacity = l.capacity
	}
	unread := w.news.len()
	n := min(len(txs), allowance(capacity, len(l.streams), l.count+unread, w.watches+unread), maxWatches-l.count)
	for _, tx := range txs[:n] {
		if entry, ok := l.watches[tx.ID]; ok {
			entry.more = append(entry.more, w)
			l.watches[tx.ID] = entry
		} else {
			l.watches[tx.ID] = watch{first: w, since: now.UnixMilli()}
		}
	}
	w.watches, l.count = w.watches+n, l.count+n
	return n
}

// crowded notes that the lane is full. That matters here only if some stream has
// less than is kept for it. Otherwise the lane does the refusing, and stops the
// moment that it has room.
func (l *watchList) crowded(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	trickles := func(w *watcher) bool { return w.watches < l.count/8/len(l.streams) }
	if len(l.streams) > 1 && slices.ContainsFunc(l.streams, trickles) {
		l.capacity, l.crowdedUntil = max(l.count, minCapacity), now.Add(crowdedFor)
	}
}

// remove takes back one of w's watches of each ID, where one is left.
func (l *watchList) remove(w *watcher, ids ...format.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range ids {
		entry, ok := l.watches[id]
		if !ok {
			continue
		}
		last := len(entry.more) - 1
		i := last
		for i >= 0 && entry.more[i] != w {
			i--
		}
		switch {
		case i >= 0:
			entry.more = slices.Delete(entry.more, i, i+1)
			l.watches[id] = entry
		case entry.first != w:
			continue
		case last >= 0:
			entry.first, entry.more = entry.more[last], entry.more[:last]
			l.watches[id] = entry
		default:
			delete(l.watches, id)
		}
		w.watches, l.count = w.watches-1, l.count-1
	}
}

// release ends every watch of an ID, and lets tell add to each watcher's news.
// It returns when the first began, if there was one. The caller holds the lock.
func (l *watchList) release(id format.ID, tell func(*news)) (since int64, ok bool) {
	entry, ok := l.watches[id]
	if !ok {
		return 0, false
	}
	delete(l.watches, id)
	l.count -= 1 + len(entry.more)
	entry.first.release(tell)
	for _, w := range entry.more {
		w.release(tell)
	}
	return entry.since, true
}

func (w *watcher) release(tell func(*news)) {
	if w.watches--; w.gone {
		return
	}
	// Only the first piece of news need wake the watcher, and the last watch.
	if w.news.len() == 0 || w.watches == 0 {
		w.wake.Ring()
	}
	tell(&w.news)
}

// announce tells the watchers of a sub-block's results.
func (l *watchList) announce(sub history.Settled) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at, now := due{settled: &sub}, time.Now().UnixMilli()
	tell := func(n *news) { n.receipts = append(n.receipts, at) }
	for at.segment = range sub.Results {
		list := sub.Results[at.segment].List
		for at.index = 0; at.index < len(list) && l.count > 0; at.index++ {
			if since, ok := l.release(list[at.index].ID, tell); ok && l.latency != nil {
				l.latency(float64(max(now-since, 0)) / 1000)
			}
		}
	}
}

// conclude tells the watchers of an ID what a lookup found, if that is the end
// of it. The receipt goes with a final fate.
func (l *watchList) conclude(id format.ID, f history.Fate, receipt due) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case f.State == history.Final:
		l.release(id, func(n *news) { n.receipts = append(n.receipts, receipt) })
	case f.State == history.Pruned:
		l.release(id, func(n *news) { n.pruned = append(n.pruned, id) })
	case lapsed(id, f):
		l.release(id, func(n *news) { n.lapsed = append(n.lapsed, id) })
	case f.State == history.Pending:
		if entry, ok := l.watches[id]; ok {
			entry.ordered = true
			l.watches[id] = entry
		}
	}
}

// collect takes a watcher's news, and reports whether more is owed.
func (l *watchList) collect(w *watcher) (n news, owed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n, w.news = w.news, news{}
	return n, w.watches > 0
}

// open returns a watcher for a stream.
func (l *watchList) open() *watcher {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := newWatcher()
	l.streams = append(l.streams, w)
	return w
}

// close ends a stream's watcher. The next sweep removes its watches.
func (l *watchList) close(w *watcher) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.streams = slices.DeleteFunc(l.streams, func(other *watcher) bool { return other == w })
	w.gone, w.news = true, news{}
}

// sweep drops the watches of streams that have ended, and returns the IDs that
// need looking up: those that have expired by height and are not known to be
// ordered, or with all, every one that has expired.
func (l *watchList) sweep(height format.Height, all bool) (expired []format.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	present := func(w *watcher) bool { return !w.gone }
	for id, entry := range l.watches {
		switch {
		case entry.first.gone && !slices.ContainsFunc(entry.more, present):
			l.release(id, nil)
		case id.Expiry() <= height && (all || !entry.ordered):
			expired = append(expired, id)
		}
	}
	return expired
}

func (l *watchList) len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.count
}
