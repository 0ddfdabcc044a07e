package engine

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater.example/megablock/internal/base/steps"
	"tidewater.example/megablock/internal/consensus/signer"
)

type metrics struct {
	height, lastSigned                   prometheus.Gauge
	jumps, ingested, asks, equivocations prometheus.Counter
	rounds, decide, sign                 prometheus.Histogram
	sent                                 *prometheus.HistogramVec
	complaints                           *prometheus.CounterVec
	steps                                *steps.Log
}

func newMetrics(registerer prometheus.Registerer, log *steps.Log) *metrics {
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
		steps:         log,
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

var sentSteps = map[signer.Step]steps.Step{signer.Propose: steps.Proposed, signer.Prevote: steps.Prevoted, signer.Precommit: steps.Precommitted}

// noteSent records that a proposal or vote for a block is leaving.
func (m *metrics) noteSent(said signer.Statement, opened, now time.Time) {
	m.sent.WithLabelValues(said.Step.String()).Observe(now.Sub(opened).Seconds())
	m.steps.Note(uint64(said.Height), sentSteps[said.Step], now)
}
