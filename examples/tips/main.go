// Tips is a thirteenth application: a jar for each person, which anyone can
// fill and only its owner can empty. docs/use/guide-application.md walks through it.
package main

import "tidewater.example/megablock/appkit"

func main() { appkit.Main(app) }

var app = appkit.App{
	Name: "tips", Version: "1",
	Run: appkit.Methods{
		"tip":     appkit.Method(tip),
		"collect": appkit.Method(collect),
	}.Run,
	Query: appkit.Queries{"average": appkit.Answer(average)}.Run,
}

type jar struct{ amount, tips uint64 }

var jars = appkit.NewTable[appkit.Address, jar]("jar")

// tip moves dollars from the bundle's purse into somebody's jar.
func tip(leg *appkit.Leg, a struct {
	to      appkit.Address
	portion appkit.Portion
}) error {
	amount, err := leg.Take("USD", a.portion)
	if err != nil {
		return err
	}
	j := jars.Get(leg, a.to)
	jars.Set(leg, a.to, jar{appkit.Add(j.amount, amount), j.tips + 1})
	return nil
}

// collect empties the sender's jar into the purse.
func collect(leg *appkit.Leg, _ struct{}) error {
	j, ok := jars.Lookup(leg, leg.Sender)
	if !ok {
		return appkit.Reject("empty", "nobody has tipped you")
	}
	jars.Delete(leg, leg.Sender)
	leg.Give("USD", j.amount)
	return nil
}

func average(q *appkit.Query, owner appkit.Address) (uint64, error) {
	j := jars.Get(q, owner)
	return j.amount / max(j.tips, 1), nil
}
