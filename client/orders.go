package client

import (
	"context"
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

// Heeded returns the bundles that put an issuer's orders into force, such as the leg "ledger freeze USD @bob".
//
// Each application keeps its own copy of an asset's policy. So a bundle has the orders, and then a leg "heed" for every
// application that has that method. There is one bundle unless that makes too many legs. Sending one again does no harm.
// It also returns the applications that take part in bundles and cannot heed, which the orders do not bind.
func (c *Client) Heeded(ctx context.Context, o ReadOptions, orders ...format.Leg) (bundles [][]format.Leg, unbound []string, _ error) {
	if len(orders) == 0 || len(orders) > format.MaxObligations || slices.ContainsFunc(orders, func(l format.Leg) bool { return l.App != orders[0].App }) {
		return nil, nil, fmt.Errorf("give 1 to %d orders, all for the application that issues the asset", format.MaxObligations)
	}
	terms, err := c.Terms(ctx, o)
	if err != nil {
		return nil, nil, err
	}
	var others []format.Leg
	for _, app := range terms.InForce.Applications {
		if app.Name == orders[0].App || app.SinglesOnly {
			continue
		}
		if app.Suspended { // It would fail the whole bundle.
			unbound = append(unbound, app.Name)
			continue
		}
		switch described, err := c.Schema(ctx, app.Name, o); {
		case err != nil:
			return nil, nil, fmt.Errorf("the schema of %s: %w", app.Name, err)
		case described != nil && described.Heeds():
			others = append(others, Leg(app.Name, schema.Heed))
		default:
			unbound = append(unbound, app.Name)
		}
	}
	last := []format.Leg{Leg(orders[0].App, schema.Heed)} // It takes the orders out of the purse.
	for room := format.MaxLegs - len(orders) - 1; bundles == nil || len(others) > 0; others = others[min(room, len(others)):] {
		bundles = append(bundles, slices.Concat(orders, others[:min(room, len(others))], last))
	}
	return bundles, unbound, nil
}
