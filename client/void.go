package client

// A recovery can void the heights that announced charters which a client has kept. The client gives charters
// up only if a quorum of its newest validators has since certified a chain without them, so retired keys cannot lead it back.

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// ErrReplaced is in the setbacks of [Client.Roots] if a quorum has certified another megablock at a height than the one
// that this client has seen, as after a recovery that voided it. The client keeps to the first, and only a new one follows the second.
var ErrReplaced = errors.New("the validators have certified another megablock than the one that this client has seen")

// isReplacedAt reports whether an endpoint has a certificate of another megablock at the height of a known one.
func (v *Verifier) isReplacedAt(ctx context.Context, l *link, known *Certificate) bool {
	response, err := l.service.GetRoots(ctx, connect.NewRequest(&apiv1.GetRootsRequest{Height: uint64(known.Manifest.Height), Proof: new(apiv1.Proof)}))
	if err != nil {
		return false
	}
	v.verifying.Lock()
	defer v.verifying.Unlock()
	decided, err := v.signatures.Verify(response.Msg.GetCertificate().GetEncoding())
	return err == nil && decided.Height == known.Manifest.Height && decided.Manifest.Root != known.Manifest.Root
}

// reconsider looks into a reply that has added no link, and whose newest charter may not be the client's.
func (c *Client) reconsider(ctx context.Context, l *link, reply *apiv1.GetLinksResponse) {
	v := c.verifier
	root, charter, ok := provenCharter(reply)
	if !ok {
		return
	}
	if newest := v.book.Find(charter); newest != nil {
		v.verifying.Lock()
		defer v.verifying.Unlock()
		v.linking.Lock()
		defer v.linking.Unlock()
		if keep := slices.Index(v.Charters(), newest) + 1; keep > 0 || !newest.Adopted() {
			v.disown(keep, reply.GetCertificate(), root)
		}
		return
	}
	// The node has a charter that does not follow the client's. Go back to where their links part.
	newest := v.book.Newest()
	for index, own := range slices.Backward(v.Charters()) {
		response, err := l.bulk.GetLinks(ctx, connect.NewRequest(&apiv1.GetLinksRequest{First: uint32(index)}))
		if err != nil {
			return
		}
		if links := response.Msg.GetLinks(); len(links) > 0 {
			_ = v.Links(index, links...) // The caller finds out whether they have helped.
			if link, err := format.ParseLink(links[0]); err != nil || format.Sum(link.Charter) == own.Hash() || v.book.Newest() != newest {
				return
			}
		}
	}
}

// disownFor forgets the charters from an index on, if a link proves that another has taken that place.
func (v *Verifier) disownFor(index int, encoded []byte) {
	link, err := format.ParseLink(encoded)
	own, hash := v.Charters()[index], format.Sum(link.Charter)
	root := format.NodeRoot(link.Head, hash)
	if err != nil || hash == own.Hash() || v.laterWord(index, link.Certificate, root) == nil {
		return
	}
	if rival, err := genesis.ParseCharter(link.Charter); err == nil && rival.Previous == own.Previous {
		v.disown(index, link.Certificate, root)
	}
}

// disown keeps only so many charters, given a [Verifier.laterWord] for a node's root that excludes the next. The caller holds verifying and linking.
func (v *Verifier) disown(keep int, evidence []byte, root format.Hash) {
	word := v.laterWord(keep, evidence, root)
	if word == nil {
		return
	}
	void := len(v.announced) - keep
	v.book.Forget(keep)
	v.announced, v.unsaved = v.announced[:keep], v.unsaved[:max(len(v.unsaved), void)-void]
	for i := range v.kept {
		v.kept[i].Store(nil)
		v.proven[i].Store(nil)
	}
	highest := word.Height
	// What was certified after that word is of the true chain, and no read may fall below it.
	if v.top != nil && v.top.HeaderTime > word.Time && v.isValid(v.top) {
		highest = max(highest, v.top.Manifest.Height)
	} else {
		v.top = nil
	}
	v.doubted = nil
	v.highest.Store(uint64(highest))
	v.book.Reach(highest)
	v.reviews.Add(1)
	for index := keep; index < keep+void && v.forgot != nil; index++ {
		v.forgot(index)
	}
}

func (v *Verifier) isValid(c *Certificate) bool {
	_, err := v.signatures.Verify(c.Bytes)
	return err == nil
}

// laterWord returns a certificate of a node's root, if it is valid by the first so many charters,
// is later than the newest link, and is signed by a quorum of that link's validators.
func (v *Verifier) laterWord(keep int, evidence []byte, root format.Hash) *certificate.Certificate {
	if keep >= len(v.announced) {
		return nil
	}
	before := v.book.First(keep)
	word, err := certificate.Following(before).Verify(evidence)
	if err != nil || word.Manifest.Node.Root != root || word.Height < before.Newest().Start {
		return nil
	}
	announced, err := v.signatures.Verify(v.announced[len(v.announced)-1])
	if err != nil || word.Time <= announced.Time {
		return nil
	}
	if roster := v.book.Coming(); powerIn(roster, before.Era(word.Height).Roster, word.Signers) < roster.Quorum() {
		return nil
	}
	return word
}
