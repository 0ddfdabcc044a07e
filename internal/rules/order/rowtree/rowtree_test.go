package rowtree_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/rules/order/rowtree"
)

func rowOf(slot int, credit uint64) format.Row {
	return format.Row{Slot: slot, Account: format.Address(format.Sum(binary.BigEndian.AppendUint64(nil, uint64(slot)))), Credit: credit}
}

func pageOf(rows ...format.Row) (page format.RowPage) {
	for _, row := range rows {
		page = codec.AppendBytes(page, row.Append(nil))
	}
	return page
}

// rootOf follows the reference, and shares nothing with the tree.
func rootOf(rows []format.Row, depth int) format.Hash {
	if len(rows) == 0 {
		return format.Hash{}
	}
	if len(rows) <= 8 {
		slices.SortFunc(rows, func(a, b format.Row) int { return bytes.Compare(a.Account[:], b.Account[:]) })
		page := []byte("Q")
		for _, row := range rows {
			place, sum := format.Sum(row.Account[:]), format.Sum(row.Append(nil))
			page = slices.Concat(page, place[:8], sum[:])
		}
		return format.Sum(page)
	}
	var halves [2][]format.Row
	for _, row := range rows {
		bit := format.Sum(row.Account[:])[depth/8] >> (7 - depth%8) & 1
		halves[bit] = append(halves[bit], row)
	}
	left, right := rootOf(halves[0], depth+1), rootOf(halves[1], depth+1)
	return format.Sum(slices.Concat([]byte{1}, left[:], right[:]))
}

// prove returns an account's proof, and the node's root over a head with the tree.
func prove(tree rowtree.Tree, account format.Address) (format.RowProof, format.Hash) {
	root, charter := tree.Root(), format.Hash{1}
	head, proof := format.Head{Parts: format.HeadParts{{Name: format.RowsPart, Value: root[:]}}, Body: []byte{1}}, tree.Prove(account)
	proof.Head, _ = head.Prove(format.RowsPart, charter)
	return proof, format.NodeRoot(head.Hash(), charter)
}

func verify(encoded []byte, account format.Address, nodeRoot format.Hash) (*format.Row, error) {
	proof, err := format.ParseRowProof(encoded)
	if err != nil {
		return nil, err
	}
	return proof.Verify(account, nodeRoot)
}

func TestTheRowsAloneGiveTheRootAndEveryProof(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tree rowtree.Tree
		model := map[int]format.Row{}
		for step := range rapid.IntRange(1, 6).Draw(t, "steps") {
			changed, first := map[int]format.Row{}, rapid.IntRange(0, 500).Draw(t, "first")
			for i := range rapid.SampledFrom([]int{0, 1, 9, 60, 700}).Draw(t, "count") {
				changed[first+i] = rowOf(first+i, uint64(step))
			}
			before, was := tree, tree.Root()
			tree = tree.With(pageOf(slices.Collect(maps.Values(changed))...))
			if maps.Copy(model, changed); tree.Root() != rootOf(slices.Collect(maps.Values(model)), 0) || before.Root() != was {
				t.Fatal("the root is wrong, or the earlier tree has changed")
			}
			accounts := make([]format.Address, 70)
			for i := range accounts {
				accounts[i] = rowOf(first+i*i%1200, 0).Account
			}
			for i, row := range tree.FindAll(accounts) {
				if !bytes.Equal(row, tree.Find(accounts[i])) {
					t.Fatalf("among many, account %d has the row %x", i, row)
				}
			}
			slot := rapid.IntRange(0, 1200).Draw(t, "slot")
			want, has := model[slot]
			proof, nodeRoot := prove(tree, rowOf(slot, 0).Account)
			got, err := verify(proof.Encode(), rowOf(slot, 0).Account, nodeRoot)
			if err != nil || (got != nil) != has || has && (got.Credit != want.Credit || !bytes.Equal(tree.Find(want.Account), want.Append(nil))) {
				t.Fatalf("row %d is proven as %v, and is %v: %v", slot, got, want, err)
			}
		}
	})
}

func treeOf(rows int) rowtree.Tree {
	var page format.RowPage
	for slot := range rows {
		page = append(page, pageOf(rowOf(slot, 0))...)
	}
	return rowtree.Tree{}.With(page)
}

func TestNoOtherProofHidesOrChangesARow(t *testing.T) {
	tree, account := treeOf(200), rowOf(0, 0).Account
	proof, nodeRoot := prove(tree, account)
	forgeries := [][]byte{format.RowProof{Head: proof.Head, Siblings: proof.Siblings}.Encode()}
	for slot := 1; slot < 200; slot++ {
		other, _ := prove(tree, rowOf(slot, 0).Account)
		if forgeries = append(forgeries, other.Encode()); bytes.Contains(other.Encode(), account[:]) {
			t.Errorf("the proof of row %d shows its neighbour", slot)
		}
	}
	for i := range proof.Encode() {
		changed := proof.Encode()
		changed[i] ^= 1
		forgeries = append(forgeries, changed, changed[:i])
	}
	for i, forged := range forgeries {
		if row, err := verify(forged, account, nodeRoot); err == nil {
			t.Errorf("forgery %d shows %v", i, row)
		}
	}
}

func TestASweepMeetsEveryRowThatWasThereAtItsStart(t *testing.T) {
	tree, met := treeOf(300), map[format.Address]int{}
	for step, cursor := 0, uint64(0); step == 0 || cursor != 0; step++ {
		var page format.RowPage
		page, cursor = tree.Sweep(nil, cursor, 10)
		for account := range page.All() {
			met[*account]++
		}
		tree = tree.With(pageOf(rowOf(1000+2*step, 0), rowOf(1001+2*step, 0)))
	}
	for slot := range 300 {
		if n := met[rowOf(slot, 0).Account]; n != 1 {
			t.Errorf("it has met row %d %d times", slot, n)
		}
	}
}

// The cost of finding a row, and of a height that changes 4,000 at random.
func BenchmarkTree(b *testing.B) {
	for _, rows := range []int{60_000, 1_000_000} {
		tree := treeOf(rows)
		var page format.RowPage
		for i := range 4000 {
			page = append(page, pageOf(rowOf(i*(rows/4000), 1))...)
		}
		b.Run(fmt.Sprint(rows, "/change"), func(b *testing.B) {
			for b.Loop() {
				tree.With(page)
			}
		})
		b.Run(fmt.Sprint(rows, "/find 256"), func(b *testing.B) {
			accounts := make([]format.Address, 256)
			for i := 0; b.Loop(); {
				for k := range accounts {
					accounts[k], i = rowOf(i%rows, 0).Account, i+1
				}
				tree.FindAll(accounts)
			}
		})
		b.Run(fmt.Sprint(rows, "/find"), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				tree.Find(rowOf(i%rows, 0).Account)
			}
		})
	}
}
