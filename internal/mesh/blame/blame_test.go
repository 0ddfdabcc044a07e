package blame

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestEveryTermRunsFromTheLatestOffenceAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(&genesis.Genesis{Validators: make([]genesis.Validator, 2)}, nil, nil)
		for o := range Offence(offences) {
			row := table[o]
			r.Charge(1, o)
			time.Sleep(row.term / 2)
			r.Charge(1, o)
			time.Sleep(row.term - 1)
			if r.Cost(1) != row.cost || r.Cost(0) != 0 || !slices.Equal(r.List(), []Entry{{1, o, 1}}) {
				t.Errorf("at the end of its term, %v costs %b, and the record lists %v", o, r.Cost(1), r.List())
			}
			time.Sleep(time.Nanosecond)
			if r.Cost(1) != 0 || r.List() != nil {
				t.Errorf("%v outlasts its term", o)
			}
		}
		r.Charge(0, Silence)
		r.Charge(0, UnprovenClaim)
		if !r.Cost(0).Has(AskedLast | AskedSeldom) {
			t.Errorf("two offences cost %b", r.Cost(0))
		}
	})
}

func TestAnHonestValidatorPaysLittle(t *testing.T) {
	for _, row := range table {
		if !row.faulty && (row.cost.Has(Restricted) || row.cost.Has(AskedSeldom) && row.term > Pause) {
			t.Errorf("%s costs too much for what an honest validator can be blamed for", row.name)
		}
	}
}

func TestTheDocumentHasEveryRow(t *testing.T) {
	lines := strings.Split(string(must.Get(os.ReadFile("../../../docs/design/blame.md"))), "\n")
	for _, row := range table {
		describes := func(line string) bool {
			return strings.HasPrefix(line, "| "+row.name+" |") && strings.HasSuffix(line, fmt.Sprintf("| %.0f s |", row.term.Seconds()))
		}
		if !slices.ContainsFunc(lines, describes) {
			t.Errorf("no row for %s, with a term of %v", row.name, row.term)
		}
	}
}

// An honest validator must not lose its turns, and one that is caught must not keep them.
func TestTheProvenFaultyAndNoOthersAreNotAwaited(t *testing.T) {
	for _, row := range table {
		if row.faulty != row.cost.Has(NotAwaited) {
			t.Errorf("%s proves a fault: %t; it costs %b", row.name, row.faulty, row.cost)
		}
	}
}
