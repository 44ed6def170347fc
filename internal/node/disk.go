package node

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const (
	// reservedDiskBytes is kept from new claims and transfers, so that open claims can still be refuted and settled.
	reservedDiskBytes = 256 << 20
	// minReservedDiskBytes is the part of reservedDiskBytes that is also kept from the series, and from the bodies that a replica needs to become ready.
	minReservedDiskBytes = reservedDiskBytes / 2
	diskPollInterval     = 250 * time.Millisecond
)

// diskMonitor polls the free space of the data directory.
type diskMonitor struct {
	fs        vfs.FS
	directory string
	// availableBytes is math.MaxUint64 until a poll succeeds.
	availableBytes atomic.Uint64
	sizeBytes      prometheus.Gauge
}

func newDiskMonitor(fs vfs.FS, directory string, registerer prometheus.Registerer) *diskMonitor {
	factory := promauto.With(registerer)
	monitor := &diskMonitor{fs: fs, directory: directory, sizeBytes: factory.NewGauge(prometheus.GaugeOpts{
		Name: "bcr_disk_size_bytes", Help: "Size of the file system that holds the data directory.",
	})}
	monitor.availableBytes.Store(math.MaxUint64)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bcr_disk_available_bytes", Help: "Free space in the file system that holds the data directory.",
	}, func() float64 { return float64(monitor.availableBytes.Load()) })
	return monitor
}

func (m *diskMonitor) monitorUsage(ctx context.Context) {
	for m.pollUsage(); wait.Sleep(ctx, diskPollInterval) == nil; {
		m.pollUsage()
	}
}

func (m *diskMonitor) pollUsage() {
	if usage, err := m.fs.GetDiskUsage(m.directory); err == nil {
		m.availableBytes.Store(usage.AvailBytes)
		m.sizeBytes.Set(float64(usage.TotalBytes))
	}
}

func (m *diskMonitor) checkSpace() error {
	if available := m.availableBytes.Load(); available < reservedDiskBytes {
		return apierror.New(apierror.StorageFailure,
			"the replica's disk has %d bytes free, and new claims and transfers need %d", available, reservedDiskBytes)
	}
	return nil
}

func (m *diskMonitor) checkSeriesSpace() error { return m.checkPolledReserve(0) }

// checkReserveSpace polls for itself, because a bulk copy can write more than minReservedDiskBytes in one diskPollInterval.
func (m *diskMonitor) checkReserveSpace(pendingBytes uint64) error {
	m.pollUsage()
	return m.checkPolledReserve(pendingBytes)
}

func (m *diskMonitor) checkPolledReserve(pendingBytes uint64) error {
	if available, required := m.availableBytes.Load(), minReservedDiskBytes+pendingBytes; available < required {
		return apierror.New(apierror.StorageFailure, "the replica's disk has %d bytes free, and series claims and copies of bodies need %d", available, required)
	}
	return nil
}
