package node

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/internal/history/catchup"
)

// mendHistory fetches again the batches of waiting work that the disk has lost. The
// executor cannot be made without them, and the node's mesh cannot run before that.
// So they come over a mesh of their own, whose end is like a restart to the peers.
func (n *node) mendHistory(ctx context.Context) error {
	damaged, err := n.history.Damaged()
	if err != nil {
		return n.withRemedy("history", err)
	}
	if len(damaged) == 0 {
		return nil
	}
	network, err := n.newMesh(nil)
	if err != nil {
		return err
	}
	source := catchup.New(catchup.Config{Genesis: n.genesis, Network: network, History: n.history, Log: n.batches, Logger: n.log})

	ctx, disconnect := context.WithCancel(ctx)
	defer disconnect()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return network.Run(ctx, n.meshPort) })
	group.Go(func() error {
		defer disconnect()
		for _, height := range damaged {
			if err := source.Mend(ctx, height); err != nil {
				return n.withRemedy("history", fmt.Errorf("the data of height %d is damaged, and cannot be fetched again: %w", height, err))
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return n.openMeshPort() // The mesh has closed it.
}
