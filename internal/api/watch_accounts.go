package api

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/activity"
	"tidewater.example/megablock/internal/history"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// maxWatchSilence is for how long a stream that catches up passes over empty heights without a word.
const maxWatchSilence = 100 * time.Millisecond

// An accountWatch is where a stream of Watch has got to.
type accountWatch struct {
	accounts activity.Watched
	digests  bool
	height   format.Height
	sent     int // entries of that height
	spokeAt  time.Time
}

// Watch implements the service.
func (s *Server) Watch(ctx context.Context, request *connect.Request[apiv1.WatchRequest], stream *connect.ServerStream[apiv1.WatchResponse]) error {
	w, err := s.newAccountWatch(ctx, request.Msg)
	if err != nil {
		return err
	}
	// A watch lasts, and its place covers its accounts.
	request.Msg.Accounts = nil
	callOf(ctx).dropMessage()
	// The headers go now, since the first height may be a while.
	if err := stream.Send(nil); err != nil {
		return err
	}
	for {
		response, err := s.advance(ctx, w)
		if err != nil && !isWorthWaiting(ctx, err) {
			return err
		}
		if response == nil {
			continue
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (s *Server) newAccountWatch(ctx context.Context, r *apiv1.WatchRequest) (*accountWatch, error) {
	const size = len(format.Address{})
	w := &accountWatch{digests: r.GetDigests(), height: format.Height(r.GetFromHeight()), spokeAt: time.Now()}
	switch length := len(r.GetAccounts()); {
	case s.config.Activity == nil:
		return nil, errNoIndex
	case length == 0 || length%size != 0 || w.height == 0:
		return nil, malformed("give a height, and addresses of %d bytes each", size)
	case length/size > format.MaxWatchedAccounts:
		return nil, refuse(apiv1.ErrorCode_ERROR_CODE_TOO_LARGE, "a stream watches at most %d accounts", format.MaxWatchedAccounts)
	case w.height > s.height()+maxHeightsAhead:
		return nil, notReached(w.height)
	}
	release, err := s.work(ctx, following)
	if err != nil {
		return nil, err
	}
	defer release()
	var accounts []format.Address
	for account := range slices.Chunk(r.GetAccounts(), size) {
		accounts = append(accounts, format.Address(account))
	}
	w.accounts = activity.Watch(accounts)
	return w, s.current()
}

// advance takes a watch one step on, and returns what it has to say, if anything.
func (s *Server) advance(ctx context.Context, w *accountWatch) (*apiv1.WatchResponse, error) {
	if err := s.awaitIndexed(ctx, w.height, s.config.Activity.Owed); err != nil {
		if unfit := s.current(); unfit != nil {
			return nil, unfit
		}
		return nil, err
	}
	release, err := s.work(ctx, following)
	if err != nil {
		return nil, err
	}
	defer release()
	var entries []activity.Entry
	response := &apiv1.WatchResponse{Height: uint64(w.height)}
	if w.digests {
		response.Digest, err = s.config.Activity.Digest(w.height, w.accounts)
	} else {
		entries, response.More, err = s.config.Activity.Entries(w.height, w.accounts, w.sent)
	}
	if errors.Is(err, history.ErrNotYet) { // The index has passed over it, so there is nothing to wait on.
		return nil, refuse(apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE, "this node lacks the results of height %d", w.height)
	} else if err != nil {
		return nil, err
	}
	if newest, _ := s.config.Activity.Newest(); entries == nil && response.Digest == nil && w.height < newest && time.Since(w.spokeAt) < maxWatchSilence {
		w.height++
		return nil, nil
	}
	if !w.digests {
		if err := s.describeWatched(response, entries, w.sent == 0); err != nil {
			return nil, err
		}
	}
	if w.sent, w.spokeAt = w.sent+len(entries), time.Now(); !response.More {
		w.height, w.sent = w.height+1, 0
	}
	return response, nil
}

func (s *Server) describeWatched(response *apiv1.WatchResponse, entries []activity.Entry, first bool) error {
	c, err := s.history.Certificate(format.Height(response.Height))
	if err != nil {
		return err
	}
	if first {
		response.Certificate = c.Bytes
	}
	response.Entries = slices.Grow(response.Entries, len(entries))
	for _, e := range entries {
		response.Entries = append(response.Entries, &apiv1.HistoryEntry{
			// A reader that is slow must not keep whole batches in memory.
			Id: e.Tx.ID.String(), Transaction: bytes.Clone(e.Tx.Bytes), Receipt: s.describeReceipt(e.Receipt, true), TimeUnixMs: c.Manifest.Time,
		})
	}
	return nil
}
