package harness

import (
	"context"
	"sync"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// Payment gives the payee one unit in the ledger and, in the same bundle, one
// in the exchange. So each of the two balances counts the payments that have
// applied, and they differ if one ever applies by half.
func Payment() client.Transaction {
	usd, one := format.Text("USD"), format.Uint(1)
	return SignedBy(Alice,
		client.Leg("ledger", "transfer", Payee.Value(), usd, one),
		client.Leg("ledger", "withdraw", usd, one),
		client.Leg("exchange", "deposit", Payee.Value(), usd, one))
}

// Tip is a single that gives the payee one EUR unit in the ledger.
func Tip() client.Transaction {
	return SignedBy(Alice, client.Leg("ledger", "transfer", Payee.Value(), format.Text("EUR"), format.Uint(1)))
}

// A Tally is what the payee has received.
type Tally struct{ LedgerUSD, ExchangeUSD, LedgerEUR uint64 }

// Books hold every receipt that a test was given. The payee's balances at any
// height follow from them.
type Books struct {
	*Network
	Mu      sync.Mutex
	Entries []Entry
}

type Entry struct {
	*client.Receipt
	bundle bool
}

func (b *Books) Record(receipt *client.Receipt, t client.Transaction) {
	if receipt.Outcome.Status != format.Applied {
		b.T.Errorf("%s: %s", receipt.ID, receipt.Outcome)
	}
	b.Mu.Lock()
	defer b.Mu.Unlock()
	b.Entries = append(b.Entries, Entry{receipt, len(t.Legs) > 1})
}

func (b *Books) Count() int {
	b.Mu.Lock()
	defer b.Mu.Unlock()
	return len(b.Entries)
}

// Pay settles a tip and a payment, and returns the last height.
func (b *Books) Pay(c *client.Client) (height format.Height) {
	b.T.Helper()
	for _, t := range []client.Transaction{Tip(), Payment()} {
		receipt, err := c.Submit(Patient(b.T), t)
		Check(b.T, err)
		b.Record(receipt, t)
		height = receipt.Height
	}
	return height
}

// KeepPaying has a few transactions in flight until stop is called, which waits
// for their receipts.
func (b *Books) KeepPaying() (stop func()) {
	going, end := context.WithCancel(b.T.Context())
	var payers sync.WaitGroup
	for _, t := range []client.Transaction{Tip(), Tip(), Tip(), Payment(), Payment(), Payment()} {
		payers.Go(func() {
			for going.Err() == nil {
				ctx, cancel := context.WithTimeout(b.T.Context(), Patience)
				receipt, err := b.Client.Submit(ctx, t)
				cancel()
				if err != nil {
					b.T.Errorf("no receipt: %v", err)
					return
				}
				b.Record(receipt, t)
			}
		})
	}
	b.T.Cleanup(payers.Wait)
	return func() {
		end()
		payers.Wait()
	}
}

func (b *Books) AwaitMore(receipts int) {
	b.T.Helper()
	want := b.Count() + receipts
	Await(b.T, "more receipts", func() bool { return b.Count() >= want })
}

func (b *Books) TallyAt(height format.Height) (sum Tally) {
	for _, e := range b.Entries {
		switch {
		case e.Height > height:
		case e.bundle:
			sum.LedgerUSD++
			sum.ExchangeUSD++
		default:
			sum.LedgerEUR++
		}
	}
	return sum
}

func AccountKey(address format.Address) []byte { return format.EncodeCall("account", address.Value()) }

// Balances decodes an account, in which USD and EUR come first.
func (n *Network) Balances(value []byte) (usd, eur uint64) {
	fields, err := format.ParseValues(value)
	Check(n.T, err)
	if len(fields) == 0 {
		return 0, 0
	}
	return fields[0].Uint, fields[1].Uint
}

// CheckState compares proven reads at a height with the receipts.
func (b *Books) CheckState(c *client.Client, height format.Height) {
	b.T.Helper()
	read := func(app string) (usd, eur uint64) {
		answer, err := c.Query(Patient(b.T), client.Query{Application: app, Key: AccountKey(Payee)}, client.ReadOptions{Height: height})
		Check(b.T, err)
		return b.Balances(answer.Value)
	}
	var got Tally
	got.LedgerUSD, got.LedgerEUR = read("ledger")
	got.ExchangeUSD, _ = read("exchange")
	if want := b.TallyAt(height); got != want {
		b.T.Errorf("at height %d the payee has %+v, but the receipts say %+v", height, got, want)
	}
}

// CheckNewest checks each node's state, at a height after every receipt.
func (b *Books) CheckNewest(nodes ...*Node) {
	b.T.Helper()
	for _, v := range nodes {
		c := b.Connect(v)
		b.CheckState(c, b.Pay(c))
	}
}

// CheckReceipts checks that each node still gives every receipt as it was given.
func (b *Books) CheckReceipts(nodes ...*Node) {
	b.T.Helper()
	for _, v := range nodes {
		c, ctx := b.Connect(v), Patient(b.T)
		for _, e := range b.Entries {
			fate, err := c.Lookup(ctx, e.ID, client.ReadOptions{MinHeight: e.Height})
			Check(b.T, err)
			if fate.Receipt == nil || fate.Height != e.Height || fate.Receipt.Outcome != e.Outcome {
				b.T.Errorf("%s had a receipt at height %d, but %s now says %+v", e.ID, e.Height, v.Name, fate)
			}
		}
	}
}
