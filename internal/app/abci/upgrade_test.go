package abci

import (
	"testing"

	"tidewater.example/megablock/internal/base/knownbug"
)

// The earlier program has crashed, and so has not saved its last settled blocks.
func TestALateSaverStartsAfterAnUpgradeByHand(t *testing.T) {
	bug := knownbug.Expect(t, "an ABCI application that saves late stays down after an upgrade by hand")
	for _, saveEvery := range []uint64{1, 4} {
		p, dir := snapshotting(saveEvery), shortDir(t)
		r := p.start(t, dir)
		r.advance(5) // block 6
		check(t, r.close())

		config := p.faultyOn("height=").config(dir)
		config.RulesFrom = 6
		a, err := Open(t.Context(), config)
		if err != nil && saveEvery > 1 {
			bug.Errorf("%v", err)
			continue
		}
		check(t, err)
		check(t, a.Close())
	}
}
