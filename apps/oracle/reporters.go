package oracle

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// restrictable are the first rules under which a feed can list its reporters.
const restrictable = 3

type appointment struct {
	id       uint64
	reporter appkit.Address
}

type mark struct{ set uint64 }

// A feed stays restricted when its last reporter is dismissed. Those who rely on it would otherwise find it open.
var (
	restricted = appkit.NewTable[uint64, mark]("restricted")
	reporters  = appkit.NewTable[appointment, mark]("reporter")
)

func mayReport(leg *appkit.Leg, id uint64) error {
	if leg.Rules >= rule.Mended && !till.IsDemonstration(leg) && restricted.Get(leg, id).set == 0 {
		return till.OnlyOperator(leg)
	}
	if leg.Rules >= restrictable && restricted.Get(leg, id).set != 0 && reporters.Get(leg, appointment{id, leg.Sender}).set == 0 {
		return appkit.Reject(rule.Denied, "only its reporters may report to feed %d", id)
	}
	return nil
}

// operated finds a feed for its operator.
func operated(leg *appkit.Leg, id uint64) (feed, error) {
	f, err := feeds.Find(leg, id)
	if err == nil {
		err = till.OnlyOperator(leg)
	}
	return f, err
}

// restrict replaces all samples, since anyone may have reported those a moment ago.
func restrict(leg *appkit.Leg, a struct {
	id    uint64
	price uint64 `decimals:"6"`
}) error {
	f, err := operated(leg, a.id)
	if err == nil {
		err = rule.Positive("the price", a.price)
	}
	if err != nil {
		return err
	}
	f.samples = [window]uint64{a.price, a.price, a.price, a.price, a.price}
	feeds.Set(leg, a.id, f)
	restricted.Set(leg, a.id, mark{1})
	return nil
}

func appoint(leg *appkit.Leg, a appointment) error {
	if _, err := operated(leg, a.id); err != nil {
		return err
	}
	if restricted.Get(leg, a.id).set == 0 {
		return appkit.Reject(rule.Early, "feed %d is open to anyone: restrict it first", a.id)
	}
	reporters.Set(leg, a, mark{1})
	return nil
}

func dismiss(leg *appkit.Leg, a appointment) error {
	if _, err := operated(leg, a.id); err != nil {
		return err
	}
	if reporters.Get(leg, a).set == 0 {
		return appkit.Reject(rule.NotFound, "that is no reporter of feed %d", a.id)
	}
	reporters.Delete(leg, a)
	return nil
}
