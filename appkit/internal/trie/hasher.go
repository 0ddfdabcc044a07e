package trie

import "tidewater.example/megablock/internal/base/multisum"

// A hasher fills in the hashes of new nodes, many at a time. A node's children
// fork at later bits than it does, so all that fork at one bit can go together,
// once the later bits are done.
type hasher struct {
	queue  multisum.Queue
	leaves []newLeaf
	byBit  [pathBits][]ref
	inner  int // how many those are
}

// A newLeaf holds the hash of its value, once the queue is flushed, in place of its own.
type newLeaf struct {
	node *node
	path Path
}

func (h *hasher) addLeaf(n *node, c *Change) {
	h.queue.Add(&n.hash, c.Value)
	h.leaves = append(h.leaves, newLeaf{n, c.Path})
}

// addInner takes a node whose children have their hashes, or have been added.
func (h *hasher) addInner(r ref, bit int) {
	h.byBit[bit] = append(h.byBit[bit], r)
	h.inner++
}

// flush hashes every node that was added.
func (h *hasher) flush(a *arena) {
	h.queue.Flush()
	for i := range h.leaves {
		l := &h.leaves[i]
		putLeaf((*[leafBytes]byte)(h.queue.Reserve(&l.node.hash, leafBytes)), &l.path, &l.node.hash)
	}
	h.queue.Flush()
	clear(h.leaves) // They point outside the heap, to memory that may be unmapped.
	h.leaves = h.leaves[:0]

	for bit := pathBits - 1; h.inner > 0; bit-- {
		for _, r := range h.byBit[bit] {
			n := a.node(r)
			left, right := a.node(n.child[0]), a.node(n.child[1])
			fork := Fork{Bit: uint8(bit)}
			if n.extent() >= chunkWeight {
				fork, _ = forkOf(bit, left.extent(), right.extent())
			}
			fork.put((*[innerBytes]byte)(h.queue.Reserve(&n.hash, innerBytes)), &left.hash, &right.hash)
		}
		h.queue.Flush()
		h.inner -= len(h.byBit[bit])
		h.byBit[bit] = h.byBit[bit][:0]
	}
}
