package api

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
)

func txsWithIDs(from, count int) []*format.Tx {
	txs := make([]*format.Tx, count)
	for i := range txs {
		n := from + i
		txs[i] = &format.Tx{ID: format.ID{0: 1, 29: byte(n >> 16), 30: byte(n >> 8), 31: byte(n)}}
	}
	return txs
}

func settled(txs ...*format.Tx) history.Settled {
	segment := &format.SegmentResults{}
	for _, tx := range txs {
		segment.List = append(segment.List, format.Result{ID: tx.ID})
	}
	return history.Settled{Results: format.Results{segment}}
}

// Every watch ends exactly once, whatever the order of events.
func TestWatchListMatchesACount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := new(watchList)
		watchers, txs := []*watcher{l.open("", func() {}), l.open("", func() {}), l.open("", func() {})}, txsWithIDs(0, 3)
		var watching [3][3]int // by watcher and transaction
		var told [3]int
		for range 50 {
			w, tx := rapid.IntRange(0, 2).Draw(t, "watcher"), rapid.IntRange(0, 2).Draw(t, "tx")
			switch rapid.IntRange(0, 3).Draw(t, "event") {
			case 0, 1:
				watching[w][tx] += l.add(watchers[w], txs[tx:tx+1], time.Time{})
			case 2:
				l.remove(watchers[w], txs[tx].ID)
				watching[w][tx] = max(watching[w][tx]-1, 0)
			case 3:
				l.announce(settled(txs[tx]))
				for w := range watchers {
					told[w], watching[w][tx] = told[w]+watching[w][tx], 0
				}
			}
		}
		total := 0
		for w, watcher := range watchers {
			owed := watching[w][0] + watching[w][1] + watching[w][2]
			if total += owed; watcher.watches != owed || len(watcher.news.receipts) != told[w] {
				t.Fatalf("watcher %d: owed %d and told %d, want %d and %d", w, watcher.watches, len(watcher.news.receipts), owed, told[w])
			}
		}
		if l.len() != total {
			t.Fatalf("%d watches, want %d", l.len(), total)
		}
		for _, w := range watchers {
			l.close(w)
		}
		if l.sweep(0, false); l.len() != 0 || l.watches.Len() != 0 {
			t.Fatalf("%d watches are left after all streams ended", l.len())
		}
	})
}

func TestFloodLeavesRoomForATrickle(t *testing.T) {
	l, now := new(watchList), time.Now()
	flood, trickle := l.open("", func() {}), l.open("", func() {})
	first := txsWithIDs(0, 10_000)
	l.add(flood, first, now)
	l.crowded(now)
	l.announce(settled(first...))
	l.collect(flood)

	if n := l.add(flood, txsWithIDs(10_000, 50_000), now); n >= len(first) {
		t.Errorf("the flood took %d places, of the %d that filled the lane", n, len(first))
	}
	if n := l.add(trickle, txsWithIDs(60_000, 100), now); n != 100 {
		t.Errorf("the trickle got %d of 100 places", n)
	}
	if n := l.add(flood, txsWithIDs(70_000, 50_000), now.Add(crowdedFor)); n != 50_000 {
		t.Errorf("the flood got %d of 50000 places once the lane had room", n)
	}
}

// The lane knows best when it has room again.
func TestEqualStreamsAreLeftToTheLane(t *testing.T) {
	l, now := new(watchList), time.Now()
	one, other := l.open("", func() {}), l.open("", func() {})
	l.add(one, txsWithIDs(0, 6000), now)
	l.add(other, txsWithIDs(6000, 4000), now)
	l.crowded(now)
	if n := l.add(one, txsWithIDs(10_000, 5000), now); n != 5000 {
		t.Errorf("it got %d of 5000 places", n)
	}
}

// Each new stream gets a share of what is kept back, and those shares add up to more.
func TestAFewStreamsCannotTakeEveryWatch(t *testing.T) {
	l := new(watchList)
	pending := slices.Repeat(txsWithIDs(0, 1), 1024)
	gateway := l.open("gateway", func() { t.Error("the gateway's stream was ended") })
	l.add(gateway, pending, time.Time{})
	for i := range 64 {
		flood := l.open("flood", func() {})
		for l.add(flood, pending, time.Time{}) > 0 {
		}
		if i%2 == 1 {
			l.close(flood)
		}
		for _, w := range []*watcher{gateway, newWatcher()} {
			if l.add(w, txsWithIDs(1+i, 1), time.Time{}) != 1 || l.len() > maxWatches {
				t.Fatalf("after %d streams there are %d watches, and no room for a trickle", i+1, l.len())
			}
		}
	}
	if l.announce(settled(pending[0])); len(gateway.news.receipts) != len(pending) {
		t.Errorf("the gateway is told %d receipts, of %d", len(gateway.news.receipts), len(pending))
	}
}

