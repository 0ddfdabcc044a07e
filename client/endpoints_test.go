package client

import (
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
)

// relink returns the link of the succession's charter, after the test has changed that or the genesis.
func (s succession) relink() format.Link {
	s.charter.Previous = s.genesis.Hash()
	m := &format.Manifest{Height: handover - genesis.Notice, Node: format.SubBlock{Root: format.NodeRoot(format.Hash{1}, s.charter.Hash())}}
	return format.Link{Certificate: sealed(s.genesis, s.genesis.Roster(), certificatetest.Key, m), Head: format.Hash{1}, Charter: s.charter.Encode()}
}

// enter has a client learn the succession's charter, and verify a height under it.
func (s succession) enter(c *Client) {
	must.Do(c.verifier.Links(0, s.relink().Encode()))
	must.Get(c.verifier.Certificate(handover, s.current(handover)))
}

func TestOneOperatorsURLKeepsNoClientFromStarting(t *testing.T) {
	for _, url := range []string{"localhost:1", "http://", "ftp://localhost", "http://localhost:port", "http://localhost/%zz", "\x00"} {
		s := newSuccession(t)
		s.genesis.BlockInterval.Duration = time.Hour // so that the client asks nobody
		s.charter.Roster[3].API = url
		config := Config{Genesis: s.genesis, Dir: t.TempDir()}
		first := must.Get(New(config))
		s.enter(first)
		first.Close()
		if next, err := New(config); err != nil {
			t.Errorf("%q: %v", url, err)
		} else {
			next.Close()
		}
	}
}

func TestAClientGainsAnEndpointForEachValidatorThatJoins(t *testing.T) {
	s := newSuccession(t)
	s.genesis.BlockInterval.Duration = time.Hour // so that the client asks nobody
	for slot := 1; slot < len(s.genesis.Validators); slot++ {
		s.charter.Roster[slot].API, s.genesis.Validators[slot].API = s.genesis.Validators[slot].API, ""
	}
	c := must.Get(New(Config{Genesis: s.genesis, Dir: t.TempDir()}))
	defer c.Close()
	if s.enter(c); len(c.router.members) != len(s.charter.Roster) || c.router.validatorAt(3).Name != s.charter.Roster[3].Name {
		t.Errorf("it has %d endpoints", len(c.router.members))
	}
}

func TestTheNextRunKnowsAnInstalledApplication(t *testing.T) {
	s := newSuccession(t)
	s.genesis.BlockInterval.Duration = time.Hour
	installed := (&genesis.Genesis{Applications: []genesis.Application{{Name: "kv"}}}).Charter().Applications
	s.charter.Roster, s.charter.Applications = s.genesis.Charter().Roster, installed
	config := Config{Genesis: s.genesis, Dir: t.TempDir()}
	first := must.Get(New(config))
	must.Do(first.verifier.Links(0, s.relink().Encode()))
	must.Get(first.verifier.Certificate(handover, s.retired(handover))) // Those keys stay.
	first.Close()
	next := must.Get(New(config))
	defer next.Close()
	if _, ok := next.Network().Part("kv"); !ok {
		t.Error("the next run needs a current node to learn of it")
	}
}
