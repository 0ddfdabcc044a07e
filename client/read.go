package client

import (
	"bytes"
	"context"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// heldHeights is how many recent certificates a read asks not to be sent.
const heldHeights = 4

// ReadOptions say at which height to read, and how. The zero value reads the
// newest state, and never one older than the client has seen.
type ReadOptions struct {
	// Height, unless zero, reads at exactly that height. The genesis has no
	// certificate, so the oldest height that can be read is 1.
	Height format.Height
	// MinHeight adds to what the client has seen a height learnt elsewhere.
	MinHeight format.Height

	Route Route
	// Attempt, unless nil, hears of each call that is made, and Setback of each
	// that fails.
	Attempt func(endpoint int)
	Setback func(Setback)

	// large marks a read whose reply may be slow merely because of its size. Only one
	// call runs at a time, and the first has at least the time that is expected.
	large    bool
	expected time.Duration
	// everyone has all endpoints asked at once.
	everyone bool
}

// A reading is the heights that one read may be answered from.
type reading struct {
	ofSegment    bool // its height ordered work that a later megablock settled
	exact, least format.Height
	holding
}

func (c *Client) newReading(o ReadOptions) reading {
	if o.Height != 0 {
		return reading{exact: o.Height, holding: c.verifier.hold(o.Height, 1)}
	}
	return reading{least: max(o.MinHeight, c.minHeight, c.Height()), holding: c.verifier.hold(c.Height(), heldHeights)}
}

func (r reading) proof() *apiv1.Proof { return &apiv1.Proof{HeldHeights: r.heights()} }

// check rejects a reply from a height that was not asked for.
func (r reading) check(height uint64) error {
	switch h := format.Height(height); {
	case r.exact != 0 && h != r.exact:
		return unverifiable("a reply at height %d, not %d", h, r.exact)
	case h < r.least:
		return unverifiable("a reply at height %d, below %d", h, r.least)
	}
	return nil
}

// verify returns the certificate of a reply's height, if that was asked for.
func (r reading) verify(height uint64, evidence []byte) (*Certificate, error) {
	if err := r.check(height); err != nil {
		return nil, err
	}
	return r.certificate(height, evidence)
}

// Roots returns the certificate of a height. Its manifest holds the combined
// root and the root of every application.
func (c *Client) Roots(ctx context.Context, o ReadOptions) (*Certificate, error) {
	if err := c.orient(ctx, o); err != nil {
		return nil, err
	}
	return ask(ctx, c, o, c.newReading(o).roots)
}

func (r reading) roots(ctx context.Context, l *link) (*Certificate, error) {
	request := &apiv1.GetRootsRequest{Height: uint64(r.exact), MinHeight: uint64(r.least), Proof: r.proof(), OfSegment: r.ofSegment}
	response, err := l.service.GetRoots(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	reply := response.Msg
	certificate, err := r.verify(reply.GetHeight(), reply.GetCertificate().GetEncoding())
	if err != nil {
		return nil, err
	}
	if reply.GetCombinedRoot() != certificate.Manifest.Root.String() {
		if r.verifier.isReplacedAt(ctx, l, certificate) {
			return nil, unverifiable("height %d: %w", reply.GetHeight(), ErrReplaced)
		}
		return nil, unverifiable("the combined root of height %d is not the certified one", reply.GetHeight())
	}
	return certificate, nil
}

// confirm has an endpoint prove the height of a reply that came without proof,
// so that no later read falls below it. Taking its word would let one liar put
// the client's height beyond every honest node.
func (c *Client) confirm(ctx context.Context, l *link, height format.Height) error {
	if height <= c.Height() {
		return nil
	}
	_, err := c.newReading(ReadOptions{Height: height}).roots(ctx, l)
	return err
}

// A Query asks an application for the value of Key or, if that is empty, for
// the answer of the named query Call. Applications written on appkit take a
// [format.EncodeCall] for either.
//
// Only a key's value can be proven. The answer of a named query is computed by
// code that the client does not have, so it takes an [Agreement] at one height.
type Query struct {
	Application string
	Key, Call   []byte
	// Unproven takes an [Agreement] for a key too, for applications that give no
	// proofs.
	//
	// It is off by default, since a proof takes one call and trusts no endpoint. Turn it on only for such an application,
	// as those on ABCI are. See journal/decisions/client-trust.md for what a client believes.
	Unproven bool
}

func (q Query) provable() bool { return len(q.Key) > 0 && !q.Unproven }

// An Answer is the reply to a [Query].
type Answer struct {
	// Height is one that the network has committed, even if Value is not proven.
	Height format.Height
	// Value is nil if the key is absent.
	Value []byte
	// Certificate is set if and only if Value is verified. Proof is then the
	// ICS-23 proof that leads to the application's root in it. A member with a scope gets none:
	// validators with over a third of the power have checked it, and their signatures are verified instead.
	Certificate *Certificate
	Proof       []byte
	// Agreement is who stands behind a Value that is not verified. It is [OfEndpoints] only if the endpoints hold
	// at most two thirds of the power, or if the height that was asked for is kept only by a follower among [Config.Endpoints].
	Agreement Agreement
}

// Query reads an application's state.
func (c *Client) Query(ctx context.Context, q Query, o ReadOptions) (*Answer, error) {
	if err := c.orient(ctx, o); err != nil {
		return nil, err
	}
	part, err := c.FindPart(ctx, q.Application, o)
	if err != nil {
		return nil, err
	}
	if q.provable() {
		return ask(ctx, c, o, c.askQuery(q, part, o))
	}
	answer, agreement, err := concur(ctx, c, o, func(o ReadOptions) call[hearsay[*Answer]] {
		return func(ctx context.Context, l *link) (hearsay[*Answer], error) {
			a, err := c.askQuery(q, part, o)(ctx, l)
			if err != nil {
				return hearsay[*Answer]{}, err
			}
			return hearsay[*Answer]{a, gist{a.Height, format.Sum(a.Value)}}, nil
		}
	})
	if err != nil {
		return nil, err
	}
	answer.Agreement = agreement
	return answer, nil
}

func (c *Client) askQuery(q Query, part format.Part, o ReadOptions) call[*Answer] {
	r := c.newReading(o)
	request := &apiv1.QueryRequest{Application: q.Application, Height: uint64(r.exact), MinHeight: uint64(r.least)}
	if request.Question = (&apiv1.QueryRequest_Key{Key: q.Key}); len(q.Key) == 0 {
		request.Question = &apiv1.QueryRequest_Call{Call: q.Call}
	}
	if q.provable() {
		request.Proof = r.proof()
	}
	return func(ctx context.Context, l *link) (*Answer, error) {
		response, err := l.service.Query(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		answer, err := r.answer(q, part, response.Msg, c.attestedBy(ctx, l))
		if err != nil {
			return nil, err
		}
		return answer, c.confirm(ctx, l, answer.Height)
	}
}

func (r reading) answer(q Query, part format.Part, reply *apiv1.QueryResponse, attested attestor) (*Answer, error) {
	a := &Answer{Height: format.Height(reply.GetHeight()), Value: nilIfEmpty(reply.GetValue())}
	if err := r.check(reply.GetHeight()); err != nil {
		return nil, err
	}
	if !q.provable() {
		return a, nil
	}
	reads := reply.GetReads()
	if len(reads) != 1 || !bytes.Equal(reads[0].GetKey(), q.Key) || !bytes.Equal(reads[0].GetValue(), a.Value) {
		return nil, unverifiable("the proof is not for the key that was asked and the value that was given")
	}
	answers, err := r.answers(part, [][]byte{q.Key}, reply, attested)
	if err != nil {
		return nil, err
	}
	return &answers[0], nil
}

func nilIfEmpty(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	return b
}
