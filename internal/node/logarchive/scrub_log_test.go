package logarchive

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/testkit/archivetest"
)

// newScrubbedArchive has a checkpoint and three log objects in two groups.
func newScrubbedArchive(t *testing.T) (*testLog, *testArchive) {
	log, a := newLog(t), newArchive(t)
	require.NoError(t, a.store.bucket.Initialize(t.Context()))
	a.uploadLog(log)
	log.appendTicks(1, 5)
	a.uploadLog(log)
	log.appendTicks(2, 100)
	a.uploadLog(log)
	require.Len(t, a.listFiles("log/*/*"), 3)
	return log, a
}

func getCounterValue(t *testing.T, counter prometheus.Counter) int {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(counter)
	families, err := metrics.Gather()
	require.NoError(t, err)
	return int(families[0].GetMetric()[0].GetCounter().GetValue())
}

// scrubLog runs as a new writer.
func (a *testArchive) scrubLog(ctx context.Context) (damagedCount int, _ error) {
	u := &upload{store: a.store, head: a.head, shared: &shared{
		config: Config{Logger: slog.New(slog.DiscardHandler)}, damagedObjects: prometheus.NewCounter(prometheus.CounterOpts{Name: "damaged"}),
	}}
	u.head.LogEndMs = 0 // No upload is running, so the pacer must not wait for one.
	_, err := u.scrubLog(ctx)
	a.head = u.getHead()
	return getCounterValue(a.t, u.damagedObjects), err
}

func (a *testArchive) requireDamagedCount(expected int) {
	a.t.Helper()
	actual, err := a.scrubLog(a.t.Context())
	require.NoError(a.t, err)
	require.Equal(a.t, expected, actual)
	require.False(a.t, a.head.LogScrub.IsRunning)
	require.Equal(a.t, expected == 0, a.head.isLogRestorable())
}

func TestScrubSupersedesEachMissingOrDamagedObjectOfARestore(t *testing.T) {
	for _, pattern := range []string{"checkpoints/*", "checkpoint-parts/*/0", "log/0/*", "log/1/*"} {
		for name, damageFile := range map[string]func(string) error{
			"missing": os.Remove, "unreadable": makeUnreadable, "truncated": func(path string) error { return os.Truncate(path, 12) },
		} {
			t.Run(pattern+" "+name, func(t *testing.T) {
				t.Parallel()
				log, a := newScrubbedArchive(t)
				require.NoError(t, damageFile(a.listFiles(pattern)[0]))
				a.requireDamagedCount(1)
				a.uploadLog(log)
				log.appendTicks(2, 3)
				a.uploadLog(log)
				a.requireRestored(RestorePoint{}, log.snapshots[log.getLastIndex()])
				a.head.LogScrub.StartMs = 0
				a.requireDamagedCount(0)
			})
		}
	}
}

func TestScrubOfTheLogResumesAndThenWaitsForItsInterval(t *testing.T) {
	_, a := newScrubbedArchive(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	remainingCount := 4 // The marker, the manifest, the part and the first log object
	archivetest.InterceptRequests(t, a.directory, func() {
		if remainingCount--; remainingCount == -1 {
			cancel()
		}
	})
	bucket, err := new(archive.Client).GetBucket(ctx, "file://"+a.directory)
	require.NoError(t, err)
	intactBucket := a.store.bucket
	a.store.bucket = bucket
	damagedCount, err := a.scrubLog(ctx)
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, damagedCount)

	a.store.bucket = intactBucket
	require.NoError(t, os.Remove(a.listFiles("checkpoint-parts/*/0")[0]))
	require.NoError(t, os.Remove(a.listFiles("log/0/*")[0]))
	a.requireDamagedCount(0) // The pass has read both objects.
	a.requireDamagedCount(0)
	a.head.LogScrub.StartMs -= scrubInterval.Milliseconds()
	a.requireDamagedCount(1)
}

func TestScrubOfAnUnmountedDirectoryReportsNoDamage(t *testing.T) {
	_, a := newScrubbedArchive(t)
	prefixes, err := filepath.Glob(filepath.Join(a.directory, "*"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(prefixes[0]))
	damagedCount, err := a.scrubLog(t.Context())
	require.ErrorContains(t, err, archive.MarkerKey)
	require.Zero(t, damagedCount)
	require.True(t, a.head.isLogRestorable())
}
