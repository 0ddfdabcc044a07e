package execute

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/bundle"
)

func TestAHintCannotComeBeforeItsBundle(t *testing.T) {
	var o overruns
	b := &bundle.Bundle{Position: format.Position{Ordered: 43}}
	o.note(10, 100, b.Position)
	if usual, _ := o.sort(43, []*bundle.Bundle{b}); len(usual) != 1 {
		t.Error("a bundle is held back for an overrun from before it was ordered")
	}
}
