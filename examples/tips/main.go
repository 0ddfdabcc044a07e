// Tips is a thirteenth application: a jar for each person, which anyone can
// fill and only its owner can empty. docs/use/guide-application.md walks through it.
package main

import "tidewater.example/megablock/appkit"

func main() { appkit.Main(app) }

var app = appkit.App{
	Name: "tips", Version: "1", KitRules: 1,
	Run: appkit.Methods{
		"tip":     appkit.Method(tip),
		"collect": appkit.Returning(collect),
	}.Run,
	Query:  appkit.Queries{"average": appkit.Answer(average)}.Run,
	Schema: appkit.Schema{jars, tipped},
}

type jar struct {
	amount uint64 `decimals:"6" unit:"USD"`
	tips   uint64
}

var (
	jars   = appkit.NewTable[appkit.Address, jar]("jar")
	tipped = appkit.NewEvent[jar]("tipped") // says what the jar holds after a tip
)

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
	j = jar{appkit.Add(j.amount, amount), j.tips + 1}
	jars.Set(leg, a.to, j)
	tipped.Emit(leg, j)
	return nil
}

// collect empties the sender's jar into the purse, and returns what it held.
func collect(leg *appkit.Leg, _ struct{}) (jar, error) {
	j, ok := jars.Lookup(leg, leg.Sender)
	if !ok {
		return j, appkit.Reject("empty", "nobody has tipped you")
	}
	jars.Delete(leg, leg.Sender)
	leg.Give("USD", j.amount)
	return j, nil
}

func average(q *appkit.Query, owner appkit.Address) (uint64, error) {
	j := jars.Get(q, owner)
	return j.amount / max(j.tips, 1), nil
}
