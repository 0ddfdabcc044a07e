package client

import (
	"context"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// An attestor fails unless over a third of the power has signed what a reply claims.
type attestor func(claimed format.Attestation, said *apiv1.Attestation) error

// attestedBy returns the attestor for the replies of an endpoint. It goes by the newest validators that the client knows,
// and never by older ones that the endpoint names, whose keys may since have been stolen.
func (c *Client) attestedBy(ctx context.Context, l *link) attestor {
	return func(claimed format.Attestation, said *apiv1.Attestation) error {
		claimed.Genesis = c.genesisHash
		holds := func() bool {
			roster := c.Roster(c.Height())
			return roster.PowerOf(roster.Attestors(claimed, said.GetSignatures())) >= roster.Credible()
		}
		if holds() {
			return nil
		}
		height := format.Height(said.GetHeight())
		switch err := c.confirm(ctx, l, height); { // The validators may have changed.
		case err != nil || holds():
			return err
		case height < c.verifier.book.At(c.Height()).Start:
			return &Error{Code: apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED, Message: "the node has yet to learn of the newest validators"}
		}
		return unverifiable("too few validators have attested the answer")
	}
}
