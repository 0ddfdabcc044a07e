package promises

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// An auditRecord is what clients sent and heard, beside the verified chain. What one
// node said of one application's status or newest state is in the order that it was asked.
type auditRecord struct {
	settled  map[format.ID]verdict
	times    []time.Time // of each megablock, from height 1
	restored []bool      // whether each node ever took a snapshot

	sent     map[format.ID]*format.Tx
	streams  []streamRecord
	queries  []queryRecord
	statuses []statusRecord
	lookups  []lookupRecord
}

type verdict struct {
	height format.Height
	status format.Status
}

type streamRecord struct {
	node     int
	sent     []format.ID
	endings  []ending
	complete bool // it did not break
}

type ending struct {
	id      format.ID
	kind    string
	code    apiv1.ErrorCode // of a refusal
	verdict verdict         // of a receipt
}

// The kinds of ending.
const refused, receipted, lapsed, pruned = "refusal", "receipt", "lapse", "pruned"

type queryRecord struct {
	node, app       int
	asked, answered format.Height // answered is zero if the node gave no verdict
	code            apiv1.ErrorCode
	count           uint64
}

type statusRecord struct {
	node, app             int
	ready                 bool
	state                 apiv1.ApplicationStatus_State
	nodeHeight, appHeight uint64
}

type lookupRecord struct {
	node    int
	id      format.ID
	at      time.Time
	state   apiv1.Fate_State
	verdict verdict
}

func (r *auditRecord) clone() *auditRecord {
	c := *r
	c.settled, c.streams = maps.Clone(r.settled), slices.Clone(r.streams)
	c.queries, c.statuses, c.lookups = slices.Clone(r.queries), slices.Clone(r.statuses), slices.Clone(r.lookups)
	for i := range c.streams {
		c.streams[i].endings = slices.Clone(c.streams[i].endings)
	}
	return &c
}

func (r *auditRecord) summary() string {
	endings := map[string]int{}
	for _, s := range r.streams {
		for _, e := range s.endings {
			if e.kind == refused {
				endings[e.code.String()]++
			} else {
				endings[e.kind]++
			}
		}
	}
	return fmt.Sprintf("recorded %d heights, %d transactions, %d queries, %d statuses, %d lookups; endings %v",
		len(r.times), len(r.sent), len(r.queries), len(r.statuses), len(r.lookups), endings)
}

type violations []string

func (v *violations) add(text string, args ...any) { *v = append(*v, fmt.Sprintf(text, args...)) }

// A lie changes a record so that it breaks a rule. It fails if the record lacks the situation
// that it needs, so a run that never put a promise to the test does not pass.
type lie func(*auditRecord) bool

