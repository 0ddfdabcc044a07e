package client

import (
	"context"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A State is how far a transaction has come.
type State int

// The states of a transaction, in the order that it passes through them.
const (
	Unknown State = iota // no height has ordered it
	Pending              // it is ordered, and its receipt will follow
	Final                // it has a receipt
	Pruned               // no endpoint that can be reached keeps the heights that would tell
)

func (s State) String() string { return [...]string{"unknown", "pending", "final", "pruned"}[s] }

// A Fate is what has become of a transaction.
type Fate struct {
	State State
	// Receipt is set, and verified, when the state is [Final].
	Receipt *Receipt
	// Height is the receipt's, or else one up to which there is none.
	Height format.Height
	// Certain means that the state is proven, or that more than a third of the
	// power reports it. It is false if the endpoints could not supply that, and
	// always for [Pruned], since some other node may keep the receipt.
	Certain bool
}

// Lapsed reports whether the transaction can never be ordered, so that it is
// safe to sign anew.
func (f *Fate) Lapsed(id format.ID) bool { return f.Certain && f.claimsLapse(id) }

func (f *Fate) claimsLapse(id format.ID) bool { return f.State == Unknown && f.Height >= id.Expiry() }

// checkLapse fails unless the validator behind an endpoint has signed that
// transactions lapsed. The word of any other endpoint weighs nothing anyway.
func (c *Client) checkLapse(l *link, ids [][]byte, signature []byte) error {
	v := c.router.validatorAt(l.index)
	if len(ids) == 0 || v.IsVacant() {
		return nil
	}
	if !(format.Lapse{Genesis: c.genesisHash, IDs: ids}).Verify(v.NodeKey, signature) {
		return unverifiable("%s has not signed that the transactions lapsed", v.Name)
	}
	return nil
}

// Lookup finds out what has become of a transaction. A receipt proves itself.
// Any other state does not, so the client asks on until more than a third of the
// power agrees, or it has asked every endpoint that it can reach. It ignores
// [ReadOptions.Height]. It fails with [IsOutOfScope] for a transaction that has run and is another member's.
func (c *Client) Lookup(ctx context.Context, id format.ID, o ReadOptions) (*Fate, error) {
	o.Height = max(id.Expiry(), 1)
	if err := c.orient(ctx, o); err != nil {
		return nil, err
	}
	o.Height = 0
	era := c.verifier.book.Era(c.Height())
	fate, err := c.inquire(ctx, id, o)
	if err != nil || fate.Height <= c.Height() {
		return fate, err
	}
	// The caller is about to see that height, so no later read may fall below it.
	o.MinHeight = fate.Height
	if _, err := c.Roots(ctx, o); err != nil {
		return nil, err
	}
	if c.verifier.book.Era(c.Height()) != era { // The witnesses may have been retired.
		return c.Lookup(ctx, id, o)
	}
	return fate, nil
}

func (c *Client) inquire(ctx context.Context, id format.ID, o ReadOptions) (*Fate, error) {
	r := c.newReading(o)
	request := &apiv1.GetReceiptsRequest{Ids: []string{id.String()}, MinHeight: uint64(r.least), Proof: r.proof()}
	q := inquiry{router: c.router}
	err := gather(ctx, c, o, func(ctx context.Context, l *link) (*Fate, error) {
		response, err := l.service.GetReceipts(ctx, connect.NewRequest(request))
		switch err = callError(err); {
		case hasCode(err, apiv1.ErrorCode_ERROR_CODE_PRUNED):
			return &Fate{State: Pruned, Height: r.least}, nil
		case culpritOf(err) == theRequest:
			return nil, unverifiable("a sound lookup was refused as %s", err.Error())
		case err != nil:
			return nil, err
		}
		fate, err := r.fate(id, response.Msg)
		if err == nil && fate.claimsLapse(id) {
			err = c.checkLapse(l, [][]byte{id[:]}, response.Msg.GetLapseSignature())
		}
		return fate, err
	}, q.hear)
	if err == nil && q.unproven != nil && (q.leading == nil || q.leading.State == Pruned) {
		err = q.unproven
	}
	if err != nil {
		return nil, err
	}
	return q.leading, nil
}

var errWithheld = &Error{Code: apiv1.ErrorCode_ERROR_CODE_OUT_OF_SCOPE, Message: "the transaction has run, and is not in this credential's scope"}

func (r reading) fate(id format.ID, reply *apiv1.GetReceiptsResponse) (*Fate, error) {
	if len(reply.GetFates()) != 1 {
		return nil, unverifiable("%d fates for one ID", len(reply.GetFates()))
	}
	told := reply.GetFates()[0]
	fate := &Fate{Height: format.Height(told.GetHeight())}
	switch told.GetState() {
	case apiv1.Fate_STATE_UNKNOWN:
		fate.State = Unknown
	case apiv1.Fate_STATE_PENDING:
		fate.State = Pending
	case apiv1.Fate_STATE_PRUNED:
		fate.State = Pruned
	case apiv1.Fate_STATE_WITHHELD:
		return nil, errWithheld
	case apiv1.Fate_STATE_FINAL:
		receipt, err := r.receipt(id, told.GetReceipt(), reply.GetCertificates())
		if err != nil {
			return nil, err
		}
		return &Fate{State: Final, Receipt: receipt, Height: receipt.Height}, nil
	default:
		return nil, unverifiable("a fate without a state")
	}
	return fate, r.check(told.GetHeight())
}

func (r reading) receipt(id format.ID, told *apiv1.Receipt, certificates []*apiv1.Certificate) (*Receipt, error) {
	parsed, err := parseReceiptOf(id, told)
	if err != nil {
		return nil, err
	}
	var evidence []byte
	if len(certificates) > 0 {
		evidence = certificates[0].GetEncoding()
	}
	certificate, err := r.certificate(uint64(parsed.Height), evidence)
	if err != nil {
		return nil, err
	}
	return r.verifier.receipt(certificate, parsed, nil)
}

func parseReceiptOf(id format.ID, told *apiv1.Receipt) (format.Receipt, error) {
	parsed, err := format.ParseReceipt(told.GetProof())
	if err == nil {
		err = parsed.Attach(told.GetOutputs())
	}
	if err != nil {
		return parsed, unverifiable("receipt: %w", err)
	}
	if parsed.ID != id {
		return parsed, unverifiable("a receipt for another transaction")
	}
	return parsed, nil
}

// An inquiry tallies what endpoints say of one transaction.
type inquiry struct {
	router *router
	// For each state, who reports it, and the report with the lowest height.
	claims [Pruned + 1]testimony
	fates  [Pruned + 1]*Fate
	// leading has the most power behind it, but is pruned only if all are.
	leading *Fate
	// unproven is why a receipt of past validators was not taken. It matters only if nobody else keeps those heights.
	unproven error
}

// hear counts a report, and returns whether the fate is now certain.
func (q *inquiry) hear(r reply[*Fate]) bool {
	if r.err != nil {
		q.unproven = r.err
		return false
	}
	state := r.result.State
	if q.fates[state] == nil || r.result.Height < q.fates[state].Height {
		q.fates[state] = r.result
	}
	fate, claim := q.fates[state], &q.claims[state]
	claim.add(q.router, r.endpoint)
	fate.Certain = state == Final || state != Pruned && claim.convincing(q.router)
	if fate.Certain || q.leading == nil || q.leading.State == Pruned || state != Pruned && claim.power >= q.claims[q.leading.State].power {
		q.leading = fate
	}
	return fate.Certain
}
