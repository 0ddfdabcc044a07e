package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/node/adoption"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/keeper"
)

// addAdoption has a validator vote for the first charter. One that cannot goes on validating.
func (n *node) addAdoption(executor *execute.Executor, lanes *lane.Lanes) {
	if !n.isValidator() {
		return
	}
	c := adoption.Config{
		Book: n.history.Book(), Executor: executor, Submit: lanes.Submit, NodeKey: n.nodeKey, Silent: executor.IsUnnamed, Logger: n.log,
		Operator: func() (format.Address, error) { return provideOperator(n.home) },
		Started:  func(part format.Part) protocol.Info { return executor.Status().Applications[part].Program },
	}
	if !n.inherited {
		c.Programs = n.applications
	}
	n.add("formats", func(ctx context.Context) error {
		adoption.Declare(ctx, c, n.keyInForce, executor.Formats)
		<-ctx.Done()
		return nil
	})
	n.add("adoption", func(ctx context.Context) error {
		if err := adoption.Run(ctx, c); err != nil {
			n.log.Error("this validator has no operator, and so no vote for the charter: mend that and start again", "error", err)
		}
		<-ctx.Done()
		return nil
	})
}

// addKeeper has a validator take its turns at running the work that falls due.
func (n *node) addKeeper(executor *execute.Executor, lanes *lane.Lanes) {
	if !n.isValidator() {
		return
	}
	c := keeper.Config{Book: n.history.Book(), Executor: executor, Submit: lanes.Submit, NodeKey: n.keyInForce, Log: n.log, Time: func() int64 {
		_, milliseconds := n.history.Last()
		return milliseconds
	}}
	n.add("due work", func(ctx context.Context) error {
		keeper.Run(ctx, c)
		<-ctx.Done()
		return nil
	})
}

// provideOperator returns the address of a home's operator. A home from before charters names none, so
// it makes a key, and notes the address so that the key can leave the machine.
func provideOperator(home config.Home) (format.Address, error) {
	if address, err := keyfile.LoadAddress(home.OperatorAddressFile()); !errors.Is(err, fs.ErrNotExist) {
		return address, err
	}
	key, err := keyfile.Load(home.OperatorKeyFile())
	if errors.Is(err, fs.ErrNotExist) {
		if _, key, err = ed25519.GenerateKey(nil); err == nil {
			err = keyfile.Save(home.OperatorKeyFile(), key)
		}
	}
	if err != nil {
		return format.Address{}, err
	}
	return format.AddressOf(key), keyfile.SaveAddress(home.OperatorAddressFile(), format.AddressOf(key))
}

// checkOperator fails if the genesis gives a validator another operator than its home names.
func checkOperator(home config.Home, g *genesis.Genesis, nodeKey format.Address) error {
	slot := g.Roster().SlotOf(nodeKey)
	if slot < 0 || g.Validators[slot].Operator == (format.Address{}) {
		return nil
	}
	bound := g.Validators[slot].Operator
	switch named, err := keyfile.LoadAddress(home.OperatorAddressFile()); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil || named == bound:
		return err
	default:
		return fmt.Errorf("the genesis has %s, and %s has %s: correct that file, or else \"operator\" in validator.json and make a new genesis",
			bound.Checksummed(), home.OperatorAddressFile(), named.Checksummed())
	}
}
