package lane

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	admitted, overloaded, refused prometheus.Counter
	rescued                       prometheus.Counter
	handedOff, signatures         prometheus.Counter
	invalid, overCredit, resent   prometheus.Counter
	fetchedBytes, servedBytes     prometheus.Counter
	overShare, copies             prometheus.Counter
	speed, capacity               prometheus.Gauge
	unordered, tardy              prometheus.Gauge
	verifierFaults                prometheus.Counter
	verifySeconds                 prometheus.Histogram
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
		admitted:       verdicts.WithLabelValues("admitted"),
		overloaded:     verdicts.WithLabelValues("overloaded"),
		overShare:      verdicts.WithLabelValues("over_share"),
		copies:         verdicts.WithLabelValues("copy"),
		refused:        verdicts.WithLabelValues("refused"),
		handedOff:      counter("handed_off_total", "Transactions handed to other lanes."),
		rescued:        counter("rescued_total", "Transactions copied to our lane from behind a flood in another."),
		signatures:     counter("signatures_total", "Signatures verified."),
		verifierFaults: counter("verifier_faults_total", "Times that the library has overruled the vector verifier."),
		invalid:        counter("invalid_batches_total", "Batches that were malformed or held a bad transaction."),
		overCredit:     counter("over_credit_batches_total", "Batches dropped because their lane had no credit."),
		resent:         counter("resent_batches_total", "Our batches sent again to a peer that may have lost them."),
		fetchedBytes:   counter("fetched_bytes_total", "Bytes fetched from peers."),
		servedBytes:    counter("served_bytes_total", "Bytes that peers fetched from us."),
		speed: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "speed", Help: "Transactions a second that this node reckons that it can carry.",
		}),
		capacity: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "capacity", Help: "Transactions a second for which lanes and cuts are sized.",
		}),
		tardy: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "tardy", Help: "Lanes that had kept batches from a quorum at our last cut.",
		}),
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
