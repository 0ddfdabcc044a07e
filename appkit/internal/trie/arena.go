package trie

import (
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"tidewater.example/megablock/internal/base/prefetch"
)

// A ref is the place of a node in an arena, counted in units. Zero is no node.
type ref uint32

const (
	unitBytes = 16 // so an arena holds at most 64 GiB
	slabShift = 20
	slabUnits = 1 << slabShift // 16 MiB
	maxSlabs  = 1 << (32 - slabShift)
)

// A node is the fixed part of an inner node or of a leaf. It never changes
// while any tree holds it.
type node struct {
	hash  Hash
	birth uint32 // the generation of the tree that made it
	shape uint32 // its bit, and its extent above that
	// In a leaf, child holds the lengths of the key and the value, which follow.
	child [2]ref
}

const (
	nodeBytes  = int(unsafe.Sizeof(node{}))
	innerUnits = nodeBytes / unitBytes
	bitWidth   = 9 // enough for pathBits
)

func shapeOf(bit int, e extent) uint32 { return uint32(e)<<bitWidth | uint32(bit) }

// bit returns where the paths under n fork, which in a leaf is pathBits.
func (n *node) bit() int       { return int(n.shape % (1 << bitWidth)) }
func (n *node) extent() extent { return extent(n.shape >> bitWidth) }
func (n *node) isLeaf() bool   { return n.bit() == pathBits }

func (n *node) data() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(n), nodeBytes)), n.child[0]+n.child[1])
}

// beyond returns where a leaf's key begins, for prefetching along with nodes.
func (n *node) beyond() *node { return (*node)(unsafe.Add(unsafe.Pointer(n), nodeBytes)) }

func (n *node) key() []byte   { return n.data()[:n.child[0]:n.child[0]] }
func (n *node) value() []byte { return n.data()[n.child[0]:] }

func leafUnits(dataBytes int) int { return (nodeBytes + dataBytes + unitBytes - 1) / unitBytes }

// Nodes come in size classes, so that the place of one fits the next: every
// size up to 16 units, then eight sizes for each doubling.
const classes = 16 + 8*11 + 1 // up to 512 KiB

// classOf returns the class of a node of the given size, and that class's size.
func classOf(units int) (class, rounded int) {
	if units <= 16 {
		return units, units
	}
	shift := bits.Len(uint(units-1)) - 4
	steps := (units-1)>>shift + 1
	return 8*shift + steps, steps << shift
}

// An arena hands out places for nodes, and takes them back. Reading a node
// takes no lock: whoever holds a ref learned it after its slab was mapped.
type arena struct {
	slabs [maxSlabs]*[slabUnits * unitBytes]byte

	mu    sync.Mutex
	next  int // the first unit never handed out
	spare [classes][]ref

	populating sync.WaitGroup
}

// node does not index the slab, since the compiler would first read its first
// byte to check for nil. Those bytes all compete for one set of the cache.
func (a *arena) node(r ref) *node {
	return (*node)(unsafe.Add(unsafe.Pointer(a.slabs[r>>slabShift]), r%slabUnits*unitBytes))
}

// typicalLeafBytes is about the size of an account's leaf.
const typicalLeafBytes = nodeBytes + 72

// expect prefetches a node that may be a leaf.
func (a *arena) expect(r ref) { prefetch.At(a.node(r), typicalLeafBytes) }

// expectAhead prefetches for a loop that is at the first of some nodes, and reads no hash of them.
func (a *arena) expectAhead(rest []ref) {
	const ahead = 16
	if len(rest) > ahead {
		prefetch.At(&a.node(rest[ahead]).birth, 1)
	}
}

// take appends count places of one class to places.
func (a *arena) take(places []ref, class, units, count int) []ref {
	a.mu.Lock()
	defer a.mu.Unlock()
	spare := a.spare[class]
	kept := max(len(spare)-count, 0)
	a.spare[class] = spare[:kept]
	places = append(places, spare[kept:]...)
	for range count - len(spare[kept:]) {
		places = append(places, a.extend(units))
	}
	return places
}

