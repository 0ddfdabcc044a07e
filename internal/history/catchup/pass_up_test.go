package catchup

import (
	"context"
	"testing"

	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
)

// A rangeHolder serves one range, unless it fails.
type rangeHolder struct {
	protocol.Application
	err error
}

func (h rangeHolder) ExportRange(context.Context, ranges.Want) (protocol.RangeData, error) {
	if h.err != nil {
		return protocol.RangeData{}, h.err
	}
	return protocol.RangeData{Data: []byte("a range")}, nil
}

func TestFollowersThatOmitAnApplicationPassRequestsForItsRangesUp(t *testing.T) {
	store := storeOf(t, 1)
	source := newServer(Config{History: store, Applications: []protocol.Application{rangeHolder{}}}, newMetrics(nil, nil))
	for range 2 {
		source = newServer(Config{
			History: store, Relayed: true, Network: answeredBy{links{up: []mesh.Peer{2}}, source},
			Applications: []protocol.Application{rangeHolder{err: protocol.ErrUnavailable}},
		}, newMetrics(nil, nil))
		source.validators = validators
	}
	reply, err := source.answer(t.Context(), follower, request{kind: kindRange, height: 1}.encode())
	if err != nil || string(must.Get(parsePage(reply)).payload) != "a range" {
		t.Errorf("the reply is %q, and %v", reply, err)
	}
}
