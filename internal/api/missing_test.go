package api_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestAStatusNamesTheTransactionsThatAreMissing(t *testing.T) {
	chain, node := start(t)
	leg := format.Leg{App: apitest.Sink}
	ordered, expired, held, lost := chain.Sign(0, 5, leg), chain.Sign(1, 2, leg), chain.Sign(2, 5, leg), chain.Sign(3, 5, leg)
	chain.Offer(ordered)
	chain.Commit(apitest.Plan{})
	chain.Offer(held)
	ask := func(samples ...[]byte) ([]uint32, error) {
		status, err := node.Service.GetStatus(t.Context(), connect.NewRequest(&apiv1.GetStatusRequest{Samples: samples}))
		if err != nil {
			return nil, err
		}
		return status.Msg.GetMissing(), nil
	}
	if missing, err := ask(ordered.ID[:], expired.ID[:], held.ID[:], lost.ID[:]); err != nil || !slices.Equal(missing, []uint32{3}) {
		t.Errorf("got %v, %v", missing, err)
	}
	_, err := ask(lost.ID[1:])
	wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_MALFORMED)
	_, err = ask(slices.Repeat([][]byte{lost.ID[:]}, 65)...)
	wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_TOO_LARGE)

	node.Set(apitest.Health{Lag: 100})
	if missing, err := ask(lost.ID[:]); err != nil || len(missing) > 0 {
		t.Errorf("a node that is behind says %v, %v", missing, err)
	}
}
