package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/lane"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// retryGrain keeps hints few, so that a stream's refusals share them.
const retryGrain = 50 * time.Millisecond

// A refusal is an error with one of the API's stable codes. The zero value
// refuses nothing.
type refusal struct {
	code       apiv1.ErrorCode
	message    string
	oldest     format.Height // with ERROR_CODE_PRUNED
	retryAfter time.Duration // if known
	backlog    bool          // is the cause, whatever the code
}

func (r refusal) Error() string { return r.message }

func (r refusal) refused() bool { return r.code != apiv1.ErrorCode_ERROR_CODE_UNSPECIFIED }

func refuse(code apiv1.ErrorCode, message string, args ...any) refusal {
	return refusal{code: code, message: fmt.Sprintf(message, args...)}
}

func malformed(message string, args ...any) refusal {
	return refuse(apiv1.ErrorCode_ERROR_CODE_MALFORMED, message, args...)
}

func forBacklog(code apiv1.ErrorCode, turned *execute.TurnedAwayError) refusal {
	return refusal{code: code, message: turned.Outcome.Reason, retryAfter: turned.RetryAfter.Round(retryGrain), backlog: true}
}

func notReached(height format.Height) refusal {
	return refuse(apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED, "this node cannot serve height %d yet", height)
}

var (
	errBusy          = refuse(apiv1.ErrorCode_ERROR_CODE_OVERLOADED, "this node has more work than it can take")
	errOverShare     = refuse(apiv1.ErrorCode_ERROR_CODE_OVERLOADED, "this connection, or its host, has its share of such calls under way")
	errOverBudget    = refuse(apiv1.ErrorCode_ERROR_CODE_OVERLOADED, "this host has used its share of the node's time for such calls")
	errEvicted       = refuse(apiv1.ErrorCode_ERROR_CODE_OVERLOADED, "this call had to make room for a client that held less")
	errSlowSender    = refuse(apiv1.ErrorCode_ERROR_CODE_OVERLOADED, "a message must arrive within %v", maxClientWait)
	errBrokenOff     = malformed("the request ends within a message")
	errStopping      = refuse(apiv1.ErrorCode_ERROR_CODE_CATCHING_UP, "this node is stopping; use another")
	errSlowReader    = refuse(apiv1.ErrorCode_ERROR_CODE_OVERLOADED, "the stream's replies are not being read")
	errOwedTooMuch   = refuse(apiv1.ErrorCode_ERROR_CODE_OVERLOADED, "the stream is owed too many receipts, or reads them too slowly")
	errCatchingUp    = refuse(apiv1.ErrorCode_ERROR_CODE_CATCHING_UP, "this node is catching up; use another")
	errCutOff        = refuse(apiv1.ErrorCode_ERROR_CODE_CATCHING_UP, "this node is cut off from the network; use another")
	errDissenting    = refuse(apiv1.ErrorCode_ERROR_CODE_DISSENTING, "this node disagrees with a committed result; use another")
	errUnavailable   = refuse(apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE, "the application is not answering on this node; use another")
	errBadSignature  = refuse(apiv1.ErrorCode_ERROR_CODE_BAD_SIGNATURE, "the signature is not the sender's, or a seal not its key's")
	errExpired       = refuse(apiv1.ErrorCode_ERROR_CODE_EXPIRED, "the expiry has passed, and no height ordered the transaction")
	errTxTooLarge    = refuse(apiv1.ErrorCode_ERROR_CODE_TOO_LARGE, "a transaction has at most %d bytes", format.MaxTxBytes)
	errNotAMember    = refuse(apiv1.ErrorCode_ERROR_CODE_NOT_A_MEMBER, "this node serves only its members: present a member's certificate or token")
	errFetchingPast  = refuse(apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED, "this node has skipped heights, and is still fetching them")
	errInternal      = refuse(apiv1.ErrorCode_ERROR_CODE_INTERNAL, "this node has a fault, which it has logged; use another")
	errDiskLow       = refuse(apiv1.ErrorCode_ERROR_CODE_OVERLOADED, "%v; use another", lane.ErrDiskLow)
	errSteppingOut   = refuse(apiv1.ErrorCode_ERROR_CODE_CATCHING_UP, "%v; use another", lane.ErrSteppingOut)
	errUndecided     = refuse(apiv1.ErrorCode_ERROR_CODE_CATCHING_UP, "this follower has yet to hear whether its network serves strangers; use another, or its operator can set api.members or api.serve_anyone")
	errClosedNetwork = refuse(apiv1.ErrorCode_ERROR_CODE_NOT_A_MEMBER, "this network serves only its members, and this follower lists none: its operator can set api.members or api.serve_anyone")
)

