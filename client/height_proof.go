package client

// Past validators can certify anything at their own heights. Under charter format 4, what only they have
// signed counts only with a path to a height that today's validators have signed: see [format.HeightProof].

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// ErrNeedsHeightProof means that only past validators have signed a certificate. Give the verifier what
// [Client.HeightProof] returns for that height, and try again. Such an error is also an [ErrUnverifiable].
var ErrNeedsHeightProof = errors.New("only past validators certify it, so it needs a proof of its height")

// HeightProof verifies an encoded [format.HeightProof]. The verifier then takes the
// certificate of that height, until it is given a proof of another that is equal modulo 1,024.
func (v *Verifier) HeightProof(encoded []byte) error {
	_, err := v.heightProof(encoded)
	return err
}

func (v *Verifier) heightProof(encoded []byte) (*format.HeightLeaf, error) {
	proof, err := format.ParseHeightProof(encoded)
	if err != nil {
		return nil, unverifiable("the proof of a height: %w", err)
	}
	claimed, err := certificate.Parse(proof.Anchor)
	if err != nil {
		return nil, unverifiable("the proof of height %d: %w", proof.Leaf.Height, err)
	}
	anchor, err := v.signed(claimed.Height, slices.Clone(proof.Anchor))
	if err != nil {
		return nil, err
	}
	tree, err := format.ParseHeightTree(proof.Tree.Value)
	if err != nil || v.isDated(anchor) || !proof.Tree.Proves(format.HeightsPart, anchor.Manifest.Node.Root) {
		return nil, unverifiable("the proof of height %d has no tree that today's validators have signed", proof.Leaf.Height)
	}
	if !proof.LeadsTo(tree.Root()) && !proof.LeadsTo(v.namedRoot(proof.Leaf.Height, proof.Tree.Charter)) {
		return nil, unverifiable("the proof of height %d leads to no certified root", proof.Leaf.Height)
	}
	leaf := new(proof.Leaf)
	v.proven[leaf.Height%keptCertificates].Store(leaf)
	return leaf, nil
}

// namedRoot returns the root over a height that the charter with a hash vouches for. That hash must be
// certified by today's validators, since retired keys can also sign a link to a charter that never was.
func (v *Verifier) namedRoot(height format.Height, charter format.Hash) format.HeightRoot {
	for newest := v.book.Newest(); ; newest = v.book.Newest() {
		if found := v.book.Find(charter); found != nil {
			return v.book.HeightRootOver(height, found)
		}
		if v.lacking == nil || !v.search(newest) || v.book.Newest() == newest {
			return format.HeightRoot{}
		}
	}
}

// today returns the highest height that the network is known to have reached.
func (v *Verifier) today() format.Height { return max(v.Height(), v.book.Reached()) }

// demandsProofs reports whether the validators of today have signed a tree of heights.
func (v *Verifier) demandsProofs() bool { return v.book.At(v.today()).Format >= genesis.Format4 }

// provenLeaf returns what a proof has shown of a height, or nil.
func (v *Verifier) provenLeaf(height format.Height) *format.HeightLeaf {
	if leaf := v.proven[height%keptCertificates].Load(); leaf != nil && leaf.Height == height {
		return leaf
	}
	return nil
}

// checkPast fails unless a certificate that only past validators have signed may be believed.
func (v *Verifier) checkPast(c *Certificate) error {
	height := c.Manifest.Height
	upheld := &v.upheld[height%keptCertificates]
	switch leaf := v.provenLeaf(height); {
	case leaf != nil:
		return c.match(leaf)
	case upheld.Load() == c:
	case v.dated != nil:
		if err := v.dated(c); err != nil {
			return err
		}
		upheld.Store(c)
	case v.demandsProofs():
		return unverifiable("certificate of height %d: %w", height, ErrNeedsHeightProof)
	}
	return nil
}

// match fails unless the certificate says of its height what a proof has shown.
func (c *Certificate) match(leaf *format.HeightLeaf) error {
	if c.Manifest.Leaf(c.HeaderTime) != *leaf {
		return unverifiable("past validators have certified a megablock at height %d that today's chain does not have", leaf.Height)
	}
	return nil
}

// vouchForPast checks a certificate of past validators by a proof of its height. Only a height from before format 4 is put to a poll.
func (c *Client) vouchForPast(certificate *Certificate) error {
	v, height := c.verifier, certificate.Manifest.Height
	if !v.demandsProofs() {
		return c.checkUpheld(certificate)
	}
	var ahead sync.WaitGroup
	for next := range c.likelyNext(height) {
		ahead.Go(func() { _, _, _ = c.seekHeightProof(c.life, next) }) // The verifier keeps it. One that is missing is asked for in its turn.
	}
	_, leaf, err := c.seekHeightProof(c.life, height)
	ahead.Wait()
	switch {
	case err == nil:
		return certificate.match(leaf)
	case height < v.book.FirstInTree() && c.weigh(c.life, certificate, false) == upheld:
		return nil
	}
	return err
}

