package lane

import (
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
)

// A validator that is far behind cannot keep new batches until it reaches their heights, and gets them from
// its peers' history. So it asks the lanes' owners for a pause, or its link would carry every batch twice.
const (
	// pausePeriod is how often it asks, and pauseLife how long an owner remembers, in case the end is lost.
	pausePeriod = time.Second
	pauseLife   = 3 * pausePeriod
)

// The messages of [TopicPause].
const endPause, beginPause = 0, 1

// wantsPause reports whether a lane's new batches are of no use. They are forgotten from twice as far behind:
// see [pool.tip]. But the more heights remain to be fetched beside them, the later they come over a thin link.
func (p *pool) wantsPause(lane int, newest format.Height) bool {
	return newest > p.height+8*p.limits.patience || newest > p.height+2*p.limits.patience && !p.hasRoom(lane)
}

// askForPauses begins, renews and ends pauses. It keeps in asked when each owner was last asked for one, or zero.
func (l *Lanes) askForPauses(asked []time.Time) {
	newest := l.newest()
	for owner := range asked {
		l.mu.Lock()
		wanted := owner != l.self && l.pool.wantsPause(owner, newest)
		l.mu.Unlock()
		if wanted && time.Since(asked[owner]) >= pausePeriod {
			asked[owner] = time.Now()
			l.network.Send(mesh.Peer(owner), TopicPause, []byte{beginPause})
		} else if !wanted && !asked[owner].IsZero() {
			asked[owner] = time.Time{}
			l.network.Send(mesh.Peer(owner), TopicPause, []byte{endPause})
		}
	}
}

func (l *Lanes) receivePause(from mesh.Peer, message []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.Equal(message, []byte{beginPause}) {
		l.pausedUntil[from] = time.Now().Add(pauseLife)
	} else {
		l.pausedUntil[from] = time.Time{}
	}
}

// paused returns the validators that have asked for a pause.
func (l *Lanes) paused() (peers []mesh.Peer) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	for peer, until := range l.pausedUntil {
		if now.Before(until) {
			peers = append(peers, mesh.Peer(peer))
		}
	}
	return peers
}

// broadcast sends a batch or a transcript to the validators that have not asked for a pause, and are not excepted.
func (l *Lanes) broadcast(topic mesh.Topic, message []byte, except ...mesh.Peer) {
	paused, all := append(l.paused(), except...), l.book.Slots()
	if len(paused) == 0 {
		l.network.Broadcast(topic, message)
		return
	}
	for step := 1; step < all; step++ {
		if peer := mesh.Peer((l.self + step) % all); !slices.Contains(paused, peer) {
			l.network.Send(peer, topic, message)
		}
	}
}
