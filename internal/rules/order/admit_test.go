package order_test

import (
	"testing"

	"tidewater.example/megablock/format"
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
