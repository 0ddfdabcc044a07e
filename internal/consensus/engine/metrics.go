package engine

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	height, lastSigned                   prometheus.Gauge
	jumps, ingested, asks, equivocations prometheus.Counter
	rounds, decide, sign                 prometheus.Histogram
	sent                                 *prometheus.HistogramVec
	complaints                           *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "megablock_engine_"
	factory := promauto.With(registerer)
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	histogram := func(name, help string, least float64, buckets int) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(least, 2, buckets),
		})
	}
	return &metrics{
		height:        gauge("height", "The highest height that this node has decided."),
		lastSigned:    gauge("last_signed_height", "The last height at which this validator signed."),
		jumps:         counter("jumps_total", "Jumps over missed heights."),
		ingested:      counter("ingested_total", "Heights decided by a peer's certificate instead of by votes."),
		asks:          counter("asks_total", "Times that a peer was asked for what this node may have missed."),
		equivocations: counter("equivocations_total", "Pairs of conflicting signatures seen."),
		complaints: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "complaints_total", Help: "Turns that this validator has passed in order to end a proposer's term, by reason.",
		}, []string{"reason"}),
		sent: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + "sent_seconds", Help: "Time from a height's opening until this validator's proposal or vote for a block left.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 11),
		}, []string{"step"}),
		rounds: histogram("rounds", "Rounds that a height took.", 1, 6),
		decide: histogram("decide_seconds", "Time from the arrival of a proposal to its certificate.", 0.005, 11),
		sign:   histogram("sign_seconds", "Time to sign a statement and sync the signer's files.", 0.0005, 11),
	}
}
