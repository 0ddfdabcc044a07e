package node

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/genesis"
)

func TestARecoveryCountsPower(t *testing.T) {
	g := &genesis.Genesis{Validators: []genesis.Validator{{Name: "a", Power: 5}, {Name: "b", Power: 2}, {Name: "c", Power: 1}, {Name: "d", Power: 1}}}
	for _, c := range []struct {
		self, gone, awaited, refusal string
		indices                      []int
		unwitnessed                  bool
	}{
		{self: "a", awaited: "b c d"},
		{self: "b", gone: "d c d", awaited: "a", indices: []int{2, 3}},
		{self: "a", gone: "d", awaited: "b c", indices: []int{3}, unwitnessed: true},
		{self: "a", gone: "b c", refusal: "too little power"},
		{self: "a", gone: "a", refusal: "not another validator"},
		{self: "a", gone: "e", refusal: "not another validator"},
	} {
		r, err := planRecovery(g.Roster(), c.self, strings.Fields(c.gone))
		if (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: %v", c, err)
		}
		if strings.Join(r.Awaited, " ") != c.awaited || !slices.Equal(r.gone, c.indices) || r.Unwitnessed != c.unwitnessed {
			t.Errorf("%+v: got %+v", c, r)
		}
	}
}
