package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// headersAtOnce is how many certificates [Client.EarlierHeights] holds, and headerCalls how many it asks for side by side.
const headersAtOnce, headerCalls = 1024, 32

// EarlierHeights returns the root over the heights from first up to the last before charter format 4, for the council to name.
// It trusts no signature of past validators. Each header names the one before it, so it reads every certificate from
// first up to one that today's validators have signed, and checks that chain. Some endpoint must keep them all.
func (c *Client) EarlierHeights(ctx context.Context, first format.Height, o ReadOptions) (root format.HeightRoot, _ error) {
	terms, err := c.Terms(ctx, o)
	if err != nil {
		return root, err
	}
	book, now := c.verifier.book, terms.Certificate.Manifest.Height
	end := book.FirstInTree()
	switch {
	case end == 0 || end > now:
		return root, errors.New("charter format 4 is not in force yet")
	case first == 0 || first >= end:
		return root, fmt.Errorf("the chain itself covers the heights from %d on, so there are none from %d to name", end, first)
	}
	top, tree := max(end, book.Era(now).Start), format.NewHeightTree(first)
	var below *certificate.Certificate
	for from := first; from <= top; from += headersAtOnce {
		run, err := c.unverifiedCertificates(ctx, from, min(top-from+1, headersAtOnce), o)
		if err != nil {
			return root, err
		}
		for _, next := range run {
			if below != nil && next.Parent != below.Header {
				return root, unverifiable("the header of height %d does not follow that of height %d", next.Height, below.Height)
			}
			if below = next; next.Height < end {
				tree = tree.With(next.Manifest.Leaf(next.Time).Hash())
			}
		}
	}
	if _, err := c.verifier.signatures.Verify(below.Bytes); err != nil {
		return root, unverifiable("certificate of height %d: %w", top, err)
	}
	return tree.Root(), nil
}

// unverifiedCertificates returns those of so many consecutive heights, and checks none of their signatures.
func (c *Client) unverifiedCertificates(ctx context.Context, from, count format.Height, o ReadOptions) ([]*certificate.Certificate, error) {
	run := make([]*certificate.Certificate, count)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(headerCalls)
	for i := range run {
		height := from + format.Height(i)
		group.Go(func() (err error) {
			run[i], err = ask(ctx, c, o, func(ctx context.Context, l *link) (*certificate.Certificate, error) {
				response, err := l.service.GetRoots(ctx, connect.NewRequest(&apiv1.GetRootsRequest{Height: uint64(height), Proof: new(apiv1.Proof)}))
				if err != nil {
					return nil, err
				}
				shown, err := certificate.Parse(response.Msg.GetCertificate().GetEncoding())
				if err != nil || shown.Height != height {
					return nil, unverifiable("a reply without a certificate of height %d", height)
				}
				return shown, nil
			})
			return err
		})
	}
	return run, group.Wait()
}
