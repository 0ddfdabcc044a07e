package mesh

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	peersUp              prometheus.Gauge
	connections, refused prometheus.Counter

	sentBytes, receivedBytes, writes, dropped [classCount]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	options := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "megablock_mesh_" + name, Help: help}
	}
	byClass := func(name, help string) (counters [classCount]prometheus.Counter) {
		vector := factory.NewCounterVec(options(name, help), []string{"class"})
		for class, label := range classNames {
			counters[class] = vector.WithLabelValues(label)
		}
		return counters
	}
	return &metrics{
		peersUp:       factory.NewGauge(prometheus.GaugeOpts(options("peers_up", "Peers whose links work in both directions."))),
		connections:   factory.NewCounter(options("connections_total", "Connections dialled.")),
		refused:       factory.NewCounter(options("refused_total", "Connections that failed to authenticate.")),
		sentBytes:     byClass("sent_bytes_total", "Bytes sent, before encryption."),
		receivedBytes: byClass("received_bytes_total", "Bytes received, after decryption."),
		writes:        byClass("writes_total", "Writes to connections."),
		dropped:       byClass("dropped_total", "Messages dropped for a full queue or a link that was down."),
	}
}
