package owned

import (
	"slices"

	"tidewater.example/megablock/appkit"
)

// retiringRules are the first under which the ID of an object that is gone stays taken.
const retiringRules = 2

// retired has those IDs, in a binary tree of pages for each creator, whose root is page 1. A reference's bits, from the
// lowest, choose its path, and it lies in the first page there that had room. A record for each would take five times as much.
var retired = appkit.NewTable[place, page]("retired")

type place struct {
	creator appkit.Address
	page    uint64
}

type page struct {
	count      uint64
	references [16]uint64
}

// seek returns the page that has an ID, or else the one that has room for it. No path has over 61 pages,
// since 16 references are all that can reach the last.
func seek(r appkit.Reader, id ID) (at place, p page, found bool) {
	at = place{id.creator, 1}
	for path := id.reference; ; at.page, path = 2*at.page+path%2, path/2 {
		p = retired.Get(r, at)
		if found = slices.Contains(p.references[:p.count], id.reference); found || int(p.count) < len(p.references) {
			return at, p, found
		}
	}
}

func isRetired(r appkit.Reader, id ID) bool {
	_, _, found := seek(r, id)
	return found
}

func retire(w appkit.Writer, id ID) {
	if at, p, found := seek(w, id); !found {
		p.references[p.count] = id.reference
		p.count++
		retired.Set(w, at, p)
	}
}
