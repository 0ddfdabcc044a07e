package relay

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/relay/pass"
)

func keyOf(number int) ed25519.PrivateKey {
	seed := format.Sum([]byte{byte(number)})
	return ed25519.NewKeyFromSeed(seed[:])
}

func TestOnlyAQuorumsWordsOverTheNonceMakeAStamp(t *testing.T) {
	var validators genesis.Roster
	for slot := range 4 {
		validators = append(validators, genesis.Validator{Name: string(rune('a' + slot)), Power: 1, NodeKey: format.AddressOf(keyOf(slot))})
	}
	network, nonce := format.Hash{1}, format.Hash{2}
	lists := [][]format.Hash{{{3}, nonce}, nil}
	lists[1] = []format.Hash{sumOf(lists[0]), {4}}
	by := func(slot int, newest format.Height) word {
		return word{slot, newest, [64]byte(ed25519.Sign(keyOf(slot), witnessed(network, sumOf(lists[1]), newest, false))), false}
	}
	lowered, borrowed, opened := by(2, 9), by(1, 9), by(2, 9)
	lowered.newest, borrowed.slot, opened.open = 3, 2, true
	for name, c := range map[string]struct {
		stamp stamp
		tip   format.Height
		err   error
	}{
		"a quorum":             {stamp{lists, []word{by(0, 9), by(1, 8), by(3, 9)}}, 9, nil},
		"a liar beside one":    {stamp{lists, []word{by(0, 9), by(1, 8), by(2, 900), by(3, 9)}}, 9, nil},
		"a liar within one":    {stamp{lists, []word{by(0, 9), by(1, 9), by(2, 900)}}, 0, errNoQuorum},
		"too few":              {stamp{lists, []word{by(0, 9), by(1, 9)}}, 0, errNoQuorum},
		"one counted twice":    {stamp{lists, []word{by(0, 9), by(1, 9), by(1, 9)}}, 0, errNoQuorum},
		"a lowered height":     {stamp{lists, []word{by(0, 9), by(1, 9), lowered}}, 0, errNoQuorum},
		"a word turned open":   {stamp{lists, []word{by(0, 9), by(1, 9), opened}}, 0, errNoQuorum},
		"another's signature":  {stamp{lists, []word{by(0, 9), by(1, 9), borrowed}}, 0, errNoQuorum},
		"a stranger":           {stamp{lists, []word{by(0, 9), by(1, 9), by(4, 9)}}, 0, errNoQuorum},
		"an old stamp":         {stamp{lists[1:], []word{by(0, 9), by(1, 9), by(2, 9)}}, 0, errOtherNonce},
		"a nonce slipped in":   {stamp{[][]format.Hash{{nonce}, lists[1]}, []word{by(0, 9), by(1, 9), by(2, 9)}}, 0, errOtherNonce},
		"old words, new lists": {stamp{[][]format.Hash{{nonce}}, []word{by(0, 9), by(1, 9), by(2, 9)}}, 0, errNoQuorum},
	} {
		parsed, err := codec.Parse(c.stamp.encode(), readStamp)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		checked, tip, err := parsed.check(validators, network, nonce)
		if tip != c.tip || !errors.Is(err, c.err) || err == nil && len(checked.words) != 3 {
			t.Errorf("%s: %d words at height %d, %v", name, len(checked.words), tip, err)
		}
	}
}

func TestSeatsAreSharedAndExpire(t *testing.T) {
	linked := true
	d, now := newDesk(4, 2, func(mesh.Peer) bool { return linked }), time.Unix(1e9, 0)
	for peer, c := range []struct {
		member, address string
		seated          bool
	}{{"a", "", true}, {"a", "host:1", true}, {"a", "host:2", false}, {"b", "", true}, {"c", "host:3", true}, {"c", "", false}, {"b", "host:4", false}} {
		if d.seat(mesh.Peer(peer), seat{Pass: &pass.Pass{Member: c.member, Address: c.address}}, now) != c.seated {
			t.Errorf("follower %d: want %+v", peer, c)
		}
	}
	if !d.seat(0, seat{Pass: &pass.Pass{Member: "a"}}, now.Add(seatLife)) {
		t.Error("a full desk does not renew a seat")
	}
	if later := now.Add(seatLife + time.Second); !d.holds(0, later) || d.holds(1, later) || len(d.seated(later)) != 1 {
		t.Error("other seats than the renewed one are left")
	}
	if linked = false; len(d.seated(now.Add(seatLife))) != 0 {
		t.Error("a seat has outlived its link")
	}
}
