package check

import (
	"context"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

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
