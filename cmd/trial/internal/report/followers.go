package report

import (
	"math"
	"slices"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/workload"
)

// abreastWithin is how long ago a validator may have had a height that a follower lacks.
const abreastWithin = time.Second

// Followers are one phase's figures of the followers. Lag leaves out those that are under a fault.
type Followers struct {
	Abreast       Number `json:"abreast"`            // the share of samples within a second of the tip
	LongestBehind Number `json:"longest_behind_s"`   // that any one was not
	LagP50        Number `json:"heights_behind_p50"` // of those that answered
	LagP99        Number `json:"heights_behind_p99"`
	KeysPerSecond Number `json:"verified_keys_per_s"` // that they served together
	Cores         Spread `json:"cores"`               // of one, with its applications
	Memory        Spread `json:"peak_memory_mib"`
}

// abreast reports whether a follower served, and had all that any validator had a second before its answer.
func (r *run) abreast(s record.Sample) bool {
	answered := s.At()
	if !s.Prompt {
		answered += 2 * record.SamplePeriod // at the latest
	}
	return s.Serving && (answered < abreastWithin || s.Height >= r.newestAt(answered-abreastWithin))
}

func (r *run) followers(p int, skip time.Duration) *Followers {
	if r.Followers == 0 {
		return nil
	}
	// The next phase's faults begin by the clock, a little before its moved edge.
	window := span{r.spans[p].from + skip, min(r.spans[p].to, r.planned[p+1]) - 1}
	var (
		f                   Followers
		abreast, samples    float64
		lags, cores, memory []float64
	)
	for _, v := range r.rec.Followers {
		var millis, peak float64
		since := window.from // it was last abreast, or excused
		for _, s := range samplesIn(v, window) {
			millis, peak = millis+float64(s.NodeMillis+s.AppsMillis), max(peak, float64(s.MemoryMiB))
			if under(v, s.At(), func(record.Strike) bool { return true }) {
				since = s.At()
				continue
			}
			if samples++; r.abreast(s) {
				abreast, since = abreast+1, s.At()
			}
			f.LongestBehind = max(f.LongestBehind, seconds(s.At()-since))
			if tip := r.newestAt(s.At()); s.Height > 0 {
				lags = append(lags, float64(tip-min(tip, s.Height)))
			}
		}
		cores, memory = append(cores, millis/float64((window.to-window.from).Milliseconds())), append(memory, peak)
	}
	f.Abreast, f.Cores, f.Memory = ratio(abreast, samples), spreadOf(cores), spreadOf(memory)
	f.LagP50, f.LagP99 = Number(math.Inf(1)), Number(math.Inf(1))
	if slices.Sort(lags); len(lags) > 0 {
		f.LagP50, f.LagP99 = Number(lags[len(lags)/2]), Number(lags[len(lags)*99/100])
	}
	var keys uint64
	for _, c := range r.requests(p, skip) {
		if s := r.Streams[r.streams[c.Stream]]; s.Entry.OfFollowers() && c.Read && c.Apps != 0 {
			keys += c.Answered * uint64(max(s.Keys, 1))
		}
	}
	f.KeysPerSecond = ratio(float64(keys), (r.spans[p].to - window.from).Seconds())
	return &f
}

func (r *run) followerLimits(p int, c workload.Check) (results []Check) {
	if c.MinAbreast != nil {
		results = append(results, atLeast("min_abreast", *c.MinAbreast, float64(r.followers(p, c.Skip.Duration()).Abreast)))
	}
	if c.MaxBehind != nil {
		results = append(results, atMost("max_behind_s", float64(*c.MaxBehind), float64(r.followers(p, c.Skip.Duration()).LongestBehind)))
	}
	return results
}
