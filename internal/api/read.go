package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// maxHeightWait is how long a read waits for the node to reach its height.
	// The client has seen that height committed, so it is normally a matter of
	// milliseconds.
	maxHeightWait = time.Second
	// maxHeldHeights bounds the certificates that a request says it has.
	maxHeldHeights = 64
)

// current returns a refusal unless the node may pass off its newest state as the
// network's. What is true at a named height, or for ever, needs no such leave.
func (s *Server) current() error {
	if err := s.config.Standing.Check(); err != nil {
		return refuse(apiv1.ErrorCode_ERROR_CODE_CATCHING_UP, "%v; use another", err)
	}
	return nil
}

// floor returns the lowest height that may answer for the newest state. That is
// the node's own, however far an application trails it, so that no answer is
// older than one that the node has given before.
func (s *Server) floor(least format.Height) (format.Height, error) {
	if err := s.current(); err != nil {
		return 0, err
	}
	return max(least, s.height()), nil
}

// awaitHistory runs read, in its turn at a kind of work, until that no longer fails
// with [history.ErrNotYet]. It gives up at the deadline, or at once if the node
// is not current. The height is for the refusal to name.
func (s *Server) awaitHistory(ctx context.Context, height format.Height, deadline time.Time, k kind, read func() error) error {
	release, err := s.awaitAndKeepTurn(ctx, height, deadline, k, read)
	if err == nil {
		release()
	}
	return err
}

// awaitAndKeepTurn is awaitHistory, but a read that succeeds keeps its turn.
func (s *Server) awaitAndKeepTurn(ctx context.Context, height format.Height, deadline time.Time, k kind, read func() error) (release func(), err error) {
	for {
		grown := s.history.Grown()
		release, err := s.work(ctx, k)
		if err != nil {
			return nil, err
		}
		err = read()
		if err == nil {
			return release, nil
		}
		release()
		if !errors.Is(err, history.ErrNotYet) {
			return nil, err
		}
		if err := s.current(); err != nil {
			return nil, err
		}
		select {
		case <-grown:
		case <-time.After(time.Until(deadline)):
			return nil, notReached(height)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// A heightRequest names a height as the reads of the API do.
type heightRequest interface {
	GetHeight() uint64
	GetMinHeight() uint64
}

// wanted returns the lowest height that can answer a request, and whether only
// that one can.
func (s *Server) wanted(request heightRequest) (height format.Height, exact bool, err error) {
	switch height, least := request.GetHeight(), request.GetMinHeight(); {
	case height == 0:
		floor, err := s.floor(format.Height(max(least, 1)))
		return floor, false, err
	case height < least:
		return 0, false, malformed("height %d is below min_height %d", height, least)
	default:
		return format.Height(height), true, nil
	}
}

// oldest returns the lowest height that a read may name. History has scraps of
// those below, for its own use. Right after a snapshot it is the newest height.
func (s *Server) oldest() format.Height { return min(s.history.Oldest(), s.height()) }

// regains reports whether history, which a moment ago began above a height, is on its way down to it, as after a leap.
// It looks at the backfill first, since that may end meanwhile.
func (s *Server) regains(height format.Height) bool {
	if height == 0 {
		return false
	}
	sought := s.config.Catchup.Sought()
	return sought.Has(height) || sought.Top().Last > height && s.history.Keeps(height) || s.history.Oldest() <= height
}

// isFetching reports whether a read has failed only for heights that the node has yet to fetch.
func (s *Server) isFetching(err error) bool {
	pruned, ok := errors.AsType[*history.PrunedError](err)
	return ok && s.regains(pruned.Height) || errors.Is(err, errFetchingPast)
}

// certificateFor returns the certificate of the height that answers a request.
func (s *Server) certificateFor(ctx context.Context, request *apiv1.GetRootsRequest) (c *certificate.Certificate, err error) {
	height, exact, err := s.wanted(request)
	if err != nil {
		return nil, err
	}
	if exact && height < s.oldest() && !s.history.Keeps(height) && !request.GetOfSegment() {
		if s.regains(height) {
			return nil, errFetchingPast
		}
		return nil, s.prunedHeight(height)
	}
	err = s.awaitHistory(ctx, height, time.Now().Add(maxHeightWait), polling, func() (err error) {
		if !exact {
			height = max(height, s.height())
		}
		c, err = s.history.Certificate(height)
		return err
	})
	return c, err
}

// A prover supplies the certificates of one reply: those that the client wants
// and lacks, each once.
type prover struct {
	history *history.Store
	wanted  bool
	held    []uint64
}

func (s *Server) newProver(request *apiv1.Proof) (*prover, error) {
	if len(request.GetHeldHeights()) > maxHeldHeights {
		return nil, refuse(apiv1.ErrorCode_ERROR_CODE_TOO_LARGE, "name at most %d held heights", maxHeldHeights)
	}
	return &prover{history: s.history, wanted: request != nil, held: request.GetHeldHeights()}, nil
}

func (p *prover) certificate(height format.Height) (*apiv1.Certificate, error) {
	if !p.wanted || slices.Contains(p.held, uint64(height)) {
		return nil, nil
	}
	c, err := p.history.Certificate(height)
	if err != nil {
		return nil, err
	}
	p.held = append(p.held, uint64(height))
	return &apiv1.Certificate{Height: uint64(height), Encoding: c.Bytes}, nil
}

// GetRoots implements the service.
func (s *Server) GetRoots(ctx context.Context, request *connect.Request[apiv1.GetRootsRequest]) (*connect.Response[apiv1.GetRootsResponse], error) {
	proofs, err := s.newProver(request.Msg.GetProof())
	if err != nil {
		return nil, err
	}
	c, err := s.certificateFor(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	m := c.Manifest
	response := &apiv1.GetRootsResponse{Height: uint64(m.Height), TimeUnixMs: m.Time, CombinedRoot: m.Root.String()}
	add := func(part format.Part, sub format.SubBlock) {
		response.Parts = append(response.Parts, &apiv1.PartRoots{
			Application: s.application(part), StateRoot: sub.Root.String(), ResultsRoot: sub.Results.String(),
		})
	}
	for part, sub := range m.Apps {
		add(format.Part(part), sub)
	}
	add(format.NodePart, m.Node)
	response.Certificate, err = proofs.certificate(m.Height)
	return connect.NewResponse(response), err
}
