package lane

import (
	"context"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// A validator is told holdings as soon as its turn is known. It cuts two heights ahead, and short ones pass while holdings travel.
	tellHeights = format.DrawHeights - 1
	// leastTellPeriod spaces out holdings where batches are more frequent. Without news they go every quietTellPeriod.
	leastTellPeriod = 25 * time.Millisecond
	quietTellPeriod = holdingsLife / 5
)

func (l *Lanes) tellPeriod() time.Duration { return max(l.limits.period, leastTellPeriod) }

// tell sends our holdings to the coming proposers, unless it has done so within a period.
func (l *Lanes) tell(topic mesh.Topic, period time.Duration) {
	now := time.Now()
	l.mu.Lock()
	own := &l.pool.lanes[l.self].told
	if l.pool.lastDelivery.Before(own.heard) && !l.suspects {
		period = quietTellPeriod
	}
	if now.Sub(own.heard) < period {
		l.mu.Unlock()
		return
	}
	*own = l.pool.holdings(l.chance.IntN(len(format.Hash{})), now)
	told, listeners, toAll := *own, l.listeners, l.suspects
	l.suspects = false
	l.mu.Unlock()
	message := told.encode()
	if topic.Class == mesh.Votes && len(message) > mesh.LightBytes {
		topic = TopicHoldings
	}
	if toAll {
		l.network.Broadcast(topic, message)
		return
	}
	for _, peer := range listeners {
		l.network.Send(peer, topic, message)
	}
}

// findListeners is apart from [Lanes.tell], which must not call the engine while that sends a vote.
func (l *Lanes) findListeners() {
	var listeners []mesh.Peer
	now, coming := l.book.Now(), l.book.Coming()
	for peer := range mesh.Peer(len(coming)) {
		// Asking is costly, and most slots of a small network are spare.
		seated := coming.Power(int(peer)) > 0 || int(peer) < len(now) && now.Power(int(peer)) > 0
		if seated && int(peer) != l.self && l.upcoming(peer, tellHeights) {
			listeners = append(listeners, peer)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.listeners = listeners
}

// tellWithBatch is called just before one of our batches leaves, so that the holdings share its packet.
func (l *Lanes) tellWithBatch(riding mesh.Topic) {
	riding.Rides = true
	l.tell(riding, l.tellPeriod()*3/4)
}

// runHoldings tells them while there is no packet to share.
func (l *Lanes) runHoldings(ctx context.Context) {
	for l.findListeners(); wait.Sleep(ctx, l.tellPeriod()); l.findListeners() {
		l.tell(TopicHoldings, l.tellPeriod()*7/4)
	}
}

func (l *Lanes) receiveHoldings(from mesh.Peer, message []byte) {
	told, err := parseHoldings(message, l.book.Slots())
	if err != nil {
		return
	}
	told.heard = time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.lanes[from].told = told
}
