package client

import (
	"errors"
	"slices"
	"testing"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/consensus/certificate"
)

func TestAClientFollowsALaterFormatUnlessAnAdditionBindsIt(t *testing.T) {
	for tag, want := range map[genesis.Tag]error{1000: nil, 1001: ErrUpgradeNeeded} {
		s := newSuccession(t)
		s.charter.Format, s.charter.Additions = genesis.NewestFormat+1, genesis.Additions{{Tag: tag, Value: []byte{1}}}
		link, v := s.relink().Encode(), NewVerifier(s.genesis)
		must.Do(v.Links(0, link))
		must.Get(v.Certificate(handover-1, s.retired(handover-1)))
		if _, err := v.Certificate(handover, s.current(handover)); !errors.Is(err, want) || errors.Is(err, ErrUnverifiable) {
			t.Errorf("with tag %d: %v", tag, err)
		}
		ts.Believes(t, want == nil, s.genesis, ts.Question{"certificate", [][]byte{link}, handover, s.current(handover)})
		if _, err := certificate.VerifyLink(genesis.NewBook(s.genesis), link); !errors.Is(err, ErrUpgradeNeeded) {
			t.Errorf("a node says %v", err)
		}
	}
}

func TestAReadEndsAtOnceIfTheClientMustBeUpgraded(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d := newDynastyOf4()
	d.additions = genesis.Additions{{Tag: 1001, Value: []byte{1}}}
	d.amend(200, 2)
	g := *d.Genesis()
	g.Validators = slices.Clone(g.Validators)
	for i := range g.Validators {
		g.Validators[i].API = chronicler{dynasty: d}.serve(t)
	}
	client := must.Get(New(Config{Genesis: &g, Dir: t.TempDir()}))
	defer client.Close()
	if _, err := client.Roots(t.Context(), ReadOptions{}); !errors.Is(err, ErrUpgradeNeeded) || errors.Is(err, ErrGaveUp) {
		t.Errorf("got %v", err)
	}
	ts.Concludes(t, "^UpgradeNeeded: this program must be upgraded", &g, 0, ts.Question{"roots", 0, 3000})
}
