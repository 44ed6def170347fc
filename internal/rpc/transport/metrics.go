package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

var laneNames = [lanes.Count]string{
	lanes.Raft: "raft", lanes.Log: "log", lanes.Refutation: "refutation", lanes.Forward: "forward", lanes.Body: "body",
}

type metrics struct {
	connectedLanes   prometheus.Gauge
	droppedMessages  prometheus.Counter
	failedHandshakes prometheus.Counter
	sentBytes        [lanes.Count]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	result := metrics{
		connectedLanes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "bcr_peer_connected_lanes", Help: "Established outbound lane connections, five for each reachable peer.",
		}),
		droppedMessages: factory.NewCounter(prometheus.CounterOpts{
			Name: "bcr_peer_dropped_messages_total", Help: "Messages dropped because a lane was disconnected or full.",
		}),
		failedHandshakes: factory.NewCounter(prometheus.CounterOpts{
			Name: "bcr_peer_failed_handshakes_total", Help: "Inbound peer connections whose TLS handshake failed.",
		}),
	}
	sentBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "bcr_peer_sent_bytes_total", Help: "Payload bytes of the messages and requests queued on each lane.",
	}, []string{"lane"})
	for lane, name := range laneNames {
		result.sentBytes[lane] = sentBytes.WithLabelValues(name)
	}
	return result
}
