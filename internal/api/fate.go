package api

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/rules/order"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// maxLookups bounds the IDs in one GetReceipts.
	maxLookups = 256
	// fateBytes is about what a fate takes in memory, with its receipt and path.
	fateBytes = 1 << 10
	// receiptBytes is ample for a receipt with a path of 16 steps.
	receiptBytes = 640
	// maxReadableOutputBytes bounds the outputs that are sent as text too, which takes several times as much.
	maxReadableOutputBytes = 4 << 10
	// A watched transaction that lapses is noticed within sweepInterval, or four
	// block intervals if sooner. Every fullSweep sweeps, so is a pending
	// one whose result a snapshot has skipped.
	sweepInterval = time.Second
	fullSweep     = 30
)

// lapsed reports whether a transaction can never be ordered.
func lapsed(id format.ID, f history.Fate) bool {
	return f.State == history.Unknown && f.AsOf >= id.Expiry()
}

func (s *Server) signLapse(ids [][]byte) []byte {
	return format.Lapse{Genesis: s.genesisHash, IDs: ids}.Sign(s.config.Key())
}

// asOf returns the height at which a fate is true. A transaction that the
// network has settled, in a sub-block that this node has yet to run, was last
// pending at the height before.
func asOf(f history.Fate) format.Height {
	if f.State == history.Pending && f.Height != 0 {
		return f.Height - 1
	}
	return f.AsOf
}

// lookUp calls no transaction pruned while the backfill seeks a height that may have ordered or settled it.
func (s *Server) lookUp(id format.ID, sought func() heights.Set) (history.Fate, error) {
	f, err := s.history.Lookup(id)
	if f.State != history.Pruned {
		return f, err
	}
	first := order.WindowStart(id.Expiry(), s.genesis.Window)
	telling := heights.Above(first-1, id.Expiry())
	if s.history.Keeps(id.Expiry()) {
		telling = heights.From(first)
	}
	if len(sought().Within(telling)) > 0 {
		return f, errFetchingPast
	}
	return s.history.Lookup(id) // The backfill may have brought it meanwhile.
}

// lookUpInTurn returns the fate of a submission. The turn covers its description,
// since a proof from an old sub-block has that hashed first.
func (s *Server) lookUpInTurn(ctx context.Context, id format.ID, prove bool) (history.Fate, *apiv1.Fate, error) {
	done, err := s.work(ctx, submitting)
	if err != nil {
		return history.Fate{}, nil, err
	}
	defer done()
	f, err := s.lookUp(id, s.config.Catchup.Sought)
	return f, s.describeFate(id, f, prove), err
}

// resolve looks up a watched transaction, and tells its watchers if that is the
// end of it. After [errFetchingPast] it must be looked up again.
func (s *Server) resolve(id format.ID, sought func() heights.Set) error {
	f, err := s.lookUp(id, sought)
	if err != nil {
		return err
	}
	var d due
	if f.State == history.Final {
		c, err := s.history.Certificate(f.Height)
		if err != nil {
			return err
		}
		// An old sub-block has to be hashed first, which must not hold up a sender.
		d = due{settled: &history.Settled{Certificate: c}, made: new(f.Receipt(true))}
	}
	s.watches.conclude(id, f, d)
	return nil
}

// sweep ends the watches that no announcement will, until ctx ends.
func (s *Server) sweep(ctx context.Context) {
	ticker := time.NewTicker(min(sweepInterval, 4*s.history.Book().Interval()))
	defer ticker.Stop()
	for round := 1; ; round++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		sought := sync.OnceValue(s.config.Catchup.Sought)
		for _, id := range s.watches.sweep(s.height(), round%fullSweep == 0) {
			if ctx.Err() != nil {
				return
			}
			if err := s.resolve(id, sought); err != nil && !errors.Is(err, errFetchingPast) {
				s.faultLog.Do(func() { s.log.Error("cannot look up a watched transaction", "id", id, "error", err) })
			}
		}
	}
}

