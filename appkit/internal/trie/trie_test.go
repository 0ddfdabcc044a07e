package trie

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	ics23 "github.com/cosmos/ics23/go"
	"pgregory.net/rapid"

	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/base/must"
)

// A model is a state as a plain map.
type model map[string]string

func newModel() model { return model{proof.AnchorKey: proof.AnchorValue} }

func (m model) with(changes []Change) model {
	next := maps.Clone(m)
	for _, c := range changes {
		if next[string(c.Key)] = string(c.Value); len(c.Value) == 0 {
			delete(next, string(c.Key))
		}
	}
	return next
}

// root follows the definition in package proof, and shares no code with the trie.
func (m model) root() Hash {
	var hash func(keys []string, bit int) (h Hash, weight, chunks int)
	hash = func(keys []string, bit int) (Hash, int, int) {
		if len(keys) == 1 {
			k, v := sha256.Sum256([]byte(keys[0])), sha256.Sum256([]byte(m[keys[0]]))
			return sha256.Sum256(slices.Concat([]byte{0}, k[:], v[:])), (len(keys[0])+len(m[keys[0]]))/16 + 1, 1
		}
		var sides [2][]string
		for _, key := range keys {
			side := sha256.Sum256([]byte(key))[bit/8] >> (7 - bit%8) & 1
			sides[side] = append(sides[side], key)
		}
		if len(sides[0]) == 0 || len(sides[1]) == 0 {
			return hash(keys, bit+1)
		}
		left, leftWeight, leftChunks := hash(sides[0], bit+1)
		right, rightWeight, rightChunks := hash(sides[1], bit+1)
		counts, chunks := uint64(0), 1
		if leftWeight+rightWeight >= 65536 {
			counts, chunks = uint64(leftChunks)<<32|uint64(rightChunks), leftChunks+rightChunks
		}
		prefix := binary.BigEndian.AppendUint64([]byte{1, byte(bit)}, counts)
		return sha256.Sum256(slices.Concat(prefix, left[:], right[:])), leftWeight + rightWeight, chunks
	}
	root, _, _ := hash(slices.Collect(maps.Keys(m)), 0)
	return root
}

func change(key, value string) Change { return Change{PathOf([]byte(key)), []byte(key), []byte(value)} }

// fill returns changes that give count keys a value of the given size.
func fill(count, size int, round byte) []Change {
	changes := make([]Change, count)
	for i := range changes {
		changes[i] = change(fmt.Sprint("key", i), string(bytes.Repeat([]byte{round}, size)))
	}
	return Sorted(changes)
}

const smallKeys = 40

func drawChanges(t *rapid.T) []Change {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Change {
		size := rapid.SampledFrom([]int{0, 0, 1, 2, 30, 300}).Draw(t, "size")
		value := bytes.Repeat([]byte{rapid.ByteMax(1).Draw(t, "fill")}, size)
		return change(fmt.Sprint("key", rapid.IntRange(0, smallKeys-1).Draw(t, "key")), string(value))
	}), 0, 30).Draw(t, "changes")
}

func contents(tree *Tree) model {
	m := model{}
	for key, value := range tree.Leaves() {
		m[string(key)] = string(value)
	}
	return m
}

// unitsInUse returns how much of the arena is neither spare nor untouched.
func unitsInUse(f *Forest) int {
	units := f.arena.next - 1
	for size := 1; size <= leafUnits(MaxKeyBytes+MaxValueBytes); size++ {
		class, rounded := classOf(size)
		units -= rounded * len(f.arena.spare[class])
		size = rounded
	}
	return units
}

// unitsReachable returns what the trees need.
func unitsReachable(f *Forest, trees ...*Tree) (units int) {
	seen := map[ref]bool{}
	var visit func(ref)
	visit = func(r ref) {
		if seen[r] {
			return
		}
		seen[r] = true
		if n := f.arena.node(r); n.isLeaf() {
			_, rounded := classOf(leafUnits(len(n.data())))
			units += rounded
		} else {
			units += innerUnits
			visit(n.child[0])
			visit(n.child[1])
		}
	}
	for _, tree := range trees {
		for ; tree != nil; tree = tree.base {
			visit(tree.root)
		}
	}
	return units
}

