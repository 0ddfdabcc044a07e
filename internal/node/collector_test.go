package node

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/execute"
)

func TestTheHeapIsKeptSmallOnlyDuringAShortReplay(t *testing.T) {
	const newest = 10_000
	for name, test := range map[string]struct {
		node, app format.Height
		running   bool
		want      int
	}{
		"at the tip":                {newest, newest - 2, true, GCPercent},
		"the node replays":          {newest - 100, newest - 100, false, replayGCPercent},
		"an application replays":    {newest, newest - 100, true, replayGCPercent},
		"the replay is long":        {1, 1, true, GCPercent},
		"an application is down":    {newest, 0, false, GCPercent},
		"an application has paused": {newest, newest - leastLag, true, GCPercent},
	} {
		apps := []execute.ApplicationStatus{{Running: test.running, Height: test.app}}
		if got := gcPercent(execute.Status{Height: test.node, Newest: newest, Applications: apps}); got != test.want {
			t.Errorf("%s: %d%%, want %d%%", name, got, test.want)
		}
	}
}
