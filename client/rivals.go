package client

// Retired keys can certify links of their own, and nothing tells a new client which of two chains is the true one.
// So before its first answer it compares what it has learnt with what its other endpoints have, and refuses to choose.

import (
	"context"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// An outset is what a client began with, which no link that it has learnt since can have changed.
type outset struct {
	charters, endpoints int
	era                 format.Height // the start of its newest roster
}

func newestEra(book *genesis.Book) format.Height { return book.Era(math.MaxUint64).Start }

// checkRivals fails, now and ever after, if an endpoint has a chain that contradicts the links which this run has learnt.
// From the first search until it has passed, no link is saved. An endpoint that stays silent for [linkPatience] is left out.
func (c *Client) checkRivals(ctx context.Context) error {
	if c.unrivalled.Load() {
		return nil
	}
	patience := linkPatience
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	calls, asking := errgroup.WithContext(asking)
	// A fork's roster may give its own node all the power, so that the others have not been heard.
	everyone := newestEra(c.verifier.book) != c.outset.era
	for _, l := range c.links()[:c.outset.endpoints] {
		if c.forked.Load() == nil && (everyone || l.differs.Load()) {
			calls.Go(func() error { return c.compareLinks(asking, l.origin()) })
		}
	}
	if err := calls.Wait(); err != nil {
		c.forked.Store(&err)
		c.seating.dir.forget(c.outset.charters) // A call before the first search may have saved it, and the next run stops at a gap.
	}
	if err := c.forked.Load(); err != nil {
		return *err
	}
	if ctx.Err() != nil {
		return ended(ctx)
	}
	c.unrivalled.Store(true)
	c.saveLinks(true)
	return nil
}

// compareLinks fails only if a node shows valid links that part from the client's, and neither chain proves the other void.
func (c *Client) compareLinks(ctx context.Context, node apiv1connect.NodeServiceClient) error {
	ask := func(first int) *apiv1.GetLinksResponse {
		response, err := node.GetLinks(ctx, connect.NewRequest(&apiv1.GetLinksRequest{First: uint32(first)}))
		if err != nil {
			return nil
		}
		return response.Msg
	}
	v := c.verifier
	if _, newest, ok := provenCharter(ask(math.MaxInt32)); ok && v.book.Find(newest) != nil {
		return nil
	}
	theirs := v.first(c.outset.charters)
	for had := -1; len(theirs.Charters()) > had; {
		had = len(theirs.Charters())
		_ = theirs.Links(had, ask(had).GetLinks()...) // Those before a false one count.
	}
	ours := v.first(math.MaxInt)
	for index := range min(len(ours.Charters()), len(theirs.Charters())) {
		if ours.Charters()[index].Hash() != theirs.Charters()[index].Hash() {
			if ours.voids(theirs, index) {
				return nil
			}
			return unverifiable("the endpoints show two chains that part at link %d, so past validators' keys have forged one: name only endpoints that you trust", index)
		}
	}
	return nil
}

// first returns a verifier with no more than so many of the links.
func (v *Verifier) first(count int) *Verifier {
	v.linking.Lock()
	defer v.linking.Unlock()
	count = min(count, len(v.announced))
	book := v.book.First(count)
	return &Verifier{signatures: certificate.Following(book), book: book, announced: slices.Clone(v.announced[:count])}
}

// voids reports whether a link is a [Verifier.laterWord] against another chain, which parts there.
func (v *Verifier) voids(other *Verifier, index int) bool {
	word, err := v.signatures.Verify(v.announced[index])
	return err == nil && other.laterWord(index, v.announced[index], word.Manifest.Node.Root) != nil
}