// Whatever is grown, advanced and released, every tree that is held keeps its
// contents, and not one unit more than they need stays in use.
func TestForestMatchesModel(t *testing.T) {
	type held struct {
		tree *Tree
		want model
	}
	rapid.Check(t, func(t *rapid.T) {
		f := NewForest()
		defer f.Close()
		head := newModel()
		trees := []held{{f.Head(), head}}
		pick := func(t *rapid.T) int { return rapid.IntRange(0, len(trees)-1).Draw(t, "tree") }
		t.Repeat(map[string]func(*rapid.T){
			"apply": func(t *rapid.T) {
				base, changes := trees[pick(t)], drawChanges(t)
				trees = append(trees, held{base.tree.Apply(Sorted(changes)), base.want.with(changes)})
			},
			"extend": func(t *rapid.T) {
				changes := drawChanges(t)
				f.Extend(Sorted(changes))
				head = head.with(changes)
				trees = append(trees, held{f.Head(), head})
			},
			"advance": func(t *rapid.T) {
				if next := trees[pick(t)]; next.tree.ExtendsHead() {
					f.Advance(next.tree)
					head = next.want
				}
			},
			"release": func(t *rapid.T) {
				if i := pick(t); len(trees) > 1 {
					trees[i].tree.Release()
					trees = slices.Delete(trees, i, i+1)
				}
			},
			"": func(t *rapid.T) {
				all := []*Tree{f.head}
				for _, h := range trees {
					if all = append(all, h.tree); h.tree.Hash() != h.want.root() || !maps.Equal(contents(h.tree), h.want) {
						t.Fatalf("a tree holds %q, want %q", contents(h.tree), h.want)
					}
				}
				for i := range smallKeys {
					if key := fmt.Sprint("key", i); string(f.Get([]byte(key))) != head[key] {
						t.Fatalf("Get(%s) = %q, want %q", key, f.Get([]byte(key)), head[key])
					}
				}
				if used, needed := unitsInUse(f), unitsReachable(f, all...); used != needed {
					t.Fatalf("%d units are in use, and %d needed", used, needed)
				}
			},
		})
		for _, h := range trees {
			h.tree.Release()
		}
	})
}

// Large batches take the parallel path, and make the index grow and shrink.
func TestLargeBatchesMatchModel(t *testing.T) {
	const keys = 12_000
	f, want := NewForest(), newModel()
	defer f.Close()
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 4 {
		changes := make([]Change, keys)
		for i := range changes {
			changes[i] = change(fmt.Sprint("key", random.IntN(keys)), string(bytes.Repeat([]byte{byte(round)}, 400*random.IntN(3))))
		}
		f.Extend(Sorted(changes))
		if want = want.with(changes); f.head.Hash() != want.root() {
			t.Fatalf("round %d: the roots differ", round)
		}
		for i := range keys {
			if key := fmt.Sprint("key", i); string(f.Get([]byte(key))) != want[key] {
				t.Fatalf("round %d: the index is wrong about %s", round, key)
			}
		}
		if used, needed := unitsInUse(f), unitsReachable(f, f.head); used != needed {
			t.Fatalf("round %d: %d units are in use, and %d needed", round, used, needed)
		}
	}
}

func TestTreeOutlivesForest(t *testing.T) {
	f := NewForest()
	f.Extend(fill(10, 1, 1))
	tree := f.Head()
	f.Close()
	if f.Get([]byte("key1")) != nil || len(contents(tree)) != 11 {
		t.Fatal("the closed forest answers, or its tree does not")
	}
	if tree.Release(); f.arena.slabs[0] != nil {
		t.Fatal("the arena is still mapped")
	}
}

// These roots are signed into certificates. They can never change.
func TestGoldenRoots(t *testing.T) {
	f := NewForest()
	defer f.Close()
	for _, golden := range []struct {
		changes []Change
		root    string
	}{
		{nil, "76b967dd1096acc4590b74b18e3231b067a32827e5117e87205bd0a2774a88d0"},
		{fill(3, 1, 'a'), "10a367b14422581f876db4f573464b27d2db9a0b3ddbeeb5d9490e4b1b187200"},
		{fill(20, MaxValueBytes, 'b'), "b7dd189493b4ddf336afa81ac06f8405fad25fb52190a93019a4e8ce6fe0a63d"},
	} {
		f.Extend(golden.changes)
		if root := f.head.Hash(); hex.EncodeToString(root[:]) != golden.root || root != contents(f.head).root() {
			t.Errorf("the root of %d keys is %x, want %s", len(golden.changes), root, golden.root)
		}
	}
}

