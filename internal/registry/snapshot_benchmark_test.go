package registry_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

// countingWriter counts the bytes that pass to Writer.
type countingWriter struct {
	io.Writer
	byteCount int
}

func (w *countingWriter) Write(content []byte) (int, error) {
	w.byteCount += len(content)
	return w.Writer.Write(content)
}

// copyState gives receiver the state of l, and returns the size of the snapshot.
func (l *bookLoad) copyState(receiver *registrytest.Registry) float64 {
	reader, writer := io.Pipe()
	defer reader.Close()
	counter, base := &countingWriter{Writer: writer}, receiver.Store.DescribeBase()
	go func() { writer.CloseWithError(l.state.Store.WriteSnapshotFrom(counter, base)) }()
	require.NoError(l.t, receiver.Store.RestoreSnapshot(reader))
	_, err := io.Copy(io.Discard, reader)
	require.NoError(l.t, err)
	return float64(counter.byteCount)
}

// measureState returns the size of a whole snapshot.
func (l *bookLoad) measureState() float64 {
	counter := &countingWriter{Writer: io.Discard}
	require.NoError(l.t, l.state.Store.WriteSnapshot(counter))
	return float64(counter.byteCount)
}

// BenchmarkSnapshot copies a state of -retained claims to an empty replica, and to one that has missed a share of as many. Run it with -benchtime 1x.
func BenchmarkSnapshot(b *testing.B) {
	load, selected := newBookLoad(b), loadCase{batchSize: 100}
	load.applyClaims(selected, *retainedCount)
	newReceiver := func(b *testing.B) *registrytest.Registry {
		return registrytest.New(b, func(config *registry.Config) { config.FS, config.Directory = vfs.Default, b.TempDir() })
	}
	copyToEmpty := func(b *testing.B) {
		b.ReportMetric(load.copyState(newReceiver(b))/float64(load.claimCount), "B/claim")
	}
	b.Run("empty", copyToEmpty)
	returning := newReceiver(b)
	load.copyState(returning)
	for _, divisor := range []int{100, 30, 10} {
		initialBytes, initialStateBytes := load.logBytes, load.measureState()
		load.applyClaims(selected, *retainedCount/divisor)
		missedStateBytes := load.measureState() - initialStateBytes
		b.Run(fmt.Sprint("missed-", *retainedCount/divisor), func(b *testing.B) {
			copiedBytes := load.copyState(returning)
			b.ReportMetric(copiedBytes/1e6, "MB")
			b.ReportMetric(copiedBytes/float64(load.logBytes-initialBytes), "B/missed-log-B")
			b.ReportMetric(copiedBytes/missedStateBytes, "B/missed-state-B")
		})
	}
	load.state.AdvanceClock(loadWindowMs)
	load.state.VerifyPacks(0)
	b.Run("empty-evicted", copyToEmpty)
}
