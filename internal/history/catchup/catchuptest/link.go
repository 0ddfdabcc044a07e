package catchuptest

import (
	"context"
	"sync"
	"time"

	"tidewater.example/megablock/internal/base/wait"
)

// A Link is a node's own, which its connections share equally. Each connection sends its
// replies in order, and cannot take one back.
type Link struct {
	rate int

	mu     sync.Mutex
	queues [][]*parcel
}

type parcel struct {
	left int
	done chan struct{}
}

// NewLink returns one that carries so many bytes a second until ctx ends. Zero is unlimited.
func NewLink(ctx context.Context, rate, connections int) *Link {
	l := &Link{rate: rate, queues: make([][]*parcel, connections)}
	go func() {
		const tick = 10 * time.Millisecond
		for rate > 0 && wait.Sleep(ctx, tick) {
			l.spend(rate / int(time.Second/tick))
		}
	}()
	return l
}

func (l *Link) spend(budget int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for {
		active := 0
		for _, queue := range l.queues {
			active += min(len(queue), 1)
		}
		if active == 0 || budget < active {
			return
		}
		share := budget / active
		for i, queue := range l.queues {
			if len(queue) == 0 {
				continue
			}
			moved := min(share, queue[0].left)
			budget -= moved
			if queue[0].left -= moved; queue[0].left == 0 {
				close(queue[0].done)
				l.queues[i] = queue[1:]
			}
		}
	}
}

// Queued counts the replies that a connection has yet to deliver.
func (l *Link) Queued(connection int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.queues[connection])
}

// Carry reports whether so many bytes have come through a connection before ctx has ended.
func (l *Link) Carry(ctx context.Context, connection, bytes int) bool {
	if l.rate == 0 {
		return true
	}
	x := &parcel{bytes, make(chan struct{})}
	l.mu.Lock()
	l.queues[connection] = append(l.queues[connection], x)
	l.mu.Unlock()
	select {
	case <-x.done:
		return true
	case <-ctx.Done():
		return false
	}
}
