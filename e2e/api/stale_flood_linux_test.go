package api

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"flag"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

var (
	staleFloodFor   = flag.Duration("stale-flood", 2*time.Minute, "the longest that a stranger sends expired transactions")
	staleFloodLimit = flag.Int("stale-flood-mib", 2355, "the resident memory that fails the test: the 2.3 GiB of docs/design/security.md")
	staleStreams    = flag.Int("stale-flood-streams", 1, "its streams, all on one connection")
)

// A stranger sends transactions that expired at height 1, each with a new salt and no
// signature, and reads all that it is told.
//
//gate:race never
func TestAFloodOfExpiredTransactionsTakesBoundedMemory(t *testing.T) {
	n := StartNetwork(t, 1)
	v := n.Nodes[0]
	v.AwaitHeight(2)
	ctx, cancel := context.WithTimeout(t.Context(), *staleFloodFor)
	defer cancel()

	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	service := apiv1connect.NewNodeServiceClient(&http.Client{Transport: &http.Transport{Protocols: &protocols}}, "http://"+v.API)
	draft := format.Draft{Genesis: n.Genesis.Hash(), Expiry: 1, Legs: []format.Leg{{App: "a"}}}
	template := append(draft.Unsigned(format.Address{}), make([]byte, ed25519.SignatureSize)...)
	var (
		flood        sync.WaitGroup
		salt, lapsed atomic.Uint64
	)
	for range *staleStreams {
		stream := service.SubmitStream(ctx)
		flood.Go(func() {
			batch := make([][]byte, 3000)
			for i := range batch {
				batch[i] = slices.Clone(template)
			}
			for {
				for _, tx := range batch {
					binary.BigEndian.PutUint64(tx[1+len(format.Address{}):], salt.Add(1))
				}
				if stream.Send(&apiv1.SubmitStreamRequest{Transactions: batch}) != nil {
					return
				}
			}
		})
		flood.Go(func() {
			for {
				reply, err := stream.Receive()
				if err != nil {
					t.Logf("a stream has ended: %v", err)
					return
				}
				lapsed.Add(uint64(len(reply.GetLapsed())))
			}
		})
	}
	defer flood.Wait()
	defer cancel()
	for began, report := time.Now(), time.Tick(10*time.Second); ctx.Err() == nil; <-report {
		peak := v.PeakMemory()
		t.Logf("after %v: %d sent, %d called lapsed, %d MiB resident", time.Since(began).Round(time.Second), salt.Load(), lapsed.Load(), peak)
		if peak > *staleFloodLimit {
			t.Fatalf("one connection has taken the node to %d MiB", peak)
		}
	}
}
