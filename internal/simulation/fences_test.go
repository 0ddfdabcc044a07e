package simulation

import (
	"maps"
	"slices"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func (w *world) hasFences(height format.Height) bool {
	return laterFormatOf(w.seed) >= genesis.Format4 && w.oracle.now().hasFormat3(height)
}

// fences repeats the rule for those of a block without the product's code, given the precommits in it.
func (a *auditor) fences(height format.Height, commit *types.Commit) format.Fences {
	below := a.certified(height - 1)
	if below == nil || !a.hasFences(height-1) {
		return nil
	}
	fences, roster, seats := below.Fences, a.rosterAt(height-1), a.cometAt(height-1).Index
	carried := map[int]int64{}
	for seat, precommit := range commit.Signatures {
		if seat < len(seats) && precommit.BlockIDFlag == types.BlockIDFlagCommit {
			carried[precommit.Timestamp.Nanosecond()%1e6] += roster.Power(seats[seat])
		}
	}
	for _, digits := range slices.Sorted(maps.Keys(carried)) {
		if digits > 0 && digits <= 244*4096 && 3*carried[digits] >= roster.Total() {
			fences = fences.With(format.Fence{Validator: (digits - 1) % 4096, Height: height, Mark: (digits - 1) / 4096})
		}
	}
	return fences
}

func (a *auditor) checkFences(height format.Height, b *block) {
	fences := must.Get(format.ParseManifest(b.manifest())).Fences
	if want := a.fences(height, b.LastCommit); !slices.Equal(fences, want) {
		a.fail("fences: height %d is decided with %v, and not %v", height, fences, want)
	}
	for _, fence := range fences {
		if fence.Height == height {
			a.count("fences recorded")
			a.nodes[fence.Validator].owesFence = false
		}
	}
}
