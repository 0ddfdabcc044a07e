package check

import (
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// Nothing outside a node can make its ordering skip a check, so these bugs are planted in a cut's results.
func TestOrderingThatSkipsACheckIsCaught(t *testing.T) {
	owner, heir := format.Address{1}, format.Address{2}
	pay := format.Leg{App: "ledger", Call: format.EncodeCall("burn")}
	relock := format.Leg{Call: format.EncodeCall("lock", heir.Value())}
	as := func(key format.Address) format.Sections {
		return format.Sections{Parties: []format.Party{{Account: owner, Policy: format.OneKey(key)}}, Actors: []uint8{0}}
	}
	late := as(owner)
	late.Reference, late.NotAfter = 2, 1
	for code, cuts := range map[string][]format.Draft{
		"duplicate":    {{Legs: []format.Leg{pay}, Sections: format.Sections{Reference: 1}}, {Legs: []format.Leg{pay}, Sections: format.Sections{Reference: 1}}},
		"unauthorized": {{Legs: []format.Leg{relock}, Sections: as(owner)}, {Legs: []format.Leg{pay}}},
		"untimely":     {{Legs: []format.Leg{pay}}, {Legs: []format.Leg{pay}, Sections: late}},
	} {
		for _, skipped := range []bool{false, true} {
			s := newStory(t, nil)
			for i, d := range cuts {
				d.Expiry = format.Height(i + 1)
				tx := must.Get(d.Blank(owner))
				block := &megablock{commit: &commit{manifest: &format.Manifest{Height: d.Expiry, Time: 2}}, cut: []*format.Tx{tx}}
				if i == 0 && tx.IsNode() {
					s.replay.signing.model.Order(tx, 2)
					s.replay.signing.model.Close()
					continue
				} else if i == 1 && !skipped {
					block.unrun = []format.Result{{ID: tx.ID, Outcome: format.Reject(0, code, "")}}
				}
				s.replay.order(block)
			}
			found := s.findings.all().Violations
			if skipped != (len(found) > 0) || skipped && !strings.Contains(found[0].Detail, "queued, and the model rejected at leg 0: "+code) {
				t.Errorf("with %s skipped being %t, the checker finds %v", code, skipped, found)
			}
		}
	}
}
