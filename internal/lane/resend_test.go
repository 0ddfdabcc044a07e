package lane

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
)

// Copies would keep a full link full, and a full link is the likeliest reason that a batch waits.
func TestBatchThatCutsPassOverIsNeitherSentAgainNorBatchedAnew(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		own, _ := s.withheld(0, 1)
		s.receiveBatch(0, own[0].Bytes)
		reminders := 0
		for height := range 20 * s.limits.patience {
			s.Ordered(height+1, nil)
			if len(s.passedOver) > 0 {
				<-s.passedOver
				reminders++
			}
		}
		if kept := len(s.ownUnordered()); kept != 1 || reminders != 20 || s.sent.Load() > 0 {
			t.Errorf("it keeps %d batches, after %d reminders and %d copies", kept, reminders, s.sent.Load())
		}
	})
}

func TestOnlyItsOwnersReminderKeepsABatch(t *testing.T) {
	for from, kept := range map[mesh.Peer]bool{3: true, 2: false} {
		onStage(t, 4, func(t *testing.T, s *stage) {
			chain, _ := s.withheld(3, 2)
			s.receiveBatch(3, chain[0].Bytes)
			request := encodePoll([]*held{{Batch: chain[0]}, {Batch: chain[1]}})
			for i := range format.Height(20) {
				must.Get(s.answerReminder(t.Context(), from, request))
				s.Ordered((i+1)*s.limits.patience, nil)
			}
			if reply := must.Get(s.answerReminder(t.Context(), 3, request)); (reply[0] == 1) != kept || reply[1] != 0 {
				t.Errorf("after reminders from %d it answers %v", from, reply)
			}
		})
	}
}