func TestProofsPassTheReferenceVerifier(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := NewForest()
		defer f.Close()
		changes := drawChanges(t)
		f.Extend(Sorted(changes))
		want, root := newModel().with(changes), f.head.Hash()
		for i := range smallKeys {
			key := fmt.Append(nil, "key", i)
			value, encoded, err := f.head.Reader().Prove(key)
			var p ics23.CommitmentProof
			if err != nil || p.Unmarshal(encoded) != nil || string(value) != want[string(key)] {
				t.Fatalf("Prove(%s) = %q, %v", key, value, err)
			}
			present := ics23.VerifyMembership(proof.Spec(), root[:], &p, key, value)
			absent := ics23.VerifyNonMembership(proof.Spec(), root[:], &p, key)
			if present != (value != nil) || absent != (value == nil) {
				t.Fatalf("%s = %q is proved present: %t, absent: %t", key, value, present, absent)
			}
			if err := proof.Verify(root, key, value, encoded); err != nil {
				t.Fatal(err)
			}
			// It proves nothing false, of this key or of any other.
			for other, value := range want {
				if proof.Verify(root, []byte(other), nil, encoded) == nil ||
					proof.Verify(root, []byte(other), []byte(value+"x"), encoded) == nil {
					t.Fatalf("the proof of %s passes for a lie about %s", key, other)
				}
			}
		}
	})
}

func FuzzProof(f *testing.F) {
	forest := NewForest()
	defer forest.Close()
	forest.Extend(fill(8, 1, 'a'))
	want := contents(forest.head)
	for _, key := range []string{"key1", "key8", "key9"} {
		value, encoded, _ := forest.head.Reader().Prove([]byte(key))
		f.Add([]byte(key), value, encoded)
	}
	f.Fuzz(func(t *testing.T, key, value, encoded []byte) {
		if proof.Verify(want.root(), key, value, encoded) == nil && want[string(key)] != string(value) {
			t.Fatalf("proved %q = %q", key, value)
		}
	})
}

func TestRangesRebuildTheTree(t *testing.T) {
	for _, changes := range [][]Change{nil, fill(5, 10, 1), fill(3000, 2000, 1), fill(30, MaxValueBytes, 1)} {
		source, copied := NewForest(), NewForest()
		source.Extend(changes)
		tree := source.head
		for missing := []Range{{}}; len(missing) > 0; missing = missing[1:] {
			reply := must.Get(ParseRange(tree.Hash(), missing[0], must.Get(tree.Reader().Range(missing[0], nil))))
			if halves := missing[0].Halves(); reply.Kind == RangeLarge {
				missing = append(missing, halves[:]...)
			}
			copied.Extend(reply.Changes)
		}
		if copied.head.Hash() != tree.Hash() {
			t.Errorf("the ranges of %d keys make another tree", len(changes))
		}
		source.Close()
		copied.Close()
	}
}

func TestForgedRangesAreRefused(t *testing.T) {
	f := NewForest()
	defer f.Close()
	f.Extend(fill(300, 10_000, 1))
	tree, within := f.head, Range{Bits: 2}
	honest := must.Get(tree.Reader().Range(within, nil))
	entries := must.Get(ParseRange(tree.Hash(), within, honest)).Changes
	entry, way := len(AppendEntries(nil, entries[:1])), 1+within.Bits*innerBytes
	// Half of the range, with a true way to that half.
	bit := entries[0].Path.fork(&entries[len(entries)-1].Path)
	left, right := split(entries, bit)
	top := Node{Fork: Fork{Bit: uint8(bit)}, Children: [2]Hash{hashSmall(left), hashSmall(right)}}
	for name, forged := range map[string][]byte{
		"another's entries": must.Get(tree.Reader().Range(Range{Prefix: Hash{0x40}, Bits: 2}, nil)),
		"no way":            slices.Concat(honest[:1], honest[way:]),
		"no entries":        honest[:way+1],
		"a missing entry":   slices.Concat(honest[:way+1], honest[way+1+entry:]),
		"a repeated entry":  slices.Concat(honest[:way+1+entry], honest[way+1:]),
		"a changed value":   slices.Concat(honest[:len(honest)-1], []byte{2}),
		"a half":            AppendEntries(append(top.Append(slices.Clone(honest[:way])), proof.LeafDomain), left),
	} {
		if _, err := ParseRange(tree.Hash(), within, forged); err == nil {
			t.Errorf("a range with %s is accepted", name)
		}
	}
}

func FuzzParseNode(f *testing.F) {
	f.Add((&Node{Key: []byte("k"), Value: []byte("v")}).Append(nil))
	f.Add((&Node{Fork: Fork{3, [2]uint32{1, 2}}}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if n, hash, err := ParseNode(b); err == nil {
			if _, again, err := ParseNode(n.Append(nil)); err != nil || again != hash {
				t.Fatalf("%x does not survive encoding", b)
			}
		}
	})
}
