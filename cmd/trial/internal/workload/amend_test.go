package workload

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

func TestChangesReplacesEveryValidatorWithTwoSpareMachines(t *testing.T) {
	w := must.Get(Parse(must.Get(os.ReadFile("../../../../workloads/changes.json"))))
	if last := w.Holders(nil, len(w.Phases)); slices.Min(last) < w.Validators || len(w.undergone(Rotate, len(w.Phases))) != w.Validators {
		t.Errorf("%v are left, or not all have had new keys", last)
	}
	if machines := w.Machines()[w.Validators:]; !slices.Equal(machines, []int{7, 8, 0, 1, 2, 3, 4}) {
		t.Errorf("the successors have the machines %v", machines)
	}
	if _, err := w.Override(Overrides{Only: []string{"before", "hand_over1"}}); err == nil || !strings.Contains(err.Error(), "must join") {
		t.Errorf("a handover to nobody: %v", err)
	}
}
