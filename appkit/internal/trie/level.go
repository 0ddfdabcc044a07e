package trie

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// An old tree can be read without being made again. It is cut at two levels: the root has [Fanout]
// groups below it, and each of those as many buckets. A proof needs the leaves of one bucket, and only
// the summaries of that bucket's siblings, and of its group's.
const (
	levelBits  = 6
	Fanout     = 1 << levelBits
	BucketBits = 2 * levelBits
)

// A Region is all the paths that begin with some bits: the root, a group or a bucket, numbered in that order.
type Region uint16

// The buckets are the regions from FirstBucket on, in the order of their paths.
const (
	FirstBucket Region = 1 + Fanout
	Regions     Region = FirstBucket + Fanout*Fanout
)

// Bucket returns the bucket of a path.
func (p *Path) Bucket() Region {
	return FirstBucket + Region(binary.BigEndian.Uint16(p[:])>>(16-BucketBits))
}

// Child returns one of the regions that the root or a group consists of.
func (r Region) Child(index int) Region { return r*Fanout + 1 + Region(index) }

// depth returns the number of bits in which its paths agree.
func (r Region) depth() (depth int) {
	for ; r > 0; r = (r - 1) / Fanout {
		depth += levelBits
	}
	return depth
}

// A summary is a subtree's hash and extent. That of a region without keys is empty.
const summaryBytes = len(Hash{}) + 4

func (a *arena) appendSummary(b []byte, r ref) []byte {
	if r == 0 {
		return b
	}
	n := a.node(r)
	return binary.BigEndian.AppendUint32(append(b, n.hash[:]...), uint32(n.extent()))
}

// halves divides a subtree, whose paths agree before a bit, by their side at that bit.
func (a *arena) halves(r ref, bit int) (halves [2]ref) {
	if r == 0 {
		return halves
	}
	n := a.node(r)
	if n.bit() == bit {
		return n.child
	}
	path := a.firstPath(r)
	halves[path.side(bit)] = r
	return halves
}

// subtree returns the part of t that lies in a region, or zero.
func (t *Tree) subtree(region Region) ref {
	if region == 0 {
		return t.root
	}
	parent, index := (region-1)/Fanout, (region-1)%Fanout
	r := t.subtree(parent)
	for i := range levelBits {
		r = t.forest.arena.halves(r, parent.depth()+i)[index>>(levelBits-1-i)&1]
	}
	return r
}

// ErrWrongPast means that what was given as an earlier tree's difference does not lead to its root.
var ErrWrongPast = errors.New("the recorded changes do not lead to the earlier root")

// A Past returns what an earlier tree held in a region, wherever a later one may differ. For a bucket those
// are keys with their values. For any other region they are the summaries of its children, each under its index.
type Past func(Region) (map[string][]byte, error)

// Rewind returns the tree that t was, as far as some buckets go. The caller must release it.
func (t *Tree) Rewind(past Past, from, to Region) (*Tree, error) {
	var changes []Change
	for bucket := from; bucket < to; bucket++ {
		values, err := past(bucket)
		if err != nil {
			return nil, err
		}
		for key, value := range values {
			changes = append(changes, Change{Key: []byte(key), Value: value})
		}
	}
	SetPaths(changes)
	earlier := t.Apply(Sorted(changes))
	if err := t.Err(); err != nil {
		earlier.Release()
		return nil, err
	}
	return earlier, nil
}

// Recall returns a reader of the earlier tree that had a root. It is for one goroutine, and is good
// until release is called, for which time t must be held. It checks all that it reads against that root.
func (t *Tree) Recall(root Hash, past Past) (reader *Reader, release func(), err error) {
	r := &recollection{later: t, past: past, parts: []part{{}, {hash: root, closed: true}}}
	top, err := r.open(1)
	if err != nil {
		r.release()
		return nil, nil, err
	}
	return &Reader{root: top, child: r.child, tree: t}, r.release, nil
}

// A recollection is as much of an earlier tree as has been read.
type recollection struct {
	later   *Tree
	past    Past
	parts   []part  // the first is unused
	rewound []*Tree // one for each open bucket
}

// A part is a subtree of a recollection, at or above a bucket. It is closed while only its summary is known.
type part struct {
	hash   Hash
	extent extent
	closed bool
	region Region // while closed
	node   Node   // once open
}

func (r *recollection) release() {
	for _, t := range r.rewound {
		t.Release()
	}
}

func (r *recollection) child(parent *Node, side int) (Node, error) {
	if parent.recalled {
		return r.open(parent.refs[side])
	}
	return r.later.child(parent, side) // The rewound trees have its files.
}

// open returns the topmost node of a part.
func (r *recollection) open(at ref) (Node, error) {
	p := r.parts[at]
	if !p.closed {
		return p.node, nil
	}
	open := r.openAboveBuckets
	if p.region >= FirstBucket {
		open = r.openBucket
	}
	node, hash, err := open(p.region)
	if err != nil {
		return Node{}, err
	}
	if hash != p.hash {
		return Node{}, ErrWrongPast
	}
	r.parts[at].node, r.parts[at].closed = node, false
	return node, nil
}

func (r *recollection) openBucket(bucket Region) (Node, Hash, error) {
	t, err := r.later.Rewind(r.past, bucket, bucket+1)
	if err != nil {
		return Node{}, Hash{}, err
	}
	r.rewound = append(r.rewound, t)
	top := t.subtree(bucket)
	if top == 0 {
		return Node{}, Hash{}, ErrWrongPast
	}
	node, err := t.describe(top)
	return node, t.forest.arena.node(top).hash, err
}

func (r *recollection) openAboveBuckets(region Region) (Node, Hash, error) {
	summaries, err := r.past(region)
	if err != nil {
		return Node{}, Hash{}, err
	}
	first := ref(len(r.parts))
	for index := range Fanout {
		summary, changed := summaries[string([]byte{byte(index)})]
		if !changed {
			summary = r.later.forest.arena.appendSummary(nil, r.later.subtree(region.Child(index)))
		}
		if len(summary) == summaryBytes {
			size := extent(binary.BigEndian.Uint32(summary[len(Hash{}):]))
			r.parts = append(r.parts, part{hash: Hash(summary), extent: size, closed: true, region: region.Child(index)})
		}
	}
	if int(first) == len(r.parts) {
		return Node{}, Hash{}, ErrWrongPast
	}
	top := r.join(region, first, ref(len(r.parts))-1)
	node, err := r.open(top)
	return node, r.parts[top].hash, err
}

// join returns the part above some children of a region, which lie in order from first to last.
func (r *recollection) join(region Region, first, last ref) ref {
	if first == last {
		return first
	}
	index := func(at ref) uint { return uint(r.parts[at].region - region.Child(0)) }
	shift, middle := bits.Len(index(first)^index(last))-1, first
	for index(middle)>>shift&1 == 0 {
		middle++
	}
	refs := [2]ref{r.join(region, first, middle-1), r.join(region, middle, last)}
	left, right := &r.parts[refs[0]], &r.parts[refs[1]]
	fork, size := forkOf(region.depth()+levelBits-1-shift, left.extent, right.extent)
	r.parts = append(r.parts, part{
		hash: fork.hash(&left.hash, &right.hash), extent: size,
		node: Node{Fork: fork, Children: [2]Hash{left.hash, right.hash}, refs: refs, recalled: true},
	})
	return ref(len(r.parts) - 1)
}
