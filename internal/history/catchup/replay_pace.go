package catchup

import (
	"time"

	"tidewater.example/megablock/format"
)

// paceAfter is how long a replay runs before its pace counts. A longer pause is an outage, and no part of it.
const paceAfter = snapshotTime / 2

// A replayPace measures one application's replay.
type replayPace struct {
	began, last  time.Time
	from, height format.Height
}

// note is told where the application is. It returns what a height has taken, or zero if that is not yet known.
func (p *replayPace) note(height format.Height, now time.Time) time.Duration {
	if now.Sub(p.last) > paceAfter || height < p.height {
		p.began, p.from = now, height
	}
	p.last, p.height = now, height
	if spent := now.Sub(p.began); spent >= paceAfter && height > p.from {
		return spent / time.Duration(height-p.from)
	}
	return 0
}
