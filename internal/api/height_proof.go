package api

import (
	"context"
	"errors"
	"math"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// GetHeightProof implements the service. A proof is true for good, so a node need not be current to give one.
func (s *Server) GetHeightProof(ctx context.Context, request *connect.Request[apiv1.GetHeightProofRequest]) (*connect.Response[apiv1.GetHeightProofResponse], error) {
	height := format.Height(request.Msg.GetHeight())
	if height == 0 || height == math.MaxUint64 {
		return nil, malformed("name the height to prove")
	}
	least, response := max(height+1, format.Height(request.Msg.GetMinHeight())), new(apiv1.GetHeightProofResponse)
	err := s.awaitHistory(ctx, least, time.Now().Add(maxHeightWait), following, func() error {
		anchor, err := s.history.Certificate(max(least, s.height()))
		if err != nil {
			return err
		}
		proof, err := s.history.ProveHeight(height, anchor)
		response.Height, response.Proof = uint64(anchor.Height), proof.Encode()
		return err
	})
	if errors.Is(err, history.ErrNoRoot) {
		return nil, refuse(apiv1.ErrorCode_ERROR_CODE_PRUNED, "height %d is from before charter format 4, and the council has named no root over it", height)
	} else if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}
