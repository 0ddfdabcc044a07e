package api

import (
	"testing"
	"time"
)

func TestBusyStreamsShareABeatAndQuietOnesDoNotWait(t *testing.T) {
	var b beat
	for _, step := range []struct {
		why            string
		at, wait, took int
	}{
		{"the first", 0, 0, 1},
		{"a trickle", 1, 0, 1},
		{"a gateway", 2, 0, 120},
		{"its next batch", 18, 0, 120},
		{"a second gateway", 20, 10, 0},
		{"a third", 29, 1, 240},
		{"the first again", 34, 8, 3},
		{"after a small beat", 43, 2, 1},
		{"after a lull", 100, 0, 1},
	} {
		if got := b.join(time.UnixMilli(int64(step.at))); got != time.Duration(step.wait)*time.Millisecond {
			t.Errorf("%s waits %v, want %d ms", step.why, got, step.wait)
		}
		b.took(step.took, true)
	}
}

func TestANodeWithIdleCoresKeepsAQuickerBeat(t *testing.T) {
	var b beat
	for at := range int64(100) {
		if got := b.join(time.UnixMilli(at)); got > 4*time.Millisecond {
			t.Fatalf("at %d ms a stream waits %v", at, got)
		}
		b.took(100, false)
	}
}
