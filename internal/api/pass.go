package api

import (
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"

	relaypass "tidewater.example/megablock/internal/relay/pass"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// passCost is about that of a signature.
const passCost = 100 * time.Microsecond

// GetPass implements the service.
func (s *Server) GetPass(ctx context.Context, request *connect.Request[apiv1.GetPassRequest]) (*connect.Response[apiv1.GetPassResponse], error) {
	p := relaypass.Pass{Address: request.Msg.GetAddress(), Expiry: time.Now().Add(relaypass.Life)}
	if p.Follower.UnmarshalText([]byte(request.Msg.GetNodeKey())) != nil {
		return nil, malformed("node_key must be a public key")
	}
	if err := relaypass.CheckAddress(p.Address); err != nil {
		return nil, malformed("address: %v", err)
	}
	var isMember bool
	if p.Member, isMember = strings.CutPrefix(callOf(ctx).holder.Host, memberPrefix); !isMember || s.config.Validator == "" {
		return nil, refuse(apiv1.ErrorCode_ERROR_CODE_NOT_A_MEMBER, "only a validator gives passes, and only to those in its api.members")
	}
	// One that has been removed may never learn of it, and its passes admit nobody. Before the launch none is current.
	if err := s.current(); err != nil && s.height() > 0 {
		return nil, err
	}
	if err := s.pay(ctx, polling, passCost); err != nil {
		return nil, err
	}
	s.log.Info("gave a pass to a follower", "member", p.Member, "key", p.Follower, "address", p.Address)
	return connect.NewResponse(&apiv1.GetPassResponse{Pass: relaypass.Issue(s.genesisHash, s.config.Key(), p)}), nil
}
