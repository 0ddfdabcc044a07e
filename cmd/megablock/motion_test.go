package main

import (
	"strings"
	"testing"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestAnotherMotionsCharterIsNotTakenForOnesOwn(t *testing.T) {
	old := (&genesis.Genesis{Applications: []genesis.Application{{Name: "exchange"}}}).Charter()
	own, other := old.Clone(), old.Clone()
	own.Applications[0].Suspended, other.RowPrice = true, 7
	both := own.Clone()
	both.RowPrice = 7
	for newest, passed := range map[*genesis.Charter]bool{own: true, both: true, other: false, old: false} {
		if err := checkPassed(genesis.Changes(old, own), old, newest); (err == nil) != passed {
			t.Errorf("after %q: %v", genesis.Changes(old, newest), err)
		}
	}
}

func TestAReviewNamesAGrantAndAdvisesQuarantine(t *testing.T) {
	old := (&genesis.Genesis{Applications: []genesis.Application{{Name: "exchange"}}}).Charter()
	next := old.Clone()
	next.Applications[0].Rules = 2
	grant := client.Leg(format.NodeApp, "grant", format.Address{1}.Value(), format.Uint(5), format.Uint(900), format.Uint(16))
	notes := strings.Join(motionNotes(old, next, []format.Leg{grant}), "\n")
	if !strings.Contains(notes, "900 new credit, a rate of 5 a height, and 16 ranges") || !strings.Contains(notes, "set quarantine on") {
		t.Errorf("the notes are %q", notes)
	}
	if next.Quarantine = true; motionNotes(old, next, nil) != nil {
		t.Error("it advises what the motion does already")
	}
}

func TestAmendOutlastsTheReopeningThatItsCorrectionCauses(t *testing.T) {
	g := &genesis.Genesis{Applications: []genesis.Application{{Name: "kv"}}}
	old, s := g.Charter(), &session{genesis: g} // It knows no node, so none answers.
	next := old.Clone()
	next.Applications[0].LegPrice++
	if s.expectReopening(old, next); s.diagnose(t.Context()) == nil {
		t.Error("after another motion it does not report the silence")
	}
	next.Applications[0].ConfigHash[0]++
	if s.expectReopening(old, next); s.diagnose(t.Context()) != nil {
		t.Error("after a correction it gives up")
	}
}

func TestAReviewOfAnInstallAsksForItsSchema(t *testing.T) {
	old := new(genesis.Genesis).Charter()
	for name, want := range map[string]string{
		"deposits": "'application deposits schema 0xHASH', with the hash from the last line of 'megablock conform'",
		"ledger":   "'application ledger schema 0x" + format.Sum(must.Get(ledger.App.Describe().Encode())).String() + "'",
	} {
		next, added := old.Clone(), genesis.NewTenant(genesis.Application{Name: name})
		added.Rules = ledger.App.Rules
		next.Applications = append(next.Applications, added)
		if notes := strings.Join(motionNotes(old, next, nil), "\n"); !strings.Contains(notes, want) {
			t.Errorf("the notes are %q", notes)
		}
		if next.Applications[0].Schema[0] = 1; motionNotes(old, next, nil) != nil {
			t.Error("it advises what the motion does already")
		}
		if next.Applications[0].Rules = 1; (motionNotes(old, next, nil) != nil) != (name == "ledger") {
			t.Errorf("under rules 1 of %s the notes are %q", name, motionNotes(old, next, nil))
		}
	}
}
