package order_test

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

func TestAHungApplicationLeavesAPayerRoomForItsOtherBundles(t *testing.T) {
	for waiting, want := range map[int]format.Status{order.MaxPayerBytes / 2: format.Applied, order.MaxPayerBytes * 3 / 4: format.Refused} {
		c := &chain{State: order.New(network)}
		c.commit(c.Order(0, batchesOf(fatBundles(1, waiting)...)), nil, make([]int, 3), nil)
		touching, avoiding := c.Admit(signTx(keyOf(1), 0, window, 0, "a", "b")), c.Admit(signTx(keyOf(1), 0, window, 0, "a", "a"))
		if touching.Status != format.Refused || avoiding.Status != want {
			t.Errorf("with %d bytes waiting for b, one that touches it is %s, and one that does not is %s", waiting, touching.Status, avoiding.Status)
		}
	}
}

func TestASuspendedApplicationIsNotCalledOverloaded(t *testing.T) {
	g := adopted(t, 1)
	for range order.MaxQueueSegments / 2 {
		g.order(g.sign(keyOf(1), legA))
	}
	if got := g.Admit(g.sign(keyOf(1), legA)); got.Code != format.CodeBacklog {
		t.Fatalf("the door says %v of a long queue", got.Outcome)
	}
	g.enact(leg("application", "a", "state", "suspended"))
	tx := g.sign(keyOf(1), legA)
	if got := g.Admit(tx); got.Status != format.Applied {
		t.Errorf("after the suspension it says %v", got.Outcome)
	}
	g.want(format.CodeSuspended, tx)
}

// timed returns a bundle with times, which its one party sends.
func (g *governed) timed(payer byte, reference uint64, notAfter int64, memo []byte) *format.Tx {
	d := g.draft(legA, legA)
	d.Reference, d.NotAfter, d.Memo, d.Expiry = reference, notAfter, memo, g.Height()+window
	approved, _ := between(d, []byte{payer}, 0, 0).Draft()
	return must.Get(approved.Sign(keyOf(payer)))
}

// fillRoom orders so many bytes of payer 1's bundles at their last moment, and returns how many wait.
func (g *governed) fillRoom(waiting int, notAfter int64) int {
	var txs []*format.Tx
	for bytes := 0; bytes < waiting; bytes += txs[0].Weight() {
		txs = append(txs, g.timed(1, uint64(1+len(txs)), notAfter, make([]byte, format.MaxTxBytes/2)))
	}
	g.time = notAfter
	return len(txs) - len(g.order(txs...))
}

// Under format 2 they wait for their expiry.
func TestBundlesThatCanNeverRunLeaveTheirPayerRoom(t *testing.T) {
	t.Parallel()
	for waiting, want := range map[int]format.Status{order.MaxPayerBytes / 2: format.Applied, order.MaxPayerBytes: format.Refused} {
		g := adopted(t, 1)
		g.fillRoom(waiting, 200)
		if got := g.Admit(g.sign(keyOf(1), legA, legA)); got.Code != format.CodeBacklog {
			t.Fatalf("while %d bytes can still run, the door says %v", waiting, got.Outcome)
		}
		g.time++
		g.order()
		if got := g.Admit(g.sign(keyOf(1), legA, legA)); got.Status != want {
			t.Errorf("once %d bytes are late, the door says %v", waiting, got.Outcome)
		}
	}
}

func TestAPayersWaitingBundlesKeepOutNoFileOfOneLeg(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a payer's waiting bundles can have its files of one leg refused")
	g := adopted(t, 1)
	g.enact(leg("set", "format", 3))
	d := g.draft(legB)
	d.Reference, d.NotAfter, d.Expiry = 1000, 200, g.Height()+window
	approved, _ := between(d, []byte{1}, 0).Draft()
	file := must.Get(approved.Sign(keyOf(1)))
	if got := g.Admit(file); got.Status != format.Applied {
		t.Fatalf("while nothing waits, the door says %v", got.Outcome)
	}
	g.fillRoom(order.MaxPayerBytes*3/4, 200)
	if got := g.Admit(file); got.Status != format.Applied {
		bug.Errorf("behind bundles for another application, the door says %v", got.Outcome)
	}
}
