package client

// Past validators can certify anything at their own heights. A receipt is tied to its time by the ID
// that the client asks for, but in a history the node chooses both the height and the transaction.

import (
	"context"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// checkDated demands the signatures of each entry that only past validators certify. The fate of a
// reference also needs today's validators, unless those have pruned the height.
func (c *Client) checkDated(ctx context.Context, subject format.Subject, entries []Entry) error {
	for _, e := range entries {
		if !c.verifier.isDated(e.Certificate) {
			continue
		}
		if e.Tx.Genesis() != c.genesisHash || !e.Tx.Verify() {
			return unverifiable("transaction %s has a wrong signature, or is of another network", e.ID)
		}
		if subject.Reference == 0 {
			continue
		}
		if upheld, known := c.upheld(ctx, e.Certificate.Manifest); known && !upheld || !known && !holderSignedExpiry(e.Tx) {
			return unverifiable("only past validators certify transaction %s, and too few of today's confirm height %d", e.ID, e.Height)
		}
	}
	return nil
}

// holderSignedExpiry reports whether the keys that a reference's holder is named after have signed the expiry.
func holderSignedExpiry(tx *format.Tx) bool {
	s := tx.Sections()
	return len(s.Parties) == 0 || !s.HasTimes() && s.Parties[0].Policy.Lock() == s.Parties[0].Account
}

// upheld reports whether over a third of the power has a manifest's root, or another. That is not known if too few have any.
func (c *Client) upheld(ctx context.Context, m *format.Manifest) (upheld, known bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	roots := make(chan reply[string], len(c.links()))
	for _, l := range c.links() {
		go func() {
			r := reply[string]{endpoint: l.index}
			response, err := l.service.GetRoots(ctx, connect.NewRequest(&apiv1.GetRootsRequest{Height: uint64(m.Height)}))
			if r.err = err; err == nil {
				r.result = response.Msg.GetCombinedRoot()
			}
			roots <- r
		}()
	}
	var same, other, heard testimony
	for range c.links() {
		r := <-roots
		if heard.add(c.router, r.endpoint); r.result == m.Root.String() {
			same.add(c.router, r.endpoint)
		} else if r.err == nil {
			other.add(c.router, r.endpoint)
		}
		if upheld = same.convincing(c.router); upheld || other.convincing(c.router) {
			return upheld, true
		}
		if heard.power > c.router.total()*2/3 && len(other.witnesses) == 0 {
			break
		}
	}
	return false, false
}
