package abci

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
)

// Each height changes both answers, and the application can read no state but its newest.
func TestValidatorsAgreeOnReadsOfWhatEveryHeightChanges(t *testing.T) {
	n := StartKVNetwork(t)
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() {
		for i, pace := 0, time.Tick(BlockInterval/2); ctx.Err() == nil; i++ {
			for _, tx := range []client.Transaction{Payment(), SignedBy(Alice, format.Leg{App: "kv", Call: fmt.Append(nil, "count=", i)})} {
				load.Go(func() { _, _ = n.Client.Submit(ctx, tx) })
			}
			<-pace
		}
	})
	values, traces := map[string]bool{}, map[string]bool{}
	Await(t, "five different answers of each kind", func() bool {
		answer, err := n.Client.Query(Patient(t), client.Query{Application: "kv", Key: []byte("count"), Unproven: true}, client.ReadOptions{})
		if err == nil && answer.Agreement == client.OfAThird {
			values[string(answer.Value)] = true
		}
		trace, err := n.Client.DryRun(Patient(t), Payment(), client.ReadOptions{})
		if err == nil && trace.Agreement == client.OfAThird {
			traces[fmt.Sprint(trace.Legs[0].Writes)] = true
		}
		return len(values) >= 5 && len(traces) >= 5
	})
}
