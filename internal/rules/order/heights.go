package order

import (
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// nextTree returns the tree of heights that the next height's head has, given the time in the header of the last.
// On a network that was founded with format 4 it begins at height 1, before there is a charter.
func (s *State) nextTree(time int64) (_ format.HeightTree, ok bool) {
	encoded := s.headParts.Get(format.HeightsPart)
	if encoded == nil {
		return format.NewHeightTree(s.height + 1), max(s.genesis.Format, s.Charter().Format) >= genesis.Format4
	}
	tree, err := format.ParseHeightTree(encoded)
	if err != nil {
		panic(fmt.Sprintf("order: the tree of heights in a certified head does not parse: %v", err))
	}
	return tree.With(format.HeightLeaf{Height: s.height, HeaderTime: time, Manifest: s.manifest}.Hash()), true
}

// nameEarlierHeights gives the draft the root over heights that are older than the tree. No validator need keep those, so it takes the council's word.
func (t *sitting) nameEarlierHeights(c *genesis.Charter, value format.Value) fault {
	root, err := format.ParseHeightRoot([]byte(value.Data))
	switch {
	case t.charter(t.height).Format < genesis.Format4:
		return reject(format.CodeUnsupported, "earlier_heights can be set once format 4 is in force")
	case value.Kind != format.KindBytes || err != nil:
		return reject(format.CodeBadCall, "earlier_heights takes what 'megablock amend earlier-heights' prints")
	case t.heights.First > 0 && root.Last != t.heights.First-1: // A preview has no tree.
		return reject(format.CodeBadCall, "the earlier heights end at %d, not at %d", t.heights.First-1, root.Last)
	}
	c.Additions = c.Additions.With(genesis.TagEarlierHeights, root.Encode())
	return nil
}

// nameHeights has a charter that is being announced name the root of the tree.
func (t *sitting) nameHeights(c *genesis.Charter) {
	if c.Format >= genesis.Format4 && t.heights.Covers(t.height-1) {
		c.Additions = c.Additions.With(genesis.TagHeights, t.heights.Encode())
	}
}
