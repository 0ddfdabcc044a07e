package order_test

import (
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestOnlyAPaymentInOneApplicationThatJoinsIsASingle(t *testing.T) {
	g := withKeys(t)
	g.want(format.CodeBadCall, g.vote(0, leg("application", "a", "joins", "on"))) // It has rules 0.
	g.want(format.CodeBadCall, g.vote(0, leg("application", "old", "rules", 1), leg("application", "old", "joins", "on")))
	g.enact(leg("application", "a", "rules", 1), leg("application", "a", "joins", "on"), leg("application", "b", "rules", 1))
	references := uint64(0)
	withReference := func(d *format.Draft) {
		references++
		d.Once, d.NotBefore, d.NotAfter, d.Reference = format.Once{}, 0, 0, references
	}
	isSingle := func(name string, change func(*format.Draft)) bool {
		d := g.keyed(name, time.Hour, "a", "a")
		change(&d)
		if d.Parties != nil {
			d.Seals = []format.Seal{d.Seal(0, account(1), keyOf(1))}
		}
		o := g.Order(g.time, batchesOf(must.Get(d.Sign(keyOf(1)))))
		return len(o.Queues[0])+len(o.Queues[1]) == 1
	}
	for name, c := range map[string]struct {
		change func(*format.Draft)
		single bool
	}{
		"a key":       {func(*format.Draft) {}, true},
		"a reference": {withReference, true},
		"neither":     {func(d *format.Draft) { d.Sections = format.Sections{} }, false},
		"a reference and times": {func(d *format.Draft) {
			withReference(d)
			d.NotAfter, d.Parties, d.Actors = g.time+1000, []format.Party{format.OneKey(account(1)).Party()}, []uint8{0, 0}
		}, false},
		"a feed":              {func(d *format.Draft) { d.Feeds = []format.Feed{{Leg: 1}} }, false},
		"two applications":    {func(d *format.Draft) { d.Legs[1].App = "b" }, false},
		"another application": {func(d *format.Draft) { d.Legs[0].App, d.Legs[1].App = "b", "b" }, false},
		"calls too large":     {func(d *format.Draft) { d.Legs[0].Call = make([]byte, format.MaxBundleCallBytes+1) }, false},
	} {
		if isSingle(name, c.change) != c.single {
			t.Errorf("with %s it is a single: %t", name, !c.single)
		}
	}
	if g.enact(leg("application", "a", "joins", "off")); isSingle("k", func(*format.Draft) {}) {
		t.Error("it is still joined")
	}
}
