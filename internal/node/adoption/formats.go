package adoption

import (
	"context"
	"crypto/ed25519"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/rules/order"
)

// Declare keeps the chain's record of the newest format that this validator follows true, until ctx ends.
// The council can pass a format only once a quorum has declared it. It sends nothing while the record is right,
// or while it could only repeat the format that is in force.
func Declare(ctx context.Context, c Config, key func() ed25519.PrivateKey, declared func() order.Formats) {
	var expiry format.Height // of the last declaration that was admitted
	for c.Executor.Await(ctx, c.Executor.Height()+1) == nil {
		height := c.Executor.Height()
		c.NodeKey = key()
		charter := c.Book.At(height + 1)
		slot := charter.Roster.SlotOf(format.AddressOf(c.NodeKey))
		if slot < 0 || charter.Format < genesis.Format4 || height < expiry || max(declared().Of(slot), charter.Format) == genesis.NewestFormat {
			continue
		}
		var err error
		if expiry, err = c.send(ctx, order.FollowsLeg(genesis.NewestFormat), height+min(declarationHeights, c.Book.Genesis().Window/2+1)); err != nil {
			c.Logger.Debug("the declaration of this release's format must wait", "error", err)
		}
	}
}

// declarationHeights is short, since a declaration that is ordered after its release was rolled back is untrue until the next.
const declarationHeights = 20
