package catchup

import (
	"testing"
	"testing/synctest"

	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
)

func TestALeapUnderHeavyLoadLeavesThePromisedHeightsToRun(t *testing.T) {
	bug := knownbug.Expect(t, "after a leap under heavy load, reads of the last 60 heights are pruned")
	synctest.Test(t, func(t *testing.T) {
		config := sourceOf(t, 1).config
		config.Applications = []protocol.Application{new(plain)}
		s := New(config)
		if short := s.readableAfterLeap(1000, 1000<<10); short != s.genesis.PromisedHeights() {
			t.Errorf("with heights of 1 KiB it lands %d below the tip", short)
		}
		if short := s.readableAfterLeap(1000, 1000<<19); short != s.genesis.PromisedHeights() {
			bug.Errorf("with heights of 512 KiB it lands %d below the tip", short)
		}
	})
}
