package lane

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// A validator is told holdings from tellHeights before its turn.
	tellHeights = 3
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
	*own = l.pool.holdings(rand.IntN(len(format.Hash{})), now)
	told, validators, toAll := *own, len(l.pool.lanes), l.suspects
	l.suspects = false
	l.mu.Unlock()
	message := told.encode()
	for peer := range mesh.Peer(validators) {
		if int(peer) != l.self && (toAll || l.upcoming(peer, tellHeights)) {
			l.network.Send(peer, topic, message)
		}
	}
}

// tellWithBatch is called just before one of our batches leaves, so that the holdings share its packet.
func (l *Lanes) tellWithBatch() {
	riding := TopicHoldings
	riding.Rides = true
	l.tell(riding, l.tellPeriod()*3/4)
}

// runHoldings tells them while our lane is idle.
func (l *Lanes) runHoldings(ctx context.Context) {
	for wait.Sleep(ctx, l.tellPeriod()/2) {
		l.tell(TopicHoldings, l.tellPeriod()*5/4)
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
