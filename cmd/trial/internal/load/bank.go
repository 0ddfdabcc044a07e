package load

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/traffic"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
)

// A bank is an account of two in three keys. It has four, and replaces one at a time.
type bank struct {
	account    format.Address
	keys       [4]secret
	generation int
	reference  uint64
	last       intent // its last deal
}

// signing has the bank act with the keys of a generation. The key that the next one drops is among those that seal.
func (b *bank) signing(generation int) *signing {
	keys := slices.Concat(b.keys[:], b.keys[:])[generation%len(b.keys):]
	policy := format.Policy{Threshold: 2, Keys: []format.Address{keys[0].address, keys[1].address, keys[2].address}}
	slices.SortFunc(policy.Keys, func(a, b format.Address) int { return bytes.Compare(a[:], b[:]) })
	s := &signing{Sections: format.Sections{Actors: []uint8{0}}}
	s.act(format.Party{Account: b.account, Policy: policy}, keys[:2]...)
	return s
}

func (d *drawer) bank() *bank {
	if len(d.banks) == d.Banks.Count {
		return d.banks[d.rand.IntN(len(d.banks))]
	}
	b := new(bank)
	for i := range b.keys {
		b.keys[i] = secretOf(format.Sum(binary.BigEndian.AppendUint64(nil, d.rand.Uint64())))
	}
	b.account = b.signing(0).Parties[0].Policy.Lock()
	d.banks = append(d.banks, b)
	return b
}

// banking draws a request of a bank, which a customer sends.
func (d *drawer) banking(at time.Duration) intent {
	b, t := d.bank(), d.transaction(d.senders.Pick(d.rand, at), traffic.NoFailure)
	t.apps, t.mayFail = workload.AppsOf(workload.App(traffic.Ledger)), true
	switch chance := d.rand.Float64(); {
	case b.reference > 0 && chance < d.Banks.ResendShare: // as a client does that has crashed, and knows no ID
		t.sender, t.legs, t.signing = b.last.sender, b.last.legs, b.last.signing
	case chance >= 1-d.Banks.RekeyShare:
		t.signing = b.signing(b.generation)
		b.generation++
		t.legs = []format.Leg{client.NodeLeg("lock", b.signing(b.generation).Parties[0].Policy.Lock().Value())}
	default:
		d.deal(b, &t, at)
	}
	return t
}

// deal has a customer pay the bank, and the bank pay somebody else, who has a subscriber if any does.
func (d *drawer) deal(b *bank, t *intent, at time.Duration) {
	generation := b.generation
	if generation > 0 && d.rand.Float64() < d.Banks.RekeyShare {
		generation-- // Whoever has the old keys tries them.
	}
	customer, payee := d.keys.secret(t.sender), d.accounts[d.payee(at)]
	amount, usd := 2+d.rand.Uint64N(500), format.Text("USD")
	t.legs = []format.Leg{
		client.Leg("ledger", "withdraw", usd, format.Uint(amount)),
		client.Leg("ledger", "deposit", b.account.Value(), usd, format.Text("all")),
		client.Leg("ledger", "transfer", payee.Value(), usd, format.Uint(amount-1)),
	}
	b.reference++
	t.signing = b.signing(generation)
	t.signing.act(format.OneKey(customer.address).Party(), customer)
	t.signing.Actors, t.signing.Reference = []uint8{1, 1, 0}, b.reference
	if d.rand.Float64() < d.Banks.OfflineShare {
		const farFuture = 4102444800_000
		if t.signing.NotAfter = farFuture; d.rand.IntN(50) == 0 {
			t.signing.NotAfter = 1 // It has lain in a drawer for too long.
		}
	}
	b.last = *t
}
