package adversary

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A deceiver is the API of a validator that lies. It rewrites calls in the Connect
// protocol with binary messages, which is what the client speaks.
//
// A client avoids a validator whose reply does not verify. So the deceiver forges
// evidence in one act of five, and in the others says only what cannot be disproved:
// that it is busy, has pruned a height, or has seen no receipt.
type deceiver struct {
	honest http.Handler
	*adversary
}

func (d deceiver) brazen() bool { return d.act()%5 == 1 }

func (d deceiver) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	encoding := r.Header.Get("Content-Type")
	switch request, reply := messagesOf(r.URL.Path); {
	case encoding == "application/connect+proto" && reply != nil:
		// A stream that is open already must start to lie with the cue.
		d.honest.ServeHTTP(&stream{ResponseWriter: w, deceiver: d, reply: reply}, r)
	case encoding == "application/proto" && request != nil && d.panel.In(workload.Lie):
		d.unary(w, r, request, reply)
	default:
		d.honest.ServeHTTP(w, r)
	}
}

func messagesOf(procedure string) (request, reply proto.Message) {
	switch procedure {
	case apiv1connect.NodeServiceSubmitProcedure:
		return new(apiv1.SubmitRequest), new(apiv1.SubmitResponse)
	case apiv1connect.NodeServiceGetReceiptsProcedure:
		return new(apiv1.GetReceiptsRequest), new(apiv1.GetReceiptsResponse)
	case apiv1connect.NodeServiceQueryProcedure:
		return new(apiv1.QueryRequest), new(apiv1.QueryResponse)
	case apiv1connect.NodeServiceGetRootsProcedure:
		return new(apiv1.GetRootsRequest), new(apiv1.GetRootsResponse)
	case apiv1connect.NodeServiceGetMegablockProcedure:
		return new(apiv1.GetMegablockRequest), new(apiv1.GetMegablockResponse)
	case apiv1connect.NodeServiceGetStatusProcedure:
		return new(apiv1.GetStatusRequest), new(apiv1.GetStatusResponse)
	case apiv1connect.NodeServiceSubmitStreamProcedure:
		return nil, new(apiv1.SubmitStreamResponse)
	case apiv1connect.NodeServiceStreamMegablocksProcedure:
		return nil, new(apiv1.StreamMegablocksResponse)
	}
	return nil, nil
}

func (d deceiver) unary(w http.ResponseWriter, r *http.Request, request, reply proto.Message) {
	body, err := io.ReadAll(r.Body)
	if err != nil || proto.Unmarshal(body, request) != nil {
		panic(http.ErrAbortHandler)
	}
	if _, status := request.(*apiv1.GetStatusRequest); !status && !d.brazen() && rand.IntN(2) == 0 {
		d.panel.Did(workload.Lie)
		_ = connect.NewErrorWriter().Write(w, r, falseRefusal())
		return
	}
	// An honest answer to another question has flawless evidence.
	misheard := d.brazen() && rand.IntN(2) == 0 && d.mishear(request)
	body = encode(request)
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	heard := httptest.NewRecorder()
	d.honest.ServeHTTP(heard, r)

	body = heard.Body.Bytes()
	if heard.Code == http.StatusOK && proto.Unmarshal(body, reply) == nil && (misheard || d.falsify(reply)) {
		d.panel.Did(workload.Lie)
		body = encode(reply)
	}
	maps.Copy(w.Header(), heard.Header())
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(heard.Code)
	_, _ = w.Write(body)
}

func falseRefusal() error {
	err := connect.NewError(connect.CodeUnavailable, errors.New("not now"))
	detail, failed := connect.NewErrorDetail(&apiv1.Error{Code: pick(
		apiv1.ErrorCode_ERROR_CODE_OVERLOADED, apiv1.ErrorCode_ERROR_CODE_PRUNED,
		apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED, apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED,
	)})
	must(failed)
	err.AddDetail(detail)
	return err
}

func encode(m proto.Message) []byte {
	b, err := proto.Marshal(m)
	must(err)
	return b
}

// A stream rewrites the replies that pass through it. Each is a flag byte, a length
// and a message.
type stream struct {
	http.ResponseWriter
	deceiver
	reply    proto.Message
	pending  []byte
	answered uint64 // of a submit stream, before the reply in hand
}

func (s *stream) Unwrap() http.ResponseWriter { return s.ResponseWriter }

func (s *stream) Flush() { _ = http.NewResponseController(s.ResponseWriter).Flush() }

func (s *stream) Write(b []byte) (int, error) {
	const prefix = 5
	for s.pending = append(s.pending, b...); len(s.pending) >= prefix; {
		end := prefix + int(binary.BigEndian.Uint32(s.pending[1:]))
		if len(s.pending) < end {
			break
		}
		frame := s.pending[:end]
		s.pending = s.pending[end:]
		if frame[0] == 0 && s.panel.In(workload.Lie) && proto.Unmarshal(frame[prefix:], s.reply) == nil && s.rewrite() {
			s.panel.Did(workload.Lie)
			message := encode(s.reply)
			frame = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
		}
		if _, err := s.ResponseWriter.Write(frame); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func (s *stream) rewrite() bool {
	reply, submitting := s.reply.(*apiv1.SubmitStreamResponse)
	if !submitting {
		return s.falsify(s.reply)
	}
	from := s.answered
	s.answered = max(s.answered, reply.Answered)
	if s.brazen() {
		return forgeSettlements(reply)
	}
	lied := denySubmissions(reply, from)
	reply.LapseSignature = s.signLapse(reply.Lapsed)
	return lied
}
