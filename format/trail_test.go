package format

import (
	"math/rand/v2"
	"testing"
)

func TestATrailGivesEveryReceiptTheVerdictThatItHasAlone(t *testing.T) {
	random, segment := rand.New(rand.NewPCG(1, 2)), &SegmentResults{Ordered: 1, List: make([]Result, 77)}
	for i := range segment.List {
		segment.List[i].ID[8] = byte(i)
	}
	results := Results{segment}
	manifest := &Manifest{Height: 1, Apps: []SubBlock{{Results: results.Root()}}}
	var trail Trail
	for i := range 5000 {
		r := results.Receipt(1, 0, 0, i/3%len(segment.List))
		step, sound := &r.Path[random.IntN(len(r.Path))], false
		switch random.IntN(8) {
		case 0:
			step.Hash[random.IntN(len(step.Hash))]++
		case 1:
			step.Left = !step.Left
		case 2:
			r.ID[9]++
		case 3:
			r.Path = r.Path[1:]
		default:
			sound = true
		}
		if alone, along := r.Verify(manifest), trail.Verify(&r, manifest); (alone == nil) != sound || (along == nil) != sound {
			t.Fatalf("receipt %d is sound: %v; alone: %v; on the trail: %v", i, sound, alone, along)
		}
	}
}
