package order_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

// The cuts are large enough to be screened side by side, and repeat themselves and each other.
func TestALargeCutIsOrderedAsAPlainLoopWould(t *testing.T) {
	random, state, seen := rand.New(rand.NewPCG(1, 2)), order.New(network), map[format.ID]bool{}
	for height := format.Height(1); height <= 8; height++ {
		var txs []*format.Tx
		want := map[string][]format.ID{}
		for range 12_000 {
			kind := []string{"a", "a", "a", "b", "ab", "z"}[random.IntN(6)]
			draft := format.Draft{Salt: random.Uint64N(3000), Expiry: height - 1 + format.Height(random.IntN(window+2))}
			for _, app := range kind {
				draft.Legs = append(draft.Legs, format.Leg{App: string(app)})
			}
			tx := unsigned(draft, format.Address{byte(draft.Salt)})
			if txs = append(txs, tx); draft.Expiry >= height && draft.Expiry < height+window && !seen[tx.ID] {
				seen[tx.ID], want[kind] = true, append(want[kind], tx.ID)
			}
		}
		s := must.Get(state.Order(0, batchesOf(txs...)).Settle([]int{1, 1, 0}, nil))
		got := map[string][]format.ID{}
		for part, kind := range []string{"a", "b"} {
			for _, tx := range s.Work[part].Segments[0].Txs {
				got[kind] = append(got[kind], tx.ID)
			}
		}
		for _, b := range s.Added {
			got["ab"] = append(got["ab"], b.Tx.ID)
		}
		for _, r := range s.Results[0].List {
			if r.Outcome.Status == format.Rejected {
				got["z"] = append(got["z"], r.ID)
			}
		}
		for kind := range want {
			if !slices.Equal(got[kind], want[kind]) {
				t.Errorf("height %d orders %d of the kind %s, and not the %d that it should", height, len(got[kind]), kind, len(want[kind]))
			}
		}
		early := state.After(s)
		for _, tx := range txs {
			if has := early.Has(tx.ID); has != (seen[tx.ID] && tx.ID.Expiry() > height) && tx.ID.Expiry() != height {
				t.Fatalf("on top of height %d, %s counts as ordered: %v", height, tx.ID, has)
			}
		}
		state.Advance(s)
	}
}
