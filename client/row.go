package client

import (
	"context"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Row returns an account's row, or nil if it has none, and the height after which that was so. From charter format 4 on either
// has a proof. Before that it takes an [Agreement]. It ignores [ReadOptions.Height].
func (c *Client) Row(ctx context.Context, account format.Address, o ReadOptions) (*format.Row, format.Height, error) {
	a, _, err := findRow(ctx, c, account, o, func(row format.Row) string {
		row.AsOf = 0
		return string(row.Append(nil))
	})
	return a.row, a.height, err
}

// Lock returns what acts for an account: a key, or the hash of a policy. It ignores [ReadOptions.Height].
// A proof counts as [OfAThird], since a quorum has signed its root.
func (c *Client) Lock(ctx context.Context, account format.Address, o ReadOptions) (format.Address, Agreement, error) {
	a, agreement, err := findRow(ctx, c, account, o, func(row format.Row) format.Address { return row.Lock })
	if err != nil {
		return format.Address{}, 0, err
	}
	return a.of(account).Lock, agreement, nil
}

// findRow has one node prove a row if the client has seen a height with format 4. Otherwise nodes must agree on its gist.
func findRow[G comparable](ctx context.Context, c *Client, account format.Address, o ReadOptions, gistOf func(format.Row) G) (rowAnswer, Agreement, error) {
	o.Height = 0
	if c.genesis.Format >= genesis.Format4 && !c.verifier.book.At(c.Height()).Adopted() {
		if _, err := c.Terms(ctx, o); err != nil {
			return rowAnswer{}, 0, err
		}
	}
	if c.verifier.book.At(c.Height()).Format < genesis.Format4 {
		a, ground, err := agreeOnAccount(ctx, c, format.Subject{Account: account}, o, func(a rowAnswer) G { return gistOf(a.of(account)) })
		if err != nil || c.verifier.book.At(a.height).Format < genesis.Format4 {
			return a, ground.agreement(), err
		}
	}
	o.MinHeight = max(o.MinHeight, c.Height())
	r := c.newReading(o)
	a, err := ask(ctx, c, o, func(ctx context.Context, l *link) (rowAnswer, error) {
		response, err := l.service.GetAccount(ctx, connect.NewRequest(&apiv1.GetAccountRequest{Account: account.String(), MinHeight: uint64(r.least), Prove: true}))
		if err != nil {
			return rowAnswer{}, err
		}
		return c.provenRow(ctx, l, r, account, response.Msg)
	})
	return a, OfAThird, err
}

func (c *Client) provenRow(ctx context.Context, l *link, r reading, account format.Address, reply *apiv1.GetAccountResponse) (a rowAnswer, _ error) {
	certificate, err := r.verify(reply.GetHeight(), reply.GetCertificate())
	if err != nil {
		return a, err
	}
	m, book := certificate.Manifest, c.verifier.book
	var charter format.Hash // the newest, if the reply tells
	if said := reply.GetAttestation(); said != nil {
		claimed := format.Attestation{OfRow: true, Root: m.Node.Root, Facts: []format.Fact{format.FactOf(account[:], said.GetRow())}}
		if err := c.attestedBy(ctx, l)(claimed, said); err != nil {
			return a, err
		}
		if len(said.GetRow()) > 0 {
			a.row = new(format.Row)
			*a.row, err = format.ParseRow(said.GetRow())
		}
	} else if proof, malformed := format.ParseRowProof(reply.GetProof()); malformed != nil {
		err = malformed
	} else {
		charter = proof.Head.Charter
		a.row, err = proof.Verify(account, m.Node.Root)
	}
	if err != nil {
		return a, unverifiable("the row of %s: %w", account.Checksummed(), err)
	}
	if a.height, a.time = m.Height, m.Time; a.row == nil {
		return a, nil
	}
	if reply.GetAttestation() != nil || book.Find(charter) == nil { // How quickly a quota refills depends on the charter.
		if _, err := c.Terms(ctx, ReadOptions{MinHeight: m.Height}); err != nil {
			return a, err
		}
	}
	*a.row = a.row.Refilled(m.Height, c.genesis.Refills(book.At(m.Height), a.row.AsOf, m.Height), c.genesis.Window)
	return a, nil
}
