package client

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A Trace is what a transaction would do. It has no proof, but only an Agreement.
type Trace struct {
	Height    format.Height // the state that it ran on
	Outcome   format.Outcome
	Legs      []LegTrace // the legs that ran, in order
	Agreement Agreement
}

// A LegTrace is what one leg did.
type LegTrace struct {
	Application string
	Purse       format.Purse // after the leg; empty if it was rejected
	Output      format.Output
	Writes      []Write
}

// A Write sets a key, or deletes it if Value is nil.
type Write struct{ Key, Value []byte }

// DryRun runs a transaction on the newest state, and keeps nothing. The nodes are
// sent no signature or seal, so they cannot submit what they were only asked to try.
func (c *Client) DryRun(ctx context.Context, t Transaction, o ReadOptions) (*Trace, error) {
	o.Height = 0
	if err := c.orient(ctx, o); err != nil {
		return nil, err
	}
	tx, err := c.Unsigned(t)
	if err != nil {
		return nil, err
	}
	if err := c.checkTimes(ctx, tx); err != nil {
		return nil, err
	}
	trace, agreement, err := concur(ctx, c, o, func(o ReadOptions) call[hearsay[*Trace]] {
		return c.askDryRun(tx, reading{least: max(o.MinHeight, c.minHeight, c.Height())})
	})
	if err != nil {
		return nil, err
	}
	trace.Agreement = agreement
	return trace, nil
}

func (c *Client) askDryRun(tx *format.Tx, r reading) call[hearsay[*Trace]] {
	return func(ctx context.Context, l *link) (nothing hearsay[*Trace], _ error) {
		response, err := l.service.DryRun(ctx, connect.NewRequest(&apiv1.DryRunRequest{Transaction: tx.Bytes, MinHeight: uint64(r.least)}))
		if err != nil {
			return nothing, err
		}
		trace, err := r.trace(response.Msg)
		if err != nil {
			return nothing, err
		}
		digest, err := digestOf(response.Msg)
		if err != nil {
			return nothing, err
		}
		return hearsay[*Trace]{trace, gist{trace.Height, digest}}, c.confirm(ctx, l, trace.Height)
	}
}

// digestOf leaves out the texts, which may differ between releases.
func digestOf(reply *apiv1.DryRunResponse) (format.Hash, error) {
	bare := &apiv1.DryRunResponse{Outcome: reply.GetOutcome()}
	for _, leg := range reply.GetLegs() {
		bare.Legs = append(bare.Legs, &apiv1.LegTrace{Application: leg.GetApplication(), Purse: leg.GetPurse(), Output: leg.GetOutput(), Writes: leg.GetWrites()})
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(bare)
	return format.Sum(encoded), err
}

func (r reading) trace(reply *apiv1.DryRunResponse) (*Trace, error) {
	if err := r.check(reply.GetHeight()); err != nil {
		return nil, err
	}
	o := reply.GetOutcome()
	trace := &Trace{Height: format.Height(reply.GetHeight()), Outcome: format.Outcome{
		Status: format.Status(o.GetStatus() - apiv1.Outcome_STATUS_APPLIED),
		Leg:    uint8(o.GetLeg()), Code: o.GetCode(), Reason: o.GetReason(),
	}}
	if !trace.Outcome.Valid() {
		return nil, unverifiable("a malformed outcome")
	}
	for _, leg := range reply.GetLegs() {
		purse, err := format.ParsePurse(leg.GetPurse())
		if err != nil {
			return nil, unverifiable("purse: %w", err)
		}
		traced := LegTrace{Application: leg.GetApplication(), Purse: purse}
		if len(leg.GetOutput()) > 0 {
			if traced.Output, err = format.ParseOutput(leg.GetOutput()); err != nil {
				return nil, unverifiable("output: %w", err)
			}
		}
		for _, write := range leg.GetWrites() {
			traced.Writes = append(traced.Writes, Write{Key: write.GetKey(), Value: nilIfEmpty(write.GetValue())})
		}
		trace.Legs = append(trace.Legs, traced)
	}
	return trace, nil
}