// mostProofsAhead keeps a reader of consecutive heights within a node's calls on one connection.
const mostProofsAhead = 64

// likelyNext yields the heights of past validators that follow one: as many as the unbroken run of proven heights before it.
// So a reader that takes them in order waits for one round trip in many heights, and any other fetches no proof in vain.
func (c *Client) likelyNext(height format.Height) iter.Seq[format.Height] {
	return func(yield func(format.Height) bool) {
		v := c.verifier
		today := v.book.Era(v.today()).Start
		for n := format.Height(1); n <= mostProofsAhead && n < height && height+n < today && v.provenLeaf(height-n) != nil; n++ {
			if v.provenLeaf(height+n) == nil && !yield(height+n) {
				return
			}
		}
	}
}

// HeightProof returns an encoded proof of a height, for a [Verifier] that has no network. A client fetches those that it needs by itself.
// The proof holds until the validators who signed its anchor have been replaced in their turn.
func (c *Client) HeightProof(ctx context.Context, height format.Height) ([]byte, error) {
	if err := c.orient(ctx, ReadOptions{Height: height}); err != nil {
		return nil, err
	}
	proof, _, err := c.seekHeightProof(ctx, height)
	return proof, err
}

type heightProof struct {
	encoded []byte
	leaf    *format.HeightLeaf
}

// seekHeightProof asks the endpoint that gave the last proof, and all others if that fails or is slow.
// It waits for no turn at an endpoint, since the read that needs the proof may hold the last.
func (c *Client) seekHeightProof(ctx context.Context, height format.Height) ([]byte, *format.HeightLeaf, error) {
	ctx, cancel := context.WithTimeout(ctx, max(c.retry.timeout(), defaultAfter))
	defer cancel()
	links, favourite := c.links(), c.prover.Load()
	replies, widen := make(chan reply[heightProof], len(links)), make(chan struct{})
	for _, l := range links {
		go func() {
			if favourite != nil && l != favourite {
				select {
				case <-widen:
				case <-time.After(linkHedge):
				case <-ctx.Done():
				}
			}
			proof, err := c.askHeightProof(ctx, l, height)
			replies <- reply[heightProof]{l.index, proof, err}
		}()
	}
	failure := c.unproven(height)
	for range links {
		r := <-replies
		if r.err == nil {
			c.prover.Store(links[r.endpoint])
			return r.result.encoded, r.result.leaf, nil
		}
		if links[r.endpoint] == favourite {
			close(widen)
		}
		switch culprit := culpritOf(r.err); {
		case culprit == theRequest, errors.Is(r.err, ErrUnverifiable): // It has none.
		case culprit == theEndpoint: // The node that showed the certificate must not be blamed for that.
			failure = notYetProven(height, r.err)
		default:
			failure = r.err
		}
	}
	return nil, nil, failure
}

func (c *Client) askHeightProof(ctx context.Context, l *link, height format.Height) (heightProof, error) {
	if ctx.Err() != nil {
		return heightProof{}, ErrSilent
	}
	request := &apiv1.GetHeightProofRequest{Height: uint64(height), MinHeight: uint64(c.verifier.book.Era(c.verifier.today()).Start)}
	response, err := l.service.GetHeightProof(ctx, connect.NewRequest(request))
	if err != nil {
		return heightProof{}, callError(err)
	}
	leaf, err := c.verifier.heightProof(response.Msg.GetProof())
	if err == nil && leaf.Height != height {
		err = unverifiable("a proof of height %d, not %d", leaf.Height, height)
	}
	return heightProof{response.Msg.GetProof(), leaf}, err
}

// unproven is the error for a height of which every endpoint lacks a proof.
func (c *Client) unproven(height format.Height) error {
	book, remedy := c.verifier.book, "name an archive that has it and the heights since"
	if height < book.FirstInTree() && !book.Newest().HeightRoot(genesis.TagEarlierHeights).Covers(height) {
		remedy = "the council has yet to name the root of the heights before format 4: see 'megablock amend earlier-heights'"
	}
	return &Error{
		Code: apiv1.ErrorCode_ERROR_CODE_PRUNED, Retry: apiv1.Retry_RETRY_ELSEWHERE, Oldest: height + 1,
		Message: fmt.Sprintf("only past validators certify height %d, and no endpoint proves it: %s", height, remedy),
	}
}

func notYetProven(height format.Height, cause error) error {
	return &Error{
		Code: apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED, Retry: apiv1.Retry_RETRY_ELSEWHERE,
		Message: fmt.Sprintf("only past validators certify height %d, and an endpoint that may prove it has failed: %v", height, cause),
	}
}
