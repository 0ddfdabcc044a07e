package appkit_test

import (
	"errors"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
)

// The release cannot know what its predecessor would have answered.
func TestANamedQueryIsNotAnsweredByLaterRules(t *testing.T) {
	app := appkit.App{
		Name: "loans", RulesFrom: map[string]format.Height{"test": 2}, Run: appkit.Methods{}.Run,
		Query: appkit.Queries{"fee": appkit.Answer(func(*appkit.Query, struct{}) (uint64, error) { return 5, nil })}.Run,
	}
	host := must.Get(appkit.Open(app, appkit.Options{Genesis: &genesis.Genesis{Network: "test", Applications: []genesis.Application{{Name: app.Name}}}}))
	defer host.Close()
	version := must.Get(host.Info(t.Context())).Version
	for height, want := range []error{protocol.ErrHeightNotKept, nil} {
		request := protocol.QueryRequest{Height: format.Height(height + 1), Call: format.EncodeCall("fee")}
		must.Get(host.Commit(t.Context(), version, request.Height))
		if _, err := host.Query(t.Context(), request); !errors.Is(err, want) {
			t.Errorf("a named query at height %d: %v", request.Height, err)
		}
		request.Key, request.Call = request.Call, nil
		if _, err := host.Query(t.Context(), request); err != nil {
			t.Errorf("a key at height %d: %v", request.Height, err)
		}
	}
}

func TestANamedQueryIsAnsweredOnlyUnderRulesThatTheProgramHas(t *testing.T) {
	app := appkit.App{
		Name: "loans", OldestRules: 2, Rules: 3, Run: appkit.Methods{}.Run,
		Query: appkit.Queries{"fee": appkit.Answer(func(*appkit.Query, struct{}) (uint64, error) { return 5, nil })}.Run,
	}
	host := must.Get(appkit.Open(app, appkit.Options{Genesis: &genesis.Genesis{Network: "test", Applications: []genesis.Application{{Name: app.Name}}}}))
	defer host.Close()
	for rules, want := range []error{protocol.ErrHeightNotKept, protocol.ErrHeightNotKept, nil, nil, protocol.ErrUnavailable} {
		if _, err := host.Query(t.Context(), protocol.QueryRequest{Rules: uint64(rules), Call: format.EncodeCall("fee")}); !errors.Is(err, want) {
			t.Errorf("a named query under rules %d: %v", rules, err)
		}
		if _, err := host.Query(t.Context(), protocol.QueryRequest{Rules: uint64(rules), Key: []byte("fee")}); err != nil {
			t.Errorf("a key under rules %d: %v", rules, err)
		}
	}
}
