package adoption

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/rules/order"
)

// A chain has one validator, and commits a height whenever one is awaited.
type chain struct {
	*order.State
	book    *genesis.Book
	batches []*format.Batch
	lose    int // so many votes
	sent    int
}

func (c *chain) Admit([]*format.Tx) []error { return []error{nil} }

func (c *chain) Submit(_ context.Context, txs []*format.Tx) []error {
	if c.sent++; c.sent > c.lose {
		c.batches = append(c.batches, format.NewBatch(0, 1, format.Hash{}, txs))
	}
	return []error{nil}
}

func (c *chain) Await(_ context.Context, height format.Height) error {
	if height > 2*foundingHeights {
		return errors.New("the test has ended")
	}
	s := must.Get(c.Order(0, c.batches).Settle(make([]int, len(c.book.Genesis().Applications)), nil))
	c.batches = nil
	c.Advance(s)
	if charter := s.Record(nil, 1).Announced(); charter != nil {
		return c.book.Add(charter)
	}
	return nil
}

// A program has rules 1, and answers from a height on.
type program struct {
	protocol.Application
	chain *chain
	from  format.Height
}

func (p program) Info(context.Context) (protocol.Info, error) {
	if p.chain.Height() < p.from {
		return protocol.Info{}, errors.New("not running")
	}
	return protocol.Info{NewestRules: 1}, nil
}

func TestAValidatorVotesUntilItHasAnOperator(t *testing.T) {
	for name, want := range map[string]struct {
		from  format.Height
		lost  int
		rules uint64
	}{
		"all is well":            {0, 0, 1},
		"votes are lost":         {0, 2, 1},
		"a program starts late":  {50, 0, 1},
		"a program never starts": {3 * foundingHeights, 0, 0},
	} {
		g := &genesis.Genesis{Window: 20, Validators: certificatetest.Validators(1), Applications: []genesis.Application{{Name: "a"}}}
		c, operator := &chain{State: order.New(g), book: genesis.NewBook(g), lose: want.lost}, format.Address{1}
		err := Run(t.Context(), Config{
			Book: c.book, Executor: c, Submit: c.Submit, NodeKey: certificatetest.Key(0), Logger: slog.New(slog.DiscardHandler),
			Silent:   func(format.Part) bool { return false },
			Started:  func(format.Part) protocol.Info { return protocol.Info{} },
			Operator: func() (format.Address, error) { return operator, nil }, Programs: []protocol.Application{program{chain: c, from: want.from}},
		})
		if got := c.book.Newest(); err != nil || got.Operators[0].Key != operator || got.Applications[0].Rules != want.rules || c.sent != want.lost+1 {
			t.Errorf("%s: after %d votes the charter is %+v, %v", name, c.sent, got, err)
		}
	}
}

func TestASilentApplicationKeepsNoOtherFromItsRules(t *testing.T) {
	g := &genesis.Genesis{Window: 20, Validators: certificatetest.Validators(1), Applications: []genesis.Application{{Name: "dead"}, {Name: "sound"}}}
	c := &chain{State: order.New(g), book: genesis.NewBook(g)}
	must.Do(Run(t.Context(), Config{
		Book: c.book, Executor: c, Submit: c.Submit, NodeKey: certificatetest.Key(0), Logger: slog.New(slog.DiscardHandler),
		Operator: func() (format.Address, error) { return format.Address{1}, nil },
		Programs: []protocol.Application{program{chain: c, from: 3 * foundingHeights}, program{chain: c}},
		Silent:   func(part format.Part) bool { return part == 0 },
		Started:  func(format.Part) protocol.Info { return protocol.Info{} },
	}))
	if got := c.book.Newest(); got.Start > 2*silentHeights || got.Applications[0].Rules != 0 || got.Applications[1].Rules != 1 {
		t.Errorf("the first charter is %+v", got)
	}
}

func TestAnApplicationThatHasStartedAndDiedHoldsUpNoCharter(t *testing.T) {
	g := &genesis.Genesis{Window: 20, Validators: certificatetest.Validators(1), Applications: []genesis.Application{{Name: "dead"}, {Name: "sound"}}}
	c := &chain{State: order.New(g), book: genesis.NewBook(g)}
	must.Do(Run(t.Context(), Config{
		Book: c.book, Executor: c, Submit: c.Submit, NodeKey: certificatetest.Key(0), Logger: slog.New(slog.DiscardHandler),
		Operator: func() (format.Address, error) { return format.Address{1}, nil },
		Programs: []protocol.Application{program{chain: c, from: 3 * foundingHeights}, program{chain: c}},
		Silent:   func(format.Part) bool { return false },
		Started:  func(format.Part) protocol.Info { return protocol.Info{Version: 1, NewestRules: 2} },
	}))
	if got := c.book.Newest(); got.Start > silentHeights || got.Applications[0].Rules != 2 || got.Applications[1].Rules != 1 {
		t.Errorf("the first charter is %+v", got)
	}
}
