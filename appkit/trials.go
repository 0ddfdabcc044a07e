package appkit

import (
	"sync"
	"time"

	"tidewater.example/megablock/internal/app/protocol"
)

// trials are the versions that calls with a budget have made, oldest first. The node names one only
// if its reply arrives, so after [protocol.TrialLife] each is forgotten, released or not.
type trials struct {
	mu   sync.Mutex
	made []trial
}

type trial struct {
	version protocol.Version
	at      time.Time
}

func (t *trials) add(version protocol.Version) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.made = append(t.made, trial{version, time.Now()})
}

// expire removes and returns the versions that have had their time.
func (t *trials) expire() (versions []protocol.Version) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; len(t.made) > 0 && time.Since(t.made[0].at) >= protocol.TrialLife; t.made = t.made[1:] {
		versions = append(versions, t.made[0].version)
	}
	return versions
}
