package relay

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// stampEvery is the least time between two stamps that a node asks for. Each hop may wait so long.
	stampEvery = 300 * time.Millisecond
	// A validator's stamp takes a call to every other, so it waits canvassShare for each, up to slowestCanvass.
	canvassShare, slowestCanvass = 10 * time.Millisecond, 750 * time.Millisecond
	// stampTimeout is when a stamp would be too old to be of use.
	stampTimeout = 4 * time.Second
	// recountEvery is how often a validator looks whether it has learnt of the heights in the words that it has.
	recountEvery = 20 * time.Millisecond
)

// A notary gets one stamp at a time for all who have asked since the last.
type notary struct {
	fetch func(ctx context.Context, hash format.Hash) (stamp, error)
	asked wait.Bell

	mu   sync.Mutex
	next *round // or nil
}

type round struct {
	nonces []format.Hash
	askers map[mesh.Peer]int // how many of those are each one's
	done   chan struct{}     // closed once the fields below are set
	stamp  stamp
	err    error
}

func newNotary(fetch func(context.Context, format.Hash) (stamp, error)) notary {
	return notary{fetch: fetch, asked: wait.NewBell()}
}

// get returns a stamp for a follower's nonce, unless that is zero, and for one of this node's own that nobody knew before
// the call. It takes three of one follower in a round at most, so that those of the others always fit.
func (n *notary) get(ctx context.Context, from mesh.Peer, nonce format.Hash) (stamp, error) {
	n.mu.Lock()
	if n.next == nil {
		n.next = &round{nonces: make([]format.Hash, 1), askers: map[mesh.Peer]int{}, done: make(chan struct{})}
		_, _ = rand.Read(n.next.nonces[0][:]) // It never fails.
	}
	r := n.next
	if nonce != (format.Hash{}) {
		if r.askers[from]++; r.askers[from] > maxNonces/(followerSeats+1) || len(r.nonces) == maxNonces {
			n.mu.Unlock()
			return stamp{}, errTooOften
		}
		r.nonces = append(r.nonces, nonce)
	}
	n.mu.Unlock()
	n.asked.Ring()
	select {
	case <-r.done:
		return r.stamp, r.err
	case <-ctx.Done():
		return stamp{}, ctx.Err()
	}
}

// stampPause returns the least time between two of this node's stamps.
func (r *Relay) stampPause() time.Duration {
	if r.sources != nil {
		return stampEvery
	}
	return min(max(stampEvery, canvassShare*time.Duration(len(r.config.Book.Now()))), slowestCanvass)
}

func (n *notary) run(ctx context.Context, every func() time.Duration) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = every() {
		select {
		case <-n.asked:
		case <-ctx.Done():
			return
		}
		n.mu.Lock()
		r := n.next
		n.next = nil
		n.mu.Unlock()
		if r == nil {
			continue
		}
		rounds.Go(func() {
			defer close(r.done)
			ctx, cancel := context.WithTimeout(ctx, stampTimeout)
			defer cancel()
			r.stamp, r.err = n.fetch(ctx, sumOf(r.nonces))
			r.stamp.lists = append([][]format.Hash{r.nonces}, r.stamp.lists...)
		})
	}
}

var errTooOften = errors.New("too many questions")

func (r *Relay) answerStamp(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
	if len(request) != len(format.Hash{}) {
		return nil, codec.ErrMalformed
	}
	s, err := r.notary.get(ctx, from, format.Hash(request))
	return s.encode(), err
}

// newWitness returns the function by which a validator signs for another.
func (r *Relay) newWitness() func(context.Context, mesh.Peer, []byte) ([]byte, error) {
	allowances := make([]*rate.Limiter, r.config.Book.Slots())
	for slot := range allowances {
		allowances[slot] = rate.NewLimiter(rate.Every(stampEvery/2), int(stampTimeout/stampEvery))
	}
	return func(_ context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		if len(request) != len(format.Hash{}) {
			return nil, codec.ErrMalformed
		} else if !allowances[from].Allow() {
			return nil, errTooOften
		}
		w, err := r.sign(format.Hash(request))
		return w.append(nil), err
	}
}

