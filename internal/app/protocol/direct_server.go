package protocol

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

// A directServer takes the direct connections away from gRPC, in place of its handshake, and serves them.
type directServer struct {
	credentials.TransportCredentials
	ctx      context.Context
	handlers map[string]grpc.MethodHandler
	serving  sync.WaitGroup
}

func (s *directServer) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket, ok := conn.(*net.UnixConn)
	if !ok || peek(socket) != directGreeting[0] {
		return s.TransportCredentials.ServerHandshake(conn)
	}
	if err := socket.SetDeadline(time.Time{}); err != nil {
		return nil, nil, err
	}
	s.serving.Go(func() { s.serve(newDirectConn(socket)) })
	return nil, nil, credentials.ErrConnDispatched
}

// peek waits for a socket's first byte, and leaves it there. It returns zero if none comes.
func peek(socket *net.UnixConn) byte {
	var first [1]byte
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Read(func(fd uintptr) bool {
			_, _, err := syscall.Recvfrom(int(fd), first[:], syscall.MSG_PEEK)
			return err != syscall.EAGAIN //nolint:errorlint // A system call wraps nothing.
		})
	}
	return first[0]
}

type directRequest struct {
	handler grpc.MethodHandler
	message []byte
}

// serve answers on this goroutine. Another reads, and so notices during a call that the node has hung up.
func (s *directServer) serve(conn *directConn) {
	defer conn.Close()
	defer context.AfterFunc(s.ctx, func() { conn.Close() })()
	if !conn.greet() {
		return
	}
	// It ends only after the connection, so that a node hears of no cancellation but its own.
	ctx, cancel := context.WithCancel(context.Background())
	requests := make(chan directRequest)
	go func() {
		defer close(requests)
		defer cancel()
		for {
			method, message, err := conn.receive(func(byte) int { return MaxMessageBytes })
			if err != nil || int(method) >= len(methodNames) {
				return
			}
			requests <- directRequest{s.handlers[methodNames[method]], message}
		}
	}()
	for request := range requests {
		if conn.send(request.answer(ctx)) != nil {
			conn.Close()
		}
	}
}

func (r directRequest) answer(ctx context.Context) (code byte, reply []byte) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	response, err := r.handler(nil, ctx, func(v any) error { return undecodable(unmarshal(r.message, v)) }, nil)
	if err == nil {
		reply, err = marshal(response)
	}
	if err != nil {
		failure := status.Convert(err)
		return byte(failure.Code()), []byte(failure.Message())
	}
	return 0, reply
}