var auditRules = []struct {
	name  string
	check func(*auditRecord) violations
	lies  map[string]lie
}{
	{"a submission ends once", (*auditRecord).checkEndsOnce, map[string]lie{
		"the follower refuses what it has receipted": func(r *auditRecord) bool {
			s, e := r.findEnding(func(s *streamRecord, e *ending) bool {
				return s.node == auditedArchive && s.complete && e.kind == receipted
			})
			return plant(e, func() { s.endings = append(s.endings, ending{id: e.id, kind: refused}) })
		},
		"an ending never comes": func(r *auditRecord) bool {
			s, e := r.findEnding(func(s *streamRecord, _ *ending) bool { return s.complete })
			return plant(e, func() { s.endings = s.endings[1:] })
		},
	}},
	{"an ending is true", (*auditRecord).checkEndings, map[string]lie{
		"a receipt of another height": func(r *auditRecord) bool {
			_, e := r.findEnding(func(_ *streamRecord, e *ending) bool { return e.kind == receipted })
			return plant(e, func() { e.verdict.height++ })
		},
		"what has lapsed applies": func(r *auditRecord) bool {
			_, e := r.findEnding(func(_ *streamRecord, e *ending) bool { return e.kind == lapsed })
			return plant(e, func() { r.settled[e.id] = verdict{1, format.Applied} })
		},
		"what waited out the outage is called pruned": func(r *auditRecord) bool {
			_, e := r.findEnding(func(s *streamRecord, e *ending) bool { return !r.restored[s.node] && r.waitedLong(e.id) })
			return plant(e, func() { e.kind = pruned })
		},
	}},
	{"the door refuses only bundles, and for good", (*auditRecord).checkDoor, map[string]lie{
		"a refused bundle applies": func(r *auditRecord) bool {
			for id := range r.turnedAway() {
				r.settled[id] = verdict{1, format.Applied}
				return true
			}
			return false
		},
		"a single is refused": func(r *auditRecord) bool {
			_, e := r.findEnding(func(_ *streamRecord, e *ending) bool { return e.kind == lapsed && !r.sent[e.id].IsBundle() })
			return plant(e, func() { e.kind, e.code = refused, apiv1.ErrorCode_ERROR_CODE_BACKLOG })
		},
	}},
	{"a query reflects its own height", (*auditRecord).checkQueries, map[string]lie{
		"a pruned height gets another's verdict": func(r *auditRecord) bool {
			q := find(r.queries, func(q queryRecord) bool { return q.code == apiv1.ErrorCode_ERROR_CODE_PRUNED })
			return plant(q, func() {
				q.code, q.answered, q.count = apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED, q.asked, r.counts()[len(r.times)][q.app]
			})
		},
		"half of a bundle shows": func(r *auditRecord) bool {
			q := find(r.queries, func(q queryRecord) bool { return q.count > 0 })
			return plant(q, func() { q.count-- })
		},
	}},
	{"the newest state is never pruned or older", (*auditRecord).checkNewest, map[string]lie{
		"a restarting application is called pruned": func(r *auditRecord) bool {
			q := find(r.queries, func(q queryRecord) bool {
				return q.asked == 0 && q.code == apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE
			})
			return plant(q, func() { q.code = apiv1.ErrorCode_ERROR_CODE_PRUNED })
		},
		"an answer goes back": func(r *auditRecord) bool {
			q := find(r.queries, func(q queryRecord) bool { return q.asked == 0 && q.answered > auditWindow })
			return plant(q, func() { q.answered -= auditWindow / 2 })
		},
	}},
	{"a receipt is kept", (*auditRecord).checkLookups, map[string]lie{
		"a receipt is unknown": func(r *auditRecord) bool {
			l := find(r.lookups, func(l lookupRecord) bool { return l.state == apiv1.Fate_STATE_PRUNED })
			return plant(l, func() { l.state = apiv1.Fate_STATE_UNKNOWN })
		},
		"a receipt changes": func(r *auditRecord) bool {
			l := find(r.lookups, func(l lookupRecord) bool { return l.state == apiv1.Fate_STATE_FINAL })
			return plant(l, func() { l.verdict.status = format.Rejected })
		},
		"what waited out the outage is pruned early": func(r *auditRecord) bool {
			l := find(r.lookups, func(l lookupRecord) bool { return r.mustKeep(l) && r.waitedLong(l.id) })
			return plant(l, func() { l.state = apiv1.Fate_STATE_PRUNED })
		},
		"the archive comes back without a receipt": func(r *auditRecord) bool {
			l := find(r.lookups, func(l lookupRecord) bool { return l.node == auditedArchive && l.state == apiv1.Fate_STATE_FINAL })
			return r.restored[auditedArchive] && plant(l, func() {
				r.lookups = append(r.lookups, lookupRecord{node: l.node, id: l.id, state: apiv1.Fate_STATE_PRUNED})
			})
		},
	}},
	{"an application is current only once it has caught up", (*auditRecord).checkStatuses, map[string]lie{
		"a restarted application is called current": func(r *auditRecord) bool {
			s := find(r.statuses, func(s statusRecord) bool {
				return s.state == apiv1.ApplicationStatus_STATE_CATCHING_UP && s.appHeight > 0 && s.appHeight+auditWindow < s.nodeHeight
			})
			return plant(s, func() { s.state = apiv1.ApplicationStatus_STATE_CURRENT })
		},
		"a node is ready without an application": func(r *auditRecord) bool {
			s := find(r.statuses, func(s statusRecord) bool { return s.state == apiv1.ApplicationStatus_STATE_DOWN })
			return plant(s, func() { s.ready = true })
		},
	}},
}

func find[T any](list []T, fits func(T) bool) *T {
	if i := slices.IndexFunc(list, fits); i >= 0 {
		return &list[i]
	}
	return nil
}

func (r *auditRecord) findEnding(fits func(*streamRecord, *ending) bool) (*streamRecord, *ending) {
	for i := range r.streams {
		s := &r.streams[i]
		for j := range s.endings {
			if fits(s, &s.endings[j]) {
				return s, &s.endings[j]
			}
		}
	}
	return nil, nil
}

// plant makes a change if there is a place for it.
func plant[T any](place *T, change func()) bool {
	if place != nil {
		change()
	}
	return place != nil
}

// waitedLong reports whether a transaction settled more than a window after its expiry.
func (r *auditRecord) waitedLong(id format.ID) bool {
	return r.settled[id].height > id.Expiry()+auditWindow
}

func (r *auditRecord) checkEndsOnce() (v violations) {
	for _, s := range r.streams {
		owed := map[format.ID]int{}
		for _, id := range s.sent {
			owed[id]++
		}
		for _, e := range s.endings {
			if owed[e.id]--; owed[e.id] < 0 {
				v.add("node %d ended %s once too often: %+v", s.node, e.id, e)
			}
		}
		for id, n := range owed {
			if n > 0 && s.complete {
				v.add("node %d never ended %s", s.node, id)
			}
		}
	}
	return v
}

