package engine

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/engine/contract"
)

// opened returns the voter of a machine that has its disk and some memo, and does nothing by itself.
func (a *arena) opened(validator int, change func(*reminder)) *voter {
	s := a.seats[validator]
	a.stop(validator)
	r := must.Get(parseReminder(s.memo().Read()))
	change(&r)
	must.Get(r.write(s.memo()))
	a.open(validator)
	return s.voter
}

func TestARestartMakesNoSecondFirstPrevote(t *testing.T) {
	t.Parallel()
	inFencedArena(t, 1, func(t *testing.T, a *arena, s *seat) {
		v := a.opened(1, func(r *reminder) { r.Prevoted = 0 })
		tip := s.Newest()
		if v.claimFirst(v.signer.Record().Last().Height) || !v.claimFirst(tip+2) || v.claimFirst(tip+2) {
			t.Error("it prevotes where its key has signed, or not exactly once above")
		}
		check(t, v.noteRecord())
		s.close()
		if v = a.opened(1, func(*reminder) {}); v.claimFirst(tip+2) || !v.claimFirst(tip+3) {
			t.Errorf("it has prevoted at height %d, and its memo has %d", tip+2, v.memo.prevoted)
		}
		s.close()
		check(t, s.memo().Erase())
		if a.open(1); s.voter.claimFirst(tip + 3) {
			t.Error("it prevotes without a memo")
		}
		s.close()
	})
}

func TestAKeyIsQuietWhereAnotherRunMayPrevote(t *testing.T) {
	t.Parallel()
	inFencedArena(t, 0, func(t *testing.T, a *arena, s *seat) {
		a.stop(0, 1, 2, 3)
		tip := s.Newest() + 10 // which is above all that it has signed
		for name, c := range map[string]struct {
			fencing
			fenced bool // the tip gives it a fence
			want   []format.Height
		}{
			"never fenced":              {want: []format.Height{1, 2, 3}},
			"fenced at the tip":         {fencing{Known: tip}, true, []format.Height{contract.Depth}},
			"fenced by another":         {fencing{Known: tip - 5}, true, nil},
			"recovered four below":      {fencing{Known: tip - 4, Owed: tip - 2}, false, nil},
			"recovered, and still owed": {fencing{Known: tip - 5, Owed: tip - 3}, false, []format.Height{1}},
			"upgraded":                  {fencing{Owed: owedSinceUpgrade}, false, []format.Height{1}},
		} {
			v := a.opened(0, func(r *reminder) { r.Fencing, r.Prevoted = c.fencing, 0 })
			newest := certificateAt(tip)
			if c.fenced {
				newest.Fences = certificate.Fences{{Height: tip}}
			}
			s.ahead.add(newest, time.Now())
			if got := slices.DeleteFunc([]format.Height{1, 2, 3}, func(ahead format.Height) bool { return !v.claimFirst(tip + ahead) }); !slices.Equal(got, c.want) {
				t.Errorf("%s: it prevotes %v heights above its tip", name, got)
			}
			s.close()
		}
	})
}
