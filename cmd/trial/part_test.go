package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/base/must"
)

func TestAPartTakesItsStartFromAFileOnceThatHasOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "start")
	synctest.Test(t, func(t *testing.T) {
		p, start := &part{log: newLogger(io.Discard)}, time.Now().Add(time.Hour)
		p.startFile = path
		time.AfterFunc(time.Minute+time.Millisecond, func() { _ = os.WriteFile(path, nil, 0o644) })
		time.AfterFunc(2*time.Minute+time.Millisecond, func() { _ = os.WriteFile(path, fmt.Appendln(nil, start.Unix()), 0o644) })
		if err := p.awaitStartFile(t.Context()); err != nil || !p.start.Equal(start) || !p.record.Run.Start.Equal(start) {
			t.Errorf("it starts at %v and records %v, want %v: %v", p.start, p.record.Run.Start, start, err)
		}
	})
}

func TestASignalSpoilsAValidatorsPartOnlyBeforeTheLastPhaseHasEnded(t *testing.T) {
	w := must.Get(workload.Parse(must.Get(os.ReadFile("../../workloads/national.json"))))
	for _, after := range []time.Duration{-time.Millisecond, time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			p := &part{workload: w, log: newLogger(io.Discard), timeline: schedule.New(w, time.Now())}
			ctx, cancel := context.WithTimeout(t.Context(), w.Duration.Duration()+after)
			defer cancel()
			if _ = p.stay(ctx); p.lingered != (after > 0) {
				t.Errorf("%v after the last phase, the part counts as complete: %t", after, p.lingered)
			}
		})
	}
}
