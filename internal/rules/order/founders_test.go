package order_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

// impliedCredit is a founder's, where the genesis states no prices.
const impliedCredit = 1_000_000

// founded returns a chain of one validator whose first charter is in force.
func founded(t *testing.T, founders ...format.Address) *governed { return priced(t, nil, founders...) }

func priced(t *testing.T, prices *genesis.Prices, founders ...format.Address) *governed {
	g := newGoverned(t, 1)
	g.genesis.Founders, g.genesis.Prices = founders, prices
	g.chain = chain{State: order.New(g.genesis), book: genesis.NewBook(g.genesis)}
	g.want("", g.adoption(0))
	g.skip(genesis.FirstNotice - 1)
	return g
}

func TestOnlyCreditBuysGrowthAndTheRowsOfTheSecondHalf(t *testing.T) {
	g := founded(t, account(1))
	g.queued(g.sign(keyOf(2), legA))
	g.queued(g.sign(keyOf(1), legA))
	g.wantCredit(account(1), impliedCredit)

	half := int(g.Charter().MaxRows / 2)
	for i := 2; i < half; i++ {
		d := g.draft(legA)
		d.Reference = 1
		g.queued(must.Get(d.Sign(seeded(i))))
	}
	g.want(format.CodeTableFull, g.referring(2, 1, legA))
	g.want(format.CodeNoCredit, g.sign(seeded(2), leg("open", account(2))))
	g.want("", g.sign(keyOf(1), leg("open", account(2))))
	g.queued(g.referring(2, 1, legA))

	d := g.draft(legA)
	d.Growth = 400
	g.want(format.CodeUnfunded, must.Get(d.Sign(keyOf(2))))
	g.queued(must.Get(d.Sign(keyOf(1))))
	g.wantCredit(account(1), impliedCredit-1000-400)
}

func TestFoundersLeaveMostOfTheTableToOthers(t *testing.T) {
	founders := []format.Address{account(1), account(1), {}}
	for i := range genesis.RowsPerHeight * window {
		founders = append(founders, format.AddressOf(seeded(i)))
	}
	g := founded(t, founders...)
	quarter := g.Charter().MaxRows / 4
	g.wantCredit(account(1), impliedCredit)
	g.wantCredit(founders[quarter-1], impliedCredit)
	if row := g.Row(founders[quarter]); row != nil {
		t.Errorf("a founder beyond a quarter has the row %+v", row)
	}
	g.queued(g.referring(2, 1, legA))
}

func seeded(n int) ed25519.PrivateKey {
	seed := format.Sum(fmt.Append(nil, n))
	return ed25519.NewKeyFromSeed(seed[:])
}

// A node that stored it could never start again.
func TestNoCharterIsAdoptedThatCouldNotBeRead(t *testing.T) {
	for size, code := range map[int]string{genesis.MaxFirstCharterBytes - 1000: "", genesis.MaxFirstCharterBytes: format.CodeUnsupported} {
		g := newGoverned(t, 1)
		g.genesis.Applications = slices.Clone(g.genesis.Applications)
		g.genesis.Applications[0].Config = bytes.Repeat([]byte("1"), size)
		g.chain = chain{State: order.New(g.genesis), book: genesis.NewBook(g.genesis)}
		g.want(code, g.adoption(0))
		if c := g.book.Newest(); c.Adopted() {
			must.Get(genesis.ParseCharter(c.Encode()))
		}
	}
}
