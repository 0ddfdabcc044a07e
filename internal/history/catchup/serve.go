package catchup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
)

// DefaultServeRate lets one node feed a replay of 400,000 transactions a second.
const DefaultServeRate = 96 << 20

const (
	// freshWait bounds the wait for something that is about to arrive.
	freshWait = 250 * time.Millisecond
	// freshHeights are served apart from the rest, so that followers and
	// validators with a late application never queue behind a replay.
	freshHeights = 16
	// turnsEach bounds one peer's requests in a throttle, so that peers take turns.
	turnsEach = 4
	// requestCost is added to every request's bytes, so that small ones are not free.
	requestCost = 16 << 10
	burstBytes  = 16 << 20
)

// A server answers peers from this node's history and applications.
type server struct {
	history      *history.Store
	applications []protocol.Application
	fresh, past  *throttle
	metrics      *metrics
}

func newServer(config Config, metrics *metrics) *server {
	limit := rate.Limit(cmp.Or(config.ServeRate, DefaultServeRate))
	return &server{config.History, config.Applications, newThrottle(limit), newThrottle(limit), metrics}
}

func (s *server) answer(ctx context.Context, from mesh.Peer, message []byte) ([]byte, error) {
	q, err := parseRequest(message)
	if err != nil {
		return nil, err
	}
	last, _ := s.history.Last()
	throttle, patience := s.past, time.Duration(0)
	if q.kind != kindChunk && q.height+freshHeights > last {
		throttle, patience = s.fresh, freshWait
	}
	s.await(ctx, q, patience)

	var reply page
	err = throttle.do(ctx, from, func() (cost int, err error) {
		reply, cost, err = s.read(ctx, from, q)
		return max(cost, len(reply.payload)), err
	})
	_, pruned := errors.AsType[*history.PrunedError](err)
	switch {
	case pruned, errors.Is(err, batchlog.ErrNotFound), errors.Is(err, protocol.ErrHeightNotKept):
		reply = page{verdict: gone}
	case errors.Is(err, history.ErrNotYet):
		reply = page{verdict: notYet}
	case err != nil:
		return nil, err
	}
	reply.oldest = s.history.Base() + 1
	s.metrics.servedBytes.Add(float64(len(reply.payload)))
	return reply.encode(), nil
}

// await waits, up to a limit, until history has what a request asks for.
func (s *server) await(ctx context.Context, q request, limit time.Duration) {
	timeout := time.After(limit)
	for limit > 0 {
		grown := s.history.Grown()
		if last, _ := s.history.Last(); last >= q.height {
			if q.kind != kindResults {
				return
			}
			if _, err := s.history.Results(q.height, q.part); !errors.Is(err, history.ErrNotYet) {
				return
			}
		}
		select {
		case <-grown:
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

// read returns a page, and how many bytes it had to handle if that is more than the page's.
func (s *server) read(ctx context.Context, from mesh.Peer, q request) (_ page, cost int, err error) {
	var whole []byte
	switch q.kind {
	case kindCertificate:
		c, err := s.history.Certificate(q.height)
		if err != nil {
			return page{}, 0, err
		}
		whole = c.Bytes
	case kindVolume:
		if q.height <= s.history.Base() {
			return page{verdict: gone}, 0, nil
		}
		volume, err := s.history.Volume(q.height - 1)
		return page{payload: codec.AppendUint(nil, uint64(volume))}, 0, err
	case kindBatches:
		reply, err := s.batches(q)
		return reply, 0, err
	case kindTranscript:
		whole, err = s.history.Transcript(q.height)
	case kindRecord:
		record, err := s.history.Record(q.height)
		if err != nil {
			return page{}, 0, err
		}
		whole = record.Encode()
	case kindResults:
		var results format.Results
		results, err = s.history.Results(q.height, q.part)
		whole = results.Append(nil)
	case kindChunk:
		reply, err := s.chunk(ctx, from, q)
		return reply, 0, err
	}
	start := min(q.cursor, len(whole))
	end := min(start+pageBytes, len(whole))
	reply := page{payload: bytes.Clone(whole[start:end])}
	if end < len(whole) {
		reply.next = end
	}
	return reply, len(whole), err
}

func (s *server) batches(q request) (page, error) {
	digests, err := s.history.Digests(q.height)
	if err != nil {
		return page{}, err
	}
	var (
		reply   page
		batches [][]byte
		size    int
	)
	for i := q.cursor; i < len(digests); i++ {
		if size >= pageBytes {
			reply.next = i
			break
		}
		entry, err := s.history.Logs().Get(digests[i])
		if err != nil {
			return page{}, err
		}
		batches, size = append(batches, entry.Bytes), size+len(entry.Bytes)+lengthBytes
	}
	reply.payload = make([]byte, 0, size+headerBytes)
	for _, batch := range batches {
		reply.payload = codec.AppendBytes(reply.payload, batch)
	}
	return reply, nil
}

func (s *server) chunk(ctx context.Context, from mesh.Peer, q request) (page, error) {
	if int(q.part) >= len(s.applications) {
		return page{}, fmt.Errorf("there is no application %d", q.part)
	}
	app := s.applications[q.part]
	chunk, err := app.Export(ctx, q.height, q.cursor, int(from))
	if errors.Is(err, protocol.ErrHeightNotKept) {
		if info, err := app.Info(ctx); err == nil && info.Height < q.height {
			return page{verdict: notYet}, nil
		}
	}
	return page{payload: slices.Clip(chunk.Data)}, err
}

// A throttle bounds the work that peers can ask for, and shares it among them.
type throttle struct {
	bytes *rate.Limiter
	turns sync.Map // by mesh.Peer: a channel with a token for each request in progress
}

func newThrottle(limit rate.Limit) *throttle {
	return &throttle{bytes: rate.NewLimiter(limit, burstBytes)}
}

// do runs work in the peer's turn, and ends the turn once the rate has allowed for
// its cost. A peer that hangs up meanwhile pays all the same.
func (t *throttle) do(ctx context.Context, peer mesh.Peer, work func() (cost int, err error)) error {
	stored, _ := t.turns.LoadOrStore(peer, make(chan struct{}, turnsEach))
	turns := stored.(chan struct{})
	select {
	case turns <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	cost, err := work()
	delay := t.bytes.ReserveN(time.Now(), min(cost+requestCost, burstBytes)).Delay()
	if delay == 0 {
		<-turns
		return err
	}
	time.AfterFunc(delay, func() { <-turns })
	if !wait.Sleep(ctx, delay) {
		return ctx.Err()
	}
	return err
}