func (a *arena) extend(units int) ref {
	start := max(a.next, 1)
	if start%slabUnits+units > slabUnits {
		start += slabUnits - start%slabUnits
	}
	if start>>slabShift == maxSlabs {
		panic("trie: the state has outgrown 64 GiB")
	}
	a.slab(start >> slabShift)
	// The first touch of a huge page takes up to milliseconds in a virtual
	// machine, which a seal should not wait for.
	const pageUnits, pagesAhead = hugePageBytes / unitBytes, 2
	page := (start + units) / pageUnits
	if ahead := (page + pagesAhead) * pageUnits; page > a.next/pageUnits && ahead>>slabShift < maxSlabs {
		b := a.slab(ahead >> slabShift)[ahead%slabUnits*unitBytes:][:hugePageBytes]
		a.populating.Go(func() { populate(b) })
	}
	a.next = start + units
	return ref(start)
}

// slab returns a slab, which it maps if it is new.
func (a *arena) slab(i int) []byte {
	if a.slabs[i] == nil {
		b := mapMemory(slabUnits * unitBytes)
		a.slabs[i] = (*[slabUnits * unitBytes]byte)(b)
		if i == 0 {
			b = b[hugePageBytes:] // A small state should stay small.
		}
		preferHugePages(b)
	}
	return a.slabs[i][:]
}

// A nodeList names nodes. It keeps inner nodes apart, since their size is known
// without a look at them, and a look is a cache miss.
type nodeList struct{ inner, leaves []ref }

func (l *nodeList) merge(m nodeList) {
	l.inner = append(l.inner, m.inner...)
	l.leaves = append(l.leaves, m.leaves...)
}

func (l *nodeList) clone() nodeList   { return nodeList{slices.Clone(l.inner), slices.Clone(l.leaves)} }
func (l *nodeList) emptied() nodeList { return nodeList{l.inner[:0], l.leaves[:0]} }

// free takes back the places of nodes that no tree holds any more.
func (a *arena) free(l nodeList) {
	leafClasses := make([]uint8, len(l.leaves))
	for i, r := range l.leaves {
		a.expectAhead(l.leaves[i:])
		class, _ := classOf(leafUnits(len(a.node(r).data())))
		leafClasses[i] = uint8(class)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.spare[innerUnits] = append(a.spare[innerUnits], l.inner...)
	for i, class := range leafClasses {
		a.spare[class] = append(a.spare[class], l.leaves[i])
	}
}

// bytes returns how much of the arena has ever been in use.
func (a *arena) bytes() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.next * unitBytes
}

func (a *arena) unmap() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.populating.Wait()
	a.next, a.spare = 0, [classes][]ref{}
	for i, slab := range &a.slabs {
		if slab != nil {
			unmapMemory(slab[:])
			a.slabs[i] = nil
		}
	}
}

// An allocator serves one goroutine from an arena, locking it once for many nodes.
type allocator struct {
	arena  *arena
	places [classes][]ref
}

// refillUnits is how much an allocator takes at once: 256 inner nodes.
const refillUnits = 256 * innerUnits

func (a *allocator) allocate(units int) (ref, *node) {
	// Reused places are scattered, and long out of the cache. They are fetched in
	// groups, each while the one before is used.
	const group = 16
	class, units := classOf(units)
	places := a.places[class]
	if len(places) == 0 {
		places = a.arena.take(places, class, units, max(refillUnits/units, 1))
		a.prefetch(places[max(len(places)-len(places)%group-group, 0):], units)
	}
	if n := len(places); n%group == 0 && n > group {
		a.prefetch(places[n-2*group:n-group], units)
	}
	r := places[len(places)-1]
	a.places[class] = places[:len(places)-1]
	return r, a.arena.node(r)
}

func (a *allocator) prefetch(places []ref, units int) {
	nodes := make([]*node, 0, 32)
	for _, r := range places {
		nodes = append(nodes, a.arena.node(r))
	}
	prefetch.Each(nodes, units*unitBytes)
}

// close returns the places that were not used.
func (a *allocator) close() {
	a.arena.mu.Lock()
	defer a.arena.mu.Unlock()
	for class, places := range &a.places {
		a.arena.spare[class] = append(a.arena.spare[class], places...)
		a.places[class] = places[:0]
	}
}
