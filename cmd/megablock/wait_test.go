package main

import (
	"context"
	"io"
	"testing"
	"time"

	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
)

func TestAWaitEndsOnlyOnceTheNodeHasAskedWhetherItIsNeeded(t *testing.T) {
	t.Parallel()
	chain := apitest.NewChain(t, 1)
	chain.Commit(apitest.Plan{})
	node := chain.Serve(0, nil)
	c, p := &cli{stderr: io.Discard}, must.Get(newProber([]string{node.URL}, dialFlags{}))
	must.Do(c.awaitReady(t.Context(), &p))
	node.Set(apitest.Health{Needed: 1})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if c.awaitReady(ctx, &p) == nil {
		t.Error("the wait has ended while another validator needs this disk")
	}
}
