package history

// Each height keeps the edge of the tree of heights as it was before that height, and its own leaf. A path needs only
// a few such entries, so they come and go with their heights, and no snapshot, backfill or pruning has a tree to mend.

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/rules/order"
)

// ErrNoRoot means that a height is from before charter format 4, and the council has named no root over it.
var ErrNoRoot = errors.New("no certified root covers the height")

// earlierStep is how many heights from before format 4 get their entries in one commit.
const earlierStep = 256

// writeDecided adds what every height has to a batch. It takes the record with its encoding.
func writeDecided(b *pebble.Batch, c *certificate.Certificate, record *order.Record, encoded []byte) {
	set(b, key(c.Height, kindCertificate), c.Bytes)
	set(b, key(c.Height, kindRecord), encoded)
	if tree := record.HeadPart(format.HeightsPart); tree != nil {
		writeStep(b, c, tree)
	}
}

func writeStep(b *pebble.Batch, c *certificate.Certificate, tree []byte) (leaf format.Hash) {
	leaf = c.Manifest.Leaf(c.Time).Hash()
	set(b, key(c.Height, kindTree), append(leaf[:], tree...))
	return leaf
}

// path returns the way from a height to a root.
func (s *Store) path(height format.Height, root format.HeightRoot) ([]format.Sibling, error) {
	return root.Path(height, func(h format.Height) (tree format.HeightTree, leaf format.Hash, _ error) {
		value, err := s.db.get(key(h, kindTree))
		if err == nil {
			tree, err = format.ParseHeightTree(value[copy(leaf[:], value):])
		}
		if errors.Is(err, pebble.ErrNotFound) || err == nil && (tree.First() != root.First || tree.Next() != h) {
			return tree, leaf, s.lacksStep(h, root)
		}
		return tree, leaf, err
	})
}

// lacksStep says why a height has no entry for a root: the store lacks the height, or else [Store.indexEarlier] has not reached it.
func (s *Store) lacksStep(height format.Height, root format.HeightRoot) error {
	if held := s.held(); !held.whole(height) {
		return held.pruned(height)
	} else if held.base() >= root.First {
		return held.pruned(held.base())
	}
	return fmt.Errorf("the tree over height %d is %w", height, ErrNotYet)
}

// ProveHeight returns the proof of a height under a later one. It fails with [ErrNoRoot], or
// with a [*PrunedError] if the store lacks a height that the path needs.
func (s *Store) ProveHeight(height format.Height, anchor *certificate.Certificate) (proof format.HeightProof, _ error) {
	record, err := s.Record(anchor.Height)
	if err != nil {
		return proof, err
	}
	c, err := s.Certificate(height)
	if err != nil {
		return proof, err
	}
	proof.Leaf, proof.Anchor = c.Manifest.Leaf(c.Time), anchor.Bytes
	proof.Tree, _ = record.ProveHeadPart(format.HeightsPart)
	tree, err := format.ParseHeightTree(proof.Tree.Value)
	if err != nil { // The anchor is from before format 4.
		return proof, ErrNoRoot
	}
	root, err := tree.Root(), ErrNoRoot
	if root.Covers(height) {
		if proof.Path, err = s.path(height, root); err == nil {
			return proof, nil
		}
	}
	if newest := s.Book().Find(proof.Tree.Charter); newest != nil {
		if root = s.Book().HeightRootOver(height, newest); root.Covers(height) {
			proof.Path, err = s.path(height, root)
		}
	}
	return proof, err
}

// indexEarlier gives the heights from before format 4 their entries, once the council has named their root. It goes upward
// from the first, so it waits at any that the store lacks. It saves its place, and rests half of the time.
func (s *Store) indexEarlier(ctx context.Context) error {
	for rest := pruneEvery; wait.Sleep(ctx, rest); {
		began := s.stopwatch()
		indexed, err := s.indexEarlierStep(s.Book().Newest().HeightRoot(genesis.TagEarlierHeights))
		if err != nil {
			return err
		} else if rest = pruneEvery; indexed {
			rest = s.stopwatch() - began
		}
	}
	return nil
}

// indexEarlierStep gives some more of the heights below a root their entries, and reports whether there were any.
func (s *Store) indexEarlierStep(root format.HeightRoot) (bool, error) {
	if !root.Covers(root.First) {
		return false, nil
	}
	s.moving.Lock() // [Store.Extend] may take the place back.
	defer s.moving.Unlock()
	tree, err := s.earlierPlace()
	if err != nil {
		return false, err
	}
	// An earlier release kept its place when it fetched pruned heights again.
	_, unheld := s.Certificate(root.First)
	if _, err := s.db.get(key(root.First, kindTree)); tree.First() != root.First || unheld == nil && errors.Is(err, pebble.ErrNotFound) {
		tree = format.NewHeightTree(root.First)
	}
	var run []*certificate.Certificate
	for height := tree.Next(); root.Covers(height) && len(run) < earlierStep; height++ {
		c, err := s.Certificate(height)
		if err != nil {
			break
		}
		run = append(run, c)
	}
	if len(run) == 0 {
		return false, nil
	}
	if err := s.db.commit(func(b *pebble.Batch) {
		for _, c := range run {
			tree = tree.With(writeStep(b, c, tree.Encode()))
		}
		set(b, earlierKey, tree.Encode())
	}); err != nil {
		return false, err
	}
	if own := tree.Root(); own.Last == root.Last && own != root {
		s.logger.Warn("the council's root of the earlier heights is not that of this node's history: see 'megablock amend earlier-heights'")
	}
	return true, nil
}

// earlierPlace returns the tree of the heights that [Store.indexEarlier] has passed, which is zero if it has not begun.
func (s *Store) earlierPlace() (format.HeightTree, error) {
	saved, err := s.db.get(earlierKey)
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return format.HeightTree{}, err
	}
	tree, _ := format.ParseHeightTree(saved) // Without one it begins below.
	return tree, nil
}
