package api

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/rules/order"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// linksBytes is the size from which a reply takes no further link.
const linksBytes = 1 << 20

// GetLinks implements the service.
func (s *Server) GetLinks(ctx context.Context, request *connect.Request[apiv1.GetLinksRequest]) (*connect.Response[apiv1.GetLinksResponse], error) {
	// A link is true for good, so a node that is not current leaves out only the proof that none is missing.
	c, err := s.certificateFor(ctx, &apiv1.GetRootsRequest{MinHeight: request.Msg.GetMinHeight()})
	if err != nil && (request.Msg.GetMinHeight() > 0 || int(request.Msg.GetFirst()) >= len(s.history.Book().Charters())) {
		return nil, err
	}
	release, err := s.work(ctx, following)
	if err != nil {
		return nil, err
	}
	defer release()
	response := new(apiv1.GetLinksResponse)
	if c != nil {
		if response, err = s.proveCharter(c); err != nil {
			return nil, err
		}
	}
	for index, size := int(request.Msg.GetFirst()), 0; size < linksBytes; index++ {
		link, err := s.history.Link(index)
		if errors.Is(err, history.ErrNotYet) {
			break
		} else if err != nil {
			return nil, err
		}
		response.Links, size = append(response.Links, link), size+len(link)
	}
	return connect.NewResponse(response), nil
}

// proveCharter returns a reply that shows which charter was the newest at a certificate's height.
func (s *Server) proveCharter(c *certificate.Certificate) (*apiv1.GetLinksResponse, error) {
	record, err := s.history.Record(c.Height)
	if err != nil {
		return nil, err
	}
	response := &apiv1.GetLinksResponse{Height: uint64(c.Height), Certificate: c.Bytes}
	if head, charter := record.Hashes(); charter == (format.Hash{}) {
		response.Head = record.Head()
	} else {
		response.NodeHashes = slices.Concat(head[:], charter[:])
	}
	return response, nil
}

// awaitOwnState waits until the node's own state may answer as the newest, at least at a height.
func (s *Server) awaitOwnState(ctx context.Context, least uint64) error {
	c, err := s.certificateFor(ctx, &apiv1.GetRootsRequest{MinHeight: least})
	if err != nil {
		return err
	}
	return s.executor.Await(ctx, c.Height)
}

// GetAccount implements the service.
func (s *Server) GetAccount(ctx context.Context, request *connect.Request[apiv1.GetAccountRequest]) (*connect.Response[apiv1.GetAccountResponse], error) {
	var account format.Address
	if account.UnmarshalText([]byte(request.Msg.GetAccount())) != nil {
		return nil, malformed("account must be an address")
	}
	subject := format.Subject{Account: account, Reference: request.Msg.GetReference(), Key: string(request.Msg.GetIdempotencyKey())}
	if !isOnePayment(subject) {
		return nil, errNotOnePayment
	}
	if err := s.awaitOwnState(ctx, request.Msg.GetMinHeight()); err != nil {
		return nil, err
	}
	standing := s.executor.Standing(subject)
	response := &apiv1.GetAccountResponse{Height: uint64(standing.Height), TimeUnixMs: standing.Time, KeyUsed: standing.KeyUsed}
	if row := standing.Row; row != nil {
		response.Row, response.Credit, response.Rate, response.Quota = row.Append(nil), row.Credit, row.Rate, row.Quota
	}
	if request.Msg.GetProve() {
		if err := s.proveRow(ctx, standing, response); err != nil {
			return nil, err
		}
	}
	if standing.IsForgotten() || subject.Key != "" {
		release, err := s.work(ctx, following) // It reads the whole backlog.
		if err != nil {
			return nil, err
		}
		defer release()
		response.Settled = standing.IsSettled()
	}
	return connect.NewResponse(response), nil
}

func (s *Server) proveRow(ctx context.Context, standing order.Standing, response *apiv1.GetAccountResponse) error {
	c, err := s.certificateFor(ctx, &apiv1.GetRootsRequest{Height: uint64(standing.Height)})
	if err != nil {
		return err
	}
	record, err := s.history.Record(standing.Height)
	if err != nil {
		return err
	}
	if proof, ok := standing.ProveRow(record); ok {
		response.Proof, response.Certificate = proof.Encode(), c.Bytes
	}
	return nil
}

// GetVotes implements the service.
func (s *Server) GetVotes(ctx context.Context, request *connect.Request[apiv1.GetVotesRequest]) (*connect.Response[apiv1.GetVotesResponse], error) {
	if err := s.awaitOwnState(ctx, request.Msg.GetMinHeight()); err != nil {
		return nil, err
	}
	agenda := s.executor.Agenda()
	response := &apiv1.GetVotesResponse{Height: uint64(agenda.Height), Number: agenda.Number}
	for _, v := range agenda.Votes {
		response.Votes = append(response.Votes, &apiv1.CouncilVote{Slot: uint32(v.Slot), Motion: v.Motion.String(), TimeUnixMs: v.Time})
	}
	return connect.NewResponse(response), nil
}
