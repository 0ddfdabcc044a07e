package appkit_test

import (
	"fmt"
	"log"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/genesis"
)

// A campaign collects pledges, which its owner may have once they reach the goal.
type campaign struct {
	owner        appkit.Address
	goal, raised uint64
}

var campaigns = appkit.NewTable[string, campaign]("campaign")

var crowdfund = appkit.App{
	Name: "crowdfund", Version: "1",
	Run: appkit.Methods{
		"launch":  appkit.Method(launch),
		"pledge":  appkit.Method(pledge),
		"collect": appkit.Method(collect),
	}.Run,
}

func launch(leg *appkit.Leg, a struct {
	name string
	goal uint64
}) error {
	if _, taken := campaigns.Lookup(leg, a.name); taken {
		return appkit.Reject("taken", "%s is already running", a.name)
	}
	campaigns.Set(leg, a.name, campaign{owner: leg.Sender, goal: a.goal})
	return nil
}

func pledge(leg *appkit.Leg, a struct {
	name    string
	portion appkit.Portion
}) error {
	c, ok := campaigns.Lookup(leg, a.name)
	if !ok {
		return appkit.Reject("not_found", "there is no campaign %s", a.name)
	}
	amount, err := leg.Take("USD", a.portion)
	if err != nil {
		return err
	}
	c.raised = appkit.Add(c.raised, amount)
	campaigns.Set(leg, a.name, c)
	return nil
}

func collect(leg *appkit.Leg, name string) error {
	c, ok := campaigns.Lookup(leg, name)
	switch {
	case !ok || c.owner != leg.Sender:
		return appkit.Reject("denied", "you have no campaign %s", name)
	case c.raised < c.goal:
		return appkit.Reject("early", "it has raised %d of %d", c.raised, c.goal)
	}
	campaigns.Delete(leg, name)
	leg.Give("USD", c.raised)
	return nil
}

// A whole application, which moves money to and from the ledger in bundles.
func Example() {
	network, err := appkittest.New(appkittest.Config{
		Apps:     []appkit.App{ledger.App, crowdfund},
		Sections: []genesis.Application{{Name: "ledger", Issues: []string{"USD"}}},
		Accounts: []string{"alice"},
	})
	if err != nil {
		log.Fatal(err)
	}
	defer network.Close()

	fmt.Println(network.Send("bob", "crowdfund launch roof"))
	fmt.Println(network.Send("bob", "crowdfund launch roof 100"))
	fmt.Println(network.Send("alice", "ledger withdraw USD 60", "crowdfund pledge roof all"))
	fmt.Println(network.Read("crowdfund campaign roof"))
	fmt.Println(network.Send("bob", "crowdfund collect roof", "ledger deposit @bob USD all"))
	fmt.Println(network.Send("alice", "ledger withdraw USD 40", "crowdfund pledge roof all"))
	fmt.Println(network.Send("bob", "crowdfund collect roof", "ledger deposit @bob USD all"))
	fmt.Println(network.Query("ledger balance @bob USD"))
	// Output:
	// rejected at leg 0: malformed: want launch name:text goal:number
	// applied
	// applied
	// @bob 100 60
	// rejected at leg 0: early: it has raised 60 of 100
	// applied
	// applied
	// 100 <nil>
}
