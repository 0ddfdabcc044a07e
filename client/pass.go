package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/relay/pass"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A Pass lets a follower be fed by any node of the network that has room, until it expires.
type Pass struct {
	Bytes  []byte
	Member string // as the validator that has signed it calls the client
	Expiry time.Time
}

// Pass asks a validator, of which the client must be a member, to admit the follower with a node key. The
// address is the HOST:PORT at which that feeds other followers in turn, or is empty if it feeds none.
func (c *Client) Pass(ctx context.Context, nodeKey format.Address, address string, o ReadOptions) (*Pass, error) {
	if err := pass.CheckAddress(address); err != nil {
		return nil, err
	}
	return ask(ctx, c, o, func(ctx context.Context, l *link) (*Pass, error) {
		response, err := l.service.GetPass(ctx, connect.NewRequest(&apiv1.GetPassRequest{NodeKey: nodeKey.String(), Address: address}))
		if err != nil {
			return nil, err
		}
		p, err := pass.Parse(c.genesis.Hash(), response.Msg.GetPass())
		if err != nil || p.Follower != nodeKey || p.Address != address {
			return nil, unverifiable("a pass that is forged, or is not the one that was asked for")
		}
		return &Pass{p.Bytes, p.Member, p.Expiry}, nil
	})
}
