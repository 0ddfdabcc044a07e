package openness

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/mesh"
)

// validators answer by a letter each: o is open, and far away; c is closed; and - is down.
type validators struct {
	Network
	states atomic.Value
}

func (v *validators) Call(_ context.Context, to mesh.Peer, _ mesh.Topic, _ []byte) ([]byte, error) {
	switch v.states.Load().(string)[to] {
	case 'o':
		time.Sleep(time.Second)
		return []byte{1}, nil
	case 'c':
		return []byte{0}, nil
	}
	return nil, errors.New("down")
}

func TestANetworkIsOpenIfOverAThirdOfItsPowerIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := new(validators)
		network.states.Store("----")
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			for _, states := range []string{"----", "ccoo", "ooc-", "----", "ccc-", "----", "co-o", "c---", "ccco", "---o"} {
				network.states.Store(states)
				time.Sleep(time.Minute + time.Millisecond) // so that no survey sees two states
			}
		}()
		began := time.Now()
		type verdict struct {
			minute int
			Verdict
		}
		var got []verdict
		roster := slices.Repeat(genesis.Roster{{Power: 1}}, 4)
		chain := Chain{func() genesis.Roster { return roster }, func() format.Height { return format.Height(time.Since(began)) }}
		err := Follow(ctx, chain, Unheard, func(v Verdict) error {
			got = append(got, verdict{int(time.Since(began).Minutes()), v})
			return nil
		}, Direct(network))
		if want := []verdict{{1, Open}, {4, Closed}, {6, Open}, {7, Doubted}, {8, Closed}}; err != nil || !slices.Equal(got, want) {
			t.Errorf("got %v and %v, want %v", got, err, want)
		}
	})
}

func TestASourceCanOnlyCloseAFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := new(validators)
		sources.states.Store("oc--")
		if words := Hearsay(sources)(t.Context(), slices.Repeat(genesis.Roster{{Power: 1}}, 4)); !maps.Equal(words, map[int]bool{1: false}) {
			t.Errorf("it takes the words %v", words)
		}
	})
}

func TestAnOutageShutsNoFollowerBeforeItsNextHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, began := new(validators), time.Now()
		network.states.Store("co--")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		chain := Chain{
			Validators: func() genesis.Roster { return slices.Repeat(genesis.Roster{{Power: 1}}, 4) },
			Newest:     func() format.Height { return format.Height(time.Since(began) / time.Minute) },
		}
		got := map[format.Height]Verdict{}
		err := Follow(ctx, chain, Open, func(v Verdict) error { got[chain.Newest()] = v; return nil }, Direct(network))
		if err != nil || !maps.Equal(got, map[format.Height]Verdict{1: Doubted}) {
			t.Errorf("got %v and %v", got, err)
		}
	})
}
