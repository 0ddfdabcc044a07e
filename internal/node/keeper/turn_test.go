package keeper

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
)

// A stuck chain has 100 heights, and work that is always due.
type stuck struct{ height format.Height }

func (s *stuck) Height() format.Height { return s.height }

func (s *stuck) Await(_ context.Context, height format.Height) error {
	if s.height = height; height > 100 {
		return context.Canceled
	}
	return nil
}

func (*stuck) Admit(txs []*format.Tx) []error { return make([]error, len(txs)) }

func (*stuck) Describe(context.Context, format.Part) ([]byte, error) {
	return []byte(`{"methods":[{"name":"due"}],"queries":[{"name":"due","values":[{"name":"due","type":"bool"}]}]}`), nil
}

func (*stuck) Query(context.Context, format.Part, protocol.QueryRequest) (protocol.QueryResponse, error) {
	return protocol.QueryResponse{Value: format.Values{format.Text("true")}.Append(nil)}, nil
}

// keep runs a lone validator's keeper, all of whose sendings are refused.
func keep(t *testing.T, app genesis.Application) (sent int, log string) {
	var logged strings.Builder
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	g := &genesis.Genesis{Window: 64, Validators: []genesis.Validator{{Power: 1, NodeKey: format.AddressOf(key)}}, Applications: []genesis.Application{app}}
	Run(t.Context(), Config{
		Book: genesis.NewBook(g), Executor: new(stuck), Time: func() int64 { return 0 }, NodeKey: func() ed25519.PrivateKey { return key },
		Submit: func(context.Context, []*format.Tx) []error { sent++; return []error{errors.New("unfunded")} },
		Log:    slog.New(slog.NewTextHandler(&logged, nil)),
	})
	return sent, logged.String()
}

func TestAnApplicationWithoutBundlesGetsItsDueWork(t *testing.T) {
	if sent, _ := keep(t, genesis.Application{Name: "desk", SinglesOnly: true}); sent == 0 {
		t.Error("nothing was sent")
	}
}

func TestWorkThatMakesNoStepsIsLoggedWithItsRefusal(t *testing.T) {
	if _, log := keep(t, genesis.Application{Name: "desk"}); strings.Count(log, "application=desk") != 1 || !strings.Contains(log, "unfunded") {
		t.Errorf("the log has %q", log)
	}
}
