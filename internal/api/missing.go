package api

import (
	"context"
	"slices"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// maxSamples bounds the transactions that one status call asks about.
const maxSamples = 64

// missing returns the places in a list of those transactions that this node would
// not propose, although they have been neither ordered nor outlived by the chain.
func (s *Server) missing(ctx context.Context, samples [][]byte) (places []uint32, err error) {
	if len(samples) > maxSamples {
		return nil, refuse(apiv1.ErrorCode_ERROR_CODE_TOO_LARGE, "ask about at most %d transactions at once", maxSamples)
	}
	for place, sample := range samples {
		if len(sample) != len(format.ID{}) {
			return nil, malformed("an ID of %d bytes", len(sample))
		}
		if !s.lane.Holds(format.ID(sample)) {
			places = append(places, uint32(place))
		}
	}
	// A height is in history before its batches leave their lanes, and in the executor's
	// replay window only after. A node that cannot tell says nothing.
	ctx, cancel := context.WithTimeout(ctx, maxWindowWait)
	defer cancel()
	if len(places) == 0 || s.current() != nil || s.executor.Await(ctx, s.height()) != nil {
		return nil, nil
	}
	return slices.DeleteFunc(places, func(place uint32) bool { return !s.executor.Orderable(format.ID(samples[place])) }), nil
}
