package order_test

import (
	"testing"

	"tidewater.example/megablock/format"
)

func TestTheCouncilCanCorrectTheConfigOfAnApplicationThatHasNeverRun(t *testing.T) {
	format3Mends(t, "an application's config cannot be corrected", func() *governed { return adopted(t, 1) }, func(g *governed) bool {
		g.enact(leg("application", "a", "state", "suspended"))
		g.order(g.vote(0, leg("application", "a", "config", `{"right": 1}`)))
		own, _ := g.book.GenesisOf(0)
		if other, founding := g.book.GenesisOf(1); !founding || other.Hash() != g.genesis.Hash() {
			t.Error("another application's genesis has changed")
		}
		return string(own.Applications[0].Config) != `{"right":1}`
	})
}

func TestNoRootCanComeOfAConfigThatIsReplaced(t *testing.T) {
	g, correction := adopted(t, 1), leg("application", "a", "config", "{}")
	g.enact(leg("set", "format", 3))
	g.want(format.CodeUnsupported, g.vote(0, leg("application", "a", "state", "suspended"), correction))
	g.order(g.sign(key, legA))
	g.enact(leg("application", "a", "state", "suspended"))
	if _, err := g.Order(0, nil).Settle([]int{1, 0, 0}, nil); err == nil {
		t.Error("it may start while it is suspended")
	}
	g.NoteRoots(&format.Manifest{Apps: []format.SubBlock{{Root: format.Hash{1}}}})
	if _, err := g.Order(0, nil).Settle([]int{1, 0, 0}, nil); err != nil {
		t.Errorf("one that has started cannot run its queue: %v", err)
	}
	g.want(format.CodeUnsupported, g.vote(0, correction))
}
