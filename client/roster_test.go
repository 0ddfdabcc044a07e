package client

import (
	"crypto/ed25519"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
)

const handover = 10 + genesis.Notice

// A succession is a network whose four validators all get new keys, and the first a new URL, at [handover].
type succession struct {
	genesis *genesis.Genesis
	charter *genesis.Charter
	link    []byte
}

func newKey(slot int) ed25519.PrivateKey { return certificatetest.Key(slot + 100) }

func newSuccession(t *testing.T) succession {
	node := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(node.Close)
	g := &genesis.Genesis{Network: "test", Time: time.UnixMilli(1), Window: 100, Validators: certificatetest.Validators(1, 1, 1, 1)}
	for slot := range g.Validators {
		g.Validators[slot].API = node.URL + "/" + g.Validators[slot].Name
	}
	c := g.Charter()
	c.Format, c.Previous, c.Start, c.Roster[0].API = genesis.Format, g.Hash(), handover, node.URL+"/moved"
	for slot := range c.Roster {
		c.Roster[slot].ConsensusKey, c.Roster[slot].NodeKey = format.AddressOf(newKey(slot)), format.AddressOf(newKey(slot))
	}
	m := &format.Manifest{Height: handover - genesis.Notice, Node: format.SubBlock{Root: format.NodeRoot(format.Hash{1}, c.Hash())}}
	return succession{g, c, format.Link{Certificate: sealed(g, g.Roster(), certificatetest.Key, m), Head: format.Hash{1}, Charter: c.Encode()}.Encode()}
}

func sealed(g *genesis.Genesis, roster genesis.Roster, key func(int) ed25519.PrivateKey, m *format.Manifest) []byte {
	m.Apps = make([]format.SubBlock, 1)
	m.Root = m.CombinedRoot()
	return certificatetest.SignFor(roster, key, g, m, 1)
}

func (s succession) retired(height format.Height) []byte {
	return sealed(s.genesis, s.genesis.Roster(), certificatetest.Key, &format.Manifest{Height: height})
}

func (s succession) current(height format.Height) []byte {
	return sealed(s.genesis, s.charter.Roster, newKey, &format.Manifest{Height: height})
}

func TestEachHeightIsVerifiedByItsOwnRoster(t *testing.T) {
	s := newSuccession(t)
	v := NewVerifier(s.genesis)
	if _, err := v.Certificate(handover, s.current(handover)); !errors.Is(err, ErrUnverifiable) {
		t.Errorf("without the link: %v", err)
	}
	must.Do(v.Links(0, s.link))
	for height, forged := range map[format.Height][]byte{handover: s.retired(handover), handover - 1: s.current(handover - 1)} {
		if _, err := v.Certificate(height, forged); !errors.Is(err, ErrUnverifiable) {
			t.Errorf("the other roster at height %d: %v", height, err)
		}
		ts.Believes(t, false, s.genesis, ts.Question{"certificate", [][]byte{s.link}, height, forged})
	}
	must.Get(v.Certificate(handover-1, s.retired(handover-1)))
	must.Get(v.Certificate(handover, s.current(handover)))
	ts.Believes(t, true, s.genesis, ts.Question{"certificate", [][]byte{s.link}, handover, s.current(handover)})
	ts.Believes(t, false, s.genesis, ts.Question{"certificate", [][]byte{}, handover, s.current(handover)})
}

func TestRetiredKeysCannotLeadTheNextRunBack(t *testing.T) {
	s := newSuccession(t)
	config := Config{Genesis: s.genesis, Dir: t.TempDir()}
	first := must.Get(New(config))
	defer first.Close()
	var lapsed testimony
	lapsed.add(first.router, 0)
	lapsed.add(first.router, 1)
	must.Do(first.verifier.Links(0, s.link))
	must.Get(first.verifier.Certificate(handover, s.current(handover)))
	if lapsed.add(first.router, 2); lapsed.convincing(first.router) {
		t.Error("the word of retired keys still counts")
	}
	if to := *first.seating.courses[0].to.Load(); to != s.charter.Roster[0].API {
		t.Errorf("it looks for the validator that has moved at %s", to)
	}

	next := must.Get(New(config))
	defer next.Close()
	if _, err := next.verifier.Certificate(handover+5, s.retired(handover+5)); !errors.Is(err, certificate.ErrUnknownRoster) {
		t.Errorf("a fork by the retired keys: %v", err)
	}
	if next.minHeight != handover || next.router.validatorAt(1).NodeKey != format.AddressOf(newKey(1)) {
		t.Errorf("it would read from height %d, and believe %+v", next.minHeight, next.router.validatorAt(1))
	}
	for believed, later := range map[bool][]byte{true: s.current(handover + 5), false: s.retired(handover + 5)} {
		ts.Believes(t, believed, s.genesis, ts.Question{"nextRun", s.link, handover, s.current(handover), handover + 5, later})
	}
}

// Retired keys can still sign any height of their own time, and a receipt may be of any height.
func TestRetiredKeysCannotForgeTheReceiptOfALaterTransaction(t *testing.T) {
	s := newSuccession(t)
	const height = handover - 1
	for expiry, believed := range map[format.Height]bool{height + s.genesis.Window - 1: true, height + s.genesis.Window: false} {
		tx := must.Get(format.Draft{Expiry: expiry, Legs: []format.Leg{{App: "a"}}}.Sign(newKey(0)))
		results := format.Results{{Ordered: height, List: []format.Result{{ID: tx.ID}}}}
		forged := sealed(s.genesis, s.genesis.Roster(), certificatetest.Key, &format.Manifest{Height: height, Node: format.SubBlock{Results: results.Root()}})
		v := NewVerifier(s.genesis)
		must.Do(v.Links(0, s.link))
		receipt := results.Receipt(height, format.NodePart, 0, 0).Append(nil)
		ts.Believes(t, believed, s.genesis, ts.Question{"evidence", [][]byte{s.link}, receipt, forged})
		if _, err := v.Receipt(receipt, forged); (err == nil) != believed {
			t.Errorf("a receipt of height %d for a transaction that expires at %d: %v", height, expiry, err)
		}
	}
}
