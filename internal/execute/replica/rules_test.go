package replica

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

func TestWorkUnderOtherRulesIsAnotherTask(t *testing.T) {
	under := func(rules uint64) []*Task {
		work := order.Work{Segments: []*order.Segment{{Rules: rules}}, Legs: bundle.Share{Legs: 1}, Rules: rules}
		return SubBlockTasks(&format.Manifest{}, []order.Work{work})[0]
	}
	for i, task := range under(1) {
		if task.input(format.Hash{}) == under(0)[i].input(format.Hash{}) || task.request(1, false).Rules != 1 {
			t.Errorf("task %d takes no account of its rules", i)
		}
	}
}
