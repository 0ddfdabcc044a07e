package check

import (
	"strings"
	"testing"

	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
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

// A window of one height has 128 rows, of which the public may open 64. The zero address and four node keys have five.
func TestATableIsFullExactlyWhenTheModelHasCountedItsRows(t *testing.T) {
	const room = 59
	for firstRefused, right := range map[int]bool{room - 1: false, room: true, room + 1: false} {
		s := newStory(t, nil)
		g := *s.genesis
		g.Window, g.Prices = 1, &genesis.Prices{Leg: 1, Row: 1, PublicRate: 1 << 20, FounderRate: 1}
		s.adopt(s.firstCharter(), 0, 1, 2)
		r := s.replay
		r.genesis, r.charging.model = &g, model.NewCredit(&g, model.Charter{})
		block := &megablock{commit: &commit{manifest: &format.Manifest{Height: 2}}}
		for i := range room + 2 {
			d := format.Draft{Expiry: 2, Legs: []format.Leg{{App: "ledger"}}, Sections: format.Sections{Reference: 1}}
			tx := must.Get(d.Blank(format.Address{1, byte(i)}))
			if block.cut = append(block.cut, tx); i >= firstRefused {
				block.unrun = append(block.unrun, format.Result{ID: tx.ID, Outcome: format.Reject(0, format.CodeTableFull, "")})
			}
		}
		block.ordered = block.cut
		r.order(block)
		r.charge(block)
		if found := s.findings.all().Violations; right != (len(found) == 0) {
			t.Errorf("with %d rows opened, the checker finds %v", firstRefused, found)
		}
	}
}
