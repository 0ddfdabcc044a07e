package simulation

import (
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/knownbug"
)

// In this world a validator restarts at a height that is stuck without it, and three of its
// four applications stay away. See journal/bug-slow-return-in-late-rounds.md.
//
// A seed's history changes with the code. If the failure goes while the waits that the journal
// names are as they were, the bug is not mended, and this test needs another seed.
func TestAStuckHeightIsDecidedSoonAfterANeededValidatorReturns(t *testing.T) {
	const seed = 11301336
	bug := knownbug.Expect(t, "a validator that returns in late rounds with its applications away holds up the height for over 30 s")
	runSeeds(seededBinary(t), []uint64{seed}, nil, func(r report) bool {
		if first, _, _ := strings.Cut(r.Failure, "\n"); strings.HasPrefix(first, "progress: height 1 is not decided") {
			bug.Errorf("seed %d: %s", seed, strings.TrimRight(first, ": "))
		} else if r.Failure != "" {
			t.Errorf("seed %d: %s", seed, r.Failure)
		}
		return true
	})
}
