package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Charters returns those whose links have been verified, oldest first. They must not be changed.
func (v *Verifier) Charters() []*genesis.Charter { return v.book.Charters() }

// Links verifies consecutive encoded links, and keeps their charters. Links are counted from 0,
// and it skips those that it has, unless one proves them void.
func (v *Verifier) Links(first int, links ...[]byte) error {
	v.verifying.Lock()
	defer v.verifying.Unlock()
	v.linking.Lock()
	defer v.linking.Unlock()
	for i, link := range links {
		if first+i < len(v.book.Charters()) {
			v.disownFor(first+i, link)
		}
		if first+i < len(v.book.Charters()) {
			continue
		}
		charter, err := certificate.VerifyAnyLink(v.book, link)
		if err == nil {
			err = v.book.Add(charter)
		}
		if err != nil {
			return unverifiable("link %d: %w", first+i, err)
		}
		parsed, _ := format.ParseLink(link) // It has been verified.
		v.announced = append(v.announced, slices.Clone(parsed.Certificate))
		v.review(charter)
		if v.entered != nil {
			v.unsaved = append(v.unsaved, slices.Clone(link))
		}
	}
	return nil
}

// Terms are what a network runs by, proven from its genesis. They are shared, and must not be changed.
type Terms struct {
	Certificate *Certificate
	// InForce governs the height after the certificate's. See [genesis.Charter.Adopted].
	InForce *genesis.Charter
	// Pending has been announced and starts later. It is usually nil.
	Pending *genesis.Charter
}

// Terms returns the newest terms. It ignores [ReadOptions.Height].
func (c *Client) Terms(ctx context.Context, o ReadOptions) (*Terms, error) {
	o.Height = 0
	if err := c.orient(ctx, o); err != nil {
		return nil, err
	}
	r := c.newReading(o)
	return ask(ctx, c, o, func(ctx context.Context, l *link) (*Terms, error) {
		for supplied := false; ; {
			if supplied || c.downloads.busy(l.index, time.Now()) { // That may be a liar's, and is waited for only if a link is missing.
				if terms, err := c.knownTerms(ctx, l, r); !errors.Is(err, errLinkMissing) {
					return terms, err
				}
			}
			reply, err := c.getLinks(ctx, l, r.least)
			if supplied = errors.Is(err, errSupplied); supplied {
				continue
			}
			if err != nil {
				return nil, err
			}
			if len(reply.GetLinks()) > 0 && len(reply.GetCertificate()) == 0 { // A node that is not current gives only its links.
				continue
			}
			if terms, err := r.terms(reply); len(reply.GetLinks()) == 0 || !errors.Is(err, errLinkMissing) {
				c.followRoster()
				return terms, err
			}
		}
	})
}

// knownTerms asks for no link, and so fails with [errLinkMissing] unless the client has them all.
func (c *Client) knownTerms(ctx context.Context, l *link, r reading) (*Terms, error) {
	response, err := l.service.GetLinks(ctx, connect.NewRequest(&apiv1.GetLinksRequest{First: math.MaxInt32, MinHeight: uint64(r.least)}))
	if err != nil {
		return nil, err
	}
	return r.terms(response.Msg)
}

const bothHashes = 2 * len(format.Hash{})

// provenCharter returns the newest charter that a reply names, or zero for none, and the node's root that its certificate must have.
func provenCharter(reply *apiv1.GetLinksResponse) (root, charter format.Hash, ok bool) {
	if hashes := reply.GetNodeHashes(); len(hashes) == bothHashes {
		if charter = format.Hash(hashes[len(charter):]); charter != (format.Hash{}) {
			return format.NodeRoot(format.Hash(hashes), charter), charter, true
		}
	}
	// Only the head itself shows that there is no charter. It is longer than a tag and two hashes.
	return format.Sum(reply.GetHead()), charter, len(reply.GetHead()) > 1+bothHashes
}

var errLinkMissing = unverifiable("the links stop short of the newest charter")

