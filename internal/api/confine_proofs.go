package api

// A proof holds hashes of other records, against which its reader could test guesses. So a member with a scope gets
// validators' signatures in its place, unless the whole application is its own.

import (
	"errors"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/attest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

var errUnattested = refuse(apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE, "%v; use another node", attest.ErrTooFew)

// attestReads takes the proofs from a reply. Those of a named query prove nothing of its answer, and just go.
func (c confinement) attestReads(r *apiv1.QueryRequest, reply *apiv1.QueryResponse, ofKeys bool) error {
	defer func() {
		for _, read := range reply.GetReads() {
			read.Proof = nil
		}
	}()
	if r.GetProof() == nil || !ofKeys {
		return nil
	}
	part, err := c.partAt(r.GetApplication(), reply.GetHeight())
	if err != nil {
		return err
	}
	certificate, err := c.history.Certificate(format.Height(reply.GetHeight()))
	if err != nil {
		return err
	}
	sub, _ := certificate.Manifest.SubBlock(part)
	q := attest.OfState(sub.Root)
	for _, read := range reply.GetReads() {
		if err := q.Add(read.GetKey(), read.GetValue(), read.GetProof()); err != nil {
			return c.applicationError(err)
		}
	}
	reply.Attestation, err = c.attest(q)
	return err
}

func (c confinement) attestRow(r *apiv1.GetAccountRequest, reply *apiv1.GetAccountResponse) error {
	if len(reply.GetProof()) == 0 {
		return nil
	}
	var account format.Address
	proof, malformed := format.ParseRowProof(reply.GetProof())
	certificate, err := c.history.Certificate(format.Height(reply.GetHeight()))
	if err := errors.Join(err, malformed, account.UnmarshalText([]byte(r.GetAccount()))); err != nil {
		return err
	}
	reply.Proof = nil
	if reply.Attestation, err = c.attest(attest.OfRow(certificate.Manifest.Node.Root, account, proof)); err != nil {
		return err
	}
	reply.Attestation.Row = proof.Rows.Find(account)
	return nil
}

func (c confinement) attest(q attest.Question) (*apiv1.Attestation, error) {
	if c.config.Notary == nil {
		return nil, errUnattested
	}
	callOf(c.ctx).endPreparing() // Others may have its turn while it waits.
	if err := c.pay(c.ctx, querying, c.config.Notary.Cost(q)); err != nil {
		return nil, err
	}
	signatures, height, err := c.config.Notary.Gather(c.ctx, q)
	if err != nil {
		return nil, errUnattested
	}
	return &apiv1.Attestation{Signatures: signatures, Height: uint64(height)}, nil
}
