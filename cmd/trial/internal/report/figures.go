package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
)

const (
	// maxRejected is the share of sound requests that may fail in a phase that counts as run.
	maxRejected = 0.01
	// maxPoints bounds the points of a plot.
	maxPoints = 720
)

func isTransaction(c record.Class) bool { return !c.Read }

func isBundle(c record.Class) bool { return c.Bundle }

// phase works out one phase's figures, and notes if it did too little to count.
func (r *run) phase(p int) Phase {
	window, cells := r.spans[p], r.requests(p, 0)
	all := tally(cells, isTransaction)
	bundles := tally(cells, isBundle)
	reads := tally(cells, func(c record.Class) bool { return c.Read })
	receipts := arrivals(r.cells, isTransaction, window)
	heights := uint64(r.newestAt(window.to) - r.newestAt(window.from))
	f := Phase{
		Name: r.Phases[p].Name, Began: seconds(window.from), Ended: seconds(window.to),
		Sent: all.Sent, Answered: all.Answered, FinalPerSecond: perSecond(receipts, window),
		P50: Number(all.Quantile(0.5)), P99: Number(all.Quantile(0.99)), Max: Number(all.Quantile(1)),
		BundleP99: Number(bundles.Quantile(0.99)), ReadP99: Number(reads.Quantile(0.99)),
		Heights: heights, BlockInterval: ratio(float64((window.to - window.from).Milliseconds()), float64(heights)),
		Memory: Number(r.peakMemory(window)), Stages: r.stages(p), Setbacks: map[string]uint64{},
		Codes: tally(r.requests(p, 0), func(record.Class) bool { return true }).Codes,
	}
	if whole, node := r.cpu(window); len(whole) > 0 {
		perTx := func(millis Number) Number { return ratio(1000*float64(millis), count(receipts, window)) }
		f.CPU, f.NodeCPU, f.MaxCPU = perTx(median(whole)), perTx(median(node)), perTx(Number(slices.Max(whole)))
	}
	f.Attempts = ratio(float64(all.Attempts+reads.Attempts), float64(all.Sent+reads.Sent))
	f.TxAttempts = ratio(float64(all.Attempts), float64(all.Sent))
	f.ReadAttempts = ratio(float64(reads.Attempts), float64(reads.Sent))
	f.Followers = r.followers(p, 0)
	f.WorstP99 = Number(worstP99(cells, isTransaction, false))
	f.Machines, f.TrialCPU = r.machines(p, all.Sent)
	f.Generators = r.generators(p, f.Machines)
	f.Steps, f.Stragglers = r.steps(p)
	f.ProbesPerSecond = r.probeRate(p)
	f.BytesSent, f.BytesReceived, f.PacketsSent = r.traffic(p)
	timing := func(name string, t record.Tally) {
		if t.Sent > 0 {
			f.Latencies = append(f.Latencies, Timing{Name: name, Count: t.Sent, P50: Number(t.Quantile(0.5)), P99: Number(t.Quantile(0.99))})
		}
	}
	for app := range workload.AllApps.All() {
		timing(app.String(), tally(cells, func(c record.Class) bool { return !c.Read && c.Apps.Has(app) }))
	}
	timing("bundles", bundles)
	timing("reads", reads)
	f.BundlesPerSecond = perSecond(arrivals(r.cells, isBundle, window), window)
	f.ByEntry, f.ByProposer = r.routes(p)
	for _, c := range r.rec.Clients {
		for reason, n := range c.Setbacks[p] {
			f.Setbacks[reason] += n
		}
	}

	if float64(all.Rejected) > maxRejected*float64(all.Sound) {
		r.lapse(r.planned[p], "phase %s: %d of %d requests that were not built to fail were rejected", f.Name, all.Rejected, all.Sound)
	}
	if heights < r.Phases[p].MinHeights {
		r.lapse(r.planned[p], "phase %s: the chain stopped after %d of its %d heights", f.Name, heights, r.Phases[p].MinHeights)
	}
	return f
}

