package protocol

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "tidewater.example/megablock/proto/megablock/application/v1"
)

// An expectRequest has only items, under the same number as an [ExecuteRequest], so that one codec serves both.
type expectRequest struct{ ExecuteRequest }

// Expect implements [Expecter]. A program without that method wants no items.
func (c *Client) Expect(ctx context.Context, items []Item) (wanted bool, err error) {
	var r pb.ExpectResponse
	err = c.invoke(ctx, "Expect", &expectRequest{ExecuteRequest{Items: items}}, &r, maxBriefBytes)
	if err != nil && status.Code(err) != codes.Unimplemented {
		return false, fromStatus(err)
	}
	return r.Wanted, nil
}

func (s server) expect(ctx context.Context, r *expectRequest) (response *pb.ExpectResponse, err error) {
	response = new(pb.ExpectResponse)
	if app, ok := s.app.(Expecter); ok {
		response.Wanted, err = app.Expect(ctx, r.Items)
	}
	return response, err
}
