package catchup

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/history/catchup/plan"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// haveEvery separates two requests for a peer's inventory. It is haveRest times as long while
	// the last one serves, and no peer spends more than one part in haveRest of its time on them.
	haveEvery, haveRest = 500 * time.Millisecond, 20
	// maxListed is more ranges than an honest inventory has.
	maxListed = 1024
)

// An inventory is what a node says that it holds. Nothing rests on it but whom to ask.
// Its verdict is "gone" if the node cannot replay from the asker's next height.
type inventory struct {
	volume        int           // the bytes of history from that height on
	first, oldest format.Height // see [history.Holdings.FirstLacking]
	blocks        heights.Set
}

func (i inventory) encode() []byte {
	b := codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, i.volume), i.first), i.oldest)
	return appendRanges(b, i.blocks)
}

// appendRanges encodes the newest maxListed ranges of a set.
func appendRanges(b []byte, s heights.Set) []byte {
	return codec.AppendList(b, s[max(len(s)-maxListed, 0):], heights.Range.Append)
}

func readRanges(r *codec.Reader) heights.Set {
	return heights.Of(codec.List(r, maxListed, 2, "ranges", heights.ReadRange)...)
}

func parseInventory(b []byte) (inventory, error) {
	if len(b) == 0 {
		return inventory{}, nil
	}
	return codec.Parse(b, func(r *codec.Reader) inventory {
		return inventory{r.Int(math.MaxInt, "volume"), format.Height(r.Uint()), format.Height(r.Uint()), readRanges(r)}
	})
}

// pleas ask a peer not to prune. Each is one more than its height, and zero changes nothing.
type pleas struct {
	hold  format.Height // see [history.Store.Hold]
	claim format.Height // see [history.Store.Claim]
}

// NoClaim returns the call by which a follower says that it is no archive.
func NoClaim() (mesh.Topic, []byte) {
	return topicPages, request{kind: kindHave, height: 1, pleas: pleas{claim: 1}}.encode()
}

// have answers a request for the inventory. It heeds only a follower's claim, since
// this node's operator has listed those and can take them off the list.
func (s *server) have(ctx context.Context, from mesh.Peer, q request) (reply page, err error) {
	if q.pleas.hold > 0 {
		s.history.Hold(int(from), q.pleas.hold-1)
	}
	if int(from) < s.validators {
		s.asked.Store(true)
	}
	rate := s.past
	if q.pleas.claim > 0 { // An archive's replay must not hold up its claim.
		rate = s.fresh
	}
	waitErr := rate.Do(ctx, from, turnsEach, func() int {
		if q.pleas.claim > 0 && int(from) < s.validators {
			err = errors.New("a validator may not claim heights")
		} else if q.pleas.claim > 0 {
			err = s.history.Claim(int(from)-s.validators, q.pleas.claim-1, q.gaps...)
		}
		return requestCost
	})
	if q.height <= s.history.Base() {
		reply.verdict = gone
	}
	volume, _ := s.history.Volume(max(q.height, 1) - 1) // It is only a hint, and the inventory counts for more.
	reply.payload = inventory{int(max(volume, 0)), s.history.First(), s.history.Oldest(), s.history.Held().Plus(s.archived(ctx, from))}.encode()
	return reply, errors.Join(waitErr, err)
}

// An exchange is this node's requests for one peer's inventory.
type exchange struct {
	open      int
	sent      time.Time
	took      time.Duration
	last      inventory
	held      bool // the peer has been asked for a hold, and not told of its end
	claimed   bool // it has saved this follower's claim
	connected bool
}

// due reports whether to send the next request, at the given interval. A hold lasts a minute, and
// on a thin link a reply can be behind pages for longer, so its renewal does not wait for that.
func (e *exchange) due(every time.Duration, holding bool) bool {
	since := time.Since(e.sent)
	return e.open == 0 && since >= max(every, haveRest*min(e.took, attemptTimeout)) || holding && since >= 2*lastChance
}

