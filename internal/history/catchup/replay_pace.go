package catchup

import (
	"time"

	"tidewater.example/megablock/format"
)

// paceAfter is how long a replay runs before its pace is ground for a leap or a snapshot. A height that takes longer is an outage, and no part of it.
// The first seconds after a start are slow, and to skip heights for that would cost reads that the node has served.
const paceAfter = snapshotTime / 2

// A replayPace measures what running a height really costs one application. Bytes do not tell, since a short call can take any time.
type replayPace struct {
	began, last  time.Time
	from, height format.Height
	node         format.Height // that the node had at the last note
}

// note is told where the application is, and where its node is. One that has run out of heights since the last note may have been idle.
func (p *replayPace) note(height, node format.Height, now time.Time) {
	if height < p.height || height >= p.node || now.Sub(p.last)/time.Duration(max(height-p.height, 1)) > paceAfter {
		p.began, p.from = now, height
	}
	p.last, p.height, p.node = now, height, node
}

// timeFor returns how long so many heights would take, or zero if the replay has not been timed for [paceAfter].
func (p *replayPace) timeFor(heights format.Height) time.Duration {
	if spent := p.last.Sub(p.began); spent >= paceAfter && p.height > p.from {
		return spent / time.Duration(p.height-p.from) * time.Duration(heights)
	}
	return 0
}

// pace returns how an application's replay has gone so far.
func (s *Source) pace(part format.Part) *replayPace {
	s.mu.Lock()
	defer s.mu.Unlock()
	return new(s.paces[part])
}

func (s *Source) notePace(part format.Part, height format.Height) {
	last, _ := s.history.Last()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.paces[part].note(height, last, time.Now())
}
