package client

import (
	"context"
	"fmt"
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Network returns the genesis with the applications that have been added, by the charters that have been verified.
func (c *Client) Network() *genesis.Genesis { return c.verifier.book.Network() }

// Part returns the index of an application, after a brief search for new charters if need be. False
// means only that it has found none with that application: see [Client.FindPart].
func (c *Client) Part(name string) (format.Part, bool) { return c.searchPart(c.life, name) }

func (c *Client) searchPart(ctx context.Context, name string) (format.Part, bool) {
	for {
		charters := len(c.verifier.Charters())
		if part := c.verifier.book.Newest().Part(name); part >= 0 {
			return format.Part(part), true
		}
		if c.fetchLinks(ctx); len(c.verifier.Charters()) == charters {
			return 0, false
		}
	}
}

// FindPart returns the index of an application. It denies one, by an [*Error] with the code
// UNKNOWN_APPLICATION, only once it has proven the charter of a recent height.
func (c *Client) FindPart(ctx context.Context, name string, o ReadOptions) (format.Part, error) {
	for synced := false; ; synced = true {
		if part, ok := c.searchPart(ctx, name); ok {
			return part, nil
		}
		terms, err := c.Terms(ctx, ReadOptions{MinHeight: max(o.Height, o.MinHeight), Route: o.Route})
		if part := c.verifier.book.Newest().Part(name); part >= 0 {
			return format.Part(part), nil
		}
		if err == nil && synced {
			return 0, c.noSuchApplication(name, terms.Certificate.Manifest.Height)
		}
		if err == nil { // One node may prove the charter of any past height.
			_, err = c.Sync(ctx)
		}
		if err != nil {
			return 0, fmt.Errorf("look for the application %q in the newest charter: %w", name, err)
		}
	}
}

func (c *Client) noSuchApplication(name string, height format.Height) *Error {
	var names []string
	for _, app := range c.Network().Applications {
		names = append(names, app.Name)
	}
	return &Error{
		Code: apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION, Retry: apiv1.Retry_RETRY_NEVER, Height: height,
		Message: fmt.Sprintf("this network has no application %q: choose from %s", name, strings.Join(names, ", ")),
	}
}

// findParts fails unless the network has the application of each leg.
func (c *Client) findParts(ctx context.Context, legs []format.Leg) error {
	for _, leg := range legs {
		if leg.App == format.NodeApp {
			continue
		}
		if _, err := c.FindPart(ctx, leg.App, ReadOptions{}); err != nil {
			return err
		}
	}
	return nil
}

// GenesisOf returns what an application's program starts from, with any correction of its config by the charters that have been verified.
// For one that [Client.Network] lacks, it returns that.
func (c *Client) GenesisOf(application string) *genesis.Genesis {
	g := c.Network()
	if part, ok := g.Part(application); ok {
		g, _ = c.verifier.book.GenesisOf(part)
	}
	return g
}
