package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apicodec"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/printable"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

const (
	// maxBatchBytes and maxBatchTransactions keep a message well inside what a
	// node accepts.
	maxBatchBytes        = 256 << 10
	maxBatchTransactions = 1024
	// maxQueuedBytes and maxUnanswered bound what waits for one endpoint: about
	// two seconds of the most that a validator can admit.
	maxQueuedBytes = 32 << 20
	maxUnanswered  = 1 << 17
	// settleTogether is how many receipts are worth a goroutine.
	settleTogether = 256
	// streamCertificates is the modulus by which a stream leaves certificates out.
	streamCertificates = 256
)

var errQueueFull = errors.New("the endpoint is not keeping up with what it is sent")

type submitStream = connect.BidiStreamForClient[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]

// A link is the way to one endpoint.
type link struct {
	// When it was last asked for a past certificate: the oldest height that it kept, and the Unix millisecond at which it failed to answer.
	oldest   atomic.Uint64
	silentAt atomic.Int64

	index   int
	service apiv1connect.NodeServiceClient
	bulk    apiv1connect.NodeServiceClient // the same, with room for megablocks
	reads   fair.Turns[struct{}]           // of [maxReads]

	// mu guards session and its queues. A shard's lock may be held already.
	mu      sync.Mutex
	session *session // nil until needed, and after a failure

	// origin reaches the URL that the endpoint began with, wherever a charter has moved it.
	origin  func() apiv1connect.NodeServiceClient
	differs atomic.Bool // it has named or shown a charter that does not follow the client's
}

// A session is the life of one submit stream.
type session struct {
	link *link
	wake wait.Bell
	end  context.CancelFunc
	flow flow

	queue       [][]byte // not yet written
	queuedBytes int
	// unanswered holds the sendings from the ordinal answered on. A refused one
	// is zero.
	unanswered []sending
	answered   uint64

	// These belong to [Client.receive].
	certificates [streamCertificates]*Certificate
	settlements  uint64
	decoder      format.ReceiptDecoder
	trail        format.Trail
}

type sending struct {
	flight *flight
	serial int
}

// send queues a transaction for an endpoint. It returns the session that will
// carry it, or nil if there is no room.
func (c *Client) send(endpoint int, sent sending, encoded []byte) *session {
	l := c.links()[endpoint]
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.session
	if s == nil {
		ctx, end := context.WithCancel(c.life)
		s = &session{link: l, wake: wait.NewBell(), end: end, flow: flow{began: time.Now()}}
		l.session = s
		c.spawn(func() { c.runSession(ctx, s) })
	}
	if s.queuedBytes >= maxQueuedBytes || len(s.unanswered) >= maxUnanswered {
		return nil
	}
	// One byte too many earns the same refusal, and spares the stream a message
	// that would end it.
	encoded = encoded[:min(len(encoded), format.MaxTxBytes+1)]
	s.queue, s.queuedBytes = append(s.queue, encoded), s.queuedBytes+len(encoded)
	s.unanswered = append(s.unanswered, sent)
	if len(s.queue) == 1 {
		s.wake.Ring()
	}
	return s
}

func (l *link) trails(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.session != nil && l.session.flow.trails(now)
}

// leave has the next transaction open another stream, and gives the present one some time for its receipts.
func (l *link) leave(grace time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.session != nil {
		time.AfterFunc(grace, l.session.end)
		l.session = nil
	}
}

// runSession serves a stream until it fails, and then moves its flights on.
func (c *Client) runSession(ctx context.Context, s *session) {
	stream := s.link.service.SubmitStream(ctx)
	stream.RequestHeader().Set(apicodec.SharedPathsHeader, "1")
	var writer sync.WaitGroup
	writer.Go(func() { s.write(ctx, stream, c.nextLinger) })
	err := printable.Error(c.read(s, stream))
	s.end()
	writer.Wait()
	_ = stream.CloseResponse() // the stream has failed already
	if c.life.Err() != nil {
		return
	}

	s.link.mu.Lock()
	if s.link.session == s { // Otherwise the endpoint is another node's by now.
		c.router.failed(s.link.index, errors.Is(err, ErrUnverifiable), time.Now())
		s.link.session = nil
	}
	s.queue, s.unanswered = nil, nil
	s.link.mu.Unlock()
	c.everyFlight(func(g *guard, f *flight) { g.disconnect(f, s, err) })
}

