package e2e

import (
	"context"
	"sync"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// payment gives the payee one unit in the ledger and, in the same bundle, one
// in the exchange. So each of the two balances counts the payments that have
// applied, and they differ if one ever applies by half.
func payment() client.Transaction {
	usd, one := format.Text("USD"), format.Uint(1)
	return signedBy(alice,
		client.Leg("ledger", "transfer", payee.Value(), usd, one),
		client.Leg("ledger", "withdraw", usd, one),
		client.Leg("exchange", "deposit", payee.Value(), usd, one))
}

// tip is a single that gives the payee one EUR unit in the ledger.
func tip() client.Transaction {
	return signedBy(alice, client.Leg("ledger", "transfer", payee.Value(), format.Text("EUR"), format.Uint(1)))
}

// A tally is what the payee has received.
type tally struct{ LedgerUSD, ExchangeUSD, LedgerEUR uint64 }

// Books hold every receipt that a test was given. The payee's balances at any
// height follow from them.
type books struct {
	*network
	mu      sync.Mutex
	entries []entry
}

type entry struct {
	*client.Receipt
	bundle bool
}

func (b *books) record(receipt *client.Receipt, t client.Transaction) {
	if receipt.Outcome.Status != format.Applied {
		b.t.Errorf("%s: %s", receipt.ID, receipt.Outcome)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.entries = append(b.entries, entry{receipt, len(t.Legs) > 1})
}

func (b *books) count() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.entries)
}

// pay settles a tip and a payment, and returns the last height.
func (b *books) pay(c *client.Client) (height format.Height) {
	b.t.Helper()
	for _, t := range []client.Transaction{tip(), payment()} {
		receipt, err := c.Submit(patient(b.t), t)
		check(b.t, err)
		b.record(receipt, t)
		height = receipt.Height
	}
	return height
}

// keepPaying has a few transactions in flight until stop is called, which waits
// for their receipts.
func (b *books) keepPaying() (stop func()) {
	going, end := context.WithCancel(b.t.Context())
	var payers sync.WaitGroup
	for _, t := range []client.Transaction{tip(), tip(), tip(), payment(), payment(), payment()} {
		payers.Go(func() {
			for going.Err() == nil {
				ctx, cancel := context.WithTimeout(b.t.Context(), patience)
				receipt, err := b.client.Submit(ctx, t)
				cancel()
				if err != nil {
					b.t.Errorf("no receipt: %v", err)
					return
				}
				b.record(receipt, t)
			}
		})
	}
	b.t.Cleanup(payers.Wait)
	return func() {
		end()
		payers.Wait()
	}
}

func (b *books) awaitMore(receipts int) {
	b.t.Helper()
	want := b.count() + receipts
	await(b.t, "more receipts", func() bool { return b.count() >= want })
}

func (b *books) tallyAt(height format.Height) (sum tally) {
	for _, e := range b.entries {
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

func accountKey(address format.Address) []byte { return format.EncodeCall("account", address.Value()) }

// balances decodes an account, in which USD and EUR come first.
func (n *network) balances(value []byte) (usd, eur uint64) {
	fields, err := format.ParseValues(value)
	check(n.t, err)
	if len(fields) == 0 {
		return 0, 0
	}
	return fields[0].Uint, fields[1].Uint
}

// checkState compares proven reads at a height with the receipts.
func (b *books) checkState(c *client.Client, height format.Height) {
	b.t.Helper()
	read := func(app string) (usd, eur uint64) {
		answer, err := c.Query(patient(b.t), client.Query{Application: app, Key: accountKey(payee)}, client.ReadOptions{Height: height})
		check(b.t, err)
		return b.balances(answer.Value)
	}
	var got tally
	got.LedgerUSD, got.LedgerEUR = read("ledger")
	got.ExchangeUSD, _ = read("exchange")
	if want := b.tallyAt(height); got != want {
		b.t.Errorf("at height %d the payee has %+v, but the receipts say %+v", height, got, want)
	}
}

// checkNewest checks each node's state, at a height after every receipt.
func (b *books) checkNewest(nodes ...*node) {
	b.t.Helper()
	for _, v := range nodes {
		c := b.connect(v)
		b.checkState(c, b.pay(c))
	}
}

// checkReceipts checks that each node still gives every receipt as it was given.
func (b *books) checkReceipts(nodes ...*node) {
	b.t.Helper()
	for _, v := range nodes {
		c, ctx := b.connect(v), patient(b.t)
		for _, e := range b.entries {
			fate, err := c.Lookup(ctx, e.ID, client.ReadOptions{MinHeight: e.Height})
			check(b.t, err)
			if fate.Receipt == nil || fate.Height != e.Height || fate.Receipt.Outcome != e.Outcome {
				b.t.Errorf("%s had a receipt at height %d, but %s now says %+v", e.ID, e.Height, v.name, fate)
			}
		}
	}
}
