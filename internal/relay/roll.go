package relay

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/relay/pass"
)

const (
	// A validator asks for every other's roll once in rollEvery, or in rollShare for each if that is longer.
	rollEvery, rollShare = time.Second, 50 * time.Millisecond
	// maxRollBytes holds 100,000 members.
	maxRollBytes = 1 << 20

	rollDomain = "megablock roll of members\x00"
)

// A roll is a validator's signed word on who its members were at some time. The
// others keep the newest and hand it on, so a removal holds while that validator is away.
type roll struct {
	time    time.Time // by its signer's clock, as are its passes
	open    bool      // it served anyone
	members []mark
	bytes   []byte // the encoding, which begins with the signature
}

func markOfMember(m membership) mark {
	return markOf(sha256.Sum256(append(m.sponsor[:], m.member...)))
}

func signRoll(network format.Hash, key ed25519.PrivateKey, audience Audience, now time.Time) []byte {
	var members []mark
	for _, name := range audience.Members() {
		members = append(members, markOfMember(membership{format.AddressOf(key), pass.Name(name)}))
	}
	body := codec.AppendBool(codec.AppendUint(nil, uint64(now.UnixMilli())), audience.ServesAnyone())
	body = codec.AppendList(body, members, mark.append)
	return append(ed25519.Sign(key, slices.Concat([]byte(rollDomain), network[:], body)), body...)
}

// parseRoll returns nil unless the sponsor has signed it.
func parseRoll(network format.Hash, sponsor format.Address, b []byte) *roll {
	l, err := codec.Parse(b, func(r *codec.Reader) *roll {
		r.Take(ed25519.SignatureSize)
		return &roll{time.UnixMilli(int64(r.Int(math.MaxInt, "time"))), r.Bool(), codec.List(r, maxRollBytes, 1, "members", readMark), b}
	})
	if err != nil || !ed25519.Verify(sponsor[:], slices.Concat([]byte(rollDomain), network[:], b[ed25519.SignatureSize:]), b[:ed25519.SignatureSize]) {
		return nil
	}
	return l
}

// hasRemoved is false for a pass that is newer than the roll. A pass gives its time in whole seconds.
func (l *roll) hasRemoved(p *pass.Pass) bool {
	return l.time.After(p.Expiry.Add(time.Second-pass.Life)) && !l.open && !slices.Contains(l.members, markOfMember(membership{p.Sponsor, p.Member}))
}

// rolls are safe for concurrent use.
type rolls struct {
	mu sync.Mutex
	of map[format.Address]*roll
}

func (s *rolls) get(sponsor format.Address) *roll {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.of[sponsor]
}

// keep takes any roll at first hand, since a clock may have been set back, and otherwise only a newer one.
func (s *rolls) keep(sponsor format.Address, l *roll, firstHand bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.of == nil {
		s.of = map[format.Address]*roll{}
	}
	if old := s.of[sponsor]; l != nil && (firstHand || old == nil || l.time.After(old.time)) {
		s.of[sponsor] = l
	}
}

func (s *rolls) keepOnly(validators genesis.Roster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.of, func(sponsor format.Address, _ *roll) bool { return validators.SlotOf(sponsor) < 0 })
}

// gatherRolls runs on a validator until ctx ends. For the roll of one that is silent, it asks the others in turn.
func (r *Relay) gatherRolls(ctx context.Context) {
	for turn := int(r.Self()); wait.Sleep(ctx, max(rollEvery, rollShare*time.Duration(len(r.config.Book.Now())))); turn++ {
		validators := r.config.Book.Now()
		r.rolls.keepOnly(validators)
		var others []mesh.Peer
		for slot, v := range validators {
			if peer := mesh.Peer(slot); peer != r.Self() && !v.IsVacant() {
				others = append(others, peer)
			}
		}
		up := slices.DeleteFunc(slices.Clone(others), func(peer mesh.Peer) bool { return !r.Up(peer) })
		var calls sync.WaitGroup
		for _, peer := range others {
			calls.Go(func() {
				if sponsor := validators[peer].NodeKey; !r.fetchRoll(ctx, peer, sponsor, true) && len(up) > 0 {
					r.fetchRoll(ctx, up[turn%len(up)], sponsor, false)
				}
			})
		}
		calls.Wait()
	}
}

func (r *Relay) fetchRoll(ctx context.Context, from mesh.Peer, sponsor format.Address, firstHand bool) (got bool) {
	ctx, cancel := context.WithTimeout(ctx, stampTimeout)
	defer cancel()
	reply, _ := r.Call(ctx, from, topicRoll, sponsor[:])
	l := parseRoll(r.network, sponsor, reply)
	r.rolls.keep(sponsor, l, firstHand)
	return l != nil
}

// answerRoll replies with the newest roll of the validator whose node key it is given, if there is one.
func (r *Relay) answerRoll(_ context.Context, _ mesh.Peer, request []byte) ([]byte, error) {
	if len(request) != len(format.Address{}) {
		return nil, codec.ErrMalformed
	}
	if key := r.config.Key(); format.Address(request) == format.AddressOf(key) {
		return signRoll(r.network, key, r.audience, time.Now()), nil
	}
	if l := r.rolls.get(format.Address(request)); l != nil {
		return l.bytes, nil
	}
	return nil, nil
}
