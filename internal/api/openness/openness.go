// Package openness lets a follower find out whether its network serves strangers, so that
// it does not become the one way into a network whose validators serve only members.
//
// A network is open if validators with over a third of the power say that they serve anyone. So a faulty
// third can neither open the followers of a closed network, nor shut those of an open one that hear the rest.
// A follower that hears too few is put in doubt by any word that the network is closed, unless its chain stands still.
package openness

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// Validators are asked every askSoon until there is a verdict, and then every askEvery.
	askSoon  = 20 * time.Millisecond
	askEvery = 2 * time.Second
	// askTimeout is long, lest a quick liar be the only one that is heard.
	askTimeout = 5 * time.Second
	// wordLife is how long a validator's word counts, since each survey may hear other validators.
	wordLife = 10 * time.Second
)

// The request is empty, and the reply is 1 if the validator serves anyone, or else 0.
var topic = mesh.Topic{ID: 0x51, Class: mesh.Votes, MaxBytes: 1, Followers: true}

// A Network is the part of [mesh.Network] that this package uses.
type Network interface {
	Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error)
	Serve(topic mesh.Topic, answer func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error))
}

// Answer has a validator tell its followers whether it serves anyone, or a follower whether its network may.
func Answer(network Network, servesAnyone func() bool) {
	network.Serve(topic, func(context.Context, mesh.Peer, []byte) ([]byte, error) {
		if servesAnyone() {
			return []byte{1}, nil
		}
		return []byte{0}, nil
	})
}

// A Survey returns, by slot, whether each of some validators serves anyone now. It returns only their own words.
type Survey func(ctx context.Context, validators genesis.Roster) map[int]bool

// Direct asks the validators that list this follower. It is not for one with a pass, whose slots hold other nodes.
func Direct(network Network) Survey {
	return func(ctx context.Context, validators genesis.Roster) map[int]bool {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var (
			mu     sync.Mutex
			asking sync.WaitGroup
		)
		words := map[int]bool{}
		for slot := range validators {
			asking.Go(func() {
				reply, err := network.Call(ctx, mesh.Peer(slot), topic, nil)
				if err != nil {
					return
				}
				mu.Lock()
				defer mu.Unlock()
				words[slot] = bytes.Equal(reply, []byte{1})
				if open, _ := judge(validators, words); open {
					cancel()
				}
			})
		}
		asking.Wait()
		return words
	}
}

// Hearsay asks the sources of a follower with a pass. Their word can close it, and never open it.
func Hearsay(network Network) Survey {
	return func(ctx context.Context, validators genesis.Roster) map[int]bool {
		words := Direct(network)(ctx, validators)
		maps.DeleteFunc(words, func(_ int, servesAnyone bool) bool { return servesAnyone })
		return words
	}
}

// judge returns the verdict on some words, and whether an honest validator must be behind it.
func judge(validators genesis.Roster, words map[int]bool) (open, known bool) {
	power := map[bool]int64{}
	for slot, servesAnyone := range words {
		power[servesAnyone] += validators.Power(slot)
	}
	return power[true] >= validators.Credible(), max(power[true], power[false]) >= validators.Credible()
}

// A Verdict is what a follower knows of its network.
type Verdict uint8

// The verdicts. Only under Open are strangers served.
const (
	Unheard Verdict = iota
	Open
	Closed
	Doubted // by too few to be believed
)

// A Chain is what the follower has of its network.
type Chain struct {
	Validators func() genesis.Roster
	Newest     func() format.Height
}

// Follow calls note with each change of the verdict. It takes the surveys in turn until there is
// one, and otherwise the last stands. It returns the error of note, or nil once ctx has ended.
func Follow(ctx context.Context, chain Chain, verdict Verdict, note func(Verdict) error, surveys ...Survey) error {
	words, heard := map[int]bool{}, map[int]time.Time{}
	public, answered := chain.Newest(), false // If it is open, anyone may have the heights up to that.
	for pause := askSoon; wait.Sleep(ctx, pause); {
		maps.DeleteFunc(words, func(slot int, _ bool) bool { return time.Since(heard[slot]) > wordLife })
		var open, known bool
		for _, survey := range surveys {
			asking, cancel := context.WithTimeout(ctx, askTimeout)
			for slot, word := range survey(asking, chain.Validators()) {
				words[slot], heard[slot] = word, time.Now()
			}
			cancel()
			if open, known = judge(chain.Validators(), words); known {
				break
			}
		}
		last, denied := verdict, slices.Contains(slices.Collect(maps.Values(words)), false)
		switch {
		case open:
			verdict, public = Open, chain.Newest()
		case known:
			verdict = Closed
		case denied && (verdict == Unheard || verdict == Open && chain.Newest() > public):
			verdict = Doubted
		}
		if verdict != last {
			if err := note(verdict); err != nil {
				return err
			}
		}
		if answered = answered || known || denied; answered {
			pause = min(2*pause, askEvery) // other links are still coming up at first
		}
	}
	return nil
}
