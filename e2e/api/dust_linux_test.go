package api

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Keys that own nothing list lots that lapse in 35,000 years. What that costs is measured after a
// restart, when the application holds its state and little else.
func TestKeysThatOwnNothingCannotFillAValidatorsMemory(t *testing.T) {
	t.Parallel()
	const maxGrowth = 4 << 20
	for _, c := range []struct{ transactions, legs int }{{300_000, 1}, {20_000, format.MaxLegs}} {
		t.Run(fmt.Sprint(c.legs, " legs"), func(t *testing.T) {
			if HasRaceDetector() {
				c.transactions /= 10 // which still fills the state three times
			}
			n := NewNetwork(t, 1)
			n.SetBlockInterval(BriskInterval)
			n.EditGenesis(func(g *genesis.Genesis) {
				g.Applications = slices.Clone(g.Applications)
				for i := range g.Applications {
					g.Applications[i].MaxGrowth = maxGrowth
				}
			})
			v := n.Nodes[0]
			if HasRaceDetector() {
				// This is the kit's own percentage, but drops its ballast. The detector would multiply the garbage which that lets gather.
				v.Env = []string{"GOGC=200"}
			}
			Start(v)
			AwaitReady(v)
			before := v.ResidentBytesOf("auction")
			must.Get(n.Client.Sync(Patient(t)))

			keys := make([]ed25519.PrivateKey, 4096)
			for i := range keys {
				keys[i] = testnet.Key("dust", strconv.Itoa(i))
			}
			txs, sent, network := make([]*format.Tx, c.transactions), 0, n.Genesis.Hash()
			for i := range txs {
				draft := format.Draft{Genesis: network, Expiry: n.Genesis.Window}
				for leg := range c.legs {
					reference := format.Uint(uint64(i/len(keys)*c.legs + leg))
					draft.Legs = append(draft.Legs, client.Leg("auction", "list", reference, format.Uint(1<<40), format.Uint(0)))
				}
				txs[i] = must.Get(draft.Sign(keys[i%len(keys)]))
				sent += len(txs[i].Bytes)
			}
			var (
				ctx, began = Patient(t), time.Now()
				inFlight   = make(chan struct{}, 16_000/c.legs*2)
				answered   sync.WaitGroup
				lots, full atomic.Int64
			)
			for _, tx := range txs {
				inFlight <- struct{}{}
				answered.Add(1)
				n.Client.Start(context.WithoutCancel(ctx), client.Submission{Bytes: tx.Bytes, Done: func(receipt *client.Receipt, err error) {
					if err == nil && receipt.Outcome.Status == format.Applied {
						lots.Add(int64(c.legs))
					} else if err == nil && receipt.Outcome.Code == appkit.CodeFull {
						full.Add(1)
					}
					<-inFlight
					answered.Done()
				}})
			}
			answered.Wait()
			took, running := time.Since(began), v.ResidentBytesOf("auction")-before
			if lots.Load() == 0 || full.Load() == 0 {
				t.Errorf("%d lots were made, and %d transactions were told that the state is full", lots.Load(), full.Load())
			}
			Await(t, "the status to show the full state", func() bool {
				return slices.ContainsFunc(v.Status().GetApplications(), func(a *apiv1.ApplicationStatus) bool {
					return a.Name == "auction" && a.StateLimitBytes == maxGrowth && a.StateBytes > maxGrowth-8000
				})
			})
			WantText(t, Run(t, "status", "--wait", "--home", string(v.Home)), "WARNING", "the state of auction")

			v.Process.Stop()
			Start(v)
			AwaitReady(v)
			kept := v.ResidentBytesOf("auction") - before
			t.Logf("%d lots; it grew by %d MiB, and keeps %d", lots.Load(), running>>20, kept>>20)
			if kept > 64<<20 {
				t.Errorf("%d MiB of transactions made %d lots in %v, and the application grew by %d MiB. After a restart it keeps %d MiB: %d bytes a lot, and %.1f for each byte sent",
					sent>>20, lots.Load(), took.Round(time.Second/10), running>>20, kept>>20, int64(kept)/lots.Load(), float64(kept)/float64(sent))
			}
		})
	}
}
