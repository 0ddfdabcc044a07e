package catchup

import (
	"context"
	"errors"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/certificate"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/wait"
)

// tipWatchers is how many validators a source without an engine polls at once. It
// hears of a height from the first of them to have it.
const tipWatchers = 3

// shown returns the highest certificate that a peer has shown, or nil, and a
// channel that is closed when there is a higher one.
func (s *Source) shown() (*certificate.Certificate, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tip, s.tipMoved.Next()
}

// learn notes a verified certificate.
func (s *Source) learn(c *certificate.Certificate) {
	if engine := s.config.Engine; engine != nil && c.Height > engine.Newest() {
		engine.Learn(c)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tip == nil || c.Height > s.tip.Height {
		s.tip = c
		s.tipMoved.Fire()
	}
}

// watch polls one validator after another for heights that this node does not know of.
func (s *Source) watch(ctx context.Context) {
	for asked := map[mesh.Peer]bool{}; ctx.Err() == nil; {
		known := s.Newest()
		peer, ok := s.peers.take(known+1, asked)
		if !ok {
			clear(asked)
			wait.Sleep(ctx, roundPause)
			continue
		}
		err := s.poll(ctx, peer, known)
		s.peers.release(peer, err)
		// Peers that have nothing new may all be behind, or be hiding it.
		if asked[peer] = true; err == nil {
			clear(asked)
		}
	}
}

// poll waits for a peer to show a height above known.
func (s *Source) poll(ctx context.Context, peer mesh.Peer, known format.Height) error {
	ctx, cancel := context.WithTimeout(ctx, 2*tipWait)
	defer cancel()
	page, err := s.peers.call(ctx, peer, request{kind: kindTip, height: known + 1})
	if errors.Is(err, errNotYet) {
		s.progress.hear(time.Now())
	}
	if err != nil {
		return err
	}
	// Another watcher may have been quicker, which spares the signatures.
	c, err := certificate.Parse(page.payload)
	if err == nil && c.Height > s.Newest() {
		if c, err = s.verifier.Verify(page.payload); err == nil {
			s.learn(c)
		}
	}
	if err != nil {
		return lied("%w", err)
	} else if c.Height <= known {
		return lied("height %d is not above %d", c.Height, known)
	}
	s.progress.hear(time.Now())
	return nil
}
