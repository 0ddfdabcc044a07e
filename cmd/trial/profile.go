package main

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"runtime/pprof"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/workload"
)

const maxProfileTime = 10 * time.Second

// takeProfiles profiles this machine's first validator and this process, in the
// middle of the phase that sends the most.
func (p *part) takeProfiles(ctx context.Context) error {
	phase := heaviestPhase(p.workload)
	length := p.workload.Phases[phase].Seconds.Duration()
	period := max(time.Second, min(maxProfileTime, length/2).Truncate(time.Second))
	if err := p.timeline.Reach(ctx, phase, (length-period)/2); err != nil {
		return err
	}
	end := p.timeline.Now() + period
	err := writeFile(filepath.Join(p.profile, "trial.cpu.pprof"), func(w io.Writer) (err error) {
		if err := pprof.StartCPUProfile(w); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		if len(p.keepers) > 0 {
			err = p.keepers[0].Profile(ctx, p.profile, period)
		}
		return errors.Join(err, p.timeline.Sleep(ctx, end))
	})
	return errors.Join(err, writeFile(filepath.Join(p.profile, "trial.heap.pprof"), pprof.WriteHeapProfile))
}

func heaviestPhase(w *workload.Workload) (heaviest int) {
	most := 0.0
	for i, phase := range w.Phases {
		total := 0.0
		for _, load := range phase.Load {
			total += (load.Start + load.End) * float64(phase.Seconds)
		}
		if total >= most {
			heaviest, most = i, total
		}
	}
	return heaviest
}
