package execute_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestValidatorsKnowHowMuchPowerIsNotAtTheTip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		for i := range g.Validators {
			g.Validators[i].Name = fmt.Sprint("v", i)
		}
		c := newCluster(t, g)
		expect := func(when string, share float64, trailing ...string) {
			t.Helper()
			if got := c.nodes[0].Shortfall(); got.Share != share || !slices.Equal(got.Trailing, trailing) {
				t.Errorf("%s: got %+v, want %v and %v", when, got, share, trailing)
			}
		}
		decide := func(heights int) {
			for range heights {
				c.submit(touching("a"))
				c.decide(0)
			}
		}
		decide(3)
		expect("in calm", 0)

		c.nodes[3].process("a").stall(25 * time.Second)
		decide(10)
		expect("soon after a copy has fallen behind", 0.25)
		decide(10)
		expect("once that has lasted", 0.25, "v3")
		decide(10)
		expect("once it has caught up", 0)

		c.nodes[2].stop()
		time.Sleep(5 * time.Second)
		expect("with one away", 0.25)
	})
}
