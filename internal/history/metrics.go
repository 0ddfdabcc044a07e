package history

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	syncSeconds prometheus.Histogram
	overdue     prometheus.Gauge
	claimed     *prometheus.GaugeVec
	lookups     [Final + 1]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, s *Store) *metrics {
	factory := promauto.With(registerer)
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "megablock_history_" + name, Help: help}, value)
	}
	gauge("oldest_height", "The oldest height that is kept.", func() float64 { return float64(s.Oldest()) })
	gauge("last_height", "The newest height in history.", func() float64 { return float64(s.held().last) })
	gauge("disk_bytes", "What history and the batch log take on disk.", func() float64 { return float64(s.Size()) })

	m := &metrics{syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
		Name:    "megablock_history_sync_seconds",
		Help:    "How long a caller waited for history to be durable.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	})}
	m.overdue = factory.NewGauge(prometheus.GaugeOpts{
		Name: "megablock_history_overdue_heights",
		Help: "Heights beyond the retention that cannot be pruned, because an application is behind.",
	})
	m.claimed = factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "megablock_history_claimed_heights",
		Help: "Heights beyond the retention that cannot be pruned, because a listed archive lacks them.",
	}, []string{"archive"})
	m.claimed.WithLabelValues(noArchive)
	lookups := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "megablock_history_lookups_total",
		Help: "Lookups of a transaction's ID, by their answer.",
	}, []string{"state"})
	for state := range m.lookups {
		m.lookups[state] = lookups.WithLabelValues(State(state).String())
	}
	return m
}