// write sends what is queued, at most once a linger unless batches are full.
func (s *session) write(ctx context.Context, stream *submitStream, linger func(txs int) time.Duration) {
	// Closing also starts a stream that never sent, for which the reader waits.
	defer func() { _ = stream.CloseRequest() }()
	pause := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		pause.Reset(linger(s.queued()))
		for more := true; more; {
			var batch [][]byte
			if batch, more = s.nextBatch(); len(batch) == 0 {
				break
			}
			if stream.Send(&apiv1.SubmitStreamRequest{Transactions: batch}) != nil {
				return // the reader learns why
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-pause.C:
		}
	}
}

func (s *session) queued() int {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	return len(s.queue)
}

func (s *session) nextBatch() (batch [][]byte, more bool) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	n, size := 0, 0
	for ; n < min(len(s.queue), maxBatchTransactions) && size < maxBatchBytes; n++ {
		size += len(s.queue[n])
	}
	batch, s.queue, s.queuedBytes = s.queue[:n], s.queue[n:], s.queuedBytes-size
	return batch, len(s.queue) > 0
}

// A delivery is a reply with its verified receipts. It lacks the reply if the receipt after those has not verified.
type delivery struct {
	receipts []*Receipt
	reply    *apiv1.SubmitStreamResponse
}

// read handles replies until the stream fails or one does not verify. Verifying receipts and ending
// their flights take about as long as each other, so each has a goroutine, and a busy stream two cores.
func (c *Client) read(s *session, stream *submitStream) error {
	var (
		deliveries = make(chan delivery)
		handler    sync.WaitGroup
		refuted    error
	)
	handler.Go(func() {
		for d := range deliveries {
			if c.settleAll(s, d.receipts); d.reply == nil || refuted != nil {
				continue
			}
			if refuted = c.handle(s, d.reply); refuted != nil {
				s.end()
			}
		}
	})
	err := c.receive(s, stream, deliveries)
	close(deliveries)
	handler.Wait()
	return cmp.Or(refuted, err)
}

func (c *Client) receive(s *session, stream *submitStream, deliveries chan<- delivery) error {
	for {
		reply, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("the node closed the stream: %w", io.ErrUnexpectedEOF)
		}
		if err != nil {
			// The end of a stream says nothing about any one transaction. A caller who
			// was shown it as a refusal of its own might sign anew.
			if err = callError(err); culpritOf(err) == theRequest {
				return unverifiable("a sound stream was ended as %s", err.Error())
			}
			return err
		}
		d, err := c.unpack(s, reply)
		if deliveries <- d; err != nil {
			return err
		}
	}
}

func (c *Client) unpack(s *session, reply *apiv1.SubmitStreamResponse) (d delivery, err error) {
	for _, settlement := range reply.GetSettlements() {
		if d.receipts, err = c.appendVerified(d.receipts, s, settlement); err != nil {
			return d, err
		}
	}
	d.reply = reply
	return d, nil
}

// settleAll ends the flights of some receipts. With its caller's part, that takes longer than any other step of a stream, so many are shared out.
func (c *Client) settleAll(s *session, receipts []*Receipt) {
	if len(receipts) >= 2*settleTogether {
		var beside sync.WaitGroup
		beside.Go(func() { c.settleAll(s, receipts[len(receipts)/2:]) })
		c.settleAll(s, receipts[:len(receipts)/2])
		beside.Wait()
		return
	}
	for _, receipt := range receipts {
		g := c.begin(receipt.ID)
		for f := g.shard.flights[receipt.ID]; f != nil; f = f.twin {
			g.settle(f, s.link.index, receipt)
		}
		g.end()
	}
}

