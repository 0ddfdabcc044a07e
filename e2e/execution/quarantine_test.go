package execution

import (
	"context"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestAQuarantinedDisputeLetsAnotherApplicationSettle(t *testing.T) { quarantine(t, false) }

func TestTheCouncilCanTurnQuarantineOn(t *testing.T) { quarantine(t, true) }

// Two of four validators have a faulty counter. The bystander is a sound one on all four.
func quarantine(t *testing.T, byVote bool) {
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}, {Name: "bystander"}}, 1, 1, 1, 1)
	n.EditGenesis(func(g *genesis.Genesis) { g.Quarantine = !byVote })
	for i, v := range n.Nodes {
		sound := config.Application{Command: []string{Self(t)}}
		served := map[string]config.Application{"counter": sound, "bystander": sound}
		if i >= 2 {
			served["counter"] = config.Application{Command: []string{"env", "COUNTER_IS_FAULTY=yes", Self(t)}}
		}
		v.Configure(func(c *config.Config) { c.Applications = served })
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	if byVote {
		WantText(t, n.Amend("--wait", "set quarantine on"), "a dispute stops only its application")
	}
	unrelated := SignedBy(Alice, client.Leg("bystander", "add", format.Uint(1)))
	_, err := n.Client.Submit(Patient(t), unrelated)
	Check(t, err)

	Begin(n.Client, client.Submission{Sign: func() (*format.Tx, error) { return n.Client.Sign(AddSeven) }})
	for _, v := range n.Nodes {
		Await(t, v.Name+" to show the dispute", func() bool { return v.Shows(apiv1.Disagreement_KIND_DISPUTE) })
	}
	height := n.Highest()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := n.Client.Submit(ctx, unrelated); err != nil {
		t.Errorf("in a minute of quarantine the chain went from height %d to %d, and the other application gave no receipt: %v", height, n.Highest(), err)
	}
}