// sign keeps a validator that may have an old disk from confirming anything.
func (r *Relay) sign(hash format.Hash) (word, error) {
	if !r.heights.Greeted() {
		return word{}, errors.New("this validator has yet to hear where the network is")
	}
	w := word{slot: int(r.Self()), newest: r.heights.Newest(), open: r.audience.ServesAnyone()}
	copy(w.signature[:], ed25519.Sign(r.config.Key(), witnessed(r.network, hash, w.newest, w.open)))
	return w, nil
}

// canvass is how a validator gets a stamp: from the first quorum to name heights that it knows of itself.
func (r *Relay) canvass(ctx context.Context, hash format.Hash) (stamp, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	validators := r.config.Book.Now()
	heard := make(chan word, len(validators))
	for slot := range validators {
		if peer := mesh.Peer(slot); peer == r.Self() {
			if w, err := r.sign(hash); err == nil {
				heard <- w
			}
		} else if r.Up(peer) {
			calls.Go(func() {
				reply, err := r.Call(ctx, peer, topicWitness, hash[:])
				if w, bad := codec.Parse(reply, readWord); err == nil && bad == nil && w.slot == slot && w.isBy(validators, r.network, hash) {
					heard <- w
				}
			})
		}
	}
	recount := time.NewTicker(recountEvery)
	defer recount.Stop()
	for words := []word(nil); ; {
		select {
		case w := <-heard:
			words = append(words, w)
		case <-recount.C:
		case <-ctx.Done():
			return stamp{}, errNoQuorum
		}
		newest := r.heights.Newest()
		known := slices.DeleteFunc(slices.Clone(words), func(w word) bool { return w.newest > newest })
		if powerOf(validators, known) >= validators.Quorum() {
			slices.SortFunc(known, func(a, b word) int { return a.slot - b.slot })
			return stamp{words: known}, nil
		}
	}
}

// Survey returns a function by which any follower learns, by slot, whether the validators of some quorum serve anyone.
// It asks the nodes that it reaches for a stamp in turn, so none of them can speak for another, or replay old words.
func Survey(network mesh.Network, genesisHash format.Hash) func(context.Context, genesis.Roster) map[int]bool {
	var (
		from  mesh.Peer
		asked time.Time
	)
	return func(ctx context.Context, validators genesis.Roster) map[int]bool {
		for range validators {
			if from = (from + 1) % mesh.Peer(len(validators)); network.Up(from) {
				break
			}
		}
		if !network.Up(from) || time.Since(asked) < stampEvery {
			return nil
		}
		asked = time.Now()
		var nonce format.Hash
		_, _ = rand.Read(nonce[:]) // It never fails.
		reply, err := network.Call(ctx, from, topicStamp, nonce[:])
		s, malformed := codec.Parse(reply, readStamp)
		if err != nil || malformed != nil {
			return nil
		}
		s, _, _ = s.check(validators, genesisHash, nonce) // One that fails has no words.
		open := map[int]bool{}
		for _, w := range s.words {
			open[w.slot] = w.open
		}
		return open
	}
}

// Witnesses returns the validators as a follower with a pass hears them, for its standing. A call to one is
// answered with the newest height in its word in a new stamp, and they are all up while the follower has a source.
func (r *Relay) Witnesses() Witnesses { return Witnesses{r} }

// Witnesses is described by [Relay.Witnesses].
type Witnesses struct{ relay *Relay }

// Self returns this node.
func (w Witnesses) Self() mesh.Peer { return w.relay.Self() }

// Up reports whether a validator can be asked.
func (w Witnesses) Up(peer mesh.Peer) bool {
	validators := w.relay.config.Book.Now()
	return int(peer) < len(validators) && !validators[peer].IsVacant() && len(w.relay.sources.current()) > 0
}

// Call returns an encoded height, whatever is asked.
func (w Witnesses) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, _ []byte) ([]byte, error) {
	s, err := w.relay.notary.get(ctx, w.Self(), format.Hash{})
	if said, found := s.wordOf(int(to)); err == nil && found {
		return codec.AppendUint(nil, said.newest), nil
	}
	return nil, errors.Join(mesh.ErrDown, err)
}

// Serve does nothing, since a follower's own word is worth nothing to another.
func (Witnesses) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}
