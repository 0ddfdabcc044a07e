package engine

import (
	"context"
	"maps"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/engine/wire"
)

// gapPatience is how long peers get to fill a small gap above the tip, before the
// engine jumps over it.
const gapPatience = 500 * time.Millisecond

// ahead holds verified certificates above the tip: the next few, and the highest.
type ahead struct {
	store *store
	added wait.Bell

	mu      sync.Mutex
	held    map[format.Height]*certificate.Certificate
	highest format.Height
	since   time.Time // when a gap was last not in the way
}

func newAhead(store *store) *ahead {
	return &ahead{store: store, added: wait.NewBell(), held: map[format.Height]*certificate.Certificate{}}
}

func (a *ahead) newest() format.Height {
	a.mu.Lock()
	defer a.mu.Unlock()
	return max(a.highest, a.store.height())
}

// last returns the certificate of the newest height, or nil.
func (a *ahead) last() *certificate.Certificate {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.highest > a.store.height() {
		return a.held[a.highest]
	}
	return a.store.tip()
}

// wants reports whether the certificate of a height would be news.
func (a *ahead) wants(height format.Height) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.held[height] == nil && a.keeps(height)
}

func (a *ahead) keeps(height format.Height) bool {
	tip := a.store.height()
	return height > tip && (height <= tip+wire.MaxCertificates || height >= a.highest)
}

func (a *ahead) add(c *certificate.Certificate, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.highest <= a.store.height() {
		a.since = now
	}
	a.held[c.Height], a.highest = c, max(a.highest, c.Height)
	maps.DeleteFunc(a.held, func(height format.Height, _ *certificate.Certificate) bool { return !a.keeps(height) })
	a.added.Ring()
}

// next returns the certificate that should become the tip, if there is one yet.
// If not, waiting says whether time alone may change that.
func (a *ahead) next(now time.Time) (c *certificate.Certificate, waiting bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch tip := a.store.height(); {
	case a.highest <= tip:
		return nil, false
	case a.highest > tip+wire.MaxCertificates:
		c = a.held[a.highest]
	case a.held[tip+1] != nil:
		c = a.held[tip+1]
	case now.Sub(a.since) >= gapPatience:
		c = a.held[a.highest]
	default:
		return nil, true
	}
	a.since = now
	return c, false
}

// await waits for [ahead.next]. It returns nil once ctx has ended.
func (a *ahead) await(ctx context.Context) *certificate.Certificate {
	for ctx.Err() == nil {
		c, waiting := a.next(time.Now())
		if c != nil {
			return c
		}
		var retry <-chan time.Time
		if waiting {
			retry = time.After(gapPatience / 8)
		}
		select {
		case <-a.added:
		case <-retry:
		case <-ctx.Done():
		}
	}
	return nil
}
