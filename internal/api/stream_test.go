package api_test

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/lane"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A stream is a submit stream with all that it has been told.
type stream struct {
	*connect.BidiStreamForClient[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]
	t testing.TB

	answered     uint64
	refused      map[uint64]apiv1.ErrorCode
	receipts     []format.Receipt
	lapsed       []format.ID
	certificates int
}

func openStream(t testing.TB, chain *apitest.Chain, node *apitest.Node) *stream {
	service := apiv1connect.NewNodeServiceClient(chain.HTTPClient(), node.URL)
	return &stream{BidiStreamForClient: service.SubmitStream(t.Context()), t: t, refused: map[uint64]apiv1.ErrorCode{}}
}

func (s *stream) send(txs ...[]byte) {
	if err := s.Send(&apiv1.SubmitStreamRequest{Transactions: txs}); err != nil {
		s.t.Errorf("send: %v", err)
	}
}

func (s *stream) receive() error {
	reply, err := s.Receive()
	if err != nil {
		return err
	}
	for _, refusal := range reply.GetRefusals() {
		for _, ordinal := range refusal.GetOrdinals() {
			if ordinal < s.answered {
				s.t.Errorf("transaction %d was refused after it was admitted", ordinal)
			}
			s.refused[ordinal] = refusal.GetError().GetCode()
		}
	}
	s.answered = reply.GetAnswered()
	for _, settlement := range reply.GetSettlements() {
		if len(settlement.GetCertificate()) > 0 {
			s.certificates++
		}
		for _, encoded := range settlement.GetReceipts() {
			receipt, err := format.ParseReceipt(encoded)
			if err != nil {
				return err
			}
			s.receipts = append(s.receipts, receipt)
		}
	}
	for _, id := range reply.GetLapsed() {
		s.lapsed = append(s.lapsed, format.ID(id))
	}
	return nil
}

func (s *stream) until(done func() bool) {
	s.t.Helper()
	for !done() {
		if err := s.receive(); err != nil {
			s.t.Fatalf("receive: %v", err)
		}
	}
}

// finish closes the client's side, and reads until the node closes its own.
func (s *stream) finish() {
	err := s.CloseRequest()
	for err == nil {
		err = s.receive()
	}
	if !errors.Is(err, io.EOF) {
		s.t.Errorf("the stream ended with %v", err)
	}
}

func TestStreamAnswersEverything(t *testing.T) {
	chain, node := start(t)
	single, bundle := chain.Sign(0, 5, sink), chain.Sign(0, 5, sink, apitest.Write("a", "b"))
	lost, stale := chain.Sign(1, 3, sink), chain.Sign(0, 1, sink)
	forged := slices.Clone(single.Bytes) // it has the ID of the real one, and must not end its watch
	forged[len(forged)-40] ^= 1

	s := openStream(t, chain, node)
	s.send(lost.Bytes)
	s.until(func() bool { return s.answered == 1 })
	chain.Commit(apitest.Plan{Lose: true})
	s.send(forged, single.Bytes, nil, bundle.Bytes, forged, stale.Bytes)
	s.until(func() bool { return s.answered == 7 })
	chain.Commit(apitest.Plan{})
	s.finish()

	const bad, malformed = apiv1.ErrorCode_ERROR_CODE_BAD_SIGNATURE, apiv1.ErrorCode_ERROR_CODE_MALFORMED
	if len(s.refused) != 3 || s.refused[1] != bad || s.refused[3] != malformed || s.refused[5] != bad {
		t.Errorf("refused %v", s.refused)
	}
	if !slices.Equal(s.lapsed, []format.ID{stale.ID, lost.ID}) && !slices.Equal(s.lapsed, []format.ID{lost.ID, stale.ID}) {
		t.Errorf("lapsed %v", s.lapsed)
	}
	certificate, _ := chain.History.Certificate(3)
	if len(s.receipts) != 2 || s.certificates != 1 {
		t.Fatalf("got %d receipts and %d certificates, want 2 and 1", len(s.receipts), s.certificates)
	}
	for _, receipt := range s.receipts {
		if err := receipt.Verify(certificate.Manifest); err != nil {
			t.Error(err)
		}
	}
}

func TestWhatTheDoorRefusesWaitsBehindNothing(t *testing.T) {
	chain, node := start(t)
	hang := make(chan struct{})
	node.Set(apitest.Health{Hang: hang, Full: &lane.ShareError{App: "full", RetryAfter: time.Second}})
	flood := chain.Sign(0, 5, format.Leg{App: "full"}).Bytes
	s := openStream(t, chain, node)
	s.send(flood, chain.Sign(1, 5, sink).Bytes, flood, nil)
	s.send(flood)
	s.until(func() bool { return len(s.refused) == 3 })
	if s.answered != 1 {
		t.Errorf("%d are answered while the lane hangs", s.answered)
	}
	_, err := node.Service.Submit(t.Context(), connect.NewRequest(&apiv1.SubmitRequest{Transaction: flood}))
	if connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("a call is told %v", err)
	}
	close(hang)
	s.until(func() bool { return s.answered == 5 })
	chain.Commit(apitest.Plan{})
	s.finish()
	const full = apiv1.ErrorCode_ERROR_CODE_OVERLOADED
	want := map[uint64]apiv1.ErrorCode{0: full, 2: full, 3: apiv1.ErrorCode_ERROR_CODE_MALFORMED, 4: full}
	if !maps.Equal(s.refused, want) || len(s.receipts) != 1 || node.Submitted.Load() != 1 || node.Entered.Load() != 0 {
		t.Errorf("refused %v; %d receipts, %d submitted, %d groups in the door", s.refused, len(s.receipts), node.Submitted.Load(), node.Entered.Load())
	}
}

