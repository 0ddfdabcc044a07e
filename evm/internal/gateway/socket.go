package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
)

// A socket is a WebSocket as a stream for the RPC server. The library's own starts a goroutine
// for every message that comes. This one stops reading while its caller has too many unanswered.
type socket struct {
	*websocket.Conn
	ctx      context.Context
	requests chan struct{} // the caller's
	sync     func() error
	unread   []byte

	mu     sync.Mutex
	held   int // of those
	closed bool
}

func (s *server) serveSocket(w http.ResponseWriter, r *http.Request, requests chan struct{}) {
	// Browsers apply no CORS to a WebSocket, and other clients send no origin.
	upgrader := websocket.Upgrader{CheckOrigin: func(r *http.Request) bool { return r.Header.Get("Origin") == "" || s.cors.OriginAllowed(r) }}
	conn, err := upgrader.Upgrade(w, r, nil)
	if err != nil {
		return // It has answered.
	}
	conn.SetReadLimit(maxRequestBytes)
	stream := &socket{Conn: conn, ctx: r.Context(), requests: requests, sync: s.sync}
	defer stream.release(true)
	s.rpc.ServeCodec(rpc.NewCodec(stream), 0)
}

func (s *socket) Read(b []byte) (int, error) {
	if len(s.unread) == 0 {
		_, message, err := s.ReadMessage()
		if err != nil {
			return 0, err
		}
		if !wantsAnswer(message) {
			return 0, errors.New("each message must be a request with an id, or a batch of those")
		}
		select {
		case s.requests <- struct{}{}:
		case <-s.ctx.Done():
			return 0, io.EOF
		}
		s.mu.Lock()
		s.held++
		s.mu.Unlock()
		s.release(false)
		s.unread = message
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// wantsAnswer reports whether the server will answer a message, which is what gives back its place.
func wantsAnswer(message []byte) bool {
	var batch []struct {
		ID     json.RawMessage
		Method string
	}
	if message = bytes.TrimSpace(message); !bytes.HasPrefix(message, []byte("[")) {
		message = append(append([]byte("["), message...), ']')
		return json.Unmarshal(message, &batch) == nil && len(batch) == 1 && batch[0].ID != nil && batch[0].Method != ""
	}
	return json.Unmarshal(message, &batch) == nil && len(batch) > 0 && batch[0].ID != nil && batch[0].Method != ""
}

// SetWriteDeadline gives a client as long to read a message as it has over HTTP, where the library would give it ten seconds.
func (s *socket) SetWriteDeadline(time.Time) error {
	return s.Conn.SetWriteDeadline(time.Now().Add(writeTimeout))
}

// Write gets one whole message. If that is lost, it closes the connection, so that the client learns of it.
func (s *socket) Write(message []byte) (int, error) {
	err := s.sync()
	if err == nil {
		err = s.WriteMessage(websocket.TextMessage, message)
	}
	if err != nil {
		_ = s.Close()
	}
	if !bytes.HasPrefix(message, []byte(`{"jsonrpc":"2.0","method"`)) { // a subscription's news
		s.mu.Lock()
		if s.held > 0 {
			s.held--
			<-s.requests
		}
		s.mu.Unlock()
	}
	return len(message), err
}

// release gives back all places once the socket is closed, which it may also note.
func (s *socket) release(closing bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.closed = s.closed || closing; s.closed && s.held > 0; s.held-- {
		<-s.requests
	}
}
