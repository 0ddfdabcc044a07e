package genesis

import "tidewater.example/megablock/format"

// The additions that name roots over past heights. A client that ignores them can prove less, and nothing false.
const (
	// TagHeights holds the root of the head's tree at the height that announced the charter. An archive that lacks
	// some later heights, and so has no path to today's tree, can still prove those that a charter covers.
	TagHeights Tag = 10
	// TagEarlierHeights holds the root over heights from before the network passed [Format4], which the council has named.
	TagEarlierHeights Tag = 12
)

// HeightRoot returns the root that [TagHeights] or [TagEarlierHeights] holds. It covers no height if the charter has none.
func (c *Charter) HeightRoot(tag Tag) format.HeightRoot {
	root, err := format.ParseHeightRoot(c.Additions.Get(tag))
	if err != nil {
		return format.HeightRoot{}
	}
	return root
}

// HeightRootOver returns the root over a height that a charter vouches for, by naming it or by following one that does.
// Of several it takes the oldest, whose paths need the fewest heights. It covers no height if there is none.
func (b *Book) HeightRootOver(height format.Height, newest *Charter) format.HeightRoot {
	if earlier := newest.HeightRoot(TagEarlierHeights); earlier.Covers(height) {
		return earlier
	}
	for _, c := range b.Charters() {
		if c.Start <= height || c.Start > newest.Start {
			continue
		}
		if root := c.HeightRoot(TagHeights); root.Covers(height) {
			return root
		}
	}
	return format.HeightRoot{}
}

// FirstInTree returns the height at which the tree in the node's head begins, or zero if no charter has [Format4].
func (b *Book) FirstInTree() format.Height {
	if b.genesis.Format >= Format4 {
		return 1
	}
	for _, c := range b.Charters() {
		if c.Format >= Format4 {
			return c.Start
		}
	}
	return 0
}
