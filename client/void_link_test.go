package client

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
)

// The void amendment changes a power and retires no key, so the true link is signed by a quorum that the client still trusts.
func TestAClientThatHasSavedAVoidLinkFollowsTheTrueChain(t *testing.T) {
	bug := knownbug.Expect(t, "a client keeps a saved link that --void-above has voided, and cannot follow the true chain")
	s := newSuccession(t)
	void := s.genesis.Charter()
	void.Format, void.Previous, void.Start, void.Roster[0].Power = genesis.Format, s.genesis.Hash(), handover-1, 2
	m := &format.Manifest{Height: void.Start - genesis.Notice, Node: format.SubBlock{Root: format.NodeRoot(format.Hash{1}, void.Hash())}}
	link := format.Link{Certificate: sealed(s.genesis, s.genesis.Roster(), certificatetest.Key, m), Head: format.Hash{1}, Charter: void.Encode()}
	run := func(dir string, link []byte, height format.Height, certificate []byte) error {
		c := must.Get(New(Config{Genesis: s.genesis, Dir: dir}))
		defer c.Close()
		if err := c.verifier.Links(0, link); err != nil {
			return err
		}
		_, err := c.verifier.Certificate(height, certificate)
		return err
	}
	dir := t.TempDir()
	must.Do(run(dir, link.Encode(), void.Start, sealed(s.genesis, void.Roster, certificatetest.Key, &format.Manifest{Height: void.Start})))

	if err := run(t.TempDir(), s.link, handover, s.current(handover)); err != nil {
		t.Fatalf("a client that has saved nothing: %v", err)
	}
	if err := run(dir, s.link, handover, s.current(handover)); err != nil {
		bug.Errorf("after a restart, and given the true link: %v", err)
	}
}
