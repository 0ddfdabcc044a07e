package rejoin

import "testing"

func TestLiarsLeadAnUnattendedRecoveryOnlySoFar(t *testing.T) {
	var ladder []int
	for rung := range 100 {
		ladder = append(ladder, rung*unattendedLead)
	}
	if last := lastCredibleRound(ladder, 0); last > MaxRoundLead {
		t.Errorf("many liars lead it to round %d", last)
	}
	if last := lastCredibleRound([]int{1, 0, 5, 1}, 1); last != 1 {
		t.Errorf("a lone liar leads it to round %d", last)
	}
}
