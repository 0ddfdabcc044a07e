package load

import (
	"context"
	"slices"

	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/traffic"
	"tidewater.example/megablock/cmd/trial/internal/workload"
)

// carry sends the transactions that carry one entry's spikes. They are ordinary
// ones of the phase's heaviest stream, and only the sender tells the hook in the
// application that they cost more.
func (g *Generator) carry(ctx, requests context.Context, entry schedule.Entry) error {
	begin, err := g.Timeline.Edge(ctx, entry.Phase)
	if err != nil {
		return err
	}
	phase, carriers := g.Workload.Phases[entry.Phase], schedule.Carriers(g.Workload)
	name, stream := heaviest(g.Workload, phase)
	stream.InvalidShare = 0
	w := g.newWorker(entry.Phase, name, stream, 0, "carrier", entry.Index)
	for offset, app := range schedule.Spikes(g.Workload, entry, 0) {
		if inPhase, err := w.approach(ctx, begin+offset); !inPhase {
			return err
		}
		sender := carriers[slices.IndexFunc(carriers, func(c schedule.Carrier) bool { return c.Entry == entry && c.App == app })].Account
		t := w.draw.single(app, false, sender, begin+offset)
		if phase.Spikes[entry.Index].Kind == workload.SpikeLeg {
			t = w.draw.bundle(shapeWith(app, stream), traffic.NoFailure, sender, begin+offset)
		}
		r, err := w.newRequest(t, begin, offset)
		if err != nil {
			return err
		}
		r.exempt = len(t.legs) > 1 || name == ""
		if err := g.Timeline.Sleep(ctx, r.due); err != nil {
			return err
		}
		r.start(requests)
	}
	return nil
}

// heaviest returns the stream that sends most of a phase's transactions, or a
// nameless one if it has none.
func heaviest(w *workload.Workload, phase workload.Phase) (name string, stream workload.Stream) {
	stream = workload.DefaultStream()
	most := 0.0
	for _, candidate := range w.StreamNames() {
		if load := phase.Load[candidate]; w.Streams[candidate].Reads == nil && load.Start+load.End > most {
			name, stream, most = candidate, w.Streams[candidate], load.Start+load.End
		}
	}
	return name, stream
}

// shapeWith returns a shape that has exactly one leg in app, from the stream if possible.
func shapeWith(app workload.App, stream workload.Stream) workload.Shape {
	if stream.Bundles != nil {
		for _, shape := range stream.Bundles.Shapes {
			if i := slices.Index(shape.Legs, app); i >= 0 && !slices.Contains(shape.Legs[i+1:], app) {
				return shape
			}
		}
	}
	return workload.Shape{Legs: []workload.App{(app + 1) % workload.AppCount, app}}
}
