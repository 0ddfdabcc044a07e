// Package openness lets a follower find out whether its network serves strangers, so that
// it does not become the one way into a network whose validators serve only members.
//
// A network is open if any validator that answers serves anyone. So no faulty third can
// shut the followers of an open network. One can open those of a closed one, but could
// as well serve the strangers itself.
package openness

import (
	"bytes"
	"context"
	"sync"
	"time"

	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// Validators are asked every askSoon until one has answered, and then every askEvery.
	askSoon  = 20 * time.Millisecond
	askEvery = 2 * time.Second
	// askTimeout is long, lest a quick liar be the only one that is heard.
	askTimeout = 5 * time.Second
)

// The request is empty, and the reply is 1 if the validator serves anyone, or else 0.
var topic = mesh.Topic{ID: 0x51, Class: mesh.Votes, MaxBytes: 1, Followers: true}

// A Network is the part of [mesh.Network] that this package uses.
type Network interface {
	Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error)
	Serve(topic mesh.Topic, answer func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error))
}

// Answer has a validator tell its followers whether it serves anyone.
func Answer(network Network, servesAnyone func() bool) {
	network.Serve(topic, func(context.Context, mesh.Peer, []byte) ([]byte, error) {
		if servesAnyone() {
			return []byte{1}, nil
		}
		return []byte{0}, nil
	})
}

// Follow calls note with the first verdict and with each change. While no validator answers, the
// last one stands. It returns the error of note, or nil once ctx has ended.
func Follow(ctx context.Context, network Network, validators int, note func(open bool) error) error {
	everyone := make([]mesh.Peer, validators)
	for i := range everyone {
		everyone[i] = mesh.Peer(i)
	}
	var last survey
	for pause := askSoon; wait.Sleep(ctx, pause); {
		s := ask(ctx, network, last.open) // one call a time, while that validator stays open
		if len(s.open) == 0 {
			s = ask(ctx, network, everyone)
		}
		if !s.answered {
			continue
		}
		if !last.answered || len(s.open) != len(last.open) {
			if err := note(len(s.open) > 0); err != nil {
				return err
			}
		}
		last, pause = s, min(2*pause, askEvery) // other links are still coming up at first
	}
	return nil
}

// A survey is what some validators have said.
type survey struct {
	answered bool
	open     []mesh.Peer // the first that serves anyone, if there is one
}

func ask(ctx context.Context, network Network, validators []mesh.Peer) (s survey) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var (
		mu     sync.Mutex
		asking sync.WaitGroup
	)
	for _, validator := range validators {
		asking.Go(func() {
			reply, err := network.Call(ctx, validator, topic, nil)
			mu.Lock()
			defer mu.Unlock()
			s.answered = s.answered || err == nil
			if err == nil && bytes.Equal(reply, []byte{1}) && s.open == nil {
				s.open = []mesh.Peer{validator}
				cancel()
			}
		})
	}
	asking.Wait()
	return s
}