// GetReceipts implements the service.
func (s *Server) GetReceipts(ctx context.Context, request *connect.Request[apiv1.GetReceiptsRequest]) (*connect.Response[apiv1.GetReceiptsResponse], error) {
	proofs, err := s.newProver(request.Msg.GetProof())
	if err != nil {
		return nil, err
	}
	if len(request.Msg.GetIds()) > maxLookups {
		return nil, refuse(apiv1.ErrorCode_ERROR_CODE_TOO_LARGE, "ask for at most %d IDs at once", maxLookups)
	}
	var (
		response = &apiv1.GetReceiptsResponse{}
		least    = format.Height(request.Msg.GetMinHeight())
		deadline = time.Now().Add(maxHeightWait)
		lapses   [][]byte
	)
	// The reply states the node's height, even if it holds nothing that could be stale.
	err = s.awaitHistory(ctx, least, deadline, polling, func() error {
		if s.height() < least {
			return history.ErrNotYet
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	// All at once, so that a call which cannot be afforded costs no lookup.
	if err := callOf(ctx).growReply(len(request.Msg.GetIds()) * fateBytes); err != nil {
		return nil, err
	}
	stale, sought := s.current(), sync.OnceValue(s.config.Catchup.Sought)
	// Nor is anything called pending as of an earlier height, while an application trails.
	least = max(least, s.height())
	for _, text := range request.Msg.GetIds() {
		var id format.ID
		if err := id.UnmarshalText([]byte(text)); err != nil {
			return nil, malformed("ID: %v", err)
		}
		var f history.Fate
		err := s.awaitHistory(ctx, least, deadline, polling, func() (err error) {
			if f, err = s.lookUp(id, sought); err != nil {
				return err
			}
			// A receipt is true at every later height. Anything else may be stale.
			if stale != nil && f.State.MayChange() {
				return stale
			}
			if f.State != history.Final && asOf(f) < least {
				return history.ErrNotYet
			}
			response.Fates = append(response.Fates, s.describeFate(id, f, proofs.wanted))
			if f.State == history.Final && request.Msg.GetWithTransactions() {
				return s.attachTransaction(response.Fates[len(response.Fates)-1], f.Receipt(false))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if proofs.wanted && lapsed(id, f) {
			lapses = append(lapses, id[:])
		}
		if f.State != history.Final {
			continue
		}
		if f.Receipt(false).Outputs.Size() > fateBytes/8 || request.Msg.GetWithTransactions() {
			if err := callOf(ctx).growReply(proto.Size(response.Fates[len(response.Fates)-1])); err != nil {
				return nil, err
			}
		}
		if c, err := proofs.certificate(f.Height); err != nil {
			return nil, err
		} else if c != nil {
			if err := callOf(ctx).growReply(len(c.GetEncoding())); err != nil {
				return nil, err
			}
			response.Certificates = append(response.Certificates, c)
		}
	}
	response.Height, response.LapseSignature = uint64(s.height()), s.signLapse(lapses)
	return connect.NewResponse(response), nil
}

// transactionOf returns the transaction of a receipt, or nil for one that waited and never ran.
func (s *Server) transactionOf(r format.Receipt) (*format.Tx, error) {
	if s.config.Activity == nil {
		return nil, errNoIndex
	}
	return s.config.Activity.TransactionOf(r)
}

// attachTransaction adds only one that has run. Any other is in no history, so it is in nobody's scope.
func (s *Server) attachTransaction(fate *apiv1.Fate, r format.Receipt) error {
	if r.Outcome.Status > format.Rejected {
		return nil
	}
	tx, err := s.transactionOf(r)
	if tx != nil {
		fate.Transaction = bytes.Clone(tx.Bytes) // A reader that is slow must not keep whole batches in memory.
	}
	return err
}

var states = [...]apiv1.Fate_State{
	history.Unknown: apiv1.Fate_STATE_UNKNOWN,
	history.Pending: apiv1.Fate_STATE_PENDING,
	history.Pruned:  apiv1.Fate_STATE_PRUNED,
	history.Final:   apiv1.Fate_STATE_FINAL,
}

func (s *Server) describeFate(id format.ID, f history.Fate, prove bool) *apiv1.Fate {
	described := &apiv1.Fate{Id: id.String(), State: states[f.State], Height: uint64(asOf(f))}
	if f.State != history.Final {
		return described
	}
	described.Receipt = s.describeReceipt(f.Receipt(prove), prove)
	return described
}

func (s *Server) describeReceipt(r format.Receipt, prove bool) *apiv1.Receipt {
	described := &apiv1.Receipt{
		Outcome: describeOutcome(r.Outcome), Height: uint64(r.Height), Application: s.application(r.Part),
		Ordered: uint64(r.Ordered), Index: uint32(r.Index), Outputs: r.Outputs.Append(nil),
	}
	if prove {
		described.Proof = r.Append(make([]byte, 0, receiptBytes))
	} else if r.Outputs.Size() <= maxReadableOutputBytes {
		for _, output := range r.Outputs {
			described.OutputsText = append(described.OutputsText, output.String())
		}
	}
	return described
}

func describeOutcome(o format.Outcome) *apiv1.Outcome {
	return &apiv1.Outcome{
		Status: apiv1.Outcome_STATUS_APPLIED + apiv1.Outcome_Status(o.Status),
		Leg:    uint32(o.Leg), Code: o.Code, Reason: o.Reason,
	}
}

// application returns a part's name, which for the node's own is empty.
func (s *Server) application(part format.Part) string {
	if part == format.NodePart {
		return ""
	}
	return s.history.Book().Network().Applications[part].Name
}
