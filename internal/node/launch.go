package node

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/abci"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/node/accounts"
)

// awaitLaunch holds a chain that has not begun until the time of its genesis. It reads the clock
// anew each second, since that may yet be set. It returns false if ctx ends first.
func (n *node) awaitLaunch(ctx context.Context) bool {
	early := func() bool { return n.consensus.Newest() == 0 && time.Now().Before(n.genesis.Time) }
	if early() {
		n.log.Warn("waiting for the time of the genesis", "time", n.genesis.Time, "left", time.Until(n.genesis.Time).Round(time.Second))
	}
	for early() {
		if !wait.Sleep(ctx, min(time.Second, time.Until(n.genesis.Time))) {
			return false
		}
	}
	return true
}

// A vettedChain does not vote at the first height until the genesis has passed.
type vettedChain struct {
	engine.Chain
	passed *atomic.Bool
}

func (c vettedChain) MayVote(found, newest format.Height, polka bool) bool {
	return (newest > 0 || c.passed.Load()) && c.Chain.MayVote(found, newest, polka)
}

// vetGenesis keeps a validator from founding a chain whose supply, ABCI config or operator would be wrong. It still joins one that has been founded so.
func (n *node) vetGenesis(chain engine.Chain) engine.Chain {
	if !n.isValidator() || n.consensus.Newest() > 0 {
		return chain
	}
	vetted := vettedChain{chain, new(atomic.Bool)}
	if err := checkOperator(n.home, n.genesis, format.AddressOf(n.nodeKey)); err != nil {
		n.log.Error("this validator will not vote for the first height, since it would get the wrong operator", "error", err)
		return vetted
	}
	for _, section := range n.genesis.Applications {
		if err := abci.CheckConfig(section); err != nil && runsAdapter(n.config.Applications[section.Name].Command) {
			n.log.Error("this validator will not vote for the first height, since an application could never start: make a new genesis", "error", err)
			return vetted
		}
	}
	go func() {
		// Whoever needs the file reports any failure to read it, and may be on another machine.
		if err := n.genesis.CheckAccounts(); errors.Is(err, genesis.ErrListedTwice) {
			n.log.Error("this validator will not vote for the first height, since the supply would exceed what the accounts hold: make a new genesis", "error", err)
			return
		}
		vetted.passed.Store(true)
	}()
	return vetted
}

// addAccounts keeps the file of accounts whole on a chain that an earlier release founded. A later one needs it only to build a first state.
func (n *node) addAccounts() {
	if n.genesis.Format < genesis.Format3 {
		accounts.Serve(n.genesis, n.network)
		n.add("accounts", func(ctx context.Context) error {
			accounts.Mend(ctx, n.genesis, n.linkSources, n.log)
			<-ctx.Done()
			return nil
		})
	}
}

// runsAdapter reports whether a command has 'megablock abci' in it.
func runsAdapter(command []string) bool {
	i := slices.Index(command, "abci")
	return i > 0 && strings.HasPrefix(filepath.Base(command[i-1]), "megablock")
}
