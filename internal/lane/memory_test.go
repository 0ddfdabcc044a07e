package lane

import (
	"crypto/ed25519"
	"runtime"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

func liveBytes() int {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// denseBundle returns the transaction that is largest parsed for its size.
func denseBundle(genesis format.Hash) *format.Tx {
	legs := slices.Repeat([]format.Leg{{App: "a"}}, format.MaxLegs)
	draft := format.Draft{Genesis: genesis, Salt: salt.Add(1), Expiry: 1 << 40, Legs: legs}
	return must.Get(draft.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
}

// filledWith returns as many copies of a transaction as one message holds.
func filledWith(tx *format.Tx) []*format.Tx {
	return slices.Repeat([]*format.Tx{tx}, (format.MaxBatchBytes-64)/(len(tx.Bytes)+3))
}

// While no height commits, a lane soon has all the batches that it may, and what it admits then waits.
// Each message here has one new transaction, which weighs 1 kB, and is otherwise copies of that.
func TestAnAdmittedTransactionDoesNotKeepTheRestOfItsMessage(t *testing.T) {
	slowtest.SkipIfShort(t)
	const victim, validator, follower, messages = 0, 1, 4, 100
	for name, send := range map[string]func(*network, []byte){
		"hand-offs": func(n *network, message []byte) { n.Mesh(validator).Send(victim, TopicHandOff, message) },
		"a follower": func(n *network, message []byte) {
			meshtest.Await(n, "an answer", func() bool {
				_, err := n.Mesh(follower).Call(n.Context(), victim, TopicSubmit, message)
				return err == nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, 1, 0)
			l := n.nodes[victim]
			deliver := func(txs []*format.Tx) {
				message := encodeTxs(txs)
				var sent time.Time
				meshtest.Await(t, "an admission", func() bool {
					if time.Since(sent) > 5*time.Second {
						send(n, message)
						sent = time.Now()
					}
					l.mu.Lock()
					defer l.mu.Unlock()
					admitted := l.intake.has(txs[0].ID)
					return admitted
				})
			}
			for len(l.ownUnordered()) < maxUnordered {
				deliver(n.newTxs(1))
			}

			before := liveBytes()
			for range messages {
				deliver(filledWith(denseBundle(n.genesisHash)))
			}
			if kept := liveBytes() - before; kept > l.limits.most {
				t.Errorf("%d transactions with a weight of %d kB keep %d MB, and the lane's credit is %d MB",
					messages, messages*weigh(denseBundle(n.genesisHash))/1000, kept/1e6, l.limits.most/1e6)
			}
		})
	}
}

// docs/design/security.md says that a cut of 32 MB is up to 175 MB parsed.
func TestAParsedCutIsNoLargerThanTheTableSays(t *testing.T) {
	const stated = 175_000_000
	txs := filledWith(denseBundle(format.Hash{}))
	before := liveBytes()
	cut := newChain(1, format.MaxCutBytes/format.MaxBatchBytes, txs)
	if parsed := liveBytes() - before; parsed > stated*11/10 {
		t.Errorf("it is %d MiB", parsed>>20)
	}
	runtime.KeepAlive(cut)
}

// The lanes' credit and the cache are limits by weight.
func TestABatchTakesLittleMoreMemoryThanTwiceItsWeight(t *testing.T) {
	for legs := 1; legs <= format.MaxLegs; legs++ {
		draft := format.Draft{Expiry: 1 << 40, Legs: slices.Repeat([]format.Leg{{App: "ab"}}, legs)}
		txs := filledWith(must.Get(draft.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))))
		before := liveBytes()
		chain := newChain(1, 4, txs)
		if parsed, weight := liveBytes()-before, len(chain)*weighBatch(chain[0]); parsed > weight*9/4 {
			t.Errorf("transactions of %d legs that weigh %d kB take %d kB", legs, weight/1000, parsed/1000)
		}
		runtime.KeepAlive(chain)
	}
}
