package check

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/slowtest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A source serves the megablock of a height in its own way.
type source func(ctx context.Context, height int, block *apiv1.Megablock) error

type streamer struct {
	apiv1connect.UnimplementedNodeServiceHandler
	blocks *[]*apiv1.Megablock
	source source
}

func (s streamer) StreamMegablocks(ctx context.Context, request *connect.Request[apiv1.StreamMegablocksRequest], stream *connect.ServerStream[apiv1.StreamMegablocksResponse]) error {
	for height := int(request.Msg.FromHeight); height <= len(*s.blocks); height++ {
		block := proto.CloneOf((*s.blocks)[height-1])
		if err := s.source(ctx, height, block); err != nil {
			return err
		}
		if err := stream.Send(&apiv1.StreamMegablocksResponse{Megablock: block}); err != nil {
			return err
		}
	}
	return nil
}

func (s streamer) GetMegablock(_ context.Context, request *connect.Request[apiv1.GetMegablockRequest]) (*connect.Response[apiv1.GetMegablockResponse], error) {
	height := int(request.Msg.GetHeight())
	if height > len(*s.blocks) {
		return nil, errors.New("no such height")
	}
	return connect.NewResponse(&apiv1.GetMegablockResponse{Megablock: (*s.blocks)[height-1]}), nil
}

// followFrom runs a checker against four sources of ten megablocks, until it has them all.
func followFrom(t *testing.T, honest []int, sources ...source) (*story, error) {
	var blocks []*apiv1.Megablock
	s := newStory(t, func(c *Config) {
		c.Honest = honest
		for i, source := range sources {
			_, handler := apiv1connect.NewNodeServiceHandler(streamer{blocks: &blocks, source: source})
			server := httptest.NewServer(handler)
			t.Cleanup(server.Close)
			c.Genesis.Validators[i].API = server.URL
		}
	})
	for range 10 {
		blocks = append(blocks, s.certify(s.next()))
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = s.Run(t.Context()) })
	return s, s.awaitReplay(t.Context(), s.height)
}

func prunedBelow(oldest int) source {
	return func(_ context.Context, height int, _ *apiv1.Megablock) error {
		if height >= oldest {
			return nil
		}
		err := connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
		detail, _ := connect.NewErrorDetail(&apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED})
		err.AddDetail(detail)
		return err
	}
}

func crashesAt(last int) source {
	return func(_ context.Context, height int, _ *apiv1.Megablock) error {
		if height >= last {
			return errors.New("crashed")
		}
		return nil
	}
}

func hangsAt(only int) source {
	return func(ctx context.Context, height int, _ *apiv1.Megablock) error {
		if height == only {
			<-ctx.Done()
		}
		return crashesAt(only)(ctx, height, nil)
	}
}

// liar changes every signature, which no commit covers, and from height 7 on a call.
func liar(_ context.Context, height int, block *apiv1.Megablock) error {
	tx := block.Parts[0].Segments[0].Transactions[0]
	if tx[len(tx)-1]++; height >= 7 {
		tx[len(tx)-66]++
	}
	return nil
}

func TestFollowingOutlastsCrashesPruningAndLies(t *testing.T) {
	slowtest.SkipIfShort(t)
	s, err := followFrom(t, []int{0, 1, 2}, crashesAt(3), hangsAt(5), prunedBelow(7), liar)
	if err != nil {
		t.Error(err)
	}
	s.want(0, "")
}

func TestAnHonestValidatorMustServeTheCommittedMegablock(t *testing.T) {
	swap := func(_ context.Context, _ int, block *apiv1.Megablock) error {
		block.Transcript = nil
		return nil
	}
	s, _ := followFrom(t, []int{0}, swap, prunedBelow(0), prunedBelow(0), prunedBelow(0))
	s.want(record.RuleAgreement, "not the committed one")
}

func TestAChainThatIsPrunedUnreadCannotPass(t *testing.T) {
	s, _ := followFrom(t, nil, prunedBelow(2), prunedBelow(2), prunedBelow(3), prunedBelow(4))
	if found := s.Audit(t.Context()); len(found.Violations) > 0 || len(found.NotRun) != 1 || !strings.Contains(found.NotRun[0].Detail, "pruned") {
		t.Errorf("found %+v", found)
	}
}

func FuzzOpen(f *testing.F) {
	s := newStory(f, nil)
	seed, _ := proto.Marshal(s.certify(s.next()))
	f.Add(seed)
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		if reply := new(apiv1.Megablock); proto.Unmarshal(encoded, reply) == nil {
			_, _ = s.open(reply, format.Height(1))
		}
	})
}
