package client

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
)

// enter has a client learn the succession's charter, which the test may have changed, and verify a height under it.
func (s succession) enter(c *Client) {
	m := &format.Manifest{Height: handover - genesis.Notice, Node: format.SubBlock{Root: format.NodeRoot(format.Hash{1}, s.charter.Hash())}}
	link := format.Link{Certificate: sealed(s.genesis, s.genesis.Roster(), certificatetest.Key, m), Head: format.Hash{1}, Charter: s.charter.Encode()}
	must.Do(c.verifier.Links(0, link.Encode()))
	must.Get(c.verifier.Certificate(handover, s.current(handover)))
}

func TestOneOperatorsURLKeepsNoClientFromStarting(t *testing.T) {
	for _, url := range []string{"localhost:1", "http://", "ftp://localhost", "http://localhost:port", "http://localhost/%zz", "\x00"} {
		s := newSuccession(t)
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
