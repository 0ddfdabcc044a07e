package steps

import (
	"slices"
	"testing"
	"time"
)

func TestALogKeepsTheLastTimeOfEachStepOfTheNewestHeights(t *testing.T) {
	var log Log
	log.Note(2, Received, time.UnixMicro(10))
	log.Note(2, Decided, time.UnixMicro(11))
	log.Note(3, Received, time.UnixMicro(20))
	log.Note(3, Received, time.UnixMicro(30))
	log.Note(2+Kept, Received, time.UnixMicro(40))
	log.Note(2, Applied, time.UnixMicro(50)) // Its place is taken.

	want := []Times{{Height: 3, At: [Count]int64{Received: 30}}, {Height: 2 + Kept, At: [Count]int64{Received: 40}}}
	if got := log.Above(0); !slices.Equal(got, want) {
		t.Errorf("the log holds %v, want %v", got, want)
	}
	if got := log.Above(3); !slices.Equal(got, want[1:]) {
		t.Errorf("above height 3 the log holds %v, want %v", got, want[1:])
	}
}
