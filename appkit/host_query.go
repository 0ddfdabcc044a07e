package appkit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/internal/app/protocol"
)

// maxProofBytes bounds the proofs behind one named query: about 2,000 keys.
const maxProofBytes = 2 << 20

// Query reads a key, or runs a named query, at a committed height.
func (h *Host) Query(ctx context.Context, request protocol.QueryRequest) (protocol.QueryResponse, error) {
	program := protocol.Info{RulesFrom: h.rulesFrom, OldestRules: h.app.OldestRules, NewestRules: h.app.newestRules()}
	if err := program.CheckQuery(request); err != nil {
		return protocol.QueryResponse{}, err
	}
	reader, release, err := h.store.Read(request.Height)
	if err != nil {
		return protocol.QueryResponse{}, err
	}
	r := &reading{reader: reader, prove: request.Prove, abandoned: ctx.Err}
	if len(request.Key) > 0 {
		defer release()
		return r.respond(r.Get(request.Key), nil)
	}

	if len(request.Keys) > 0 {
		defer release()
		return protocol.ReadKeys(request.Keys, r.read)
	}

	var response protocol.QueryResponse
	var refusal error
	done, err := h.queries.detach(func() {
		defer release()
		runner := newRunner(&h.app, h.log, request.Height, request.Time)
		runner.rules = request.Rules
		response, refusal = r.respond(runner.runQuery(r, request.Call))
	})
	if err != nil {
		release()
		return protocol.QueryResponse{}, err
	}
	select {
	case <-done:
		return response, refusal
	case <-ctx.Done():
		return protocol.QueryResponse{}, ctx.Err()
	}
}

// A reading is the view that one query has. After an error every key is absent,
// and the answer counts for nothing.
type reading struct {
	reader    *trie.Reader
	prove     bool
	abandoned func() error // At a past height each key may take milliseconds.

	reads      []protocol.Read
	proofBytes int
	err        error
}

func (r *reading) Get(key []byte) (value []byte) {
	if r.err = cmp.Or(r.err, r.abandoned()); r.err != nil {
		return nil
	}
	if !r.prove {
		value, r.err = r.reader.Get(key)
		return value
	}
	for _, read := range r.reads {
		if bytes.Equal(read.Key, key) {
			return read.Value
		}
	}
	read := protocol.Read{Key: bytes.Clone(key)}
	read.Value, read.Proof, r.err = r.reader.Prove(key)
	r.reads = append(r.reads, read)
	if r.proofBytes += len(read.Proof); r.proofBytes > maxProofBytes {
		r.err = fmt.Errorf("%w: it reads too much to prove", protocol.ErrBadQuery)
	}
	return read.Value
}

// read reads one of many keys.
func (r *reading) read(key []byte) (read protocol.Read, err error) {
	switch read.Key, err = key, r.abandoned(); {
	case err != nil:
	case r.prove:
		read.Value, read.Proof, err = r.reader.Prove(key)
	default:
		read.Value, err = r.reader.Get(key)
	}
	return read, err
}

func (r *reading) Set([]byte, []byte) { panic("appkit: a query writes") }

func (r *reading) respond(value []byte, rejection *Rejection) (protocol.QueryResponse, error) {
	switch {
	case r.err != nil:
		return protocol.QueryResponse{}, r.err
	case rejection != nil:
		return protocol.QueryResponse{}, fmt.Errorf("%w: %w", protocol.ErrBadQuery, rejection)
	}
	return protocol.QueryResponse{Value: value, Reads: r.reads}, nil
}
