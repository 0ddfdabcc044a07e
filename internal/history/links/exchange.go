package links

import (
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/mesh"
)

// The request is the index of a link, and an offset. The reply is that link's size and a piece from there on, or if there
// is no such link yet, the newest certificate.
var topic = mesh.Topic{ID: 0x60, Class: mesh.Sync, MaxBytes: 1 + certificate.MaxLinkBytes, Followers: true}

const (
	isPiece, isCertificate = 'P', 'C'

	// bytesPerSecond bounds what all peers together are sent.
	bytesPerSecond = 16 << 20
	// Many peers may be asked for the first piece at once, so that is small.
	firstPieceBytes, pieceBytes = 32 << 10, 256 << 10
	// askTimeout bounds the wait for a first piece, and covers a new connection over the slowest link. pieceTimeout is for each other.
	askTimeout, pieceTimeout = 12 * time.Second, time.Minute
	// glance is how often a node looks whether it may lack links.
	glance = 250 * time.Millisecond
	// asksAtOnce bounds the peers that are being asked, so that dead addresses do not hold up the others.
	asksAtOnce = 20
)

// A Source calls one node.
type Source func(ctx context.Context, topic mesh.Topic, request []byte) ([]byte, error)

// Continues reports whether a request is for a later piece, which must go to the same node as the one before.
func Continues(request []byte) bool {
	r := codec.NewReader(request)
	r.Uint()
	return r.Uint() > 0
}

// Serve answers peers. Newest returns this node's newest certificate, or nil.
func (s *Store) Serve(network mesh.Network, newest func() []byte) {
	rate := fair.NewRate[mesh.Peer](bytesPerSecond, topic.MaxBytes)
	network.Serve(topic, func(ctx context.Context, from mesh.Peer, request []byte) (reply []byte, err error) {
		r := codec.NewReader(request)
		index, offset := r.Int(math.MaxInt32, "index"), r.Int(certificate.MaxLinkBytes, "offset")
		if err := r.Close(); err != nil {
			return nil, err
		}
		waitErr := rate.Do(ctx, from, 1, func() int {
			var link []byte
			switch {
			case index >= len(s.book.Charters()):
				reply = append([]byte{isCertificate}, newest()...)
			case offset == 0: // This checks the whole file.
				link, err = s.Link(index)
				reply = encodePiece(len(link), link[:min(len(link), firstPieceBytes)])
			default:
				reply, err = s.piece(index, offset)
			}
			return max(len(reply), len(link)/4) + 4<<10
		})
		return reply, errors.Join(waitErr, err)
	})
}

func encodePiece(size int, piece []byte) []byte {
	return append(codec.AppendUint([]byte{isPiece}, size), piece...)
}

// piece returns the reply for a later piece, which it does not check.
func (s *Store) piece(index, offset int) ([]byte, error) {
	file, err := s.fs.Open(s.path(index))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := max(0, int(info.Size())-len(format.Hash{}))
	piece := make([]byte, max(0, min(size-offset, pieceBytes)))
	if n, err := file.ReadAt(piece, int64(len(format.Hash{})+offset)); n < len(piece) {
		return nil, err
	}
	return encodePiece(size, piece), nil
}

// ask returns the kind of a reply and the rest of it, or nothing.
func (source Source) ask(ctx context.Context, index, offset int) (kind byte, body []byte) {
	timeout := askTimeout
	if offset > 0 {
		timeout = pieceTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := source(ctx, topic, codec.AppendUint(codec.AppendUint(nil, index), offset))
	if err != nil || len(reply) == 0 {
		return 0, nil
	}
	return reply[0], reply[1:]
}

// download returns a link, or else the certificate of a node that has none with that index. Neither is verified.
// Both are nil if the node fails, or the link is no longer lacking. Nodes' links differ in their signatures, so all pieces must be one node's.
func (s *Store) download(ctx context.Context, source Source, index int) (link, newest []byte) {
	kind, body := source.ask(ctx, index, 0)
	if kind == isCertificate {
		return nil, body
	}
	ctx, cancel := context.WithCancel(ctx)
	t := &transfer{stop: cancel}
	defer s.race.leave(t)
	for ; kind == isPiece; kind, body = source.ask(ctx, index, len(link)) {
		r := codec.NewReader(body)
		size, piece := r.Int(certificate.MaxLinkBytes, "size"), r.Rest()
		if link = append(link, piece...); r.Err() == nil && len(link) == size {
			return link, nil
		} else if r.Err() != nil || len(link) > size || len(piece) < firstPieceBytes {
			break
		}
		t.bytes.Add(int64(len(piece)))
		for s.lacks(index) && ctx.Err() == nil && !s.race.join(t, time.Now()) {
			wait.Sleep(ctx, glance)
		}
		if !s.lacks(index) || ctx.Err() != nil {
			break
		}
	}
	return nil, nil
}

// Fetch adds the links that a node has beyond the store's, and returns its newest certificate, verified.
// That is nil if the node fails or lies, which is no error: only the store's failures are.
func (s *Store) Fetch(ctx context.Context, source Source) (*certificate.Certificate, error) {
	for _, index := range s.Damaged() {
		if link, _ := s.download(ctx, source, index); link == nil {
			break
		} else if err := s.mend(index, link); err != nil {
			return nil, err
		}
	}
	for {
		index := len(s.book.Charters())
		link, newest := s.download(ctx, source, index)
		if link == nil {
			c, _ := s.verifier.Verify(newest)
			if c != nil {
				s.book.Reach(c.Height)
			}
			return c, nil
		}
		if charter, forged := certificate.VerifyLink(s.book, link); forged == nil {
			if err := s.Add(link, charter); err != nil {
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
	// Patience is how long that may stand still. It may trail what is known to be decided by [genesis.Book.MaxLag].
	Patience time.Duration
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
		if time.Since(since) < f.Patience && f.Store.book.Reached() <= last+f.Store.book.MaxLag() && len(f.Store.Damaged()) == 0 {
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
