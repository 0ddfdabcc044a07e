package client

import (
	"bytes"
	"context"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/proof"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// A node takes so many keys in one call, of so many bytes together.
	maxCallKeys, maxCallKeyBytes = 256, 16 << 10
	// keyCalls is how many calls one [Client.ReadKeys] has under way.
	keyCalls = 4
)

// ReadKeys reads any number of an application's keys, all at one height, and verifies each. It returns
// an answer for each key, in their order. A key costs the node a tenth of what it does in a [Client.Query] of its own.
func (c *Client) ReadKeys(ctx context.Context, application string, keys [][]byte, o ReadOptions) ([]Answer, error) {
	part, err := c.FindPart(ctx, application, o)
	if err != nil {
		return nil, err
	}
	answers := make([]Answer, len(keys))
	if len(keys) == 0 {
		return answers, nil
	}
	// The first call fixes the height.
	done, err := c.readSome(ctx, application, part, keys[:fitOneCall(keys)], answers, o)
	if err != nil {
		return nil, err
	}
	o.Height = answers[0].Height
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(keyCalls)
	for done < len(keys) {
		from, to := done, done+fitOneCall(keys[done:])
		calls.Go(func() (err error) {
			for read := 0; from < to && err == nil; from += read {
				read, err = c.readSome(ctx, application, part, keys[from:to], answers[from:], o)
			}
			return err
		})
		done = to
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return answers, nil
}

// fitOneCall returns how many of the first keys one call takes. A key that is too large goes alone, and is refused.
func fitOneCall(keys [][]byte) int {
	size := 0
	for i, key := range keys {
		if size += len(key); i == maxCallKeys || i > 0 && size > maxCallKeyBytes {
			return i
		}
	}
	return len(keys)
}

// readSome fills in the answers for the first of the keys, at least one, and returns their number.
func (c *Client) readSome(ctx context.Context, application string, part format.Part, keys [][]byte, into []Answer, o ReadOptions) (int, error) {
	if err := c.orient(ctx, o); err != nil {
		return 0, err
	}
	r := c.newReading(o)
	request := &apiv1.QueryRequest{Application: application, Keys: keys, Height: uint64(r.exact), MinHeight: uint64(r.least), Proof: r.proof()}
	answers, err := ask(ctx, c, o, func(ctx context.Context, l *link) ([]Answer, error) {
		response, err := l.service.Query(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		return r.answers(part, keys, response.Msg, c.attestedBy(ctx, l))
	})
	return copy(into, answers), err
}

func (r reading) answers(part format.Part, keys [][]byte, reply *apiv1.QueryResponse, attested attestor) ([]Answer, error) {
	reads := reply.GetReads()
	if len(reads) == 0 || len(reads) > len(keys) {
		return nil, unverifiable("%d reads of %d keys", len(reads), len(keys))
	}
	certificate, err := r.verify(reply.GetHeight(), reply.GetCertificate().GetEncoding())
	if err != nil {
		return nil, err
	}
	sub, _ := certificate.Manifest.SubBlock(part)
	answers, claimed := make([]Answer, len(reads)), format.Attestation{Root: sub.Root}
	for i, read := range reads {
		if !bytes.Equal(read.GetKey(), keys[i]) {
			return nil, unverifiable("a proof is not for the key that was asked")
		}
		if reply.GetAttestation() != nil {
			claimed.Facts, read.Proof = append(claimed.Facts, format.FactOf(keys[i], read.GetValue())), nil
		} else if err := proof.Verify(sub.Root, keys[i], read.GetValue(), read.GetProof()); err != nil {
			return nil, unverifiable("key %d at height %d: %w", i, reply.GetHeight(), err)
		}
		answers[i] = Answer{Height: certificate.Manifest.Height, Value: nilIfEmpty(read.GetValue()), Certificate: certificate, Proof: read.GetProof()}
	}
	if reply.GetAttestation() != nil {
		if err := attested(claimed, reply.GetAttestation()); err != nil {
			return nil, err
		}
	}
	return answers, nil
}
