package execute_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
)

func TestAForgeryInTheProposersCutCostsABuildAndNoRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.decide(0)
		c.submit(touching("a"), touching("a", "b"))
		c.submit(touching("b"))
		sound, forged := c.unordered[0], c.unordered[1]
		c.check.Store(new(func(cut format.Cut) error {
			if !slices.Contains(cut, forged) {
				return nil
			}
			time.Sleep(linkDelay) // The build is over by then.
			c.mu.Lock()
			defer c.mu.Unlock()
			c.unordered = format.Cut{sound}
			return errors.New("a wrong signature")
		}))
		if m := c.decide(0); !slices.Equal(m.Cut, format.Cut{sound}) {
			t.Errorf("it has proposed %v", m.Cut)
		}
	})
}
