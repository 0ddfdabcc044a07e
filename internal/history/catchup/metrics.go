package catchup

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	snapshots                 *prometheus.CounterVec
	fetchedBytes, servedBytes prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, status func() Status) *metrics {
	const prefix = "megablock_catchup_"
	factory := promauto.With(registerer)
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "lag_heights", Help: "Decided heights that this node lacks."},
		func() float64 { return float64(status().Lag()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "backfill_heights", Help: "About how many heights this node has skipped, and has yet to fetch from peers.",
	}, func() float64 { return float64(status().Backfill) })
	return &metrics{
		snapshots:    counter("snapshots_total", "Snapshots restored, of the node's state or of an application.", "of"),
		fetchedBytes: counter("fetched_bytes_total", "History and snapshots fetched from peers.").WithLabelValues(),
		servedBytes:  counter("served_bytes_total", "History and snapshots served to peers.").WithLabelValues(),
	}
}
