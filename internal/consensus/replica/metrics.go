package replica

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/snapshot"
)

var workerLabels = [core.WorkerCount]string{
	core.WorkerLog: "log_write", core.WorkerState: "apply", core.WorkerSync: "state_sync", core.WorkerBodies: "body_copy",
}

type metrics struct {
	jobDurations    *prometheus.HistogramVec
	droppedMessages prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, getStatus func() Status, getStateBytes func() uint64) *metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(Status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue(getStatus())) })
	}
	addGauge("bcr_raft_term", "Current Raft term.", func(status Status) uint64 { return status.Term })
	addGauge("bcr_raft_leader_id", "Id of the known leader, or 0.", func(status Status) uint64 { return status.LeaderID })
	addGauge("bcr_raft_suspended_id", "Id of the voter that counts in no quorum, or 0.", func(status Status) uint64 { return status.Membership.GetSuspendedID() })
	addGauge("bcr_raft_commit_index", "Highest index known to be committed.", func(status Status) uint64 { return uint64(status.CommitIndex) })
	addGauge("bcr_raft_applied_index", "Highest applied index.", func(status Status) uint64 { return uint64(status.AppliedIndex) })
	addGauge("bcr_raft_log_bytes", "Memory occupied by the retained log.", func(status Status) uint64 { return status.LogBytes })
	addGauge("bcr_snapshot_required_bytes", "Free disk space that a snapshot of the present state would need.",
		func(Status) uint64 { return snapshot.GetRequiredBytes(getStateBytes()) })
	addThrottled := func(cause string, getDuration func(core.Throttled) time.Duration) {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "bcr_raft_throttled_seconds_total", Help: "Time during which commands waited in the leader's queue.", ConstLabels: prometheus.Labels{"cause": cause},
		}, func() float64 { return getDuration(getStatus().Throttled).Seconds() })
	}
	addThrottled("slack", func(throttled core.Throttled) time.Duration { return throttled.BySlack })
	addThrottled("window", func(throttled core.Throttled) time.Duration { return throttled.ByWindow })
	return &metrics{
		jobDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "bcr_raft_job_duration_seconds",
			Help:    "Duration of log writes, applies, state syncs and body copies.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 17),
		}, []string{"worker"}),
		droppedMessages: factory.NewCounter(prometheus.CounterOpts{
			Name: "bcr_raft_dropped_messages_total",
			Help: "Messages not sent because the peer was disconnected or its queue was full.",
		}),
	}
}

func (m *metrics) getJobDurations(worker core.Worker) prometheus.Observer {
	return m.jobDurations.WithLabelValues(workerLabels[worker])
}
