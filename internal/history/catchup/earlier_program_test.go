package catchup

import (
	"strings"
	"testing"

	"tidewater.example/megablock/internal/app/protocol"
)

// Work that was ordered under the earlier rules may settle well above the height of the change.
func TestAfterAVoteTheEarlierProgramNeedsNoHaltHeight(t *testing.T) {
	for _, c := range []struct {
		info  protocol.Info
		halts bool
	}{
		{protocol.Info{RulesFrom: 78}, true},
		{protocol.Info{RulesFrom: 78, Voted: true, Bundles: true}, false},
		{protocol.Info{RulesFrom: 78, Voted: true}, false},
		{protocol.Info{RulesFrom: 78, Voted: true, Height: 77, Refusal: protocol.Refusal{Ordered: 77}}, false},
	} {
		if advice := earlierProgram(c.info); strings.Contains(advice, "halt_height = 77") != c.halts {
			t.Errorf("%+v: %s", c.info, advice)
		}
	}
}
