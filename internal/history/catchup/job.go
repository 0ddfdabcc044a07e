package catchup

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/catchup/plan"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/mesh"
)

// A job fetches one range of wanted heights from the peers that list it.
type job struct {
	plan.Job
	fetcher
	wants history.Wants
	began time.Time

	mu       sync.Mutex
	bytes    int         // about how many it has brought
	unserved heights.Set // the heights that it has gone on without
	failed   []mesh.Peer // who has neither served nor declined those
	err      error       // why it has ended early, if it has
}

func (j *job) run(ctx context.Context) error {
	switch j.Class {
	case plan.Blocks:
		return j.extend(ctx)
	case plan.Damaged:
		if j.history.Keeps(j.Last) && j.readData(j.Last) != nil {
			if err := j.fetchAgain(ctx, j.Last); err != nil { // This node's own faults count too, since they may pass.
				j.miss(j.Last, err)
				return nil
			}
		}
		return j.history.SetDamaged(j.Last, false)
	}
	return j.reclaim(ctx)
}

func (j *job) miss(height format.Height, why error) {
	silent, _ := undeclined(why)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.unserved, j.failed = j.unserved.Plus(heights.Only(height)), append(j.failed, silent...)
}

// extend adds the job's heights to history. The results that no peer supplies soon become a want of their own.
func (j *job) extend(ctx context.Context) error {
	var below history.Snapshot
	run := make([]history.Whole, j.Last-j.Base)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		below, err = j.state(ctx, j.Base)
		return err
	})
	for i := range run {
		group.Go(func() (err error) {
			run[i], err = j.whole(ctx, j.Base+1+format.Height(i))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := j.log.Sync(); err != nil {
		return err
	}
	for _, whole := range run {
		j.bytes += whole.DataBytes
	}
	return j.history.Extend(j.wants, run, below)
}

// reclaim adds the results that the job's heights lack.
func (j *job) reclaim(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for height := j.Base + 1; height <= j.Last; height++ {
		group.Go(func() error {
			// Reading the results that are here already is work too.
			if err := j.circle.pace.await(ctx); err != nil {
				return err
			}
			c, err := j.history.Certificate(height)
			if _, pruned := errors.AsType[*history.PrunedError](err); pruned {
				return history.ErrMoved
			} else if err != nil {
				return err
			}
			for i := range c.Manifest.Apps {
				group.Go(func() error { return j.addResults(ctx, c.Manifest, format.Part(i)) })
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || j.Class != plan.Results {
		return err
	}
	return j.history.Reclaim(j.wants, heights.Of(j.Range).Minus(j.unserved))
}

func (j *job) addResults(ctx context.Context, m *format.Manifest, part format.Part) error {
	if lacks, err := j.history.Lacks(m.Height, part); !lacks {
		return err
	}
	results, err := j.Results(ctx, m, part)
	if errors.Is(err, errGone) {
		j.miss(m.Height, err)
		return nil
	} else if err != nil {
		return err
	}
	j.count(results)
	return j.history.AddResults(m.Height, part, results)
}

// state fetches what history lacks of the node's state at a height.
func (j *job) state(ctx context.Context, height format.Height) (history.Snapshot, error) {
	if height == 0 {
		return nil, nil
	}
	top, _, err := j.past(ctx, height)
	if err != nil {
		return nil, err
	}
	needs, err := j.history.Needs(top.Record)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	snapshot := history.Snapshot{height: top}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pacedRequests * pacedPeers)
	for needed, withBatches := range needs {
		group.Go(func() (err error) {
			past := top
			if needed != height {
				past, _, err = j.past(ctx, needed)
			}
			if err == nil && withBatches {
				past.Batches, _, err = j.digests(ctx, past.Certificate.Manifest)
			}
			mu.Lock()
			defer mu.Unlock()
			snapshot[needed] = past
			return err
		})
	}
	return snapshot, group.Wait()
}

// whole fetches one height, and leaves its batches and its transcript in the log.
func (j *job) whole(ctx context.Context, height format.Height) (history.Whole, error) {
	past, _, err := j.past(ctx, height)
	if err != nil {
		return history.Whole{}, err
	}
	var transcript []byte
	whole, m := history.Whole{Past: past}, past.Certificate.Manifest
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		whole.Batches, whole.DataBytes, err = j.digests(ctx, m)
		return err
	})
	group.Go(func() (err error) {
		transcript, err = j.transcript(ctx, m)
		return err
	})
	group.Go(func() (err error) {
		whole.Results, err = j.allResults(ctx, m)
		return err
	})
	err = group.Wait()
	whole.DataBytes += len(transcript)
	return whole, err
}

// allResults returns the results of every part of a height, but for the applications whose results no peer has supplied.
func (j *job) allResults(ctx context.Context, m *format.Manifest) (map[format.Part]format.Results, error) {
	var mu sync.Mutex
	all := map[format.Part]format.Results{}
	group, ctx := errgroup.WithContext(ctx)
	get := func(part format.Part) {
		group.Go(func() error {
			f := j.fetcher
			f.circle.patient = part == format.NodePart
			results, err := f.history.Results(m.Height, part)
			if err != nil {
				results, err = f.Results(ctx, m, part)
			}
			if !f.circle.patient && errors.Is(err, errGone) {
				return nil
			}
			j.count(results)
			mu.Lock()
			defer mu.Unlock()
			all[part] = results
			return err
		})
	}
	get(format.NodePart)
	for part := range m.Apps {
		get(format.Part(part))
	}
	return all, group.Wait()
}

// count adds about what some results take in history, with their part of its record and of the index.
func (j *job) count(results format.Results) {
	const each = 74
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, segment := range results {
		j.bytes += each * len(segment.List)
	}
}
