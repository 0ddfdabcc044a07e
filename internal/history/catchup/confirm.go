package catchup

import (
	"context"
	"errors"
	"maps"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

// confirm returns the digest of a chunk that no certificate can check. It asks every
// validator, and believes a digest once those that give it are [peers.credible].
// It fails with [errGone] when no digest can become so any more.
func (p *peers) confirm(ctx context.Context, q request) (format.Hash, error) {
	// A follower that few validators admit takes their word on other matters, but a false state would give wrong answers.
	var least int64
	if roster := p.book.Now(); int(p.network.Self()) >= len(roster) {
		least = roster.Credible()
	}
	if _, inReach := p.weigh(nil); p.relayed || inReach < least {
		return format.Hash{}, errGone
	}
	type answer struct {
		peer   mesh.Peer
		digest format.Hash
		ok     bool
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	q.kind = kindChunkDigest
	answers := make(chan answer, p.book.Slots())
	pending := map[mesh.Peer]bool{}
	for i, v := range p.book.Now() {
		if peer := mesh.Peer(i); v.Power > 0 && peer != p.network.Self() {
			pending[peer] = true
			calls.Go(func() {
				digest, ok := p.digestFrom(ctx, peer, q)
				answers <- answer{peer, digest, ok}
			})
		}
	}

	witnesses := map[format.Hash]map[mesh.Peer]bool{}
	for p.mayBecomeCredible(witnesses, pending) {
		a := <-answers
		if ctx.Err() != nil {
			return format.Hash{}, context.Cause(ctx)
		}
		delete(pending, a.peer)
		if !a.ok {
			continue
		}
		if witnesses[a.digest] == nil {
			witnesses[a.digest] = map[mesh.Peer]bool{}
		}
		witnesses[a.digest][a.peer] = true
		if p.credible(witnesses[a.digest]) {
			if power, _ := p.weigh(witnesses[a.digest]); power < least { // The others have gone meanwhile.
				break
			}
			return a.digest, nil
		}
	}
	return format.Hash{}, errGone
}

// digestFrom asks one peer until it gives a digest, or says that it never will.
func (p *peers) digestFrom(ctx context.Context, peer mesh.Peer, q request) (digest format.Hash, ok bool) {
	for {
		reply, err := p.call(ctx, peer, q)
		switch {
		case err == nil && len(reply.payload) == len(digest):
			return format.Hash(reply.payload), true
		case err == nil, errors.Is(err, errGone), errors.Is(err, errLied), !wait.Sleep(ctx, stuckPause):
			return digest, false
		}
	}
}

// mayBecomeCredible reports whether the pending peers could still make some digest credible.
func (p *peers) mayBecomeCredible(witnesses map[format.Hash]map[mesh.Peer]bool, pending map[mesh.Peer]bool) bool {
	if len(pending) == 0 {
		return false
	}
	for _, some := range witnesses {
		together := maps.Clone(pending)
		maps.Copy(together, some)
		if p.credible(together) {
			return true
		}
	}
	return p.credible(pending)
}
