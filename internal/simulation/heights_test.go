package simulation

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
)

// checkHeightProof sees that, under format 4, a node proves some height of those that it holds without a gap, however it came by them.
func (o *oracle) checkHeightProof(l *life, anchor *certificate.Certificate) {
	book := l.store.Book()
	from := max(l.store.Base()+1, book.FirstInTree())
	if book.At(anchor.Height).Format < genesis.Format4 || from >= anchor.Height {
		return
	}
	height := from + format.Height(anchor.Manifest.Root[0])%(anchor.Height-from)
	proof, err := l.store.ProveHeight(height, anchor)
	if err != nil && height <= l.store.Base() { // It has been pruned meanwhile.
		return
	}
	tree, _ := format.ParseHeightTree(proof.Tree.Value)
	decided := o.chain[height].Leaf(o.chain[height+1].Time)
	if err != nil || proof.Leaf != decided || !proof.LeadsTo(tree.Root()) || !proof.Tree.Proves(format.HeightsPart, o.chain[anchor.Height].Node.Root) {
		o.fail("promise 3: %v has no true proof of height %d under height %d: %v", l.node, height, anchor.Height, err)
	}
	o.count("proofs of heights")
}
