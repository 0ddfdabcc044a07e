package main

import (
	"context"
	"io"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
)

func TestSeveralAccountsAreFollowedFromTheOldestHeightThatIsKept(t *testing.T) {
	d, one, other := newDesk(t), format.Address{1}, format.Address{2}
	for range 200 {
		d.chain.Commit(apitest.Plan{})
	}
	d.chain.Prune()
	d.chain.Offer(d.chain.Sign(0, d.chain.Height()+2, format.Leg{App: apitest.Sink, Call: format.EncodeCall("pay", other.Value())}))
	d.chain.Commit(apitest.Plan{})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	line := "history @" + one.Checksummed() + " @" + other.Checksummed() + " --json --after 0 --follow --timeout 10m --home " + string(d.home)
	if err := (&cli{stdout: writerFunc(func([]byte) { stop() }), stderr: io.Discard}).run(ctx, strings.Fields(line)); ctx.Err() == nil {
		t.Errorf("it shows nothing: %v", err)
	}
}
