package engine

import (
	"testing"
	"time"

	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/tendermint"
)

func at(ms int) time.Time { return time.UnixMilli(int64(ms)) }

func TestDeadline(t *testing.T) {
	since, slot, proposed := at(1000), at(1800), at(900)
	waits := budget.Round{Trip: 1, Proposal: 10, Prevotes: time.Second, Precommits: 100, Rest: 1000}
	for name, c := range map[string]struct {
		pause
		want time.Time
	}{
		"a height opens at once":                   {pause{what: tendermint.ForSlot}, since},
		"an absent proposer is not waited for":     {pause{what: tendermint.ForProposal, pointless: true}, since.Add(waits.Rest)},
		"nor is the next, if absent too":           {pause{what: tendermint.ForPrecommits, pointless: true}, since.Add(waits.Rest)},
		"a proposer's time counts from the slot":   {pause{what: tendermint.ForProposal}, slot.Add(waits.Proposal)},
		"prevotes have their time from a proposal": {pause{what: tendermint.ForPrevotes, proposed: proposed}, proposed.Add(waits.Prevotes)},
		"and without one only two trips":           {pause{what: tendermint.ForPrevotes}, since.Add(2 * waits.Trip)},
		"the next proposer waits for locks":        {pause{what: tendermint.ForPrecommits, pointless: true, collecting: true}, since.Add(waits.Precommits)},
	} {
		c.since, c.slot, c.budget = since, slot, waits
		if got := c.deadline(); !got.Equal(c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
