package check

import (
	"context"
	"errors"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/cmd/trial/internal/model/modeltest"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A modelValidator answers queries from a model, whose books always balance.
type modelValidator struct {
	apiv1connect.UnimplementedNodeServiceHandler
	state *model.Model
}

func (v modelValidator) Query(_ context.Context, request *connect.Request[apiv1.QueryRequest]) (*connect.Response[apiv1.QueryResponse], error) {
	height := v.state.Height()
	value, err := v.state.Read(model.Key{App: request.Msg.Application, Bytes: request.Msg.GetKey()}, height)
	return connect.NewResponse(&apiv1.QueryResponse{Height: uint64(height), Value: value}), err
}

// The checker follows a chain with a bundle, and audits a validator on whose chain
// Alice paid a stranger instead. By the model's keys alone, money is missing and the
// bundle has left no trace. The checker must say so, unless it knows of the fork.
func TestAForkIsNotTakenForLostMoney(t *testing.T) {
	for _, known := range []bool{false, true} {
		other := newStory(t, nil)
		branch := other.empty()
		branch.add(other.send(other.sign(modeltest.Leg("ledger", "transfer", format.Address{9}.Value(), dollar, format.Uint(5))), record.Sent{}))
		received := record.Received{Certificate: other.commit(branch).Certificate, Receipt: branch.receipt()}
		_, handler := apiv1connect.NewNodeServiceHandler(modelValidator{state: other.replay.model})
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)

		s := newStory(t, func(c *Config) { c.Genesis.Validators[0].API = server.URL })
		d := s.next()
		s.commit(d)
		if known {
			s.Received(received)
			s.want(record.RuleFinality, "committed twice")
		}
		v := s.validators.all[0]
		deposited := model.Key{App: "exchange", Bytes: format.EncodeCall("account", s.bob.Value())}
		s.probe(t.Context(), v, probe{height: 1, bundle: d.bundles[0].tx.ID, byBundle: []model.Key{deposited}})
		if err := s.auditState(t.Context(), v, 1); err != nil {
			t.Fatal(err)
		}

		violations := s.findings.all().Violations
		for text, want := range map[string]bool{"in the model": true, "supply is not conserved": !known, "unchanged": !known} {
			if got := slices.ContainsFunc(violations, func(v record.Violation) bool { return strings.Contains(v.Detail, text) }); got != want {
				t.Errorf("with the fork known %t, %q is found %t", known, text, got)
			}
		}
	}
}

// A backfiller refuses lookups until it has fetched a hundred heights, one a second, unless it is stuck before.
type backfiller struct {
	apiv1connect.NodeServiceClient
	began   time.Time
	stuckAt uint64
}

func (b backfiller) left() uint64 {
	return max(b.stuckAt, 100-min(100, uint64(time.Since(b.began).Seconds())))
}

func (b backfiller) GetStatus(context.Context, *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.GetStatusResponse], error) {
	return connect.NewResponse(&apiv1.GetStatusResponse{BackfillHeights: b.left()}), nil
}

func (b backfiller) GetReceipts(context.Context, *connect.Request[apiv1.GetReceiptsRequest]) (*connect.Response[apiv1.GetReceiptsResponse], error) {
	if b.left() > 0 {
		return nil, errors.New("still fetching")
	}
	return connect.NewResponse(&apiv1.GetReceiptsResponse{Fates: []*apiv1.Fate{{State: apiv1.Fate_STATE_UNKNOWN}}}), nil
}

func TestTheAuditWaitsForABackfillOnlyWhileItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStory(t, nil)
		audit := func(stuckAt uint64) error {
			return s.auditReceipts(t.Context(), &validator{NodeServiceClient: backfiller{began: time.Now(), stuckAt: stuckAt}}, 1, make([]format.Receipt, 1))
		}
		if err := audit(50); err == nil {
			t.Error("a validator whose backfill is stuck was audited")
		}
		if err := audit(0); err != nil {
			t.Error(err)
		}
		s.want(record.RuleFinality, "is lost")
	})
}