func (r *run) machines(p int, sent uint64) (list []Machine, trialCPU Number) {
	var trial time.Duration
	for _, m := range r.rec.Machines {
		if p >= len(m.Phases) {
			continue
		}
		t := m.Phases[p]
		share := func(part time.Duration) Number { return ratio(float64(part), float64(t.Total)) }
		list = append(list, Machine{Name: m.Name, Busy: share(t.Total - t.Idle - t.Stolen), Kernel: share(t.Kernel), Disk: share(t.Disk), Stolen: share(t.Stolen)})
		if m.Sends {
			trial += t.Trial
		}
	}
	slices.SortStableFunc(list, func(a, b Machine) int { return cmp.Compare(b.Stolen, a.Stolen) })
	return list, ratio(float64(trial.Microseconds()), float64(sent))
}

// generators gives each share's own figures, where there are several. One that its host starves sends late and reads late, and can be the whole tail.
func (r *run) generators(p int, machines []Machine) (list []Generator) {
	if len(r.rec.Clients) < 2 {
		return nil
	}
	for _, c := range r.rec.Clients {
		t := tally(r.inPhase(slices.SortedFunc(slices.Values(c.Cells), bySlot), p, 0), isTransaction)
		g := Generator{Share: c.Share, P99: Number(t.Quantile(0.99))}
		if i := slices.IndexFunc(machines, func(m Machine) bool { return m.Name == record.ClientName(c.Share) }); i >= 0 {
			g.Stolen = machines[i].Stolen
		}
		list = append(list, g)
	}
	slices.SortFunc(list, func(a, b Generator) int { return a.Share - b.Share })
	return list
}

func (r *run) routes(p int) (byEntry, byProposer []Timing) {
	var all record.Routes
	for _, c := range r.rec.Clients {
		if p < len(c.Routes) {
			all.Merge(c.Routes[p])
		}
	}
	return slowestFirst(all.ByEntry), slowestFirst(all.ByProposer)
}

func slowestFirst(byValidator map[int]record.Histogram) (timings []Timing) {
	for _, validator := range slices.Sorted(maps.Keys(byValidator)) {
		h := byValidator[validator]
		count := h.Count()
		timings = append(timings, Timing{
			Name: strconv.Itoa(validator), Count: count, P50: Number(h.Quantile(0.5, count)), P99: Number(h.Quantile(0.99, count)),
		})
	}
	slices.SortStableFunc(timings, func(a, b Timing) int { return cmp.Compare(b.P99, a.P99) })
	return timings
}

func (r *run) probeRate(p int) Number {
	var probes uint64
	for _, c := range r.rec.Clients {
		if p < len(c.Probes) {
			probes += c.Probes[p]
		}
	}
	return ratio(float64(probes), (r.planned[p+1] - r.planned[p]).Seconds())
}

// cpu returns each validator's milliseconds of CPU in a window, with its
// applications and without.
func (r *run) cpu(window span) (whole, node []float64) {
	for _, v := range r.rec.Validators {
		var own, apps float64
		samples := samplesIn(v, window)
		if len(samples) == 0 && r.Nodes() > r.Validators { // It has yet to join, or has left.
			continue
		}
		for _, s := range samples {
			own, apps = own+float64(s.NodeMillis), apps+float64(s.AppsMillis)
		}
		whole, node = append(whole, own+apps), append(node, own)
	}
	return whole, node
}

func (r *run) traffic(p int) (sent, received, packets Spread) {
	var columns [3][]float64
	for _, v := range r.rec.Validators {
		for _, t := range v.Traffic {
			for i, total := range [...]uint64{t.Sent, t.Received, t.PacketsSent} {
				if t.Phase == p {
					columns[i] = append(columns[i], math.Round(float64(ratio(float64(total), t.Length.Seconds()))))
				}
			}
		}
	}
	return spreadOf(columns[0]), spreadOf(columns[1]), spreadOf(columns[2])
}

