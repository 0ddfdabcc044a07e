package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apicodec"
	"tidewater.example/megablock/internal/history"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// maxHeightsAhead is how far above the node's height a stream may start. Its client
	// has normally seen the height below, on a node that is at most a little ahead.
	maxHeightsAhead = 64
	// largeMegablockBytes is the size from which a megablock needs one of a few further turns.
	// Encoding takes about five times as much.
	largeMegablockBytes = 16 << 20
)

var errNeedsPages = refuse(apiv1.ErrorCode_ERROR_CODE_TOO_LARGE,
	"this megablock has over %d MiB; ask for it with paged", apicodec.MegablockPageBytes>>20)

// A wish says which megablock is wanted, and how much of it.
type wish struct {
	height format.Height
	// exact is false if the newest was asked for, so that a later height will do.
	exact               bool
	transactions, paged bool
	firstPart           int
	cut                 bool
}

// GetMegablock implements the service.
func (s *Server) GetMegablock(ctx context.Context, request *connect.Request[apiv1.GetMegablockRequest]) (*connect.Response[apiv1.GetMegablockResponse], error) {
	height, exact, err := s.wanted(request.Msg)
	if err != nil {
		return nil, err
	}
	first := request.Msg.GetFirstPart()
	if first > uint32(len(s.history.Book().Network().Applications)) && first <= format.MaxApps {
		if err := s.knowsApplications(uint64(height)); err != nil {
			return nil, err
		}
	}
	if first > uint32(len(s.history.Book().Network().Applications)) || first > 0 && (!exact || !request.Msg.GetPaged()) {
		return nil, malformed("first_part is at most %d, and needs height and paged", len(s.history.Book().Network().Applications))
	}
	w := &wish{height, exact, request.Msg.GetWithTransactions(), request.Msg.GetPaged(), int(first), request.Msg.GetWithCut()}
	block, err := s.awaitMegablock(ctx, w)
	return connect.NewResponse(&apiv1.GetMegablockResponse{Height: uint64(w.height), Megablock: block}), err
}

// StreamMegablocks implements the service.
func (s *Server) StreamMegablocks(ctx context.Context, request *connect.Request[apiv1.StreamMegablocksRequest], stream *connect.ServerStream[apiv1.StreamMegablocksResponse]) error {
	from := format.Height(request.Msg.GetFromHeight())
	w := &wish{height: from, exact: from != 0, transactions: request.Msg.GetWithTransactions(), paged: request.Msg.GetPaged(), cut: request.Msg.GetWithCut()}
	if !w.exact {
		var err error
		if w.height, err = s.floor(1); err != nil {
			return err
		}
	}
	if w.height > s.height()+maxHeightsAhead {
		return notReached(w.height)
	}
	// The headers go now, since the first megablock may be a while.
	if err := stream.Send(nil); err != nil {
		return err
	}
	for {
		block, err := s.awaitMegablock(ctx, w)
		if isWorthWaiting(ctx, err) {
			continue
		}
		if err != nil {
			return err
		}
		if err := stream.Send(&apiv1.StreamMegablocksResponse{Height: uint64(w.height), Megablock: block}); err != nil {
			return err
		}
		w.height++
		w.exact = true
	}
}

// isWorthWaiting reports whether a stream tries again. It waits for its turn as it does for its height.
func isWorthWaiting(ctx context.Context, err error) bool {
	why, _ := errors.AsType[refusal](err)
	return ctx.Err() == nil && (why.code == apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED || why.code == apiv1.ErrorCode_ERROR_CODE_OVERLOADED)
}

// awaitMegablock builds a megablock, in a turn that lasts until it is encoded.
//
// A snapshot brings no megablock, not even that of its own height. Whoever wants
// the newest then gets the next, and the wish is changed to that.
func (s *Server) awaitMegablock(ctx context.Context, w *wish) (block *apiv1.Megablock, err error) {
	deadline := time.Now().Add(maxHeightWait)
	for {
		release, err := s.awaitAndKeepTurn(ctx, w.height, deadline, following, func() (err error) {
			block, err = s.megablock(ctx, w)
			return err
		})
		if pruned, ok := errors.AsType[*history.PrunedError](err); ok && !w.exact && pruned.Oldest > w.height {
			w.height = max(pruned.Oldest, s.height())
			continue
		}
		if err != nil {
			return nil, err
		}
		callOf(ctx).keepUntilEncoded(release)
		return block, nil
	}
}

func (s *Server) megablock(ctx context.Context, w *wish) (_ *apiv1.Megablock, err error) {
	var release func() // of the turn for a large one
	defer func() {
		switch {
		case release == nil:
		case err != nil:
			release()
		default:
			callOf(ctx).keepUntilEncoded(release)
		}
	}()
	page := history.Page{First: w.firstPart, Bytes: apicodec.MegablockPageBytes, Grown: func(bytes int) (err error) {
		if bytes >= largeMegablockBytes && release == nil {
			release, err = s.take(ctx, largeMegablocks, maxQueueWait)
		}
		return err
	}}
	block, err := s.history.MegablockPage(ctx, w.height, w.transactions, page)
	if err != nil {
		return nil, err
	}
	described := &apiv1.Megablock{Certificate: block.Certificate.Bytes, Transcript: block.Transcript}
	if next := w.firstPart + len(block.Parts); next <= len(block.Certificate.Manifest.Apps) {
		if !w.paged {
			return nil, errNeedsPages
		}
		described.NextPart = uint32(next)
	}
	for _, sub := range block.Parts {
		part := &apiv1.SubBlock{Application: s.application(sub.Part), Results: sub.Results.Append(nil)}
		for _, segment := range sub.Segments {
			part.Segments = append(part.Segments, &apiv1.Segment{
				Height: uint64(segment.Ordered), TimeUnixMs: segment.Time, Transactions: segment.Txs,
			})
		}
		described.Parts = append(described.Parts, part)
	}
	if w.cut {
		described.Batches, err = s.cut(w.height, page.Grown)
	}
	return described, err
}

// cut returns the batches that a height ordered, once grown has allowed their size.
func (s *Server) cut(height format.Height, grown func(bytes int) error) (encoded [][]byte, err error) {
	batches, err := s.history.Batches(height)
	if err != nil {
		return nil, err
	}
	size := 0
	for _, batch := range batches {
		encoded, size = append(encoded, batch.Bytes), size+len(batch.Bytes)
	}
	return encoded, grown(size)
}
