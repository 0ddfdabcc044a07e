package history

import (
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// This is the case of the alarm MegablockHistoryGrowing, handled as the handbook says.
// It needs about 4.5 GiB of disk.
//
//gate:race never
func TestAnOutageOfOneApplicationCostsNoReceiptWithinTheRetention(t *testing.T) {
	const retention, rate = 384 << 20, 10 << 20
	o := startOutage(t, config.Retention{Bytes: retention}, 1, 1, 1, 1)
	v := o.Nodes[0]
	o.fill(retention*5/4, rate)
	covered := o.kept()
	t.Logf("before the outage: %d receipts, from height %d of %d, in %d MiB", covered, v.Status().GetOldestHeight(), v.Status().GetHeight(), v.DataMiB())

	o.begin()
	waiting, err := o.Client.Sign(Tip())
	Check(t, err)
	_, err = Ask(v.Raw.Submit, &apiv1.SubmitRequest{Transaction: waiting.Bytes})
	Check(t, err)
	o.fill(retention*2, rate)
	t.Logf("at its end: %d receipts, from height %d of %d, in %d MiB", o.kept(), v.Status().GetOldestHeight(), v.Status().GetHeight(), v.DataMiB())

	o.mend()
	Await(t, "the transaction that waited to be settled", func() bool { return o.anyHas(waiting.ID) })
	earlier := len(o.receipts)
	o.fill(retention/3, rate)
	o.receipts = o.receipts[:earlier]
	for _, v := range o.Nodes {
		t.Logf("a third of a retention later, %s keeps from height %d of %d, in %d MiB", v.Name, v.Status().GetOldestHeight(), v.Status().GetHeight(), v.DataMiB())
	}
	if left := o.kept(); left < covered/10 {
		t.Errorf("the retention has room for about %d of the receipts from before the repair, and all four validators together have %d", covered-retention/3/RoundBytes, left)
	}
	if !o.anyHas(waiting.ID) {
		t.Error("no validator has the receipt of the transaction that waited")
		for _, v := range o.Nodes {
			fate, err := v.FateOf(waiting.ID)
			t.Logf("%s keeps from height %d, and answers %v (error: %v)", v.Name, v.Status().GetOldestHeight(), fate, err)
		}
	}
}
