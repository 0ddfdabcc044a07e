package client

import "time"

// alarms holds the deadlines of submissions in buckets of [grain]. It
// stands in for a runtime timer for each of them, of which half a million can
// be in flight. An alarm is never removed; one that rings for an earlier
// attempt is ignored.
type alarms struct {
	epoch   time.Time
	rung    int64 // every bucket up to this one is empty
	buckets map[int64][]alarm
	spare   []alarm // the memory of the last bucket that rang
}

type alarm struct {
	flight *flight
	serial int
}

func (a *alarms) set(at time.Time, entry alarm) {
	bucket := max(int64(at.Sub(a.epoch)/grain)+1, a.rung+1)
	list := a.buckets[bucket]
	if list == nil {
		list, a.spare = a.spare, nil
	}
	a.buckets[bucket] = append(list, entry)
}

// due removes the alarms whose time has come, and appends them to into.
func (a *alarms) due(now time.Time, into []alarm) []alarm {
	for last := int64(now.Sub(a.epoch) / grain); a.rung < last; {
		a.rung++
		rung := a.buckets[a.rung]
		into, a.spare = append(into, rung...), rung[:0]
		clear(rung)
		delete(a.buckets, a.rung)
	}
	return into
}
