package simulation

import (
	"fmt"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/heights"
)

// snapshotTrips is for how many trips over a slow link a retention lasts longer. A snapshot and the first replay
// after it take a dozen, one after another, and a liar can add some to each. One that takes longer
// depends on its peers' holds. The product keeps a minute with the default window, and here keeps 8 heights.
const snapshotTrips = 30

// snapshotTime is what slow links add to a retention, and so to the absence that outlasts it.
func (w *world) snapshotTime() time.Duration { return snapshotTrips * w.comingLag }

// drawRetention returns one node's, which covers some tens of heights and the [world.snapshotTime].
func (w *world) drawRetention() history.Retention {
	switch w.theme {
	case aging:
		return history.Retention{Age: pick(w.dice, time.Second, time.Second, time.Second, 3*time.Second) + w.snapshotTime()}
	case filling:
		const heightBytes = 4 << 10
		heights := int64(w.snapshotTime() / w.genesis.BlockInterval.Duration)
		return history.Retention{Bytes: pick[int64](w.dice, 160<<10, 192<<10, 256<<10) + heights*heightBytes}
	default:
		return history.Retention{}
	}
}

// flushHistory empties a store's memtable. Only the seeded build has it.
var flushHistory func(*history.Store) error

// historyShape returns a store's count of prunings, and its layout. One of them
// changes whenever the heights below its base do. Only the seeded build has it.
var historyShape func(*history.Store) (prunings uint64, layout string)

// hurryPruning prunes as often as the product would in a retention of thousands of heights.
//
// Memtables are not scaled, and Pebble recycles its logs. So those grow until the first pruning, and then
// fill a retention in bytes by themselves. Where that must last for the [world.snapshotTime], flushes keep them small.
func (l *life) hurryPruning() {
	for sleep(l.ctx, l.upTo(time.Second)) {
		err := l.store.Prune()
		if err == nil && l.theme == filling && l.comingLag > 0 {
			err = flushHistory(l.store)
		}
		if err != nil {
			l.stopped("pruning", err)
		}
	}
}

// A holding is what a node's history had at some moment.
type holding struct {
	base, last format.Height
	// bytesPerWeight is the disk's size for each byte of the megablocks on it.
	bytesPerWeight float64
	// below is the weight of what it has up to the base. That takes a read of each height, so it is kept while the shape is the same.
	below    int
	prunings uint64
	layout   string
}

// auditHistory checks each move of a node's oldest height.
func (l *life) auditHistory() {
	for before := l.holding(holding{}); ; {
		select {
		case <-l.store.Grown():
		case <-l.ctx.Done():
		}
		if l.ctx.Err() != nil {
			return
		}
		l.checkWants()
		if last, _ := l.store.Last(); last == before.last && l.store.Base() == before.base {
			continue
		}
		now := l.holding(before)
		switch {
		case l.ctx.Err() != nil:
		case now.base < before.base:
			l.checkBackfill(now.base, before.base)
		case now.base > before.base && now.base < before.last: // or else it was a snapshot
			l.checkPruning(before, now)
		}
		before = now
	}
}

func (l *life) holding(before holding) (h holding) {
	h.base = l.store.Base()
	h.last, _ = l.store.Last()
	if l.theme != filling {
		return h
	}
	if h.prunings, h.layout = historyShape(l.store); h.base == before.base && h.prunings == before.prunings && h.layout == before.layout {
		h.below = before.below
	} else {
		for height := h.base; height > 0; height-- {
			if _, err := l.store.Digests(height); err == nil {
				h.below += l.oracle.chain[height].weight()
			}
		}
	}
	weight := 1 + h.below
	for height := h.last; height > h.base; height-- {
		weight += l.oracle.chain[height].weight()
	}
	h.bytesPerWeight = float64(l.store.Size()) / float64(weight)
	return h
}

// checkPruning sees that no receipt within the retention is given up. A retention in bytes
// is met by an estimate, so the heights that are kept need to fill only half of it.
func (l *life) checkPruning(before, now holding) {
	l.count("prunings checked")
	chain := l.oracle.chain
	if l.theme == aging {
		// A manifest has the time of the header below it. The newest header's is not known yet.
		_, newest := l.store.Last()
		if age := time.Duration(newest-chain[now.base+1].Time) * ms; age < l.retention.Age {
			l.complain("retention: %v has pruned height %d at an age of %v, and should keep %v", l.node, now.base, age, l.retention.Age)
		}
		return
	}
	weight := 0 // with the window below, which stays on the disk
	for _, p := range chain[max(now.base, l.genesis.Window)-l.genesis.Window+1 : now.last+1] {
		weight += p.weight()
	}
	if bytes := int64(float64(weight) * max(before.bytesPerWeight, now.bytesPerWeight)); bytes < l.retention.Bytes/2 {
		l.complain("retention: %v has pruned height %d, though all up to %d would take only %d bytes of %d",
			l.node, now.base, now.last, bytes, l.retention.Bytes)
	}
}

// checkWants sees that nothing has ended a want. Others may run while the store works out its wants,
// so if the layout has changed meanwhile, it is judged again by its own.
func (l *life) checkWants() {
	_, before := historyShape(l.store)
	ended := l.endedWant()
	if ended == "" {
		return
	}
	if _, now := historyShape(l.store); now != before {
		l.checkWants()
		return
	}
	l.complain("lemma: %v %s", l.node, ended)
}

// endedWant names any heights that the node is to keep, and neither holds whole nor wants.
// A retention keeps at least the window, and a hole is left unfilled on purpose.
func (l *life) endedWant() string {
	last, _ := l.store.Last()
	keep := heights.Above(0, last)
	if l.retention != (history.Retention{}) {
		keep = heights.Above(last-min(last, l.genesis.Window), last)
	}
	wants, err := l.store.Wants()
	if err != nil {
		return "" // Its disk is failing, and the node will stop.
	}
	held := l.store.Held().Plus(l.store.Damaged())
	if lost := keep.Minus(held).Minus(wants.Blocks); len(lost) > 0 && !wants.Tight {
		return fmt.Sprintf("neither holds nor wants the heights %v", lost)
	}
	if top := l.store.Oldest() - 1; top > l.store.Base() && !wants.Results.Has(top) {
		return fmt.Sprintf("calls the results of height %d pruned, and does not want them", top)
	}
	return ""
}

// checkBackfill sees that the heights which a node has regained are whole, also after a power loss.
func (l *life) checkBackfill(base, top format.Height) {
	l.count("backfills checked")
	var data [][]byte
	for _, p := range l.oracle.chain[base+1 : top+1] {
		data = append(data, p.data...)
	}
	data = lostIn(l.historyDisk, lateLogDir, lostIn(l.logDisk, logDir, data))
	if len(lostIn(l.historyDisk, sparedLogDir, data)) > 0 && l.store.Base() == base {
		l.complain("promise 1: %v has regained the heights %d to %d, and a power loss would take some of their data", l.node, base+1, top)
	}
}

// An auditedEngine is what a node's feed takes for its engine.
type auditedEngine struct {
	feed.Engine
	life *life
}

// Release sees that a certificate is on the disk in history before the engine may forget it.
func (e auditedEngine) Release(height format.Height) {
	if durable := e.life.store.Durable(); height > durable {
		e.life.complain("lemma: %v releases the certificates below height %d, and its history is durable only at %d", e.life.node, height, durable)
	}
	e.Engine.Release(height)
}
