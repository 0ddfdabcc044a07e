package clients

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// Every validator ends up with keys that it has taken from a peer or from its disk, and with none of the heights that used them.
func TestKeysOutliveRestartsWipesAndPruning(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	OutliveRetention(n)
	Start(n.Nodes...)
	n.AwaitCharter((*genesis.Charter).Adopted)
	payroll := make([]client.Transaction, 600)
	for i := range payroll {
		payroll[i] = Payment()
		payroll[i].PayOnce(rand.Text(), time.Now().Add(time.Duration(1+i%5)*time.Hour))
	}
	sendAll := func(c *client.Client) (applied int) {
		all, _ := c.SubmitAll(Patient(t), payroll)
		for _, s := range all {
			if s.Err != nil {
				t.Error(s.Err)
			} else if s.Receipt.Outcome.Status == format.Applied {
				applied++
			} else if s.Receipt.Outcome.Code != format.CodeDuplicate {
				t.Errorf("a payment was %s", s.Receipt.Outcome)
			}
		}
		return applied
	}

	var gateways sync.WaitGroup
	var applied [2]int
	for i := range applied {
		c := n.Connect(n.Nodes...)
		gateways.Go(func() { applied[i] = sendAll(c) })
	}
	if gateways.Wait(); applied[0]+applied[1] != len(payroll) {
		t.Fatalf("two gateways have made %v of %d payments", applied, len(payroll))
	}

	AwaitPrunedPast(n, n.Highest())
	for _, v := range n.Nodes[:2] {
		Wipe(v)
		Start(v)
		AwaitReady(v)
		WantText(t, v.Logs(), "restored the node's state")
		v.AwaitHeight(n.Highest() + 8) // It votes again.
	}
	for _, v := range n.Nodes[2:] {
		Kill(v)
		Start(v)
		AwaitReady(v)
		v.AwaitHeight(n.Highest() + 8)
	}
	if again := sendAll(n.Client); again > 0 {
		t.Errorf("%d payments were made twice", again)
	}
	for _, v := range n.Nodes {
		v.AwaitHeight(n.Highest()) // One that had lost a key would have dissented.
	}
	first := payroll[0]
	fate := must.Get(n.Client.Payment(Patient(t), format.AddressOf(Alice), first.Once.Key, time.UnixMilli(first.NotAfter), client.ReadOptions{}))
	if fate.State != client.PaymentUnknown || !fate.Used {
		t.Errorf("a payment whose height is pruned is %+v", fate)
	}
}