func (r *run) stages(p int) (timings []Timing) {
	type column struct{ count, mean, p50, p99 []float64 }
	columns := map[string]column{}
	for _, v := range r.rec.Validators {
		for _, s := range v.Stages {
			if c := columns[s.Name]; s.Phase == p {
				columns[s.Name] = column{append(c.count, float64(s.Count)), append(c.mean, s.Mean), append(c.p50, s.P50), append(c.p99, s.P99)}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(columns)) {
		c := columns[name]
		timings = append(timings, Timing{name, uint64(median(c.count)), 1000 * median(c.mean), 1000 * median(c.p50), 1000 * median(c.p99)})
	}
	return timings
}

// faults lists what each fault did, and notes those that did nothing.
func (r *run) faults() (faults []Fault) {
	for p, phase := range r.Phases {
		for i, fault := range phase.Faults {
			real := r.struck[schedule.Entry{Phase: p, Index: i}]
			f := Fault{
				Phase: phase.Name, Fault: fault.String(), Began: seconds(real.from), Ended: seconds(real.to),
				Heights: uint64(r.newestAt(max(real.from, real.to)) - r.newestAt(real.from)), Deeds: map[string]uint64{},
			}
			f.Validators = r.Holders(fault.Who, p)
			if fault.Who.OfFollowers() {
				f.Validators, f.Followers = nil, len(f.Validators)
			}
			var (
				total   uint64
				rejoins []float64
			)
			for _, v := range r.rec.Nodes() {
				for _, s := range v.Strikes {
					if s.Phase == p && s.Index == i {
						f.Deeds[s.Deed] += s.Count
						total += s.Count
						if s.Victim {
							rejoins = append(rejoins, float64(r.timeToRejoin(v, s)))
						}
					}
				}
			}
			spread := spreadOf(rejoins)
			f.Rejoined, f.MedianRejoined = spread.Max, spread.Median
			if total == 0 {
				r.lapse(r.planned[p], "phase %s: %s did nothing", phase.Name, fault)
			}
			faults = append(faults, f)
		}
	}
	return faults
}

func (r *run) timeToRejoin(v record.Validator, strike record.Strike) Number {
	after := samplesIn(v, span{strike.Ended, never - 1})
	back := r.keepsUp
	if v.Index >= r.Nodes() {
		back = r.abreast
	}
	if i := slices.IndexFunc(after, back); i >= 0 {
		return seconds(after[i].At() - strike.Ended)
	}
	return Number(math.Inf(1))
}

// spikes lists what each entry of spikes did, and notes those that did nothing.
func (r *run) spikes() (spikes []Spike) {
	for p, phase := range r.Phases {
		for i, spike := range phase.Spikes {
			s := Spike{Phase: phase.Name, Kind: spike.Kind, Apps: spike.Apps.String()}
			for _, stall := range r.stalls {
				if stall.Phase == p && stall.Index == i {
					s.Stalls++
				}
			}
			if s.Stalls == 0 {
				r.lapse(r.planned[p], "phase %s: no %s spike stalled an application", phase.Name, spike.Kind)
			}
			spikes = append(spikes, s)
		}
	}
	return spikes
}

// series cuts the run into equal stretches, and notes if nothing ever happened in it.
func (r *run) series() []Point {
	end := r.planned[len(r.Phases)]
	// Receipts come in bursts, a block at a time, so a stretch is some blocks long.
	step := max(2*time.Second, 2*r.rec.Run.BlockInterval.Round(time.Second), (end / maxPoints).Round(time.Second))
	if end > record.FineUntil {
		step = (step + record.Coarsest - 1).Truncate(record.Coarsest)
	}
	tallies, finals := make([]record.Tally, (end+step-1)/step), make([]float64, (end+step-1)/step)
	var answered uint64
	for _, c := range r.cells {
		answered += c.Answered
		if i := int(c.Slot / step); !c.Read && i < len(tallies) {
			tallies[i].Merge(c.Tally)
		}
		for _, a := range c.Arrivals {
			if a.First() < end {
				finals[a.First()/step] += float64(a.Count)
			}
		}
	}
	if answered == 0 {
		r.lapse(0, "no request was ever answered")
	}
	points := make([]Point, len(tallies))
	for i, t := range tallies {
		window := span{time.Duration(i) * step, min(end, time.Duration(i+1)*step)}
		length := (window.to - window.from).Seconds()
		cpu, _ := r.cpu(window)
		points[i] = Point{
			At: seconds((window.from + window.to) / 2), SentPerSecond: ratio(float64(t.Sent), length), FinalPerSecond: ratio(finals[i], length),
			P50: Number(t.Quantile(0.5)), P99: Number(t.Quantile(0.99)),
			Cores: ratio(float64(median(cpu)), 1000*length), Memory: Number(r.peakMemory(window)),
		}
	}
	return points
}
