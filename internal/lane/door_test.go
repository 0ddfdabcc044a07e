package lane

import (
	"errors"
	"hash/maphash"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/ration"
)

// narrow puts a validator's door over its allowance. Its clock is ahead, so it is never paid again.
func (n *network) narrow(validator int) {
	l := n.nodes[validator].Lanes
	l.mu.Lock()
	defer l.mu.Unlock()
	l.door = ration.New(ration.Config{Genesis: n.genesis, Budget: 1, Seed: maphash.MakeSeed()}, time.Now().Add(time.Hour))
	l.door.Sent(n.newTxs(1), time.Now())
}

func TestTheSurplusIsRefusedBeforeItsSignaturesAreChecked(t *testing.T) {
	t.Parallel()
	for name, entry := range map[string]int{"at a validator": 0, "through a follower": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 2, 1, 0)
			n.narrow(0)
			n.narrow(1)
			txs := n.newTxs(200)
			if entry == 0 { // A follower checks signatures first.
				txs[199] = forged(txs[199])
			}
			verdicts := n.nodes[entry].Submit(t.Context(), txs)
			admitted := slices.IndexFunc(verdicts, func(err error) bool { return err != nil })
			if admitted <= 0 {
				t.Fatalf("the verdicts are %v", verdicts)
			}
			for _, err := range verdicts[admitted:] {
				if rationed, ok := errors.AsType[*RationedError](err); !ok || rationed.RetryAfter == 0 {
					t.Fatalf("a verdict is %v", err)
				}
			}
			if n.settle(txs[:admitted], 0); len(n.ordered) != admitted {
				t.Errorf("%d were admitted, and %d ordered", admitted, len(n.ordered))
			}
		})
	}
}

func TestCopiesAndForgeriesTakeNoRoomAtTheDoor(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 0, 0)
	n.narrow(0)
	copies, forgeries := slices.Repeat(n.newTxs(1), 50), slices.Repeat([]*format.Tx{forged(n.newTxs(1)[0])}, 50)
	for range 3 {
		n.submit(0, copies)
		n.nodes[0].Submit(t.Context(), forgeries)
	}
	n.submit(0, n.newTxs(50))
}
