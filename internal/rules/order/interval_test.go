package order_test

import (
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/rules/order"
)

// paced returns a chain with prices, whose heights take 5 s and whose window of 20 s leaves room to halve that.
func paced(t *testing.T, version uint64) *governed {
	g := newGoverned(t, 1)
	g.genesis.Format, g.genesis.BlockInterval.Duration = version, 5*time.Second
	g.genesis.Founders, g.genesis.Prices = []format.Address{account(1)}, &genesis.Prices{Leg: 100, PublicRate: 100, FounderRows: 1, FounderRate: 100}
	g.chain = chain{State: order.New(g.genesis), book: genesis.NewBook(g.genesis)}
	g.want("", g.adoption(0))
	g.skip(genesis.FirstNotice - 1)
	return g
}

// The reason is part of the results' root, so an old vote must be rejected in the same words.
func TestTheIntervalIsNoSettingBeforeFormat4(t *testing.T) {
	g := paced(t, genesis.Format3)
	unknown := g.Try(0, g.vote(0, leg("set", "no_such_name", 2500)))
	if got := g.Try(0, g.vote(0, leg("set", "block_interval", 2500))); got != unknown || got.Code != format.CodeUnsupported {
		t.Errorf("it is %v, and an unknown name is %v", got, unknown)
	}
	g.want(format.CodeUnsupported, g.vote(0, leg("set", "format", 4), leg("set", "block_interval", 2500)))
}

func TestTheIntervalKeepsItsBounds(t *testing.T) {
	g := paced(t, genesis.Format4)
	for _, wrong := range []any{0, 2499, 5001, "3s"} {
		g.want(format.CodeBadCall, g.vote(0, leg("set", "block_interval", wrong)))
	}
	g.enact(leg("set", "block_interval", 2500))
	if got := g.Charter().BlockInterval.Duration; got != 2500*time.Millisecond {
		t.Errorf("the interval is %v", got)
	}
}

func TestShorterHeightsLeaveQuotasAsMuchASecond(t *testing.T) {
	for name, sender := range map[string]byte{"the public's": 7, "a row's and the public's": 1} {
		g := paced(t, genesis.Format4)
		paidIn := func(heights int) (paid int) {
			for range heights {
				paid += 3 - len(g.order(g.sign(keyOf(sender), legA), g.sign(keyOf(sender), legA), g.sign(keyOf(sender), legA)))
			}
			return paid
		}
		paidIn(6 * window) // what the quotas held at first
		before := paidIn(20)
		g.enact(leg("set", "block_interval", 2500))
		paidIn(6 * window)
		if after := paidIn(40); after != before || before == 0 {
			t.Errorf("%s: 100 s paid for %d transactions, and now for %d", name, before, after)
		}
	}
}
