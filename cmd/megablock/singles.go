package main

import (
	"context"
	"errors"
	"slices"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// withCalls returns a network in which [isABCI] is false of an application that has a schema. Such a one takes calls, though it be singles_only.
func withCalls(g *genesis.Genesis, application string, hasSchema func() bool) *genesis.Genesis {
	if !isABCI(g, application) || !hasSchema() {
		return g
	}
	part, _ := g.Part(application)
	calling := *g
	calling.Applications = slices.Clone(g.Applications)
	calling.Applications[part].SinglesOnly = false
	return &calling
}

// spelling is [withCalls] for the application that a command's arguments begin with. What is signed must not depend on
// one node's word or speed. So a node is asked only about a leg of several words, which no ABCI application takes.
func (s *session) spelling(ctx context.Context, args []string) *genesis.Genesis {
	leg, _ := cutActors(words(args))
	if len(leg) == 0 || s.Client == nil {
		return s.Network()
	}
	return withCalls(s.Network(), leg[0], func() bool {
		return s.chartersHaveSchema(leg[0]) || len(leg) > 2 && len(args) != 2 && s.hasSchema(ctx, leg[0])
	})
}

// isOwnBytes reports whether a leg is an ABCI application's, which means the same in anyone's transaction.
func (s *session) isOwnBytes(leg format.Leg) bool {
	return isABCI(s.Network(), leg.App) && (s.Client == nil || !s.chartersHaveSchema(leg.App))
}

// hasOwnBytes reports whether no key, reference or deadline of a transaction binds whoever has seen its legs.
func (s *session) hasOwnBytes(legs []format.Leg) bool { return slices.ContainsFunc(legs, s.isOwnBytes) }

// errOwnBytes stands in place of a "never" for such a transaction.
var errOwnBytes = errors.New("it has not paid, but whoever has seen its ABCI bytes can send them in a transaction of their own: sign a replacement with the same sequence")

// lastWord returns the verdict of the receipt that has decided a payment.
func (s *session) lastWord(v receiptView) error {
	if v.outcome.Status != format.Applied && v.tx != nil && s.hasOwnBytes(v.tx.Legs) {
		return v.published()
	}
	return v.verdict()
}

// lastWordOnCopy is lastWord for a command that has a copy of its own, or nil. The receipt may be of its revocation.
func (s *session) lastWordOnCopy(own *format.Tx, decided receiptView) error {
	if own != nil && decided.outcome.Status != format.Applied && s.hasOwnBytes(own.Legs) {
		return decided.published()
	}
	return s.lastWord(decided)
}

func (s *session) chartersHaveSchema(application string) bool {
	return slices.ContainsFunc(s.Charters(), func(c *genesis.Charter) bool {
		part := c.Part(application)
		return part >= 0 && c.Applications[part].Schema != format.Hash{}
	})
}

// learnSpelling fetches the charters that [session.spelling] goes by. A read of the past must not need the chain to go on.
func (s *session) learnSpelling(ctx context.Context, application string, ofThePast bool) (err error) {
	switch {
	case !isABCI(s.Network(), application) || s.chartersHaveSchema(application):
	case ofThePast:
		s.SeekLinks(ctx, client.ReadOptions{})
	default:
		_, err = s.Terms(ctx, client.ReadOptions{})
	}
	return err
}

func (s *session) hasSchema(ctx context.Context, application string) bool {
	found, _ := s.fetchSchema(ctx, application)
	return found != nil
}
