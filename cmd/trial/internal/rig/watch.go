package rig

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/cmd/trial/internal/machine"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

const (
	// A validator that takes longer than askTimeout over its status is not serving.
	askTimeout = 2 * record.SamplePeriod
	// promptly is how soon after a tick a status must come to count as of that tick.
	promptly = record.SamplePeriod / 5
	// maxDeaths ends the restarting of a validator that keeps dying.
	maxDeaths = 10
	// rootsAgain is how many heights are asked for again after a restart.
	rootsAgain = 5
)

func (k *Keeper) status(ctx context.Context) (*apiv1.GetStatusResponse, error) {
	return askStatus(ctx, k.api)
}

func askStatus(ctx context.Context, api apiv1connect.NodeServiceClient) (*apiv1.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reply, err := api.GetStatus(ctx, connect.NewRequest(&apiv1.GetStatusRequest{}))
	if err != nil {
		return nil, err
	}
	return reply.Msg, nil
}

func appsConnected(status *apiv1.GetStatusResponse) bool {
	return !slices.ContainsFunc(status.Applications, func(app *apiv1.ApplicationStatus) bool { return !app.Connected })
}

// sample records the validator's state at every tick.
func (k *Keeper) sample(ctx context.Context, timeline *schedule.Timeline) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	for tick := range ticks(ctx, timeline) {
		sample := record.Sample{Tick: tick}
		k.mu.Lock()
		if k.idle {
			k.mu.Unlock()
			continue
		}
		position := len(k.record.Samples)
		asking.Go(func() {
			status, err := k.status(ctx)
			prompt := timeline.Now() < sample.At()+promptly
			k.mu.Lock()
			defer k.mu.Unlock()
			if s := &k.record.Samples[position]; err == nil {
				s.Height, s.Serving, s.Voting, s.Prompt = format.Height(status.Height), status.Ready, status.Voting, prompt
			}
		})
		err := k.takeStock(sample)
		k.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// ticks yields each tick at its time until ctx ends, and skips those that it has missed.
func ticks(ctx context.Context, timeline *schedule.Timeline) iter.Seq[int] {
	return func(yield func(int) bool) {
		for tick := 0; timeline.Sleep(ctx, time.Duration(tick)*record.SamplePeriod) == nil && yield(tick); {
			tick = max(tick+1, int(timeline.Now()/record.SamplePeriod))
		}
	}
}

// takeStock records a sample's costs and any deaths, and restarts a dead node
// so that the rest of the run still says something.
func (k *Keeper) takeStock(sample record.Sample) error {
	f := &k.family
	f.survey()
	if sample.Tick > 0 {
		sample.NodeMillis, sample.AppsMillis = uint32(f.nodeUsed.cpu.Milliseconds()), uint32(f.appsUsed.cpu.Milliseconds())
	}
	sample.MemoryMiB = uint32((f.nodeUsed.resident + f.appsUsed.resident) >> 20)
	if k.follows() || k.plan.Workload.MemoryGiB > 0 {
		sample.MemoryMiB = uint32((f.occupied() + k.cached) >> 20)
	}
	k.record.Samples = append(k.record.Samples, sample)
	for _, death := range f.deaths {
		if len(k.record.Violations) < maxDeaths {
			k.log.Error("a process died", "detail", death)
			detail := fmt.Sprintf("%v: %s", k, death)
			k.record.Violations = append(k.record.Violations, record.Violation{Rule: record.RuleSurvival, At: sample.At(), Detail: detail})
		}
	}
	f.nodeUsed, f.appsUsed, f.deaths = usage{}, usage{}, nil
	if f.running() || len(k.record.Violations) >= maxDeaths {
		return nil
	}
	return k.settle()
}

// collectRoots asks the validator for the roots of every height that it serves.
func (k *Keeper) collectRoots(ctx context.Context) error {
	known, next, starts := map[record.Root]bool{}, uint64(1), 1
	for {
		if !wait.Sleep(ctx, record.SamplePeriod) {
			return ctx.Err()
		}
		status, err := k.status(ctx)
		if err != nil || k.byzantine() {
			continue
		}
		k.mu.Lock()
		if starts != k.starts {
			starts, next = k.starts, max(next, rootsAgain+1)-rootsAgain
		}
		k.mu.Unlock()
		for next = max(next, status.OldestHeight); next <= status.Height; next++ {
			root, err := k.roots(ctx, next)
			if err != nil || k.byzantine() {
				break
			}
			if !known[root] {
				known[root] = true
				k.record.Roots = append(k.record.Roots, root)
			}
		}
	}
}

func (k *Keeper) byzantine() bool { return slices.ContainsFunc(workload.Modes, k.panel.In) }

func (k *Keeper) roots(ctx context.Context, height uint64) (record.Root, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reply, err := k.api.GetRoots(ctx, connect.NewRequest(&apiv1.GetRootsRequest{Height: height}))
	if err != nil {
		return record.Root{}, err
	}
	texts := []string{reply.Msg.CombinedRoot}
	for _, part := range reply.Msg.Parts {
		texts = append(texts, part.StateRoot, part.ResultsRoot)
	}
	hashes := make([]format.Hash, len(texts))
	for i, text := range texts {
		_ = hashes[i].UnmarshalText([]byte(text)) // a malformed root shows as a wrong one
	}
	return record.NewRoot(format.Height(height), hashes...), nil
}

// WatchHeight keeps the timeline told of the chain's height until ctx ends. It
// asks a few honest validators at a time, since any of them may be down.
func (p *Plan) WatchHeight(ctx context.Context, timeline *schedule.Timeline) {
	const period, few = 250 * time.Millisecond, 3
	transport := &http.Transport{}
	defer transport.CloseIdleConnections()
	var apis []apiv1connect.NodeServiceClient
	for _, validator := range Honest(p.Workload) {
		apis = append(apis, apiv1connect.NewNodeServiceClient(&http.Client{Transport: transport}, "http://"+p.Sites[validator].API))
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	for timeline.Sleep(ctx, timeline.Now()+period) == nil {
		timeline.Observe(0, timeline.Now())
		for _, i := range rand.Perm(len(apis))[:min(few, len(apis))] {
			asking.Go(func() {
				if status, err := askStatus(ctx, apis[i]); err == nil {
					timeline.Observe(status.Height, timeline.Now())
				}
			})
		}
	}
}

// WatchMachine returns how this machine's cores spent each phase, once ctx ends.
func WatchMachine(ctx context.Context, timeline *schedule.Timeline, name string, sends bool) record.Machine {
	m := record.Machine{Name: name, Sends: sends}
	var before record.CoreTime
	for edge := 0; timeline.Reach(ctx, edge, 0) == nil; edge++ {
		self, _ := machine.Inspect(os.Getpid())
		cores := machine.CoreTime()
		now := record.CoreTime{Total: cores.Total, Idle: cores.Idle, Kernel: cores.Kernel, Disk: cores.Disk, Stolen: cores.Stolen, Trial: self.CPU}
		if edge > 0 {
			m.Phases = append(m.Phases, record.CoreTime{
				Total: now.Total - before.Total, Idle: now.Idle - before.Idle, Stolen: now.Stolen - before.Stolen, Trial: now.Trial - before.Trial,
				Kernel: now.Kernel - before.Kernel, Disk: now.Disk - before.Disk,
			})
		}
		before = now
	}
	return m
}
