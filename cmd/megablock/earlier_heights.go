package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

func (c *cli) earlierHeightsCommand() *cobra.Command {
	var first uint64
	cmd := c.asks(&cobra.Command{
		Use:   "earlier-heights",
		Short: "Compute the root over the heights from before charter format 4, for the council to name",
		Long: "Once validators have been replaced, clients take a height that only those signed by a path to this root.\n" +
			"It reads every certificate from --first on, so name an archive with --node. That need not be trusted: the chain of\n" +
			"headers is checked up to one that today's validators have signed. Each operator should run it before voting.",
		Args: cobra.NoArgs,
	}, func(ctx context.Context, s *session, _ []string) (view, error) {
		if _, err := s.Terms(ctx, client.ReadOptions{}); err != nil {
			return nil, err
		}
		root, err := s.EarlierHeights(s.lasting, format.Height(first), client.ReadOptions{}) // It can take hours.
		if err != nil {
			return nil, err
		}
		return callView{
			Call:   fmt.Sprint("set earlier_heights ", format.Bytes(root.Encode())),
			before: fmt.Sprintf("Heights %d to %d lead to the chain that today's validators sign. To have the council name their root, vote for:", root.First, root.Last),
		}, nil
	})
	cmd.Flags().Uint64Var(&first, "first", 1, "the oldest `height` to cover, if no archive has all")
	return cmd
}