func (r *auditRecord) checkEndings() (v violations) {
	for _, s := range r.streams {
		for _, e := range s.endings {
			truth, ordered := r.settled[e.id]
			if e.kind == receipted && e.verdict != truth || e.kind == lapsed && ordered || e.kind == pruned && !r.restored[s.node] {
				v.add("node %d said %+v, and the chain has %+v", s.node, e, truth)
			}
		}
	}
	for id := range r.settled {
		if r.sent[id] == nil {
			v.add("nobody sent %s", id)
		}
	}
	return v
}

// turnedAway returns the transactions that were refused as BACKLOG each time that they were sent.
func (r *auditRecord) turnedAway() map[format.ID]int {
	chances := map[format.ID]int{}
	for _, s := range r.streams {
		for _, id := range s.sent {
			chances[id]++
		}
		for _, e := range s.endings {
			if e.code == apiv1.ErrorCode_ERROR_CODE_BACKLOG {
				chances[e.id]--
			}
		}
	}
	maps.DeleteFunc(chances, func(_ format.ID, n int) bool { return n > 0 })
	return chances
}

// checkDoor holds for this load, whose singles are far too few to fill a queue of their own.
func (r *auditRecord) checkDoor() (v violations) {
	for id := range r.turnedAway() {
		if truth, ordered := r.settled[id]; ordered {
			v.add("%s was always refused, and the chain has %+v", id, truth)
		}
	}
	for _, s := range r.streams {
		for _, e := range s.endings {
			if (e.code == apiv1.ErrorCode_ERROR_CODE_BACKLOG || e.verdict.status == format.Refused) && !r.sent[e.id].IsBundle() {
				v.add("node %d refused a single: %+v", s.node, e)
			}
		}
	}
	return v
}

// counts returns, for each height, how many legs of each application have applied.
func (r *auditRecord) counts() [][len(tallies)]uint64 {
	counts := make([][len(tallies)]uint64, len(r.times)+1)
	for id, tx := range r.sent {
		if truth, ordered := r.settled[id]; ordered && truth.status == format.Applied {
			for _, leg := range tx.Legs {
				counts[truth.height][slices.Index(tallies[:], leg.App)]++
			}
		}
	}
	for height := 1; height < len(counts); height++ {
		for app := range tallies {
			counts[height][app] += counts[height-1][app]
		}
	}
	return counts
}

func (r *auditRecord) checkQueries() (v violations) {
	counts := r.counts()
	for _, q := range r.queries {
		if want := counts[q.answered][q.app]; q.answered != 0 && (q.count != want || q.asked != 0 && q.answered != q.asked) {
			v.add("%+v, where the count is %d", q, want)
		}
	}
	return v
}

func (r *auditRecord) checkNewest() (v violations) {
	last := map[[2]int]format.Height{}
	for _, q := range r.queries {
		if q.asked != 0 {
			continue
		}
		asker := [2]int{q.node, q.app}
		if q.code == apiv1.ErrorCode_ERROR_CODE_PRUNED || q.answered != 0 && q.answered < last[asker] {
			v.add("%+v, after an answer at height %d", q, last[asker])
		}
		last[asker] = max(last[asker], q.answered)
	}
	return v
}

// mustKeep reports whether a lookup was of a receipt within the retention, at a node that has skipped nothing.
func (r *auditRecord) mustKeep(l lookupRecord) bool {
	height := r.settled[l.id].height
	return !r.restored[l.node] && height > 0 && l.at.Sub(r.times[height-1]) < auditRetention
}

func (r *auditRecord) checkLookups() (v violations) {
	archived := map[format.ID]bool{}
	for _, l := range r.lookups {
		final := l.state == apiv1.Fate_STATE_FINAL
		mayPrune := !r.mustKeep(l) && (l.node != auditedArchive || !archived[l.id])
		if truth := r.settled[l.id]; final && l.verdict != truth || !final && (l.state != apiv1.Fate_STATE_PRUNED || !mayPrune) {
			v.add("%+v, and the chain has %+v", l, truth)
		}
		if final && l.node == auditedArchive {
			archived[l.id] = true
		}
	}
	return v
}

// checkStatuses holds a current application to every height that it had, and to the
// height that its node had before it was last shown to be down.
func (r *auditRecord) checkStatuses() (v violations) {
	floors, nodeHeights := map[[2]int]uint64{}, map[[2]int]uint64{}
	for _, s := range r.statuses {
		asker := [2]int{s.node, s.app}
		current := s.state == apiv1.ApplicationStatus_STATE_CURRENT
		if current && s.appHeight < floors[asker] || s.ready && !current && s.state != apiv1.ApplicationStatus_STATE_SLOW {
			v.add("%+v, where it must have reached height %d", s, floors[asker])
		}
		floors[asker] = max(floors[asker], s.appHeight)
		if s.state == apiv1.ApplicationStatus_STATE_DOWN {
			floors[asker] = max(floors[asker], nodeHeights[asker])
		}
		nodeHeights[asker] = s.nodeHeight
	}
	return v
}
