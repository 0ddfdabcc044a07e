package batchlog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	syncSeconds prometheus.Histogram
	damaged     prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, size func() int64) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "megablock_batchlog_bytes", Help: "Size on disk."},
		func() float64 { return float64(size()) })
	return &metrics{
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "megablock_batchlog_sync_seconds", Help: "Time that a sync takes.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
		damaged: factory.NewCounter(prometheus.CounterOpts{
			Name: "megablock_batchlog_damaged_total", Help: "Reads that found an entry damaged or unreadable.",
		}),
	}
}
