package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

func (c *cli) orderCommand() *cobra.Command {
	var flags signingFlags
	var part int
	var without []string
	cmd := c.asks(&cobra.Command{
		Use:   "order --from ISSUER APPLICATION METHOD ASSET [@ACCOUNT] [, ...]",
		Short: "As an asset's issuer: freeze an account, pause the asset, or keep a list of who may hold it",
		Long: `It sends a bundle in which every application takes the orders, so they hold everywhere from one height on.
The ledger's orders are freeze, unfreeze, allow and disallow, with an asset and an account, and
pause, resume, restrict and unrestrict, with an asset. Only allowed accounts can move an asset that is restricted.
Repeating an order does no harm, and brings it to applications that were added, upgraded or down.
It goes on without an application that gives no answer, and then exits with 3, unless --without names that.`,
		Example: `  megablock order --from alice ledger freeze USD @bob
  megablock order --from alice ledger allow JPY @bob, ledger restrict JPY`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: c.completeLegs,
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		orders, feeds, actors, err := s.readTransaction(ctx, args)
		if err != nil {
			return nil, err
		}
		if len(feeds) > 0 || slices.ContainsFunc(actors, func(actor string) bool { return actor != "" }) {
			return nil, errors.New("an order acts for --from, and takes no value of another leg")
		}
		plan, err := s.PlanOrders(ctx, client.ReadOptions{}, orders...)
		if err != nil {
			return nil, err
		}
		bundles, unbound := plan.Bundles, plan.Unbound
		if len(bundles) == 1 {
			part = max(part, 1)
		}
		if part < 1 || part > len(bundles) {
			return nil, withStatus(exitUsage, fmt.Errorf("on this network these orders take %d bundles: send each, with --part 1 to --part %[1]d", len(bundles)))
		}
		if len(unbound) > 0 {
			c.warn("the orders do not bind these applications, which are suspended, do not answer or have no method heed: %s", strings.Join(unbound, ", "))
		}
		legs := bundles[part-1]
		for _, name := range without {
			heeds := func(l format.Leg) bool { return l.App == name }
			if name == orders[0].App || !slices.Contains(unbound, name) && !slices.ContainsFunc(slices.Concat(bundles...), heeds) {
				return nil, withStatus(exitUsage, fmt.Errorf("--without takes an application that takes part in bundles, other than the issuer's, and not %q", name))
			}
			legs = slices.DeleteFunc(slices.Clone(legs), heeds)
		}
		result, err := c.deliver(ctx, s, flags, legs)
		if silent := slices.DeleteFunc(plan.Silent, func(name string) bool { return slices.Contains(without, name) }); err == nil && len(silent) > 0 {
			err = withStatus(exitUnknown, fmt.Errorf("the orders are incomplete, since they leave out what gave no answer: %s\n"+
				"Give them again, with a new idempotency key or reference if they had one. To do without an application, name it with --without", strings.Join(silent, ", ")))
		}
		return result, err
	})
	flags.register(c, cmd)
	cmd.Flags().IntVar(&part, "part", 0, "which bundle to send, by its `number`, if the network has too many applications for one")
	cmd.Flags().StringSliceVar(&without, "without", nil, "leave out an `application` that rejects the orders or gives no answer, which they then do not bind")
	return cmd
}
