package check

import (
	"slices"
	"testing"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/rules/order"
)

// adopt commits a height that applies the votes of some keys, and announces a charter. It returns the link.
func (s *story) adopt(c *genesis.Charter, keys ...int) []byte {
	return s.vote(c, []format.Leg{order.AdoptLeg(s.alice, nil)}, keys...)
}

func (s *story) vote(c *genesis.Charter, legs []format.Leg, keys ...int) []byte {
	d, votes := s.empty(), []*format.Tx(nil)
	for _, key := range keys {
		draft := format.Draft{Genesis: s.genesis.Hash(), Expiry: s.height, Legs: legs}
		vote := must.Get(draft.Sign(certificatetest.Key(key)))
		votes, d.unrun = append(votes, vote), append(d.unrun, format.Result{ID: vote.ID})
	}
	batch := format.NewBatch(0, 1, format.Hash{}, votes)
	d.manifest.Cut, d.manifest.Node.Root = format.Cut{{Tip: batch.Digest, Count: 1}}, format.NodeRoot(format.Hash{}, c.Hash())
	reply := s.certify(d)
	block := must.Get(s.open(reply, s.height))
	if other := format.NewBatch(0, 2, format.Hash{}, votes); !block.needsCut() || block.openCut([][]byte{other.Bytes}) == nil {
		s.t.Error("the checker does without the true cut")
	}
	must.Do(block.openCut([][]byte{batch.Bytes}))
	s.inspect(func(r *replay) { r.apply(block) })
	return format.Link{Certificate: reply.Certificate, Charter: c.Encode()}.Encode()
}

func (s *story) firstCharter() *genesis.Charter {
	c := s.genesis.Charter()
	c.Previous, c.Start, c.Format = s.genesis.Hash(), 1+genesis.FirstNotice, genesis.Format
	copy(c.Operators, slices.Repeat([]genesis.Operator{{Key: s.alice}}, 3))
	return c
}

func TestForgedVotes(t *testing.T) {
	for key, want := range map[int]record.Violation{
		3: {},
		0: {Rule: record.RuleModel, Detail: "in the model rejected"},
		4: {Rule: record.RuleOnce, Detail: "no validator's vote"},
	} {
		s := newStory(t, nil)
		s.adopt(s.firstCharter(), 0, 1, 2)
		s.adopt(s.firstCharter(), key)
		s.want(want.Rule, want.Detail)
	}
}

func TestForgedCharters(t *testing.T) {
	for name, forge := range map[string]func(*genesis.Charter){
		"":         func(*genesis.Charter) {},
		"start":    func(c *genesis.Charter) { c.Start++ },
		"previous": func(c *genesis.Charter) { c.Previous[0]++ },
		"operator": func(c *genesis.Charter) { c.Operators[3].Key[0]++ },
		"power":    func(c *genesis.Charter) { c.Roster[0].Power++ },
		"rules":    func(c *genesis.Charter) { c.Applications[0].Rules++ },
	} {
		s := newStory(t, nil)
		c := s.firstCharter()
		forge(c)
		if err := s.checkLinks([][]byte{s.adopt(c, 0, 1, 2)}, s.replay.charters.Announced()); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}
