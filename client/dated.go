package client

// Past validators can certify anything at their own heights. A receipt is tied to its time by the ID
// that the client asks for, but in a history the node chooses both the height and the transaction.

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apicodec"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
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
		needed := !holderSignedExpiry(e.Tx)
		if upheld, known := c.upheld(ctx, e.Certificate.Manifest, needed); known && !upheld {
			return unverifiable("past validators certify transaction %s at height %d, for which today's have another root", e.ID, e.Height)
		} else if needed && !upheld {
			return fmt.Errorf("only past validators certify the reference's use at height %d, which too few of today's show: "+
				"ask for the receipt of the ID that you sent", e.Height)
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
// It asks the validators among the endpoints, or all of them.
func (c *Client) upheld(ctx context.Context, m *format.Manifest, askAll bool) (upheld, known bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	roster := c.Roster(c.Height())
	services := c.reach(ctx, roster, askAll)
	type word struct {
		power int64
		root  string
	}
	words := make(chan word, len(services))
	for slot, service := range services {
		go func() {
			w := word{power: roster.Power(slot)}
			if response, err := service.GetRoots(ctx, connect.NewRequest(&apiv1.GetRootsRequest{Height: uint64(m.Height)})); err == nil {
				w.root = response.Msg.GetCombinedRoot()
			}
			words <- w
		}()
	}
	var same, other, heard int64
	for range services {
		w := <-words
		if heard += w.power; w.root == m.Root.String() {
			same += w.power
		} else if w.root != "" {
			other += w.power
		}
		if max(same, other) > roster.Total()/3 {
			return same > other, true
		}
		if heard >= roster.Quorum() && other == 0 {
			break
		}
	}
	return false, false
}

// reach returns the validators among the endpoints, by slot. If asked it adds the others, without a token, until ctx ends.
func (c *Client) reach(ctx context.Context, roster genesis.Roster, all bool) map[int]apiv1connect.NodeServiceClient {
	services := map[int]apiv1connect.NodeServiceClient{}
	for slot, v := range roster {
		if !all || v.Power == 0 || !isURL(v.API) {
			continue
		}
		if transport, err := newTransport(ctx, c.seating.config.TLS); err == nil {
			services[slot] = apicodec.NewClient(&http.Client{Transport: transport, CheckRedirect: stay}, v.API, maxReplyBytes)
		}
	}
	for _, l := range c.links() {
		if v := c.router.validatorAt(l.index); !v.IsVacant() && roster.Slot(v.Name) >= 0 {
			services[roster.Slot(v.Name)] = l.service
		}
	}
	return services
}
