package owned

import (
	"encoding/binary"
	"slices"

	"tidewater.example/megablock/appkit"
)

// From [serialRules] on, the IDs of the objects that can lapse go round a queue of pages. A record for each ID,
// as package expiry has it, made most of the changes to these applications' states.

const (
	idBytes    = len(appkit.Address{}) + 8
	idsPerPage = 16
	// examined is how many IDs each new object pays to have looked at. With more than one, lapsed objects go faster than new ones come.
	examined = 2
)

// counters has the places of the queue's first ID and of the next to come, and the last serial number given.
type counters struct{ head, tail, serial uint64 }

var (
	lapsing      = appkit.NewCell[counters]("lapsing")
	lapsingPages = appkit.NewTable[uint64, []byte]("lapsing_page") // each stays until its last ID has been taken
)

func (id ID) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(b, id.creator[:]...), id.reference)
}

// pop takes up to so many IDs from the front, and appends to kept those for which keep is true.
func (c *counters) pop(leg *appkit.Leg, most uint64, kept []byte, keep func(ID) bool) []byte {
	var page []byte
	for end := min(c.head+most, c.tail); c.head < end; {
		if page == nil {
			page = lapsingPages.Get(leg, c.head/idsPerPage)
		}
		entry := page[int(c.head%idsPerPage)*idBytes:][:idBytes]
		if c.head++; c.head%idsPerPage == 0 {
			lapsingPages.Delete(leg, c.head/idsPerPage-1)
			page = nil
		}
		if keep(ID{appkit.Address(entry), binary.BigEndian.Uint64(entry[len(appkit.Address{}):])}) {
			kept = append(kept, entry...)
		}
	}
	return kept
}

// push adds encoded IDs at the back.
func (c *counters) push(leg *appkit.Leg, ids []byte) {
	for len(ids) > 0 {
		var page []byte
		if c.tail%idsPerPage > 0 {
			page = lapsingPages.Get(leg, c.tail/idsPerPage)
		}
		fit := min(len(ids), idsPerPage*idBytes-len(page))
		lapsingPages.Set(leg, c.tail/idsPerPage, slices.Concat(page, ids[:fit]))
		c.tail, ids = c.tail+uint64(fit/idBytes), ids[fit:]
	}
}

// enlist gives a new object its serial number, and examines the oldest. Unless the queue has the object's ID already, it adds that.
func (t Table[R]) enlist(leg *appkit.Leg, id ID, queued bool) (serial uint64) {
	c := lapsing.Get(leg)
	if !queued {
		var buffer [(2*examined + 1) * idBytes]byte
		kept := c.pop(leg, examined, t.popFormer(leg, buffer[:0]), func(oldest ID) bool { return t.examine(leg, oldest) })
		c.push(leg, id.append(kept))
	}
	c.serial++
	lapsing.Set(leg, c)
	return c.serial
}

// popFormer examines the oldest IDs that earlier rules have queued, and appends to kept those that can still lapse.
func (t Table[R]) popFormer(leg *appkit.Leg, kept []byte) []byte {
	for i := 0; i < examined; i++ {
		oldest, ok := t.lapsing.Pop(leg)
		if !ok {
			break
		}
		if t.examine(leg, oldest) {
			kept = oldest.append(kept)
		}
	}
	return kept
}

// tidyPage examines IDs until the first page is gone. So it adds no record, even if all of them go round again.
func (t Table[R]) tidyPage(leg *appkit.Leg) {
	c := lapsing.Get(leg)
	if c.push(leg, t.popFormer(leg, nil)); c.head == c.tail {
		return // There may be no record yet to store the counters in.
	}
	for end := c.head - c.head%idsPerPage + idsPerPage; c.head < min(end, c.tail); {
		c.push(leg, c.pop(leg, end-c.head, nil, func(oldest ID) bool { return t.examine(leg, oldest) }))
	}
	lapsing.Set(leg, c)
}
