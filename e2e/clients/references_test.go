package clients

import (
	"slices"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestAPayrollThatIsSentTwiceIsPaidOnceAndHeardOnce(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	n.AwaitCharter((*genesis.Charter).Adopted)
	payroll := make([]client.Transaction, 3*format.DefaultRanges)
	for i := range payroll {
		payroll[i] = Payment()
		payroll[i].Reference = uint64(2*i + 1) // so that each is a range of its own
	}
	var paid, heard []format.ID
	for _, s := range must.Get(n.Client.SubmitAll(Patient(t), payroll)) {
		if paid = append(paid, s.Receipt.ID); s.Receipt.Outcome.Status != format.Applied {
			t.Errorf("a payment was %s", s.Receipt.Outcome)
		}
	}
	for _, s := range must.Get(n.Client.SubmitAll(Patient(t), payroll)) {
		if code := s.Receipt.Outcome.Code; code != format.CodeDuplicate && code != format.CodeStaleReference {
			t.Errorf("a repeat was %s", s.Receipt.Outcome)
		}
	}
	if fate := must.Get(n.Client.Reference(Patient(t), format.AddressOf(Alice), 1, client.ReadOptions{})); fate.Entry == nil || fate.Entry.ID != paid[0] {
		t.Errorf("the first reference, which its row has forgotten, is %+v", fate)
	}

	// The subscriber loses a validator midway, and its last entry has yet to be sent.
	for e, err := range n.Client.Subscribe(Patient(t), format.Subject{Account: Payee}, format.Cursor{}, client.ReadOptions{}) {
		Check(t, err)
		if heard = append(heard, e.ID); len(heard) == 1 {
			Wipe(n.Nodes[0])
			paid = append(paid, must.Get(n.Client.Submit(Patient(t), Payment())).ID)
		}
		if e.ID == paid[len(paid)-1] {
			break
		}
	}
	if len(heard) != len(paid) || slices.ContainsFunc(paid, func(id format.ID) bool { return !slices.Contains(heard, id) }) {
		t.Errorf("the payee has heard of %d payments, and not of those %d", len(heard), len(paid))
	}

	// A node that has lost all its data gives the same history, once it has fetched and indexed it.
	Start(n.Nodes[0])
	returned, from := n.Connect(n.Nodes[0]), format.Cursor{Height: 1}
	Await(t, "the history of the node that has returned", func() bool {
		page, err := returned.History(Patient(t), client.HistoryQuery{Subject: format.Subject{Account: Payee}, Cursor: from, Limit: 100}, client.ReadOptions{})
		if err != nil {
			return false
		}
		for _, e := range page.Entries {
			if len(heard) == 0 || e.ID != heard[0] {
				t.Fatalf("it has %s in place of the first of %v", e.ID, heard)
			}
			heard = heard[1:]
		}
		from = page.Next
		return len(heard) == 0
	})
}
