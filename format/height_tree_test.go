package format_test

import (
	"encoding/hex"
	"math/bits"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func leafAt(height format.Height) format.HeightLeaf {
	return format.HeightLeaf{Height: height, HeaderTime: 1000 * int64(height), Manifest: format.Hash{byte(height)}}
}

// grow returns the tree before each of some heights, and after the last.
func grow(first format.Height, count int) (trees []format.HeightTree, leaves []format.Hash) {
	trees = []format.HeightTree{format.NewHeightTree(first)}
	for i := range count {
		leaves = append(leaves, leafAt(trees[i].Next()).Hash())
		trees = append(trees, must.Get(format.ParseHeightTree(trees[i].With(leaves[i]).Encode())))
	}
	return trees, leaves
}

func TestEveryHeightHasAShortPathToEveryLaterRoot(t *testing.T) {
	const first = 7
	trees, leaves := grow(first, 70)
	for count := 1; count < len(trees); count++ {
		root := trees[count].Root()
		if want := (format.HeightRoot{First: first, Last: first + format.Height(count) - 1, Hash: format.Fold(leaves[:count])}); root != want {
			t.Fatalf("the root of %d heights is %+v, want %+v", count, root, want)
		}
		for height := root.First; height <= root.Last; height++ {
			steps := 0
			path := must.Get(root.Path(height, func(h format.Height) (format.HeightTree, format.Hash, error) {
				if steps++; h < height || h > root.Last || steps > 1+bits.Len(uint(count)) {
					t.Fatalf("step %d from height %d to the root of %d reads height %d", steps, height, count, h)
				}
				return trees[h-first], leaves[h-first], nil
			}))
			proof := format.HeightProof{Leaf: leafAt(height), Path: path}
			if !proof.LeadsTo(root) {
				t.Fatalf("height %d has no path to the root of %d", height, count)
			}
			if proof.Leaf.HeaderTime++; proof.LeadsTo(root) {
				t.Fatalf("height %d has a path with another time", height)
			}
		}
	}
}

func TestTheTreeOfHeightsKeepsItsEncoding(t *testing.T) {
	trees, _ := grow(7, 3)
	const want = "0703155b1fafe8821d1b92d7023a910bcd95dbd819ba275be26106e9a3298decd491df712396443d5d3d125a3b3dab38991d91b598e9cdcd5e4b5339f10ecc2dab43"
	if got := hex.EncodeToString(trees[3].Encode()); got != want {
		t.Errorf("got %s", got)
	}
}

func FuzzHeightTree(f *testing.F) {
	trees, _ := grow(7, 5)
	fuzzCanonical(f, format.ParseHeightTree, func(t format.HeightTree) []byte {
		t.With(format.Hash{}).Root()
		return t.Encode()
	}, trees[0].Encode(), trees[5].Encode())
}

func FuzzHeightProof(f *testing.F) {
	proof := format.HeightProof{Leaf: leafAt(7), Path: []format.Sibling{{Left: true}}, Tree: proofOf("second"), Anchor: []byte("C")}
	fuzzCanonical(f, format.ParseHeightProof, format.HeightProof.Encode, proof.Encode())
}
