package node

import (
	"context"
	"errors"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/engine"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/wait"
)

// errHalted ends a node that has saved its halt height.
var errHalted = errors.New("halt height reached")

// haltLinger is how long a node stays after its halt height, for its
// applications to commit that height and for peers and clients to learn of it.
const haltLinger = 5 * time.Second

func (n *node) awaitHalt(ctx context.Context, executor *execute.Executor) error {
	if err := executor.Await(ctx, n.config.HaltHeight); err != nil {
		return err
	}
	if err := n.history.Sync(); err != nil {
		return err
	}
	n.log.Info("saved the halt height", "height", n.config.HaltHeight)
	wait.Sleep(ctx, haltLinger)
	return errHalted
}

func (n *node) haltChain(chain engine.Chain) engine.Chain {
	if n.config.HaltHeight == 0 {
		return chain
	}
	return haltingChain{chain, n.config.HaltHeight}
}

func (n *node) haltSource(source execute.Source) execute.Source {
	if n.config.HaltHeight == 0 {
		return source
	}
	return haltingSource{source, n.config.HaltHeight}
}

// A haltingChain neither proposes nor accepts a megablock above the last height.
type haltingChain struct {
	engine.Chain
	last format.Height
}

func (c haltingChain) Propose(ctx context.Context, round engine.Round) ([]byte, error) {
	if round.Height > c.last {
		return nil, errHalted
	}
	return c.Chain.Propose(ctx, round)
}

func (c haltingChain) Verify(ctx context.Context, round engine.Round, manifest []byte) bool {
	return round.Height <= c.last && c.Chain.Verify(ctx, round, manifest)
}

// A haltingSource holds back what the other validators decide above the last
// height, so that only the upgraded applications will run it.
type haltingSource struct {
	execute.Source
	last format.Height
}

func (s haltingSource) Next(ctx context.Context, height format.Height) (*execute.Megablock, error) {
	if height > s.last {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Source.Next(ctx, height)
}
