package trie

// This file writes a line of trees as cells, and reads any of them back. That takes little more than the changed leaves,
// where the changed nodes would take ten times as much, and it needs no later tree, as a [Past] does.
//
// A state is cut into nested ranges, each with [Fanout] children. A range that is light enough is not cut, and holds entries.
// One that is cut holds the summaries of its children, each as an entry under its index. Either way a cell has only what has
// changed in its range, or now and then all that the range holds. So a read goes back through the cells of one range on each level.
//
//	cell = kind:u8  entry ...

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"

	"tidewater.example/megablock/internal/app/ranges"
)

const (
	cutCell, wholeCell = 1, 2 // the bits of a kind

	// uncutWeight is the most that a range weighs and is not cut: 4,000 accounts, or the largest leaf.
	uncutWeight = (MaxKeyBytes+MaxValueBytes)/16 + 1
	// A range gets a whole cell, on average, once its others have taken wholeEvery times as much. Chance decides, so nothing need be remembered.
	wholeEvery = 8
	// childBytes is about what a child takes in a cell.
	childBytes = summaryBytes + 3
)

// ErrBadCells means that the cells of a state are missing, or do not lead to its root.
var ErrBadCells = errors.New("the recorded changes do not lead to the root")

// IsWholeCell reports whether a cell makes the earlier ones of its range unnecessary.
func IsWholeCell(cell []byte) bool { return len(cell) > 0 && cell[0]&wholeCell != 0 }

func childOf(r Range, index int) Range {
	for bit := levelBits - 1; bit >= 0; bit-- {
		r = r.Halves()[index>>bit&1]
	}
	return r
}

// top returns the subtree with a range's keys, or a tip that may have others too, or nil. It reads no page.
func (t *Tree) top(r Range) *node {
	a, at, skips := &t.forest.arena, t.root, false
	n := a.node(at)
	for depth := 0; !n.isLeaf() && n.bit() < r.Bits; n = a.node(at) {
		skips, depth = skips || n.bit() > depth, n.bit()+1
		at = n.child[(*Path)(&r.Prefix).side(n.bit())]
		skips = skips || a.node(at).span() >= r.Bits && depth < r.Bits
	}
	if (skips || at == t.root) && n.span() >= r.Bits && !r.Has(a.firstPath(at)) {
		return nil
	}
	return n
}

func (t *Tree) isCut(r Range) bool {
	n := t.top(r)
	return n != nil && n.extent() > uncutWeight
}

// summary returns the hash and the extent of a range, or zeros.
func (t *Tree) summary(r Range) (Hash, extent, error) {
	switch n := t.top(r); {
	case n == nil:
		return Hash{}, 0, nil
	case n.span() >= r.Bits:
		return n.hash, n.extent(), nil
	}
	entries, err := t.Reader().RangeEntries(r)
	if len(entries) == 0 {
		return Hash{}, 0, err
	}
	hash, weight := hashEntries(entries)
	return hash, weight, err
}

// Cells lends yield the cells that lead to t from an older tree, given the sorted changes between them. Without that tree all are whole.
func (t *Tree) Cells(older *Tree, changes []Change, yield func(r Range, cell []byte) error) error {
	if older != nil && len(changes) == 0 {
		return nil
	}
	_, weight, err := t.summary(Range{})
	if err != nil {
		return err
	}
	return t.cells(older, Range{}, weight, changes, yield)
}

func (t *Tree) cells(older *Tree, r Range, weight extent, changes []Change, yield func(Range, []byte) error) error {
	cut := weight > uncutWeight
	if older != nil && older.isCut(r) != cut {
		older = nil
	}
	if !cut {
		cell := AppendEntries([]byte{0}, changes)
		if older == nil || rand.IntN(wholeEvery*16*int(weight)+1) < len(cell) {
			entries, err := t.Reader().RangeEntries(r)
			if cell = AppendEntries([]byte{wholeCell}, entries); err != nil {
				return err
			}
		}
		return yield(r, cell)
	}

	cell := []byte{cutCell}
	if older == nil || rand.IntN(wholeEvery*Fanout) < min(len(changes), Fanout) {
		cell[0] |= wholeCell
	}
	for index := 0; index < Fanout; index++ {
		if !IsWholeCell(cell) {
			if len(changes) == 0 {
				break
			}
			index = indexIn(r, &changes[0].Path)
		}
		child := childOf(r, index)
		count := sort.Search(len(changes), func(i int) bool { return indexIn(r, &changes[i].Path) > index })
		hash, weight, err := t.summary(child)
		if err == nil && (older == nil || count > 0) {
			err = t.cells(older, child, weight, changes[:count], yield)
		}
		if changes = changes[count:]; err != nil {
			return err
		}
		var summary []byte
		if weight > 0 {
			summary = binary.AppendUvarint(hash[:], uint64(weight))
		}
		cell = AppendEntry(slices.Grow(cell, childBytes), []byte{byte(index)}, summary)
	}
	return yield(r, cell)
}

