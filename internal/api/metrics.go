package api

import (
	"path"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	admitted, receipts prometheus.Counter
	refusals           *prometheus.CounterVec
	calls              *prometheus.HistogramVec
	admission, latency prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, watches *watchList) *metrics {
	with := promauto.With(registerer)
	seconds := prometheus.ExponentialBuckets(0.0001, 3, 12)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "megablock_api_receipts_owed", Help: "Submissions that await their receipts.",
	}, func() float64 { return float64(watches.len()) })
	return &metrics{
		admitted: with.NewCounter(prometheus.CounterOpts{
			Name: "megablock_api_admitted_total", Help: "Transactions handed to the lane.",
		}),
		receipts: with.NewCounter(prometheus.CounterOpts{
			Name: "megablock_api_receipts_total", Help: "Receipts sent on submit streams.",
		}),
		refusals: with.NewCounterVec(prometheus.CounterOpts{
			Name: "megablock_api_refusals_total", Help: "Calls and transactions refused.",
		}, []string{"code"}),
		calls: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "megablock_api_call_seconds", Help: "Duration of unary calls.", Buckets: seconds,
		}, []string{"method"}),
		// The buckets reach a minute, and are fine enough for the page to read a p99 from.
		latency: with.NewHistogram(prometheus.HistogramOpts{
			Name: "megablock_api_receipt_seconds", Help: "Time from a submission's admission to its receipt.",
			Buckets: prometheus.ExponentialBuckets(0.02, 1.15, 58),
		}),
		admission: with.NewHistogram(prometheus.HistogramOpts{
			Name: "megablock_api_admission_seconds", Help: "Time to admit one group of transactions.", Buckets: seconds,
		}),
	}
}

// exportStatus gives alerts the verdicts that GetStatus gives people. A follower
// has no gauge for voting, so that one rule serves every node.
func (s *Server) exportStatus() {
	flag := func(name, help string, is func() bool) {
		promauto.With(s.config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if is() {
				return 1
			}
			return 0
		})
	}
	flag("megablock_api_ready", "Whether the node is current, sees the chain advance, and runs every application.", func() bool { return s.status().GetReady() })
	if s.config.Metrics != nil {
		s.config.Metrics.MustRegister(stallGauge{s})
	}
	if s.config.Validator != "" {
		flag("megablock_api_voting", "Whether the validator votes.", func() bool { return s.status().GetVoting() })
	}
}

func (m *metrics) refused(why refusal, count int) {
	m.refusals.WithLabelValues(strings.ToLower(strings.TrimPrefix(why.code.String(), "ERROR_CODE_"))).Add(float64(count))
}

func (m *metrics) called(procedure string, took time.Duration) {
	m.calls.WithLabelValues(path.Base(procedure)).Observe(took.Seconds())
}
