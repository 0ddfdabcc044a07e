package protocol

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Faults that only the transport reports.
var (
	// ErrUnavailable means that there is no connection to the application, or
	// that it broke during the call.
	ErrUnavailable = errors.New("application unavailable")
	// ErrBadReply means that the application has broken the protocol.
	ErrBadReply = errors.New("bad reply")
)

const serviceName = "megablock.application.v1.ApplicationService"

const (
	// windowBytes lets a whole cut travel without waiting for flow control. A
	// fixed window also spares the pings by which gRPC would size it.
	windowBytes = 32 << 20
	// bufferBytes is what one system call moves: about a Unix socket's buffer.
	// Buffers are shared, so an idle connection has none.
	bufferBytes = 128 << 10
	// A connection that is silent for pingAfter, and then for pingTimeout after a
	// ping, is dead. A process that exits on this machine is noticed at once.
	pingAfter, pingTimeout = 10 * time.Second, 10 * time.Second
)

// statusCodes carry the identity of errors, in both directions.
var statusCodes = []struct {
	err  error
	code codes.Code
}{
	{ErrUnknownVersion, codes.NotFound},
	{ErrHeightNotKept, codes.OutOfRange},
	{ErrSetAside, codes.Aborted},
	{ErrBadChunk, codes.DataLoss},
	{ErrBadQuery, codes.InvalidArgument},
	{ErrTraceTooLarge, codes.ResourceExhausted},
	{ErrEarlierRules, codes.FailedPrecondition},
	{ErrUnavailable, codes.Unavailable},
	{context.Canceled, codes.Canceled},
	{context.DeadlineExceeded, codes.DeadlineExceeded},
}

func toStatus(err error) error {
	for _, known := range statusCodes {
		if errors.Is(err, known.err) {
			return status.Error(known.code, err.Error())
		}
	}
	return status.Error(codes.Unknown, err.Error())
}

// A remoteError has the text that the application gave it, and a local identity.
type remoteError struct {
	message  string
	identity error
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return e.identity }

func fromStatus(err error) error {
	s := status.Convert(err)
	switch s.Code() {
	case codes.Unavailable:
		return fmt.Errorf("%w: %s", ErrUnavailable, s.Message())
	case codes.Internal: // as gRPC reports a message that does not decode
		return fmt.Errorf("%w: %s", ErrBadReply, s.Message())
	}
	for _, known := range statusCodes {
		if s.Code() == known.code {
			return &remoteError{s.Message(), known.err}
		}
	}
	return errors.New(s.Message())
}
