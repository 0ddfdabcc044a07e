package links

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/mesh"
)

// The request is the index of a link. The reply is that link, or if there is none yet, the newest certificate.
var topic = mesh.Topic{ID: 0x60, Class: mesh.Sync, MaxBytes: 1 + certificate.MaxLinkBytes, Followers: true}

const (
	isLink, isCertificate = 'L', 'C'

	// bytesPerSecond bounds what all peers together are sent.
	bytesPerSecond = 16 << 20
	// askTimeout bounds the wait for one link.
	askTimeout = 5 * time.Second
	// glance is how often a node looks whether it may lack links.
	glance = 250 * time.Millisecond
	// asksAtOnce bounds the peers that are being asked, so that dead addresses do not hold up the others.
	asksAtOnce = 8
)

// A Source calls one node.
type Source func(ctx context.Context, topic mesh.Topic, request []byte) ([]byte, error)

// Serve answers peers. Newest returns this node's newest certificate, or nil.
func (s *Store) Serve(network mesh.Network, newest func() []byte) {
	rate := fair.NewRate[mesh.Peer](bytesPerSecond, topic.MaxBytes)
	network.Serve(topic, func(ctx context.Context, from mesh.Peer, request []byte) (reply []byte, err error) {
		index, err := codec.Parse(request, (*codec.Reader).Uint)
		if err != nil {
			return nil, err
		}
		waitErr := rate.Do(ctx, from, 1, func() int {
			if index >= uint64(len(s.book.Charters())) {
				reply = append([]byte{isCertificate}, newest()...)
			} else {
				reply, err = s.Link(int(index))
				reply = append([]byte{isLink}, reply...)
			}
			return len(reply) + 4<<10
		})
		return reply, errors.Join(waitErr, err)
	})
}

// Fetch adds the links that a node has beyond the store's, and returns its newest certificate, verified.
// That is nil if the node fails or lies, which is no error: only the store's failures are.
func (s *Store) Fetch(ctx context.Context, source Source) (*certificate.Certificate, error) {
	for {
		index := len(s.book.Charters())
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		reply, err := source(asking, topic, codec.AppendUint(nil, index))
		if cancel(); err != nil || len(reply) == 0 {
			return nil, nil //nolint:nilerr // Another node is asked.
		}
		if reply[0] == isCertificate {
			c, _ := s.verifier.Verify(reply[1:])
			if c != nil {
				s.book.Reach(c.Height)
			}
			return c, nil
		}
		if charter, forged := certificate.VerifyLink(s.book, reply[1:]); forged == nil {
			if err := s.Add(reply[1:], charter); err != nil {
				return nil, err
			}
		} else if len(s.book.Charters()) == index { // Otherwise another has brought it meanwhile.
			return nil, nil
		}
	}
}

// A Follower keeps a store up to date while its node does not keep up by itself, for whatever reason.
// One that does learns of each charter by executing the height that announces it.
type Follower struct {
	Store *Store
	// Height returns the last height that the node has executed.
	Height func() format.Height
	// Patience is how long that may stand still. Lag is how far it may trail what is known to be decided.
	Patience time.Duration
	Lag      format.Height
	// Sources returns whom to ask. They take turns.
	Sources func() []Source
	// Learn takes a verified certificate.
	Learn func(*certificate.Certificate)
}

// Run returns nil when ctx ends, and otherwise the store's failure.
func (f Follower) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(asksAtOnce)
	last, since := f.Height(), time.Now()
	for turn := 0; wait.Sleep(ctx, glance); turn++ {
		if height := f.Height(); height != last {
			last, since = height, time.Now()
		}
		if time.Since(since) < f.Patience && f.Store.book.Reached() <= last+f.Lag {
			continue
		}
		if sources := f.Sources(); len(sources) > 0 {
			source := sources[turn%len(sources)]
			group.TryGo(func() error {
				c, err := f.Store.Fetch(ctx, source)
				if c != nil {
					f.Learn(c)
				}
				return err
			})
		}
	}
	return group.Wait()
}
