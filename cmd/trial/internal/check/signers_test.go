package check

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/cmd/trial/internal/record"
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

// Each story is some heights with one keyed payment each. The node with the bug queues the last, where ordering must end it.
func TestOrderingThatMishandlesAKeyIsCaught(t *testing.T) {
	const minute = 60_000
	type height struct {
		time, deadline int64
		legs           int
		ended          string // at ordering
		expires        int    // an earlier height, whose bundle ends unrun
	}
	for bug, story := range map[string][]height{
		"keys that a restart loses":              {{time: 1, deadline: minute}, {time: 9 * minute, deadline: 10 * minute, ended: "duplicate"}},
		"a duplicate that does not move the end": {{time: 1, deadline: minute}, {time: 2, deadline: 90 * minute, ended: "duplicate"}, {time: 80 * minute, deadline: 90 * minute, ended: "duplicate"}},
		"a key that is given back once it is another's": {
			{time: 1, deadline: minute, legs: 1}, {time: 60 * minute, deadline: 61 * minute, expires: 1}, {time: 60 * minute, deadline: 61 * minute, ended: "duplicate"},
		},
		"a payment that is ordered after its deadline": {{time: minute + 1, deadline: minute, ended: "untimely"}},
	} {
		for _, planted := range []bool{false, true} {
			s, ids := newStory(t, nil), []format.ID{{}}
			for i, h := range story {
				d := format.Draft{Salt: uint64(i), Expiry: 3, Legs: slices.Repeat([]format.Leg{{App: "ledger"}}, 1+h.legs)}
				d.Once.Key, d.NotAfter = "k", h.deadline
				tx := must.Get(d.Blank(format.Address{1}))
				block := &megablock{commit: &commit{manifest: &format.Manifest{Height: format.Height(i + 1), Time: h.time}}, cut: []*format.Tx{tx}}
				if ids = append(ids, tx.ID); h.expires > 0 {
					block.unrun = []format.Result{{ID: ids[h.expires], Outcome: format.Outcome{Status: format.Expired, Code: format.CodeExpired}}}
				}
				if h.ended != "" && (!planted || i < len(story)-1) {
					block.unrun = []format.Result{{ID: tx.ID, Outcome: format.Reject(0, h.ended, "")}}
				}
				s.replay.order(block)
			}
			if found := s.findings.all().Violations; planted != (len(found) > 0) {
				t.Errorf("%s, planted being %t: the checker finds %v", bug, planted, found)
			}
		}
	}
}

func TestARefusalForTheRoomOfKeysThatIsThereIsCaught(t *testing.T) {
	s, d := newStory(t, nil), format.Draft{Expiry: 1, Legs: []format.Leg{{App: "ledger"}}, Sections: format.Sections{NotAfter: 1, Once: format.Once{Key: "k"}}}
	tx := must.Get(d.Blank(format.Address{1}))
	refusal := format.Result{ID: tx.ID, Outcome: format.Outcome{Status: format.Refused, Code: format.CodeBacklog, Reason: "too many idempotency keys are remembered"}}
	s.replay.order(&megablock{commit: &commit{manifest: &format.Manifest{Height: 1}}, cut: []*format.Tx{tx}, unrun: []format.Result{refusal}})
	s.want(record.RuleModel, "no room for the key")
}
