package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/activity"
	"tidewater.example/megablock/internal/history"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// Each entry of a page may mean hashing a sub-block, and sending a certificate.
	defaultHistoryEntries, maxHistoryEntries = 20, 200
	// maxHistoryWait is how long a subscriber's call waits for an entry. A client gives a call 3 s.
	maxHistoryWait = 2 * time.Second
)

// GetHistory implements the service.
func (s *Server) GetHistory(ctx context.Context, request *connect.Request[apiv1.GetHistoryRequest]) (*connect.Response[apiv1.GetHistoryResponse], error) {
	q, err := s.historyQuery(request.Msg)
	if err != nil {
		return nil, err
	}
	proofs, err := s.newProver(request.Msg.GetProof())
	if err != nil {
		return nil, err
	}
	// Its answer says that nothing newer exists, so the index must have all that the node has.
	least, err := s.floor(format.Height(request.Msg.GetMinHeight()))
	if err != nil {
		return nil, err
	}
	if err := s.awaitIndex(ctx, max(least, max(q.Cursor.Height, 1)-1)); err != nil {
		return nil, err
	}
	if request.Msg.GetWait() && q.Cursor.Height > 0 {
		waiting, cancel := context.WithTimeout(ctx, maxHistoryWait)
		defer cancel()
		s.config.Activity.Await(waiting, q.Subject, q.Cursor.Height)
	}
	release, err := s.work(ctx, following)
	if err != nil {
		return nil, err
	}
	defer release()
	page, err := s.config.Activity.Page(ctx, q)
	switch {
	case errors.Is(err, activity.ErrLacking):
		return nil, refuse(apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED, "%v", err)
	case errors.Is(err, history.ErrNotYet):
		return nil, notReached(q.Cursor.Height)
	case err != nil:
		return nil, err
	}
	s.budget.Charge(callOf(ctx).debtor(following), int(page.Delegated))
	// A page that starts or ends with the oldest height says that nothing came before.
	if starts, ends := !q.Backward && q.Cursor == (format.Cursor{}), q.Backward && page.Done; (starts || ends) && s.regains(min(page.Oldest, page.Next.Height)-1) {
		if starts || len(page.Entries) == 0 {
			return nil, errFetchingPast
		}
		page.Done = false
	}
	response := &apiv1.GetHistoryResponse{Height: uint64(page.Newest), OldestHeight: uint64(page.Oldest), Next: page.Next.String(), Done: page.Done}
	for _, e := range page.Entries {
		c, err := s.history.Certificate(e.Receipt.Height)
		if err != nil {
			return nil, err
		}
		response.Entries = append(response.Entries, &apiv1.HistoryEntry{
			Id: e.Tx.ID.String(), Transaction: e.Tx.Bytes, Receipt: s.describeReceipt(e.Receipt, proofs.wanted), TimeUnixMs: c.Manifest.Time,
		})
		if evidence, err := proofs.certificate(c.Height); err != nil {
			return nil, err
		} else if evidence != nil {
			response.Certificates = append(response.Certificates, evidence)
		}
	}
	return connect.NewResponse(response), nil
}

func (s *Server) historyQuery(r *apiv1.GetHistoryRequest) (q activity.Query, _ error) {
	q = activity.Query{Backward: r.GetNewestFirst(), Limit: int(min(cmp.Or(r.GetLimit(), defaultHistoryEntries), maxHistoryEntries+1))}
	q.Application, q.Reference, q.Key = r.GetApplication(), r.GetReference(), string(r.GetIdempotencyKey())
	known := slices.ContainsFunc(s.history.Book().Newest().Applications, func(t genesis.Tenant) bool { return t.Name == q.Application })
	switch {
	case s.config.Activity == nil:
		return q, errNoIndex
	case (r.GetAccount() == "") == (q.Application == ""), q.Application != "" && q.IsPayment():
		return q, malformed("name an account, perhaps with a reference or an idempotency key, or else an application")
	case !isOnePayment(q.Subject):
		return q, errNotOnePayment
	case q.Application != "" && !known:
		return q, s.unknownApplication(q.Application, r.GetMinHeight())
	case q.Application == "" && q.Account.UnmarshalText([]byte(r.GetAccount())) != nil:
		return q, malformed("account must be an address")
	case q.Limit > maxHistoryEntries:
		return q, refuse(apiv1.ErrorCode_ERROR_CODE_TOO_LARGE, "limit is at most %d", maxHistoryEntries)
	case q.Backward && r.GetWait():
		return q, malformed("wait does not go with newest_first")
	}
	if err := q.Cursor.UnmarshalText([]byte(r.GetCursor())); err != nil {
		return q, malformed("%v", err)
	}
	return q, nil
}

var errNoIndex = refuse(apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE, "this node has no index of histories")

var errNotOnePayment = malformed("name a reference or an idempotency key of at most %d bytes, and not both", format.MaxKeyBytes)

func isOnePayment(s format.Subject) bool {
	return len(s.Key) <= format.MaxKeyBytes && (s.Key == "" || s.Reference == 0)
}

// awaitIndex waits until the index has a height.
func (s *Server) awaitIndex(ctx context.Context, height format.Height) error {
	return s.awaitIndexed(ctx, height, func(format.Height) error { return nil })
}

// awaitIndexed waits until the index has a height, and owed no longer says that it lacks results of that.
func (s *Server) awaitIndexed(ctx context.Context, height format.Height, owed func(format.Height) error) error {
	for tooLate := time.After(maxHeightWait); ; {
		newest, grown := s.config.Activity.Newest()
		lack := owed(height)
		if newest >= height && lack == nil {
			return nil
		}
		select {
		case <-grown:
		case <-tooLate:
			if lack != nil {
				return refuse(apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE, "%v", lack)
			}
			return notReached(height)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