// handle takes all of a reply but its receipts.
func (c *Client) handle(s *session, reply *apiv1.SubmitStreamResponse) error {
	for _, refusal := range reply.GetRefusals() {
		reason := refusalError(refusal.GetError())
		for _, ordinal := range refusal.GetOrdinals() {
			sent := s.takeRefused(ordinal)
			if sent.flight == nil {
				return unverifiable("a refusal of transaction %d, which awaits no answer", ordinal)
			}
			g := c.begin(sent.flight.id)
			if !sent.flight.over {
				g.refuse(sent, s, reason)
			}
			g.end()
		}
	}
	admitted, ok := s.takeAnswered(reply.GetAnswered())
	if !ok {
		return unverifiable("%d transactions answered, which is not what was sent", reply.GetAnswered())
	}
	for _, sent := range admitted {
		if f := sent.flight; f != nil {
			g := c.begin(f.id)
			if f.serial == sent.serial {
				f.admitted, f.admittedAfter = true, g.now.Sub(f.sent)
			}
			g.end()
		}
	}
	clear(admitted)
	if err := c.checkLapse(s.link, reply.GetLapsed(), reply.GetLapseSignature()); err != nil {
		return err
	}
	return errors.Join(
		c.eachFlight(reply.GetLapsed(), func(g *guard, f *flight) { g.lapse(f, s) }),
		c.eachFlight(reply.GetPruned(), func(_ *guard, f *flight) { f.unwatch(s) }),
	)
}

// appendVerified appends a settlement's receipts, as far as they verify.
func (c *Client) appendVerified(receipts []*Receipt, s *session, settlement *apiv1.Settlement) ([]*Receipt, error) {
	// Each has a receipt, and each sending at most one. Without this bound a liar could
	// replay old certificates for ever, and every other stream would queue behind them.
	if s.settlements++; s.settlements > s.sent() {
		return receipts, unverifiable("more settlements than transactions")
	}
	height := format.Height(settlement.GetHeight())
	slot := &s.certificates[height%streamCertificates]
	if *slot == nil || (*slot).Manifest.Height != height {
		certificate, err := c.verifier.Certificate(height, settlement.GetCertificate())
		if err != nil {
			return receipts, err
		}
		*slot = certificate
	}
	outputs, sharedSteps := settlement.GetOutputs(), settlement.GetSharedSteps()
	for i, encoded := range settlement.GetReceipts() {
		shared := 0
		if i < len(sharedSteps) {
			shared = int(sharedSteps[i])
		}
		parsed, err := s.decoder.Parse(encoded, shared)
		if err != nil {
			return receipts, unverifiable("receipt: %w", err)
		}
		receipt, err := c.verifier.receipt(*slot, parsed, &s.trail)
		if err != nil {
			return receipts, err
		}
		if receipt.HasOutputs() { // They come last, or the path's check would hash them again.
			var own []byte
			if len(outputs) > 0 {
				own, outputs = outputs[0], outputs[1:]
			}
			if err := receipt.Attach(own); err != nil {
				return receipts, unverifiable("receipt: %w", err)
			}
		}
		receipts = append(receipts, receipt)
	}
	return receipts, nil
}

// eachFlight visits the flights of the IDs in a reply.
func (c *Client) eachFlight(ids [][]byte, visit func(*guard, *flight)) error {
	for _, raw := range ids {
		if len(raw) != len(format.ID{}) {
			return unverifiable("an ID of %d bytes", len(raw))
		}
		id := format.ID(raw)
		g := c.begin(id)
		for f := g.shard.flights[id]; f != nil; f = f.twin {
			visit(&g, f)
		}
		g.end()
	}
	return nil
}

func (s *session) sent() uint64 {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	return s.answered + uint64(len(s.unanswered))
}

func (s *session) takeRefused(ordinal uint64) (sent sending) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if i := ordinal - s.answered; i < uint64(len(s.unanswered)) {
		sent, s.unanswered[i] = s.unanswered[i], sending{}
	}
	return sent
}

func (s *session) takeAnswered(answered uint64) (taken []sending, ok bool) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	n := answered - s.answered
	if n > uint64(len(s.unanswered)) {
		return nil, false
	}
	taken, s.unanswered, s.answered = s.unanswered[:n], s.unanswered[n:], answered
	return taken, true
}