// Copies arrive before, while and after their originals settle. No height
// follows the last, so a receipt that slipped between the watch and the
// announcement would never come.
func TestCopyRacingItsOriginalGetsOneReceipt(t *testing.T) {
	chain, node := start(t)
	node.Set(apitest.Health{Lose: true, Trust: true})
	s := openStream(t, chain, node)
	const rounds, copies = 100, 20
	for round := range rounds {
		var txs []*format.Tx
		for i := range copies {
			legs := []format.Leg{sink, sink}[:1+i%2]
			txs = append(txs, chain.Sign(uint64(i), chain.Height()+apitest.Window, legs...))
		}
		chain.Offer(txs...)
		var commit sync.WaitGroup
		commit.Go(func() { chain.Commit(apitest.Plan{}) })
		for _, tx := range txs {
			s.send(tx.Bytes)
		}
		commit.Wait()
		s.until(func() bool { return len(s.receipts) >= (round+1)*copies })
	}
	if s.finish(); len(s.receipts) != rounds*copies {
		t.Errorf("got %d receipts, want %d", len(s.receipts), rounds*copies)
	}
}

// A follower's lane waits for the validator that it forwards to. Meanwhile another
// validator may order the transaction, or its expiry may pass.
func TestASubmissionThatEndsWhileTheLaneWaitsIsNotRefusedAsWell(t *testing.T) {
	chain, node := start(t)
	hang := make(chan struct{})
	node.Set(apitest.Health{Hang: hang, Lane: &lane.OverloadedError{}})
	settling, lapsing, waiting := chain.Sign(0, 5, sink), chain.Sign(1, 2, sink), chain.Sign(2, 5, sink)
	s := openStream(t, chain, node)
	s.send(settling.Bytes, lapsing.Bytes, waiting.Bytes, settling.Bytes)
	apitest.Await(t, "the lane waits", func() bool { return node.Hanging.Load() > 0 })
	chain.Offer(settling)
	chain.Commit(apitest.Plan{})
	s.until(func() bool { return len(s.receipts) == 2 && len(s.lapsed) == 1 })
	close(hang)
	s.finish()

	if _, refused := s.refused[2]; !refused || len(s.refused) != 1 || s.answered != 4 {
		t.Errorf("%d were answered, and %v refused; want only ordinal 2 refused", s.answered, s.refused)
	}
	if len(s.receipts) != 2 || len(s.lapsed) != 1 {
		t.Errorf("got %d receipts and %d lapses, want 2 and 1", len(s.receipts), len(s.lapsed))
	}
}

// The validator that took it has died with it. No node can tell that from a delay, so only the expiry ends the wait.
func TestAClosedStreamStaysOpenUntilALostTransactionExpires(t *testing.T) {
	chain, node := start(t)
	node.Set(apitest.Health{Lose: true})
	const expiry = apitest.Window
	lost, marker := chain.Sign(0, expiry, sink), chain.Sign(1, expiry-1, sink)
	s := openStream(t, chain, node)
	s.send(lost.Bytes, marker.Bytes)
	s.until(func() bool { return s.answered == 2 })
	if err := s.CloseRequest(); err != nil {
		t.Fatal(err)
	}
	for chain.Height() < expiry-1 {
		chain.Commit(apitest.Plan{})
	}
	if s.until(func() bool { return len(s.lapsed) > 0 }); !slices.Equal(s.lapsed, []format.ID{marker.ID}) {
		t.Fatalf("%v have lapsed a height before the expiry", s.lapsed)
	}
	chain.Commit(apitest.Plan{})
	if s.finish(); !slices.Equal(s.lapsed, []format.ID{marker.ID, lost.ID}) {
		t.Errorf("the stream has ended, and %v have lapsed", s.lapsed)
	}
}

func TestAFloodOfCopiesIsRefusedAndNoOtherTransactionOfItsStream(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	chain, node := start(t)
	node.Set(apitest.Health{Lose: true, Trust: true})
	s, batch := openStream(t, chain, node), slices.Repeat([][]byte{chain.Sign(0, 5, sink).Bytes}, 2048)
	var sent uint64
	for len(s.refused) == 0 && sent < 1<<18 {
		s.send(batch...)
		sent += uint64(len(batch))
		s.until(func() bool { return s.answered == sent })
	}
	s.send(batch[0], chain.Sign(1, 5, sink).Bytes)
	s.until(func() bool { return s.answered == sent+2 })
	if _, refused := s.refused[sent+1]; refused || s.refused[sent] != apiv1.ErrorCode_ERROR_CODE_OVERLOADED {
		t.Errorf("after %d copies another gets %v, and a new transaction %v", sent, s.refused[sent], s.refused[sent+1])
	}
}

