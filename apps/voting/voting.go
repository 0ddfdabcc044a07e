// Package voting runs polls of four choices. Accounts are free to make, so heads
// cannot be counted: free signals are only advisory, and paid votes decide.
package voting

import (
	"slices"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/registry"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// issuerRules are the first under which issuers control their assets here.
const issuerRules = 3

// App is the voting service.
var App = appkit.App{
	Name: "voting", Version: "6", Rules: rule.Mended, KitRules: 2, SecondKitRules: rule.Mended,
	PolicyRules: issuerRules, Genesis: till.Genesis(genesis),
	Run: till.With(issuerRules, appkit.Methods{
		"signal":  registry.Method(polls, signal),
		"vote":    registry.Method(polls, vote),
		"restart": registry.Method(polls, restart),
	}).Run,
	Query:  appkit.Queries{"winner": appkit.Answer(winner)}.Run,
	Schema: appkit.Schema{polls, till.Schema},
}

const choices = 4

type poll struct {
	chair   appkit.Address
	round   uint64
	end     uint64 `unit:"time"`
	signals [choices]uint64
	votes   [choices]uint64 `decimals:"6" unit:"USD"`
}

func (p *poll) accepts(leg *appkit.Leg, choice uint64) error {
	if err := rule.Before(leg, p.end); err != nil {
		return err
	}
	if choice >= choices {
		return appkit.Reject(rule.Invalid, "the choices are 0 to %d", choices-1)
	}
	return nil
}

var polls = registry.New[poll]("poll")

func genesis(g *appkit.Genesis, operator appkit.Address) {
	polls.Fill(g, poll{chair: operator, end: registry.Far})
}

func signal(leg *appkit.Leg, p *poll, a struct {
	choice uint64
	tip    uint64 `decimals:"6" unit:"USD"`
}) error {
	if err := p.accepts(leg, a.choice); err != nil {
		return err
	}
	p.signals[a.choice]++
	return till.Tip(leg, a.tip)
}

// vote names the round, or a late vote could be spent on the next question.
func vote(leg *appkit.Leg, p *poll, a struct {
	round, choice uint64
	portion       appkit.Portion `decimals:"6" unit:"USD"`
}) error {
	if a.round != p.round {
		return appkit.Reject(rule.Changed, "the poll is in round %d", p.round)
	}
	if err := p.accepts(leg, a.choice); err != nil {
		return err
	}
	weight, err := till.Collect(leg, a.portion)
	rule.Credit(&p.votes[a.choice], weight)
	return err
}

// restart begins the next round. It cannot wipe out the votes of one that is still
// running, save round 0, which stands from genesis and asks nothing.
func restart(leg *appkit.Leg, p *poll, a struct{ seconds uint64 }) error {
	if err := rule.Only(leg, "chair", p.chair); err != nil {
		return err
	}
	if err := rule.Positive("the duration", a.seconds); err != nil {
		return err
	}
	if p.round > 0 && leg.Now < p.end {
		return appkit.Reject(rule.Early, "round %d goes on until %d", p.round, p.end)
	}
	*p = poll{chair: p.chair, round: p.round + 1, end: appkit.Add(leg.Now, a.seconds)}
	return nil
}

func winner(q *appkit.Query, id uint64) (uint64, error) {
	p, err := polls.Find(q, id)
	return uint64(slices.Index(p.votes[:], slices.Max(p.votes[:]))), err
}
