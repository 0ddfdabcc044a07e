package relay

import (
	"crypto/ed25519"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/relay/pass"
)

// A follower is its member's letter, which is a capital if it feeds others, and ! if it has no other source.
func TestWhoYieldsASeat(t *testing.T) {
	for name, c := range map[string]struct {
		perMember  int
		come, stay string
	}{
		"ends borrow empty seats":             {2, "a b c d e", "a b c d"},
		"and give back all but half":          {2, "a b c d E F G", "c d E F"},
		"a first source goes before a second": {2, "a! b c! d! e! f!", "a! c! d! e!"},
		"unless there is a referral":          {2, "A b c d e!", "A b c d"},
		"one member keeps no other out":       {4, "A A A A B B B", "A A B B"},
		"nor do two":                          {2, "A A B B c D E", "A B c D"},
	} {
		d, now := newDesk(4, c.perMember, func(mesh.Peer) bool { return true }), time.Unix(1e9, 0)
		followers := strings.Fields(c.come)
		for peer, f := range followers {
			p := &pass.Pass{Member: strings.ToLower(f[:1])}
			if p.Member != f[:1] {
				p.Address = "host:1"
			}
			d.seat(mesh.Peer(peer), seat{Pass: p, only: len(f) > 1}, now)
		}
		var stay []string
		for _, peer := range slices.Sorted(maps.Keys(d.seats)) {
			stay = append(stay, followers[peer])
		}
		if got := strings.Join(stay, " "); got != c.stay {
			t.Errorf("%s: %s stay, want %s", name, got, c.stay)
		}
	}
}

// The sponsor feeds none of them, and the last sits only at other followers.
func TestEveryNodeStopsFeedingARemovedMember(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := newScene(t)
	first, second := s.below(nil)
	last := s.start(nil, nil)
	s.await("the last is fed", func() bool { return last.isFedBy(first.key) })
	s.removed.Store(true)
	validator := format.Address(s.validators[0].Key)
	s.await("the validator feeds none", func() bool { return !first.isFedBy(validator) && !second.isFedBy(validator) })
	s.await("the last hears nothing", func() bool { return len(last.sources.current()) == 0 })
	s.removed.Store(false)
	s.await("the member is back", func() bool { return last.hearsTheTip(t.Context()) })
}

type undialled struct{ Mesh }

func (undialled) SetValidators([]mesh.Validator) error { return nil }

func TestLateBlameSparesTheNextSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		book := genesis.NewBook(&genesis.Genesis{Validators: []genesis.Validator{{Power: 1}}})
		key := keyOf(9)
		s := newSources(&Relay{config: Config{Book: book, Mesh: undialled{}, Logger: slog.New(slog.DiscardHandler), Key: func() ed25519.PrivateKey { return key }}})
		var left error
		s.put(0, nil, &source{node: node{key: format.Address{1}}, leave: func(error) {}})
		s.put(0, nil, &source{node: node{key: format.Address{2}}, leave: func(why error) { left = why }})
		if s.ban(0); left != nil {
			t.Error("it is banned for what the source before it has sent")
		}
		time.Sleep(2 * blameDelay)
		if s.ban(0); left == nil {
			t.Error("its own lie goes unpunished")
		}
	})
}
