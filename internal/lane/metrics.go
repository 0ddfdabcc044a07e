package lane

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// samplePeriod spaces out the count of complaints, which may be validators times lanes.
const samplePeriod = time.Second

type metrics struct {
	admitted, overloaded, refused prometheus.Counter
	handedOff, signatures         prometheus.Counter
	invalid, overCredit, resent   prometheus.Counter
	fetchedBytes, servedBytes     prometheus.Counter
	polled, doubted               prometheus.Counter
	complaints                    *prometheus.CounterVec
	vouched                       prometheus.Counter
	unordered, owed               prometheus.Gauge
	verifySeconds                 prometheus.Histogram

	sampled time.Time // guarded by the lanes' lock
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "megablock_lane_"
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	verdicts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "submitted_total", Help: "Transactions submitted.",
	}, []string{"verdict"})
	return &metrics{
		admitted:     verdicts.WithLabelValues("admitted"),
		overloaded:   verdicts.WithLabelValues("overloaded"),
		refused:      verdicts.WithLabelValues("refused"),
		handedOff:    counter("handed_off_total", "Transactions handed to other lanes."),
		signatures:   counter("signatures_total", "Signatures verified."),
		invalid:      counter("invalid_batches_total", "Batches that were malformed or held a bad transaction."),
		overCredit:   counter("over_credit_batches_total", "Batches dropped because their lane had no credit."),
		resent:       counter("resent_batches_total", "Our batches sent again to a peer that may have lost them."),
		polled:       counter("polled_batches_total", "Batches about which a peer was asked before they could be cut."),
		doubted:      counter("doubted_seconds_total", "Time that lanes have been in doubt, summed over the lanes."),
		fetchedBytes: counter("fetched_bytes_total", "Bytes fetched from peers."),
		servedBytes:  counter("served_bytes_total", "Bytes that peers fetched from us."),
		vouched:      counter("vouched_total", "Transactions whose signatures were taken on others' word."),
		owed: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "owed_weight", Help: "Weight, about bytes, that was taken on others' word and is not checked yet.",
		}),
		complaints: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "complaint_seconds_total", Help: "Time that a validator has complained of lanes, summed over the lanes.",
		}, []string{"validator"}),
		unordered: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "unordered_weight", Help: "Weight, about bytes, that the last cut left in all lanes.",
		}),
		verifySeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "verify_seconds", Help: "Time that a group of batches takes to verify.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 12),
		}),
	}
}

func (m *metrics) count(verdicts []error) {
	var admitted, overloaded int
	for _, err := range verdicts {
		if err == nil {
			admitted++
		} else if _, ok := errors.AsType[*OverloadedError](err); ok {
			overloaded++
		}
	}
	m.admitted.Add(float64(admitted))
	m.overloaded.Add(float64(overloaded))
	m.refused.Add(float64(len(verdicts) - admitted - overloaded))
}

// sampleDoubt counts the reports as they stand for one [samplePeriod], unless it has just done so.
func (m *metrics) sampleDoubt(rs *reports, now time.Time) {
	if now.Sub(m.sampled) < samplePeriod {
		return
	}
	m.sampled = now
	for _, complainers := range rs.complainers(now) {
		if rs.needs(complainers) {
			m.doubted.Add(samplePeriod.Seconds())
		}
	}
	for i, validator := range rs.roster {
		if lanes := len(rs.current(i, now)); lanes > 0 {
			m.complaints.WithLabelValues(validator.Name).Add(float64(lanes) * samplePeriod.Seconds())
		}
	}
}
