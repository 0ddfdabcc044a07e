package client

// A recovery can void the height that announced a charter which a client has kept. The client gives its last charter
// up only if a quorum of that charter's own validators has since certified a chain without it, so retired keys cannot lead it back.

import (
	"context"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// reconsider looks into a reply that has added no link, and whose newest charter may not be the client's.
func (c *Client) reconsider(ctx context.Context, l *link, reply *apiv1.GetLinksResponse) {
	v := c.verifier
	charters := v.Charters()
	head, charter := splitHashes(reply.GetNodeHashes())
	switch last := len(charters) - 1; {
	case last < 1 || charter == format.Hash{}:
	case charter == charters[last].Previous:
		v.verifying.Lock()
		v.linking.Lock()
		v.disown(charters[last], reply.GetCertificate(), head, charter)
		v.linking.Unlock()
		v.verifying.Unlock()
	case v.book.Find(charter) == nil:
		if response, err := l.bulk.GetLinks(ctx, connect.NewRequest(&apiv1.GetLinksRequest{First: uint32(last)})); err == nil {
			_ = v.Links(last, response.Msg.GetLinks()...) // The caller finds out whether they have helped.
		}
	}
}

// disownFor forgets the last charter if a link proves that another has taken its place.
func (v *Verifier) disownFor(encoded []byte) {
	link, err := format.ParseLink(encoded)
	last, hash := v.book.Newest(), format.Sum(link.Charter)
	if err != nil || hash == last.Hash() || v.laterWord(last, link.Certificate, link.Head, hash) == nil {
		return
	}
	if rival, err := genesis.ParseCharter(link.Charter); err == nil && rival.Previous == last.Previous {
		v.disown(last, link.Certificate, link.Head, hash)
	}
}

// disown forgets the last charter, given a [Verifier.laterWord] for one that does not follow it. The caller holds verifying and linking.
func (v *Verifier) disown(last *genesis.Charter, evidence []byte, head, charter format.Hash) {
	word := v.laterWord(last, evidence, head, charter)
	if word == nil {
		return
	}
	v.book.Forget()
	v.announced, v.unsaved = v.announced[:len(v.announced)-1], v.unsaved[:max(len(v.unsaved), 1)-1]
	for i := range v.kept {
		v.kept[i].Store(nil)
	}
	v.top, v.doubted = nil, nil
	v.highest.Store(uint64(word.Height))
	v.book.Reach(word.Height)
	v.reviews.Add(1)
	if v.forgot != nil {
		v.forgot(len(v.announced))
	}
}

// laterWord returns a certificate that has a charter as its newest, if it is valid without the last charter,
// is later than all that the verifier has seen, and is signed by a quorum of the last charter's validators.
func (v *Verifier) laterWord(last *genesis.Charter, evidence []byte, head, charter format.Hash) *certificate.Certificate {
	if last != v.book.Newest() {
		return nil
	}
	before := v.book.Before()
	word, err := certificate.Following(before).Verify(evidence)
	if err != nil || word.Manifest.Node.Root != format.NodeRoot(head, charter) || word.Height < before.Newest().Start {
		return nil
	}
	announced, err := v.signatures.Verify(v.announced[len(v.announced)-1])
	if err != nil || word.Time <= announced.Time || v.top != nil && word.Time <= v.top.HeaderTime {
		return nil
	}
	if roster := v.book.Coming(); powerIn(roster, before.Era(word.Height).Roster, word.Signers) < roster.Quorum() {
		return nil
	}
	return word
}
