package main

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMemoStaysTextInASpreadsheet(t *testing.T) {
	for memo, want := range map[string]string{
		"": "", "Invoice 17, March": "Invoice 17, March", "Zürich": "Zürich", "Marketing": "Marketing",
		"=1+1": "'=1+1", " =1": "' =1", "@SUM(A1)": "'@SUM(A1)", "-2": "'-2", "\t=1": "'\t'=1", "＝1": "'＝1",
		"007": "'007", "1e5": "'1e5", "TRUE": "'TRUE", "MAR1": "'MAR1", "May 5, 2027": "'May 5, 2027", "'a": "''a",
		"a;=1+1": "a;'=1+1", "a\n+1": "a\n'+1",
	} {
		if got := textCell(memo); got != want {
			t.Errorf("%q becomes %q, want %q", memo, got, want)
		}
	}
}

func TestAStatementOutlastsTheTimeoutButNotADiagnosis(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, silent := &session{lasting: t.Context()}, errors.New("no node answers")
		for _, want := range []error{nil, silent} {
			question, stop := context.WithTimeout(s.lasting, time.Second)
			question, giveUp := context.WithCancelCause(question)
			ctx, cancel := s.withoutTimeout(question)
			if want != nil {
				giveUp(want)
			}
			time.Sleep(time.Hour)
			if got := context.Cause(ctx); !errors.Is(got, want) {
				t.Errorf("it ends with %v, want %v", got, want)
			}
			cancel()
			giveUp(nil)
			stop()
		}
	})
}

func TestAStatementReadsItsIndexAfterTheTimeout(t *testing.T) {
	d := newDeskOf(t, 1)
	d.want(0, "", "index --once --timeout 10m")
	s, err := openSession(d.home, dialFlags{})
	succeed(t, err)
	defer s.Close()
	s.lasting = t.Context()
	late, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	// Only the index can tell that it lacks the period.
	future := statementFlags{since: day{moment: moment{time: new(time.Date(9000, 1, 1, 0, 0, 0, 0, time.UTC))}}, timeout: 10 * time.Minute}
	_, err = (&cli{}).statement(late, s, "@alice", future)
	wantError(t, err, "has not reached that period")
}

func TestAnAssetWithoutASchemaHasNoProvenUnit(t *testing.T) {
	s, err := openSession(newDeskOf(t, 1).home, dialFlags{})
	succeed(t, err)
	defer s.Close()
	if u, err := (timedChain{s, 10 * time.Minute}).unitOf(t.Context(), "sink-A"); err == nil || !strings.Contains(err.Error(), "has no schema") || u.name != "units of sink-A" {
		t.Errorf("got %+v, %v", u, err)
	}
}
