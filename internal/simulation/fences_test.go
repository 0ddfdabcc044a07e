package simulation

import (
	"maps"
	"slices"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/engine/wire"
)

// fences repeats the rule for those of a block without the product's code, given its parent and the precommits in it.
func (a *auditor) fences(below *block, commit *types.Commit) certificate.Fences {
	if below == nil {
		return nil
	}
	height, signed, before := format.Height(below.Height)+1, format.Height(commit.Height), certificate.FencesIn(below.AppHash)
	fences, roster, seats := before, a.rosterAt(signed), a.cometAt(signed).Index
	carried := map[int]int64{}
	for seat, precommit := range commit.Signatures {
		if seat < len(seats) && precommit.BlockIDFlag == types.BlockIDFlagCommit {
			carried[precommit.Timestamp.Nanosecond()%1e6] += roster.Power(seats[seat])
		}
	}
	for _, digits := range slices.Sorted(maps.Keys(carried)) {
		if digits > 0 && digits <= 244*4096 && 3*carried[digits] >= roster.Total() && before.Of((digits-1)%4096).Height <= signed {
			fences = fences.With(certificate.Fence{Validator: (digits - 1) % 4096, Height: height, Mark: (digits - 1) / 4096})
		}
	}
	return fences
}

// checkRequest sees that a lost record waits for a fence one height beyond all that its key could have signed. The fence
// mostly comes later still, which would hide a wrong bound from the lemma about restored records.
func (l *life) checkRequest(message []byte) {
	request, reach := must.Get(wire.ParseFenceRequest(message)), l.ghost.unchecked
	if request.Mark%2 == 0 && request.Above <= reach.Height && l.honest() && l.ctx.Err() == nil {
		l.complain("lemma: %v could have signed a %v, and asks for a fence above height %d", l.node, reach, request.Above)
	}
}

func (a *auditor) checkFences(height format.Height, b *block) {
	fences := certificate.FencesIn(b.AppHash)
	if want := a.fences(a.parentOf(b), b.LastCommit); !slices.Equal(fences, want) {
		a.fail("fences: height %d is decided with %v, and not %v", height, fences, want)
	}
	for _, fence := range fences {
		if fence.Height == height {
			a.count("fences recorded")
			a.nodes[fence.Validator].owesFence = false
		}
	}
}
