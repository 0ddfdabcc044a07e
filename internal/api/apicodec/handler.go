package apicodec

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// ForHandler sets the codecs of a handler, which [Handler] must wrap. They refuse a field that they do not
// know, since ignoring a misspelt or newer one could drop a condition, such as
// min_height, on which the caller relies.
//
// A request that does not decode never reaches the service. It fails with what
// refuse makes of the reason, which the interceptors of earlier options see.
func ForHandler(slack int, refuse func(reason string) error) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(handlerCodec{binaryCodec{slack: slack, strict: true}}),
		connect.WithCodec(handlerCodec{jsonCodec{name: "json", slack: slack}}),
		connect.WithCodec(handlerCodec{jsonCodec{name: "json; charset=utf-8", slack: slack}}),
		connect.WithInterceptors(replier{}, refuser(refuse)),
		// Hashes and signatures do not compress, and Connect would inflate a hostile
		// message to its end, whatever the bound.
		connect.WithCompression("gzip", nil, nil),
	)
}

// A handlerCodec never fails to decode, because Connect would send that error as it is, past
// every interceptor. It leaves the reason in the message instead, as an unknown
// field. The codecs within never leave one, so a client cannot forge it.
type handlerCodec struct {
	// It is not embedded, or Connect would find MarshalAppend and go round Marshal.
	encoding interface {
		Name() string
		MarshalAppend(b []byte, m any) ([]byte, error)
		Unmarshal(b []byte, m any) error
	}
}

func (c handlerCodec) Name() string { return c.encoding.Name() }

func (c handlerCodec) Unmarshal(b []byte, m any) error {
	if err := c.encoding.Unmarshal(b, m); err != nil {
		tag := protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType)
		reason := fmt.Sprintf("%.200s", err) // which may quote the request
		m.(proto.Message).ProtoReflect().SetUnknown(protowire.AppendString(tag, reason))
	}
	return nil
}

// A refuser is the interceptor that stops the messages which a handlerCodec marked.
type refuser func(reason string) error

func (refuse refuser) check(m any) error {
	mark := m.(proto.Message).ProtoReflect().GetUnknown()
	if len(mark) == 0 {
		return nil
	}
	reason, _ := protowire.ConsumeString(mark[protowire.SizeTag(protowire.MaxValidNumber):])
	return refuse(reason)
}

func (refuse refuser) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := refuse.check(request.Any()); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func (refuse refuser) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, checkedConn{conn, refuse})
	}
}

func (refuser) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type checkedConn struct {
	connect.StreamingHandlerConn
	refuse refuser
}

func (c checkedConn) Receive(m any) error {
	if err := c.StreamingHandlerConn.Receive(m); err != nil {
		return err
	}
	return c.refuse.check(m)
}