// A refusal takes its watch back under the lock that history needs to announce a
// result. So it must not have to search through every copy that others have sent.
func TestCopiesOfATransactionAreCountedAndNotListed(t *testing.T) {
	const streams, copies = 200, 4096
	l := new(watchList)
	tx := txsWithIDs(0, 1)
	for range streams {
		l.add(l.open("", func() {}), slices.Repeat(tx, copies), time.Time{})
	}
	l.remove(l.streams[0], slices.Repeat([]format.ID{tx[0].ID}, copies)...)
	if entries := len(l.watches.Get(&tx[0].ID).more); entries > streams || l.len() != (streams-1)*copies {
		t.Errorf("%d watches of %d streams take %d entries", l.len(), streams, entries)
	}
}

func TestUntoldReceiptsAreBoundedInSum(t *testing.T) {
	const certificateBytes, slowStreams, each = 16 << 10, 64, 256
	var (
		l     = new(watchList)
		ended = map[string]int{}
		next  int
	)
	open := func(host string) *watcher { return l.open(host, func() { ended[host]++ }) }
	old := due{settled: &history.Settled{Certificate: &certificate.Certificate{Bytes: make([]byte, certificateBytes)}}, made: new(format.Receipt)}
	recall := func(w *watcher, count int) {
		txs := txsWithIDs(next, count)
		next += count
		for _, tx := range txs[:l.add(w, txs, time.Time{})] {
			l.conclude(tx.ID, history.Fate{State: history.Final}, old)
		}
	}
	// The gateway has more than any one slow stream, and is sent more than the bound in all.
	gateway := open("gateway")
	for range slowStreams {
		l.told(gateway)
		recall(gateway, 2*each)
		l.collect(gateway)

		slow := open("slow")
		recall(slow, each/2)
		l.collect(slow) // and never told
		recall(slow, each/2)
	}
	if held := (slowStreams - ended["slow"]) * each * certificateBytes; held > maxNewsBytes || ended["gateway"] > 0 {
		t.Errorf("slow streams hold %d MiB, and these were ended: %v", held>>20, ended)
	}
	for _, w := range slices.Clone(l.streams) {
		l.close(w)
		l.told(w)
	}
	if l.untold != 0 {
		t.Errorf("%d bytes are counted after all streams ended", l.untold)
	}
}

// Each message may take its time, so a stream could fall behind for as long as it liked.
func TestAStreamThatDawdlesOverItsNewsIsEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(watchList)
		var ended atomic.Bool
		w := l.open("", func() { ended.Store(true) })
		l.collect(w)
		l.told(w)
		time.Sleep(time.Hour)
		if ended.Load() {
			t.Fatal("a stream with nothing to tell was ended")
		}
		l.collect(w)
		time.Sleep(time.Hour)
		if !ended.Load() {
			t.Error("a stream has been telling the same news for an hour")
		}
	})
}

func FuzzReadCall(f *testing.F) {
	f.Add(`note "a \" b" 12 0xff`)
	f.Fuzz(func(t *testing.T, text string) { _, _ = readCall(text) })
}

// BenchmarkWatch is the bookkeeping for one submission, when one validator takes
// 40,000 a second.
func BenchmarkWatch(b *testing.B) {
	l, txs := new(watchList), txsWithIDs(0, 40_000)
	w, sub := l.open("", func() {}), settled(txs...)
	for b.Loop() {
		l.add(w, txs, time.Time{})
		l.announce(sub)
		l.collect(w)
		l.told(w)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(txs)), "ns/tx")
}

func TestCopiesOfOneTransactionDoNotTakeTheRoomForReceipts(t *testing.T) {
	l, now := new(watchList), time.Now()
	flooder, other := l.open("a", func() {}), l.open("b", func() {})
	copies := slices.Repeat(txsWithIDs(0, 1), maxWatches)
	l.add(flooder, copies[len(l.surplusCopies(flooder, copies)):], now)
	if room := l.room(other, now); room < maxWatches/4 {
		t.Errorf("another stream has room for %d of %d", room, maxWatches)
	}
	if surplus := l.surplusCopies(other, copies[:fewWatches]); surplus != nil {
		t.Errorf("a stream that is owed nothing has %d copies refused", len(surplus))
	}
	if surplus := l.surplusCopies(flooder, slices.Concat(txsWithIDs(1, 1), copies[:1], txsWithIDs(2, 1))); !slices.Equal(surplus, []int{1}) {
		t.Errorf("of a copy between two new transactions, %v are refused", surplus)
	}
}

func TestLapsesWaitForCompanyAndReceiptsDoNot(t *testing.T) {
	l, txs := new(watchList), txsWithIDs(0, 4)
	w := l.open("", func() {})
	l.add(w, txs, time.Time{})
	lapse := func(tx *format.Tx) { l.conclude(tx.ID, history.Fate{AsOf: tx.ID.Expiry()}, due{}) }
	want := func(when string, now, soon int) {
		t.Helper()
		if len(w.wake) != now || len(w.soon) != soon {
			t.Fatalf("after %s the stream is woken at once %d times, and soon %d times", when, len(w.wake), len(w.soon))
		}
	}
	lapse(txs[0])
	lapse(txs[1])
	want("two lapses", 0, 1)
	l.announce(settled(txs[2]))
	want("a receipt", 1, 1)
	<-w.wake
	lapse(txs[3])
	want("the last watch has ended", 1, 1)
}
