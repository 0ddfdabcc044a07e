package order

import (
	"slices"

	"tidewater.example/megablock/format"
)

// A window is the IDs that are ordered and have not expired, by expiry.
//
// At 250,000 transactions a second it has fifteen million, and each is looked for once and added once. In Go's
// maps that took a fourteenth of the node's time, nearly all of it waiting for memory. See journal/decisions/serial-path.md.
type window map[format.Height]*cohort

// A cohort is the IDs of one expiry. It only grows.
type cohort struct {
	slots idSlots
	count int
	pages [][]idHash // all are full but the last
}

// An idHash is an ID without its expiry.
type idHash [24]byte

// cohortPage is how many IDs a page holds. Growing by pages copies none but the first.
const cohortPage = 1024

func (w window) has(id *format.ID, hash uint32) bool {
	c := w[id.Expiry()]
	return c != nil && *c.slotOf(id, hash) != 0
}

// expect prepares for a search.
func (w window) expect(id *format.ID, hash uint32) {
	if c := w[id.Expiry()]; c != nil {
		c.slots.expect(hash)
	}
}

// after returns a copy with only the IDs that expire after height.
func (w window) after(height format.Height) window {
	rest := window{}
	for expiry, c := range w {
		if expiry > height {
			pages := slices.Clone(c.pages)
			pages[len(pages)-1] = slices.Clone(pages[len(pages)-1])
			rest[expiry] = &cohort{slices.Clone(c.slots), c.count, pages}
		}
	}
	return rest
}

// add adds those of some IDs that expire after height.
func (w window) add(ids []format.ID, height format.Height) {
	const together = 32
	var hashes [together]uint32
	var cohorts [together]*cohort
	for some := range slices.Chunk(ids, together) {
		for i := range some {
			expiry := some[i].Expiry()
			if cohorts[i] = nil; expiry <= height {
				continue
			}
			if cohorts[i] = w[expiry]; cohorts[i] == nil {
				cohorts[i] = &cohort{slots: newIDSlots(1), pages: [][]idHash{nil}}
				w[expiry] = cohorts[i]
			}
			hashes[i] = hashID(&some[i])
			cohorts[i].slots.expect(hashes[i])
		}
		for i, c := range cohorts[:len(some)] {
			if c != nil {
				c.add(&some[i], hashes[i])
			}
		}
	}
}

func (c *cohort) slotOf(id *format.ID, hash uint32) *uint64 {
	return c.slots.find(hash, func(index int) bool { return c.pages[index/cohortPage][index%cohortPage] == idHash(id[8:]) })
}

func (c *cohort) add(id *format.ID, hash uint32) {
	if 4*(c.count+1) > 3*len(c.slots) {
		c.slots = c.slots.doubled()
	}
	slot := c.slotOf(id, hash)
	if *slot != 0 {
		return
	}
	if c.count == len(c.pages)*cohortPage {
		c.pages = append(c.pages, make([]idHash, 0, cohortPage))
	}
	last := &c.pages[len(c.pages)-1]
	*slot, *last = slotFor(c.count, hash), append(*last, idHash(id[8:]))
	c.count++
}
