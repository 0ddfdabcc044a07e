package lane

import (
	"context"
	"slices"

	"golang.org/x/time/rate"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// servedBytesPerSecond bounds what all peers together can fetch from this node.
	servedBytesPerSecond = 128 << 20
	// maxWants bounds a request.
	maxWants = 256
	// A reply ends with the batch that takes it past replyBytes. A transcript can be larger.
	replyBytes    = 2 << 20
	maxReplyBytes = format.MaxTranscriptBytes + 16
	// lookupBytes is charged for looking, so that asking for what nobody has is not free.
	lookupBytes = 4 << 10
)

// A want asks for count batches back from digest, or as far as stop, which the
// asker has. With a count of zero it asks for a transcript.
type want struct {
	digest format.Hash
	count  int
	stop   format.Hash
	lane   int // not sent
}

func encodeWants(wants []want) []byte {
	return codec.AppendList(nil, wants, func(w want, b []byte) []byte {
		return append(codec.AppendUint(append(b, w.digest[:]...), w.count), w.stop[:]...)
	})
}

func parseWants(b []byte) ([]want, error) {
	return codec.Parse(b, func(r *codec.Reader) []want {
		return codec.List(r, maxWants, 1+2*len(format.Hash{}), "wants", func(r *codec.Reader) (w want) {
			r.Fill(w.digest[:])
			w.count = r.Int(format.MaxCutBatches, "batches")
			r.Fill(w.stop[:])
			return w
		})
	})
}

func encodeOffers(offers [][]byte, size int) []byte {
	b := make([]byte, 0, size+4*len(offers)+4)
	return codec.AppendList(b, offers, func(offer, b []byte) []byte { return codec.AppendBytes(b, offer) })
}

func parseOffers(b []byte) ([][]byte, error) {
	return codec.Parse(b, func(r *codec.Reader) [][]byte {
		return codec.List(r, format.MaxCutBatches, 1, "offers", func(r *codec.Reader) []byte {
			return r.Bytes(format.MaxTranscriptBytes, "offer")
		})
	})
}

// answers reports whether offers begin as an honest reply to wants would.
func answers(offers [][]byte, wants []want) bool {
	if len(offers) == 0 {
		return true
	}
	first := format.Sum(offers[0])
	return slices.ContainsFunc(wants, func(w want) bool { return w.digest == first })
}

// A server answers fetches, at a bounded rate. Each peer has one request at a
// time in the queue for that rate, so peers get equal shares.
type server struct {
	lanes  *Lanes
	budget *rate.Limiter
	turns  []chan struct{} // by validator; each holds one
}

func (l *Lanes) newServer() *server {
	s := &server{lanes: l, budget: rate.NewLimiter(servedBytesPerSecond, 2*maxReplyBytes)}
	for range l.genesis.Validators {
		s.turns = append(s.turns, make(chan struct{}, 1))
	}
	return s
}

func (s *server) answer(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
	wants, err := parseWants(request)
	if err != nil {
		return nil, err
	}
	select {
	case s.turns[from] <- struct{}{}:
		defer func() { <-s.turns[from] }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	offers, size := s.lanes.collect(wants)
	// The work is done, so the caller pays even if it has left.
	cost := min(size+lookupBytes*(len(wants)+1), s.budget.Burst())
	if err := s.budget.WaitN(context.WithoutCancel(ctx), cost); err != nil {
		return nil, err
	}
	s.lanes.metrics.servedBytes.Add(float64(size))
	return encodeOffers(offers, size), nil
}

// collect returns as much of what is wanted as this node has and one reply holds.
func (l *Lanes) collect(wants []want) (offers [][]byte, size int) {
	if len(wants) == 1 && wants[0].count == 0 {
		s := search{lanes: l, digest: wants[0].digest}
		if missing, _ := s.advance(nil); len(missing) == 0 {
			return [][]byte{s.found.Bytes}, len(s.found.Bytes)
		}
	}
	for _, w := range wants {
		for ; w.count > 0 && w.digest != w.stop && size < replyBytes && len(offers) < format.MaxCutBatches; w.count-- {
			b := l.find(w.digest, true).batch
			if b == nil {
				break
			}
			offers, size, w.digest = append(offers, b.Bytes), size+len(b.Bytes), b.Prev
		}
	}
	return offers, size
}