// indexIn returns which child of a range has a path.
func indexIn(r Range, path *Path) (index int) {
	for bit := range levelBits {
		index = 2*index + path.side(r.Bits+bit)
	}
	return index
}

// ReadCells returns a reader, for one goroutine, of the tree with a root. It checks all that it reads against that.
// Load returns the cells of a range from that tree's back to the last whole one, newest first.
func ReadCells(root Hash, load func(Range) ([][]byte, error)) (*Reader, error) {
	c := &cellReader{load: load, nodes: map[Hash]Node{}, closed: map[Hash]Range{root: {}}}
	top, err := c.node(root)
	if err != nil {
		return nil, err
	}
	return &Reader{root: top, child: func(parent *Node, side int) (Node, error) {
		if parent.part.page != nil {
			return parent.part.halves()[side].describe(), nil
		}
		return c.node(parent.Children[side])
	}}, nil
}

type cellReader struct {
	load   func(Range) ([][]byte, error)
	nodes  map[Hash]Node  // above the ranges that are not cut
	closed map[Hash]Range // the children of those that have been read
	last   pagePart       // the last range that was read and is not cut; each may take a megabyte
}

// A summed is a child of a range, or several beside each other.
type summed struct {
	first  Path
	hash   Hash
	extent extent
}

func (c *cellReader) node(hash Hash) (Node, error) {
	if n, found := c.nodes[hash]; found {
		return n, nil
	} else if c.last.page != nil && c.last.hash() == hash {
		return c.last.describe(), nil
	}
	r := c.closed[hash]
	cells, err := c.load(r)
	if err != nil {
		return Node{}, err
	}
	if len(cells) == 0 || !IsWholeCell(cells[len(cells)-1]) || slices.ContainsFunc(cells, func(cell []byte) bool { return len(cell) == 0 }) {
		return Node{}, ErrBadCells
	}
	if cells[0][0]&cutCell == 0 {
		err = c.openEntries(hash, cells)
	} else {
		err = c.openChildren(hash, r, cells)
	}
	if err != nil {
		return Node{}, err
	}
	return c.node(hash)
}

func (c *cellReader) openEntries(hash Hash, cells [][]byte) error {
	var history Undo
	for _, cell := range slices.Backward(cells) {
		history = append(history, cell[1:])
	}
	entries, err := history.Changes()
	if err != nil {
		return ErrBadCells
	}
	data := AppendEntries(nil, WithoutDeletions(entries))
	p, err := parsePage(data, len(data))
	if err != nil {
		return ErrBadCells
	}
	if p.fillHashes(); p.whole().hash() != hash {
		return ErrBadCells
	}
	c.last = p.whole()
	return nil
}

func (c *cellReader) openChildren(hash Hash, r Range, cells [][]byte) error {
	var summaries [Fanout][]byte
	for _, cell := range slices.Backward(cells) {
		for rest := cell[1:]; len(rest) > 0; {
			index, summary, after, err := CutPair(rest)
			if err != nil || index[0] >= Fanout || r.Bits+levelBits > ranges.MaxBits {
				return ErrBadCells
			}
			summaries[index[0]], rest = summary, after
		}
	}
	var children []summed
	for index, summary := range summaries {
		if len(summary) > len(hash) {
			weight, _ := binary.Uvarint(summary[len(hash):])
			child := childOf(r, index)
			children, c.closed[Hash(summary)] = append(children, summed{child.Prefix, Hash(summary), extent(weight)}), child
		}
	}
	if len(children) == 0 || c.join(children).hash != hash {
		return ErrBadCells
	}
	return nil
}

// join makes the nodes above some children of a range.
func (c *cellReader) join(children []summed) summed {
	if len(children) == 1 {
		return children[0]
	}
	bit := children[0].first.fork(&children[len(children)-1].first)
	middle := slices.IndexFunc(children, func(s summed) bool { return s.first.side(bit) == 1 })
	left, right := c.join(children[:middle]), c.join(children[middle:])
	fork, weight := forkOf(bit, left.extent, right.extent)
	hash := fork.hash(&left.hash, &right.hash)
	c.nodes[hash] = Node{Fork: fork, Children: [2]Hash{left.hash, right.hash}}
	return summed{hash: hash, extent: weight}
}
