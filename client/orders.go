package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
)

// Heeded returns the bundles that put an issuer's orders into force, such as the leg "ledger freeze USD @bob".
//
// Each application keeps its own copy of an asset's policy. So a bundle has the orders, and then a leg "heed" for every
// application that has that method. There is one bundle unless the network has too many applications. Sending one again does no harm.
// It also returns the applications that take part in bundles and cannot heed, or do not answer within ten seconds.
// The orders do not bind those, so send them again later. If one rejects the bundle, drop its leg.
func (c *Client) Heeded(ctx context.Context, o ReadOptions, orders ...format.Leg) (bundles [][]format.Leg, unbound []string, _ error) {
	plan, err := c.PlanOrders(ctx, o, orders...)
	return plan.Bundles, plan.Unbound, err
}

// An OrderPlan is what [Client.Heeded] returns, and which applications to ask again.
type OrderPlan struct {
	Bundles [][]format.Leg
	Unbound []string
	// Silent are those of the unbound that gave no answer. The others are suspended, or have no method heed.
	Silent []string
}

// PlanOrders is [Client.Heeded] for a caller that must know why an application is unbound.
func (c *Client) PlanOrders(ctx context.Context, o ReadOptions, orders ...format.Leg) (plan OrderPlan, _ error) {
	if len(orders) == 0 || len(orders) > format.MaxObligations || slices.ContainsFunc(orders, func(l format.Leg) bool { return l.App != orders[0].App }) {
		return plan, fmt.Errorf("give 1 to %d orders, all for the application that issues the asset", format.MaxObligations)
	}
	terms, err := c.Terms(ctx, o)
	if err != nil {
		return plan, err
	}
	if _, err := c.heeds(ctx, orders[0].App, o); err != nil { // So the others are not taken for dead while all is slow.
		return plan, fmt.Errorf("ask %s: %w", orders[0].App, err)
	}
	apps := slices.DeleteFunc(slices.Clone(terms.InForce.Applications), func(app genesis.Tenant) bool { return app.Name == orders[0].App || app.SinglesOnly })
	patient, cancel := context.WithTimeout(ctx, heedPatience)
	defer cancel()
	heeds, failures := make([]bool, len(apps)), make([]error, len(apps))
	var asking sync.WaitGroup
	for i, app := range apps {
		if !app.Suspended { // One that is suspended or does not answer would fail the whole bundle.
			asking.Go(func() { heeds[i], failures[i] = c.heeds(patient, app.Name, o) })
		}
	}
	if asking.Wait(); ctx.Err() != nil {
		return plan, fmt.Errorf("ask the applications: %w", ended(ctx))
	}
	for i, err := range failures {
		if err != nil {
			plan.Silent = append(plan.Silent, apps[i].Name)
		}
	}
	plan.Bundles, plan.Unbound = bundlesOf(orders, apps, heeds)
	return plan, nil
}

// bundlesOf gives each application its bundle by its place in the charter, whether or not the others heed.
// The bundles may be sent by different runs, between which an application can fall silent or come back.
func bundlesOf(orders []format.Leg, apps []genesis.Tenant, heeds []bool) (bundles [][]format.Leg, unbound []string) {
	room := format.MaxLegs - len(orders) - 1
	for first := 0; first == 0 || first < len(apps); first += room {
		legs := slices.Clone(orders)
		for i := first; i < min(first+room, len(apps)); i++ {
			if heeds[i] {
				legs = append(legs, Leg(apps[i].Name, schema.Heed))
			} else {
				unbound = append(unbound, apps[i].Name)
			}
		}
		bundles = append(bundles, append(legs, Leg(orders[0].App, schema.Heed))) // That takes the orders out of the purse.
	}
	return bundles, unbound
}

// heedPatience is how long an order waits for an application to answer, once its issuer's has.
const heedPatience = 10 * time.Second

// heeds reports whether an application has the method heed, and runs. A node can give the schema of one that hangs, but no record.
func (c *Client) heeds(ctx context.Context, application string, o ReadOptions) (bool, error) {
	described, err := c.Schema(ctx, application, o)
	if err != nil || described == nil || !described.Heeds() {
		return false, err
	}
	_, err = c.Query(ctx, Query{Application: application, Key: format.EncodeCall("issuer_policy", format.Text("any"))}, o)
	return err == nil, err
}
