package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"tidewater.example/megablock/cmd/trial/internal/machine"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/schedule"
)

// scrapeEarly is how long before a phase's end its metrics are read, so that a
// fault of the next phase cannot take them away.
const scrapeEarly = 200 * time.Millisecond

// collectStages records what each phase added to the node's timing histograms,
// and leaves all its metrics beside its logs.
func (k *Keeper) collectStages(ctx context.Context, timeline *schedule.Timeline) error {
	var before map[string]*dto.Histogram
	startsBefore := 0
	for phase := -1; phase < len(k.plan.Workload.Phases); phase++ {
		if err := timeline.Reach(ctx, phase+1, -scrapeEarly); err != nil {
			return err
		}
		text, err := k.admin(ctx, "/metrics", askTimeout)
		if err != nil {
			continue // the node is down or stopped
		}
		now := timings(text)
		k.mu.Lock()
		if k.starts != startsBefore {
			before, startsBefore = nil, k.starts
		}
		k.mu.Unlock()
		if phase >= 0 {
			_ = os.WriteFile(k.home.Path("logs/"+k.plan.Workload.Phases[phase].Name+".metrics"), text, 0o644) // only for people
			for _, name := range slices.Sorted(maps.Keys(now)) {
				if stage := summarise(now[name], before[name]); stage.Count > 0 {
					stage.Phase, stage.Name = phase, name
					k.record.Stages = append(k.record.Stages, stage)
				}
			}
		}
		before = now
	}
	return nil
}

// collectTraffic records what the node's connections carry in each phase. It
// looks often enough to miss little on those that close.
func (k *Keeper) collectTraffic(ctx context.Context, timeline *schedule.Timeline) error {
	const period = 2 * time.Second
	var meter machine.Meter
	var traffic machine.Traffic
	var since time.Duration
	for phase, at := -1, -scrapeEarly; phase < len(k.plan.Workload.Phases); {
		if err := timeline.Sleep(ctx, at); err != nil {
			return err
		}
		k.mu.Lock()
		pid := k.family.node.pid
		k.mu.Unlock()
		if err := meter.Read(pid, &traffic); errors.Is(err, os.ErrPermission) {
			k.log.Warn("the node's traffic cannot be measured", "error", err)
			return nil
		} // any other error means that the node is down
		now := timeline.Now()
		if phase < 0 || timeline.Ended(phase, at+scrapeEarly) {
			if phase >= 0 {
				k.record.Traffic = append(k.record.Traffic, record.Traffic{
					Phase: phase, Length: now - since, Sent: traffic.Sent, Received: traffic.Received, PacketsSent: traffic.PacketsSent,
				})
			}
			phase, since, traffic = phase+1, now, machine.Traffic{}
		}
		at = now + period
		if edges := timeline.Edges(); phase+1 < len(edges) {
			at = min(at, edges[phase+1]-scrapeEarly)
		}
	}
	return nil
}

// timings returns the product's histograms of seconds, by name and labels.
func timings(text []byte) map[string]*dto.Histogram {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(bytes.NewReader(text)) // what parsed is good enough
	histograms := map[string]*dto.Histogram{}
	for name, family := range families {
		name, ours := strings.CutPrefix(name, "megablock_")
		name, timed := strings.CutSuffix(name, "_seconds")
		if !ours || !timed || family.GetType() != dto.MetricType_HISTOGRAM {
			continue
		}
		for _, metric := range family.Metric {
			series := name
			for _, label := range metric.Label {
				series += " " + label.GetValue()
			}
			histograms[series] = metric.Histogram
		}
	}
	return histograms
}

// summarise describes what was observed since before, which may be nil.
func summarise(now, before *dto.Histogram) record.Stage {
	count := now.GetSampleCount() - before.GetSampleCount()
	quantile := func(q float64) float64 {
		rank, low, below := q*float64(count), 0.0, 0.0
		for i, bucket := range now.Bucket {
			high, within := bucket.GetUpperBound(), float64(bucket.GetCumulativeCount())
			if before != nil {
				within -= float64(before.Bucket[i].GetCumulativeCount())
			}
			if math.IsInf(high, 1) {
				break
			}
			if within >= rank {
				return low + (high-low)*(rank-below)/(within-below)
			}
			low, below = high, within
		}
		return low
	}
	mean := (now.GetSampleSum() - before.GetSampleSum()) / float64(count)
	return record.Stage{Count: count, Mean: mean, P50: quantile(0.5), P99: quantile(0.99)}
}

// Profile saves the node's CPU profile over a period, and then its heap and
// goroutines, in dir.
func (k *Keeper) Profile(ctx context.Context, dir string, period time.Duration) error {
	const slack = 10 * time.Second
	for _, p := range []struct{ name, path string }{
		{"cpu", fmt.Sprintf("profile?seconds=%.0f", period.Seconds())}, {"heap", "heap"}, {"goroutine", "goroutine"},
	} {
		profile, err := k.admin(ctx, "/debug/pprof/"+p.path, period+slack)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf("validator%d.%s.pprof", k.index, p.name)), profile, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (k *Keeper) admin(ctx context.Context, path string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+k.site().Admin+path, nil)
	if err != nil {
		return nil, err
	}
	reply, err := k.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", path, reply.Status)
	}
	return io.ReadAll(reply.Body)
}
