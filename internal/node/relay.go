package node

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/attest"
	"tidewater.example/megablock/internal/api/standing"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/relay"
	"tidewater.example/megablock/internal/relay/pass"
)

const (
	// passOnTimeout bounds a submission's way from a follower that feeds others to a validator.
	passOnTimeout = 5 * time.Second
	// A follower tries every renewEvery to renew a pass that has less than renewWithin left, and warns every warnEvery if that fails.
	renewWithin, renewEvery, warnEvery = 60 * 24 * time.Hour, 30 * time.Second, time.Hour
)

// readPass returns the pass in a follower's home, or nil if there is none.
func (s *settings) readPass() (*pass.Pass, error) {
	text, err := usertext.ReadFile(s.home.PassFile())
	if errors.Is(err, fs.ErrNotExist) || s.isValidator() {
		return nil, nil //nolint:nilnil // Most nodes have none.
	}
	var p *pass.Pass
	if err == nil {
		text, err = hex.AppendDecode(nil, bytes.Join(bytes.Fields(text), nil))
	}
	if err == nil {
		p, err = pass.Parse(s.genesis.Hash(), text)
	}
	if err == nil && p.Follower != format.AddressOf(s.nodeKey) {
		err = errors.New("it is another follower's")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; get another with 'megablock pass'", s.home.PassFile(), err)
	}
	return p, nil
}

func (n *node) loadPass() (err error) {
	if n.pass, err = n.readPass(); n.pass == nil && n.kept != nil && !n.isValidator() {
		n.pass, err = n.kept.pass, nil
	}
	if n.note(func(f *inForce) { f.pass = n.pass }); n.pass != nil && n.config.History.Archive {
		return fmt.Errorf("an archive must be listed in the validators' mesh.followers, or they would prune what it lacks: have it listed, and remove %s", n.home.PassFile())
	}
	return err
}

// dialled returns the validators that the mesh starts with. A follower with a pass has none: its sources will stand there.
func (n *node) dialled() []mesh.Validator {
	validators := n.peers(math.MaxInt64)
	if n.pass != nil {
		clear(validators)
	}
	return validators
}

// openRelay gives a validator, and a follower with a pass, their part in feeding followers.
func (n *node) openRelay() error {
	c := relay.Config{Book: n.book, Key: n.keyInForce, Mesh: n.mesh, Network: n.network, Logger: n.log, Metrics: n.metrics}
	if n.pass != nil {
		c.Validators = func() []mesh.Validator { return n.peers(math.MaxInt64) }
	} else if !n.isValidator() {
		return nil
	}
	n.relay = relay.New(c)
	n.network = n.relay
	n.add("relay", n.relay.Run)
	if n.pass == nil {
		return nil
	}
	n.relay.PassOn(lane.TopicSubmit, passOnTimeout)
	n.relay.PassOn(attest.TopicGather, attest.Timeout)
	n.add("pass", n.followPass)
	n.add("claims", func(ctx context.Context) error { // A validator that lists it prunes nothing until it has heard that.
		topic, request := catchup.NoClaim()
		n.relay.KeepTelling(ctx, topic, request)
		return nil
	})
	return n.mesh.SetCredential(n.pass.Bytes)
}

// openNotary has a validator attest its peers' reads, and any node get its own attested.
func (n *node) openNotary() *attest.Notary {
	if !n.isValidator() {
		return attest.New(n.book, n.network, nil)
	}
	return attest.New(n.book, n.network, n.keyInForce)
}

// watchRelay tells the relay where to find the node's heights. It has a follower with a pass go by stamps for
// its standing, and so neither by what its sources say nor by its own clock.
func (n *node) watchRelay(c *standing.Config) {
	if n.relay == nil {
		return
	}
	greeting := c.Greeting
	n.relay.Watch(relay.Heights{Newest: c.Newest, Held: c.Height, Greeted: func() bool { _, known := greeting(); return known }})
	if n.pass != nil {
		c.Network, c.Greeting, c.Time = n.relay.Witnesses(), func() (format.Height, bool) { return 0, true }, func() time.Time { return time.Time{} }
	}
}

// followPass takes up a pass that is renewed, and has one renewed that soon must be. So it does while
// nobody feeds this follower, which then cannot hear that its validator has left or has other keys.
func (n *node) followPass(ctx context.Context) error {
	var tried, warned time.Time
	for held, fed := n.pass, time.Now(); wait.Sleep(ctx, reloadEvery); {
		if p, _ := n.readPass(); p != nil && !bytes.Equal(p.Bytes, held.Bytes) {
			held = p
			n.note(func(f *inForce) { f.pass = p })
			n.log.Info("the pass has been renewed", "expiry", p.Expiry)
			if err := n.mesh.SetCredential(p.Bytes); err != nil {
				return err
			}
		}
		if n.relay.IsFed() {
			fed = time.Now()
		}
		due := held.Holds(n.book.Coming(), time.Now().Add(renewWithin)) != nil
		if n.options.RenewPass == nil || !due && time.Since(fed) < renewEvery || time.Since(tried) < renewEvery {
			continue
		}
		err := n.options.RenewPass(ctx)
		if tried = time.Now(); err != nil && due && ctx.Err() == nil && time.Since(warned) > warnEvery {
			warned = time.Now()
			n.log.Warn("renew this follower's pass with 'megablock pass': it will expire or has, or its validator has other keys", "expiry", held.Expiry, "error", err)
		}
	}
	return nil
}