func (r reading) terms(reply *apiv1.GetLinksResponse) (*Terms, error) {
	verified, err := r.verify(reply.GetHeight(), reply.GetCertificate())
	if err != nil {
		return nil, err
	}
	root, charter, ok := provenCharter(reply)
	if !ok || root != verified.Manifest.Node.Root {
		return nil, unverifiable("the charter of height %d is not the certified one", reply.GetHeight())
	}
	book := r.verifier.book
	newest := book.Find(charter)
	if newest == nil {
		return nil, errLinkMissing
	}
	terms := &Terms{Certificate: verified, InForce: book.At(verified.Manifest.Height + 1)}
	if newest.Start < terms.InForce.Start {
		return nil, unverifiable("height %d lacks the charter from height %d, which a recovery may have voided", reply.GetHeight(), terms.InForce.Start)
	}
	if newest != terms.InForce {
		terms.Pending = newest
	}
	return terms, nil
}

type rowAnswer struct {
	row    *format.Row
	height format.Height
	time   int64
	// settled says that all with the key or the forgotten reference that was asked about has its receipt.
	settled, keyUsed bool
}

// of returns the row, or what stands for it if the account has none.
func (a rowAnswer) of(account format.Address) format.Row {
	return *cmp.Or(a.row, &format.Row{Lock: account})
}

func (c *Client) askRow(subject format.Subject, o ReadOptions) call[rowAnswer] {
	r, account := c.newReading(o), subject.Account
	request := &apiv1.GetAccountRequest{Account: account.String(), Reference: subject.Reference, IdempotencyKey: []byte(subject.Key), MinHeight: uint64(r.least)}
	return func(ctx context.Context, l *link) (a rowAnswer, _ error) {
		response, err := l.service.GetAccount(ctx, connect.NewRequest(request))
		if err != nil {
			return a, err
		}
		if encoded := response.Msg.GetRow(); len(encoded) > 0 {
			row, err := format.ParseRow(encoded)
			if err != nil || row.Account != account {
				return a, unverifiable("a row that is malformed, or another account's")
			}
			a.row = &row
		}
		a.height, a.settled = format.Height(response.Msg.GetHeight()), response.Msg.GetSettled()
		a.time, a.keyUsed = response.Msg.GetTimeUnixMs(), response.Msg.GetKeyUsed()
		return a, c.confirmUnproven(ctx, l, r, a.height)
	}
}

func (c *Client) confirmUnproven(ctx context.Context, l *link, r reading, height format.Height) error {
	if err := r.check(uint64(height)); err != nil {
		return err
	}
	return c.confirm(ctx, l, height)
}

// Votes are those that the validators' operators have cast for motions that have not passed.
type Votes struct {
	Height format.Height
	Number uint64                // of the next motion to pass
	For    map[format.Hash][]int // the validators' slots, by [format.Motion]
}

// Votes returns the votes that stand, by one node's word. It ignores [ReadOptions.Height].
func (c *Client) Votes(ctx context.Context, o ReadOptions) (*Votes, error) {
	o.Height = 0
	if err := c.orient(ctx, o); err != nil {
		return nil, err
	}
	r := c.newReading(o)
	return ask(ctx, c, o, func(ctx context.Context, l *link) (*Votes, error) {
		response, err := l.service.GetVotes(ctx, connect.NewRequest(&apiv1.GetVotesRequest{MinHeight: uint64(r.least)}))
		if err != nil {
			return nil, err
		}
		votes := &Votes{format.Height(response.Msg.GetHeight()), response.Msg.GetNumber(), map[format.Hash][]int{}}
		for _, vote := range response.Msg.GetVotes() {
			var motion format.Hash
			if motion.UnmarshalText([]byte(vote.GetMotion())) != nil {
				return nil, unverifiable("a malformed vote")
			}
			votes.For[motion] = append(votes.For[motion], int(vote.GetSlot()))
		}
		return votes, c.confirmUnproven(ctx, l, r, votes.Height)
	})
}

// NodeLeg returns a call to the node itself, such as "give". It mixes with no application's legs.
func NodeLeg(method string, args ...format.Value) format.Leg {
	return Leg(format.NodeApp, method, args...)
}

// Vote returns the legs by which an operator supports a motion, which is some node legs for the council to run.
func Vote(number uint64, motion ...format.Leg) []format.Leg {
	return slices.Concat([]format.Leg{NodeLeg("vote", format.Uint(number))}, motion)
}

// interval returns the block interval of the newest charter that the client knows, which starts within seconds if it has not.
func (c *Client) interval() time.Duration { return c.verifier.book.Newest().BlockInterval.Duration }

// Charters returns every charter that [Client.Terms] has verified, oldest first. They must not be changed.
func (c *Client) Charters() []*genesis.Charter { return c.verifier.Charters() }
