package trie

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/base/multisum"
	"tidewater.example/megablock/internal/base/prefetch"
)

// Limits on what a tree holds.
const (
	MaxKeyBytes   = 4 << 10
	MaxValueBytes = 256 << 10
)

// A Hash commits to a node and everything under it.
type Hash = [sha256.Size]byte

// A Path is the hash of a key. Its bits, first to last, lead to the key's leaf.
type Path [sha256.Size]byte

const pathBits = 8 * len(Path{})

// PathOf returns the path of a key.
func PathOf(key []byte) Path { return sha256.Sum256(key) }

// side returns 0 if the path turns left at the given bit, and 1 otherwise.
func (p *Path) side(bit int) int { return int(p[bit>>3]>>(7-bit&7)) & 1 }

// fork returns the first bit at which two paths differ, or pathBits.
func (p *Path) fork(q *Path) int {
	for i := 0; i < len(p); i += 8 {
		if x := binary.BigEndian.Uint64(p[i:]) ^ binary.BigEndian.Uint64(q[i:]); x != 0 {
			return 8*i + bits.LeadingZeros64(x)
		}
	}
	return pathBits
}

func hashLeaf(path *Path, value []byte) Hash {
	var b [leafBytes]byte
	valueHash := sha256.Sum256(value)
	putLeaf(&b, path, &valueHash)
	return sha256.Sum256(b[:])
}

// What a leaf and an inner node hash is of these sizes.
const (
	leafBytes  = 1 + 2*sha256.Size
	innerBytes = proof.InnerPrefixBytes + 2*sha256.Size
)

func putLeaf(b *[leafBytes]byte, path *Path, valueHash *Hash) {
	b[0] = proof.LeafDomain
	putHashes(b[1:], *path, *valueHash)
}

// A Fork is what an inner node commits to besides its children.
type Fork struct {
	Bit    uint8     // the first at which the paths under the two children differ
	Chunks [2]uint32 // under each child, or zeros in a small node
}

// put writes what an inner node hashes.
func (f *Fork) put(b *[innerBytes]byte, left, right *Hash) {
	b[0], b[1] = proof.InnerDomain, f.Bit
	binary.BigEndian.PutUint32(b[2:], f.Chunks[0])
	binary.BigEndian.PutUint32(b[6:], f.Chunks[1])
	putHashes(b[proof.InnerPrefixBytes:], *left, *right)
}

// putHashes takes copies, which cannot overlap b and so are moved without a call.
func putHashes(b []byte, first, second Hash) {
	*(*Hash)(b), *(*Hash)(b[sha256.Size:]) = first, second
}

func parseFork(prefix []byte) Fork {
	return Fork{prefix[1], [2]uint32{binary.BigEndian.Uint32(prefix[2:]), binary.BigEndian.Uint32(prefix[6:])}}
}

func (f Fork) hash(left, right *Hash) Hash {
	var b [innerBytes]byte
	f.put(&b, left, right)
	return sha256.Sum256(b[:])
}

// An extent is the size of a subtree: its weight if it is small, and otherwise
// chunkWeight plus the number of its chunks.
type extent uint32

// chunkWeight is the least weight of a subtree that is not small: about 1 MiB.
const chunkWeight = 1 << 16

func leafExtent(dataBytes int) extent { return extent(dataBytes/16 + 1) }

func (e extent) chunks() uint32 {
	if e < chunkWeight {
		return 1
	}
	return uint32(e - chunkWeight)
}

// forkOf returns the fork and the extent of the parent of two subtrees.
func forkOf(bit int, left, right extent) (Fork, extent) {
	if left+right < chunkWeight {
		return Fork{Bit: uint8(bit)}, left + right
	}
	return Fork{uint8(bit), [2]uint32{left.chunks(), right.chunks()}}, chunkWeight + extent(left.chunks()+right.chunks())
}

// A Change gives a key a value, or deletes it if the value is empty.
type Change struct {
	Path       Path
	Key, Value []byte
}

// SetPaths gives each change the path of its key.
func SetPaths(changes []Change) {
	var queue multisum.Queue
	for i := range changes {
		queue.Add((*Hash)(&changes[i].Path), changes[i].Key)
	}
	queue.Flush()
}

// Prefetch asks for the key and the value, which sorting leaves scattered.
func (c *Change) Prefetch() {
	prefetch.Bytes(c.Key)
	prefetch.Bytes(c.Value)
}

// Sorted returns the changes in the order of their paths, keeping only the
// last one for each key. It leaves its argument alone.
func Sorted(changes []Change) []Change { return AppendSorted(make([]Change, 0, len(changes)), changes) }

// AppendSorted appends what [Sorted] returns.
func AppendSorted(sorted, changes []Change) []Change {
	// Paths are uniform, so one counting pass leaves few changes in each
	// bucket. Sorting positions spares the moves of whole changes.
	width := min(bits.Len(uint(len(changes)/2)), 16)
	bucket := func(c *Change) uint64 { return binary.BigEndian.Uint64(c.Path[:]) >> (64 - width) }
	ends := make([]int32, 1<<width+1)
	for i := range changes {
		ends[bucket(&changes[i])+1]++
	}
	for b := 1; b < len(ends); b++ {
		ends[b] += ends[b-1]
	}
	order := make([]int32, len(changes))
	for i := range changes {
		b := bucket(&changes[i])
		order[ends[b]] = int32(i)
		ends[b]++
	}

	start := int32(0)
	for _, end := range ends[:len(ends)-1] {
		const ahead = 32
		for _, i := range order[min(int(start)+ahead, len(order)):min(int(end)+ahead, len(order))] {
			prefetch.At(&changes[i], int(unsafe.Sizeof(Change{})))
		}
		run := order[start:end]
		slices.SortFunc(run, func(i, j int32) int {
			if c := bytes.Compare(changes[i].Path[:], changes[j].Path[:]); c != 0 {
				return c
			}
			return int(i - j)
		})
		for k, i := range run {
			if k+1 == len(run) || changes[run[k+1]].Path != changes[i].Path {
				sorted = append(sorted, changes[i])
			}
		}
		start = end
	}
	return sorted
}

// split divides sorted changes, at least one, that agree before bit by their side at bit.
func split(changes []Change, bit int) (left, right []Change) {
	// The sides are random, so this search has no branch that depends on them.
	i, n := 0, len(changes)
	for ; n > 1; n -= n / 2 {
		i += n / 2 * (1 - changes[i+n/2-1].Path.side(bit))
	}
	i += 1 - changes[i].Path.side(bit)
	return changes[:i], changes[i:]
}