// advice is what follows from each code.
var advice = map[apiv1.ErrorCode]struct {
	status connect.Code
	retry  apiv1.Retry
}{
	apiv1.ErrorCode_ERROR_CODE_MALFORMED:               {connect.CodeInvalidArgument, apiv1.Retry_RETRY_NEVER},
	apiv1.ErrorCode_ERROR_CODE_TOO_LARGE:               {connect.CodeInvalidArgument, apiv1.Retry_RETRY_NEVER},
	apiv1.ErrorCode_ERROR_CODE_WRONG_NETWORK:           {connect.CodeInvalidArgument, apiv1.Retry_RETRY_NEVER},
	apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION:     {connect.CodeInvalidArgument, apiv1.Retry_RETRY_NEVER},
	apiv1.ErrorCode_ERROR_CODE_BAD_SIGNATURE:           {connect.CodeInvalidArgument, apiv1.Retry_RETRY_NEVER},
	apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED:          {connect.CodeInvalidArgument, apiv1.Retry_RETRY_NEVER},
	apiv1.ErrorCode_ERROR_CODE_EXPIRED:                 {connect.CodeFailedPrecondition, apiv1.Retry_RETRY_NEVER},
	apiv1.ErrorCode_ERROR_CODE_EXPIRY_TOO_FAR:          {connect.CodeFailedPrecondition, apiv1.Retry_RETRY_LATER},
	apiv1.ErrorCode_ERROR_CODE_NOT_ADOPTED:             {connect.CodeFailedPrecondition, apiv1.Retry_RETRY_LATER},
	apiv1.ErrorCode_ERROR_CODE_UNFUNDED:                {connect.CodeFailedPrecondition, apiv1.Retry_RETRY_LATER},
	apiv1.ErrorCode_ERROR_CODE_UNAUTHORIZED:            {connect.CodePermissionDenied, apiv1.Retry_RETRY_LATER},
	apiv1.ErrorCode_ERROR_CODE_OVERLOADED:              {connect.CodeResourceExhausted, apiv1.Retry_RETRY_LATER},
	apiv1.ErrorCode_ERROR_CODE_BACKLOG:                 {connect.CodeResourceExhausted, apiv1.Retry_RETRY_LATER},
	apiv1.ErrorCode_ERROR_CODE_PRUNED:                  {connect.CodeOutOfRange, apiv1.Retry_RETRY_ELSEWHERE},
	apiv1.ErrorCode_ERROR_CODE_CATCHING_UP:             {connect.CodeUnavailable, apiv1.Retry_RETRY_ELSEWHERE},
	apiv1.ErrorCode_ERROR_CODE_DISSENTING:              {connect.CodeUnavailable, apiv1.Retry_RETRY_ELSEWHERE},
	apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED:      {connect.CodeUnavailable, apiv1.Retry_RETRY_ELSEWHERE},
	apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE: {connect.CodeUnavailable, apiv1.Retry_RETRY_ELSEWHERE},
	apiv1.ErrorCode_ERROR_CODE_NOT_A_MEMBER:            {connect.CodeUnauthenticated, apiv1.Retry_RETRY_ELSEWHERE},
	apiv1.ErrorCode_ERROR_CODE_OUT_OF_SCOPE:            {connect.CodePermissionDenied, apiv1.Retry_RETRY_NEVER},
	apiv1.ErrorCode_ERROR_CODE_INTERNAL:                {connect.CodeInternal, apiv1.Retry_RETRY_ELSEWHERE},
}

// describe returns a refusal as the client sees it. Room is made a height at a
// time, so that is how long it is told to wait for want of a better figure.
func (s *Server) describe(r refusal) *apiv1.Error {
	e := &apiv1.Error{
		Code: r.code, Message: strings.ToValidUTF8(r.message, "?"), Retry: advice[r.code].retry,
		Height: uint64(s.height()), OldestHeight: uint64(r.oldest), Backlog: r.backlog,
	}
	if e.Retry != apiv1.Retry_RETRY_NEVER && r.code != apiv1.ErrorCode_ERROR_CODE_PRUNED {
		e.RetryAfterMs = uint32(cmp.Or(r.retryAfter, s.history.Book().Interval()) / time.Millisecond)
	}
	return e
}