func TestPendingOutlivesItsExpiry(t *testing.T) {
	chain, node := start(t)
	tx, marker := chain.Sign(0, 2, sink), chain.Sign(1, 2, sink)
	chain.Offer(tx)
	for range 2 * apitest.Window {
		chain.Commit(apitest.Plan{Stall: true})
	}
	s := openStream(t, chain, node)
	s.send(tx.Bytes, marker.Bytes)
	s.until(func() bool { return len(s.lapsed) > 0 })
	chain.Commit(apitest.Plan{})
	if s.finish(); len(s.receipts) != 1 || !slices.Equal(s.lapsed, []format.ID{marker.ID}) {
		t.Errorf("got receipts %v and lapsed %v", s.receipts, s.lapsed)
	}
}

func TestFloodIsRefusedWhileTheLaneIsStuck(t *testing.T) {
	chain, node := start(t)
	hang := make(chan struct{})
	node.Set(apitest.Health{Hang: hang, Lose: true, Trust: true})
	batch := slices.Repeat([][]byte{chain.Sign(0, 5, sink).Bytes}, 1024)
	s := openStream(t, chain, node)
	const batches, room = 68, 64
	for range batches {
		s.send(batch...)
	}
	s.until(func() bool { return len(s.refused) == (batches-room)*len(batch) })
	if s.answered != 0 || s.refused[batches*1024-1] != apiv1.ErrorCode_ERROR_CODE_OVERLOADED {
		t.Errorf("answered %d, and refused the last with %v", s.answered, s.refused[batches*1024-1])
	}
	close(hang)
	s.until(func() bool { return s.answered == batches*1024 })
}

// When the lane has room again, the stream that filled it must not take all of that room.
func TestAFloodThatFillsTheLaneGivesWayToATrickle(t *testing.T) {
	chain, node := start(t)
	flood, trickle := openStream(t, chain, node), openStream(t, chain, node)
	sent := 0
	submit := func(s *stream, health apitest.Health, count int) (refused bool) {
		node.Set(health)
		before, goal := len(s.refused), s.answered+uint64(count)
		s.send(unsigned(chain, sent, count)...)
		sent += count
		s.until(func() bool { return s.answered == goal })
		return len(s.refused) > before
	}
	room, full := apitest.Health{Trust: true}, apitest.Health{Lane: &lane.OverloadedError{}}
	submit(trickle, room, 1)
	for range 8 {
		submit(flood, room, 1024)
	}
	// The limit lasts a moment, which a slow machine may miss.
	apitest.Await(t, "the flood is held back", func() bool {
		submit(flood, full, 1)
		return submit(flood, room, 1)
	})
	if submit(trickle, room, 1) {
		t.Error("the trickle is held back too")
	}
}

func TestSlowReaderHoldsUpNobody(t *testing.T) {
	chain, node := start(t)
	node.Set(apitest.Health{Trust: true})
	deaf, keen := openStream(t, chain, node), openStream(t, chain, node)
	// Their receipts are more than HTTP/2 lets the node send unread.
	const batches = 16
	for i := range batches {
		deaf.send(unsigned(chain, i*1024, 1024)...)
	}
	apitest.Await(t, "all are admitted", func() bool { return chain.Offered() == batches*1024 })
	for i := range 3 {
		keen.send(chain.Sign(uint64(i), 5, sink, sink).Bytes)
		keen.until(func() bool { return keen.answered == uint64(i+1) })
		chain.Commit(apitest.Plan{})
		keen.until(func() bool { return len(keen.receipts) == i+1 })
	}
	node.Stop() // nor does it hold up the end
}

func TestOneConnectionHasFewStreams(t *testing.T) {
	chain, node := start(t)
	for opened := 0; ; opened++ {
		s := &stream{BidiStreamForClient: node.Service.SubmitStream(t.Context()), t: t, refused: map[uint64]apiv1.ErrorCode{}}
		_ = s.Send(&apiv1.SubmitStreamRequest{Transactions: [][]byte{nil}})
		if err := s.receive(); err != nil {
			wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_OVERLOADED)
			break
		}
		if opened > 100 {
			t.Fatal("one connection may open streams without bound")
		}
	}
	other := openStream(t, chain, node)
	other.send(nil)
	other.finish()
}

// unsigned returns distinct transactions cheaply, for a lane that trusts them.
func unsigned(chain *apitest.Chain, from, count int) [][]byte {
	model := chain.Sign(0, chain.Height()+apitest.Window, format.Leg{App: apitest.Sink, Call: make([]byte, 80)}).Bytes
	txs := make([][]byte, count)
	for i := range txs {
		n := from + i
		txs[i] = slices.Clone(model)
		copy(txs[i][33:], []byte{byte(n), byte(n >> 8), byte(n >> 16), byte(n >> 24)})
	}
	return txs
}