// plannedHold returns the height that peers are to keep for this node: that of its snapshot, and then
// the one that its replay has reached, until it is within a window of the tip.
func (s *Source) plannedHold() format.Height {
	height := format.Height(s.holding.Load())
	last, _ := s.history.Last()
	if height == 0 || last >= height && last+s.genesis.Window >= s.Newest() {
		s.holding.CompareAndSwap(uint64(height), 0)
		return 0
	}
	return max(height, last)
}

// survey asks for inventories while anything is wanted, held or claimed. A validator that is whole and current asks for none.
func (b *backfill) survey(ctx context.Context, calls *sync.WaitGroup, w plan.Wants) error {
	hold, archive := b.source.plannedHold(), b.source.config.Archive
	holdings := sync.OnceValues(b.history.Holdings)
	last, _ := b.history.Last()
	for _, peer := range b.peers.others() {
		b.mu.Lock()
		if b.exchanges[peer] == nil {
			b.exchanges[peer] = new(exchange)
		}
		e, up := b.exchanges[peer], b.peers.network.Up(peer)
		if up && !e.connected { // It may have come back with another disk.
			e.sent, e.took, e.last = time.Time{}, 0, inventory{}
		}
		// A follower that is no archive says so now and then, since a validator with a new disk prunes nothing until it has.
		claims := b.isFollower && int(peer) < b.book.Slots()
		every, pleads := haveEvery, claims && (archive || !e.claimed) || hold > 0 || e.held
		if !pleads && !b.planner.Stale(w, peer) {
			every *= haveRest
		}
		q, known := request{kind: kindHave, height: last + 1, circle: circle{patient: true}}, e.last
		asks := up && (!w.Empty() || pleads || claims) && e.due(every, hold > 0)
		if e.connected = up; asks {
			if hold > 0 || e.held {
				q.pleas.hold = hold + 1
			}
			e.open, e.sent, e.held = e.open+1, time.Now(), hold > 0
		}
		b.mu.Unlock()
		if !asks {
			continue
		}
		if claims {
			q.pleas.claim = 1
		}
		if claims && archive {
			held, err := holdings()
			if err != nil {
				return err
			}
			q.pleas.claim += held.FirstLacking(known.first, known.oldest)
			q.gaps = held.Gaps()
		}
		calls.Go(func() { b.hear(ctx, peer, e, q) })
	}
	return nil
}

// firstCopied returns the height from which on half of the peers that have answered say that they hold history, or zero if none has.
func (b *backfill) firstCopied() format.Height {
	b.mu.Lock()
	defer b.mu.Unlock()
	var firsts []format.Height
	for _, e := range b.exchanges {
		if e.last.first > 0 {
			firsts = append(firsts, e.last.first)
		}
	}
	if slices.Sort(firsts); len(firsts) == 0 {
		return 0
	}
	return firsts[(len(firsts)-1)/2]
}

func (b *backfill) hear(ctx context.Context, peer mesh.Peer, e *exchange, q request) {
	sent := time.Now()
	reply, err := b.peers.call(ctx, peer, q)
	listed, parseErr := parseInventory(reply.payload)
	defer b.wake()
	b.mu.Lock()
	defer b.mu.Unlock()
	if e.open--; parseErr != nil || err != nil && !errors.Is(err, errGone) && !errors.Is(err, errNotYet) {
		if e.took = 0; ctx.Err() == nil {
			b.planner.Unheard(peer)
		}
		return
	}
	e.last, e.took, e.claimed = listed, time.Since(sent), e.claimed || q.pleas.claim > 0
	b.planner.Hear(peer, listed.blocks, q.height)
	if b.unclaimed.Load() {
		saved := map[mesh.Peer]bool{}
		for other, e := range b.exchanges {
			saved[other] = e.claimed
		}
		b.unclaimed.Store(!b.peers.credible(saved))
	}
}
