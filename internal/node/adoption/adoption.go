// Package adoption casts a validator's vote for the network's first charter, and names its operator. It also declares which formats it follows.
package adoption

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/rules/order"
)

const (
	// foundingHeights is how long a new network's validators hold out for their programs' newest
	// rules. After that they all vote for rules 0, and so agree even if their programs differ or are down.
	foundingHeights = 1000
	// silentHeights is how long they hold out for an application that too few of them have started. Only that one then gets rules 0.
	silentHeights = 64
	infoTimeout   = time.Second
)

// An Executor follows the chain. See execute.Executor.
type Executor interface {
	Height() format.Height
	Await(ctx context.Context, height format.Height) error
	Admit(txs []*format.Tx) []error
}

// Config is what [Run] works with.
type Config struct {
	Book     *genesis.Book // grows as the executor goes on
	Executor Executor
	Submit   func(ctx context.Context, txs []*format.Tx) []error
	NodeKey  ed25519.PrivateKey // a validator's
	// Operator returns the address to name. It is called only if the validator has none.
	Operator func() (format.Address, error)
	// Programs are the applications, by part, on a new network. On one that an earlier release
	// has run it is nil: that keeps its rules until its council raises them.
	Programs []protocol.Application
	// Started returns what a program said when it last started, or nothing if it has not. That stands in for one that is down.
	Started func(format.Part) protocol.Info
	// Silent reports whether no megablock has given an application's root yet. Validators agree on that, as their votes must.
	Silent func(format.Part) bool
	Logger *slog.Logger
}

// Run votes until a charter has the validator's operator, or ctx ends. It fails if it has no operator to name.
func Run(ctx context.Context, c Config) error {
	self := format.AddressOf(c.NodeKey)
	slot := c.Book.Newest().Roster.SlotOf(self)
	named := func() bool { return c.Book.Newest().Operators[slot].Key != format.Address{} }
	if slot < 0 || named() {
		return nil
	}
	operator, err := c.operatorOf(slot)
	if err != nil {
		return err
	}
	var expiry format.Height // of the last vote that was admitted
	for c.Executor.Await(ctx, c.Executor.Height()+1) == nil {
		switch height := c.Executor.Height(); {
		case named():
			newest := c.Book.Newest()
			c.Logger.Info("the charter names this validator's operator", "operator", newest.Operators[slot].Key, "from", newest.Start)
			return nil
		case height >= expiry:
			if expiry, err = c.vote(ctx, operator, height); err != nil {
				c.Logger.Debug("the vote for a charter must wait", "error", err)
			}
		}
	}
	return nil
}

func (c Config) operatorOf(slot int) (format.Address, error) {
	if first := c.Book.Genesis().Validators; slot < len(first) && first[slot].Operator != (format.Address{}) {
		return first[slot].Operator, nil
	}
	return c.Operator()
}

func (c Config) vote(ctx context.Context, operator format.Address, height format.Height) (expiry format.Height, err error) {
	var programs []order.Program
	if height <= foundingHeights && !c.Book.Newest().Adopted() {
		if programs, err = c.newestPrograms(ctx, height); err != nil {
			return 0, err
		}
	}
	return c.send(ctx, order.AdoptLeg(operator, programs), height+c.Book.Genesis().Window/2+1)
}

// send signs a leg with the node key, and returns its expiry if it was admitted.
func (c Config) send(ctx context.Context, leg format.Leg, expiry format.Height) (format.Height, error) {
	draft := format.Draft{Genesis: c.Book.Genesis().Hash(), Expiry: expiry, Legs: []format.Leg{leg}}
	tx, err := draft.Sign(c.NodeKey)
	if err == nil {
		err = c.Executor.Admit([]*format.Tx{tx})[0]
	}
	if err == nil {
		err = c.Submit(ctx, []*format.Tx{tx})[0]
	}
	if err != nil {
		return 0, err
	}
	return draft.Expiry, nil
}

func (c Config) newestPrograms(ctx context.Context, height format.Height) (programs []order.Program, _ error) {
	for part := range c.Programs {
		if height > silentHeights && c.Silent(format.Part(part)) {
			programs = append(programs, order.Program{})
			continue
		}
		info, err := c.infoOf(ctx, format.Part(part))
		if err != nil {
			return nil, err
		}
		programs = append(programs, order.Program{Rules: info.NewestRules, Schema: info.Schema, Joins: info.Joins && c.Book.Genesis().Format >= genesis.Format4})
	}
	return programs, nil
}

func (c Config) infoOf(ctx context.Context, part format.Part) (protocol.Info, error) {
	ctx, cancel := context.WithTimeout(ctx, infoTimeout)
	defer cancel()
	info, err := c.Programs[part].Info(ctx)
	if err == nil {
		return info, nil
	}
	if started := c.Started(part); started.Version != 0 {
		return started, nil
	}
	return info, err
}