// refusalFor gives an error of the node's core its code. One that has none is a
// local fault, which is logged and not shown.
func (s *Server) refusalFor(err error) refusal {
	if r, ok := errors.AsType[refusal](err); ok {
		return r
	}
	if full, ok := errors.AsType[*lane.OverloadedError](err); ok {
		r := errBusy
		r.retryAfter = full.RetryAfter.Round(retryGrain)
		return r
	}
	if full, ok := errors.AsType[*lane.ShareError](err); ok {
		// Not BACKLOG, which would say that the transaction is not on its way. The door does not know.
		return refusal{code: apiv1.ErrorCode_ERROR_CODE_OVERLOADED, message: full.Error(), retryAfter: full.RetryAfter, backlog: true}
	}
	if turned, ok := errors.AsType[*execute.TurnedAwayError](err); ok {
		if turned.Outcome.Code == format.CodeUnfunded {
			return refuse(apiv1.ErrorCode_ERROR_CODE_UNFUNDED, "%s", turned.Outcome.Reason)
		}
		if turned.Outcome.Status == format.Refused {
			return forBacklog(apiv1.ErrorCode_ERROR_CODE_BACKLOG, turned)
		}
		if turned.Outcome.Code == format.CodeNotAdopted {
			return refuse(apiv1.ErrorCode_ERROR_CODE_NOT_ADOPTED, "%s", turned.Outcome.Reason)
		}
		if turned.Outcome.Code == format.CodeTooLarge {
			return refuse(apiv1.ErrorCode_ERROR_CODE_TOO_LARGE, "%s", turned.Outcome.Reason)
		}
		return refuse(apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION, "%s", turned.Outcome.Reason)
	}
	if s.isFetching(err) {
		return errFetchingPast // PRUNED would end whatever follows this node.
	}
	if gone, ok := errors.AsType[*history.PrunedError](err); ok {
		return s.prunedHeight(gone.Height)
	}
	switch {
	case errors.Is(err, execute.ErrCatchingUp):
		return errCatchingUp
	case errors.Is(err, execute.ErrDissenting):
		return errDissenting
	case errors.Is(err, execute.ErrUnavailable):
		return errUnavailable
	case errors.Is(err, execute.ErrWrongNetwork), errors.Is(err, lane.ErrWrongNetwork):
		return refuse(apiv1.ErrorCode_ERROR_CODE_WRONG_NETWORK, "this network is %s, with the genesis %s; check the genesis file", s.genesis.Network, s.genesisHash)
	case errors.Is(err, execute.ErrTooEarly):
		return refuse(apiv1.ErrorCode_ERROR_CODE_EXPIRY_TOO_FAR, "an expiry may lie at most %d heights ahead", s.genesis.Window)
	case errors.Is(err, protocol.ErrBadQuery):
		return refuse(apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED, "%v", err)
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return errBusy
	case errors.Is(err, lane.ErrBadSignature):
		return errBadSignature
	case errors.Is(err, lane.ErrDiskLow):
		return errDiskLow
	case errors.Is(err, lane.ErrSteppingOut):
		return errSteppingOut
	case errors.Is(err, lane.ErrUnreachable):
		return errCutOff
	}
	s.faultLog.Do(func() { s.log.Error("a request failed on a local fault", "error", err) })
	return errInternal
}

// connectError returns a handler's error as the client should get it. Once a call
// has been ended from outside, that is the reason, whatever its handler made of it.
func (s *Server) connectError(ctx context.Context, err error) error {
	_, fromTransport := errors.AsType[*connect.Error](err)
	cause := context.Cause(ctx)
	ended, byCall := errors.AsType[refusal](cause)
	switch {
	case err == nil:
		return nil
	case byCall:
		return s.refusalError(ended)
	case errors.Is(cause, context.DeadlineExceeded):
		return cause // the caller's own
	case cause != nil:
		// Or else the caller has gone, and hears nothing. Neither is worth counting.
		return s.detailedError(errStopping)
	case fromTransport:
		return err
	}
	why := s.refusalFor(err)
	retireIfUseless(ctx, why, time.Now())
	return s.refusalError(why)
}

func (s *Server) refusalError(r refusal) *connect.Error {
	s.metrics.refused(r, 1)
	return s.detailedError(r)
}

func (s *Server) detailedError(r refusal) *connect.Error {
	e := s.describe(r)
	failure := connect.NewError(advice[r.code].status, errors.New(e.GetMessage()))
	detail, err := connect.NewErrorDetail(e)
	if err != nil {
		panic(fmt.Sprintf("api: an error that cannot be encoded: %v", err))
	}
	failure.AddDetail(detail)
	return failure
}

// coder is the interceptor that gives every handler's error its code.
type coder struct{ *Server }

func (c coder) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		start := time.Now()
		response, err := next(ctx, request)
		c.metrics.called(request.Spec().Procedure, time.Since(start))
		return response, c.connectError(ctx, err)
	}
}

func (c coder) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return c.connectError(ctx, next(ctx, conn))
	}
}

func (coder) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
