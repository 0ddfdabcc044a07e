package execute

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/bundle"
)

func TestAHintCannotComeBeforeItsBundle(t *testing.T) {
	var o overruns
	b := &bundle.Bundle{Position: format.Position{Ordered: 43}}
	o.note(10, 100, b.Position)
	if usual, _ := o.sort(43, []*bundle.Bundle{b}); len(usual) != 1 {
		t.Error("a bundle is held back for an overrun from before it was ordered")
	}
}

func TestABundleThatOverranIsTriedEverLessOften(t *testing.T) {
	var o overruns
	b := &bundle.Bundle{Position: format.Position{Ordered: 10}}
	var tried []format.Height
	for height := format.Height(10); height < 30; height++ {
		if usual, retries := o.sort(height, []*bundle.Bundle{b}); len(usual)+len(retries) > 0 {
			tried = append(tried, height)
			o.note(height, 100, b.Position)
		}
	}
	if !slices.Equal(tried, []format.Height{10, 11, 12, 14, 18, 26}) {
		t.Errorf("it was tried at heights %v", tried)
	}
}

func TestARetryStaysDueUntilItIsTried(t *testing.T) {
	var o overruns
	b := &bundle.Bundle{Position: format.Position{Ordered: 10}}
	due := func(height format.Height) bool {
		_, retries := o.sort(height, []*bundle.Bundle{b})
		return len(retries) == 1
	}
	o.note(10, 100, b.Position)
	if !due(11) || !due(43) {
		t.Error("a bundle that no proposer had time for must wait as if it had overrun again")
	}
	o.note(43, 100, b.Position)
	if due(44) || due(73) || !due(74) {
		t.Error("a bundle that has overrun again does not back off")
	}
}

func TestRetriesKeepTheirTurnsBehindThoseTriedLess(t *testing.T) {
	var o overruns
	turns := make([]*bundle.Bundle, 3)
	for i := range turns {
		turns[i] = &bundle.Bundle{Position: format.Position{Ordered: 10, Index: i}}
		o.note(10, 100, turns[i].Position)
	}
	o.note(11, 100, turns[0].Position)
	if _, retries := o.sort(12, turns); !slices.Equal(retries, []*bundle.Bundle{turns[1], turns[2], turns[0]}) {
		t.Error("the last in line, or one that has overrun twice, is tried first")
	}
}
