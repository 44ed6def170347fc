package registry_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
)

func storeOnDisk(b *testing.B) func(*registry.Config) {
	return func(config *registry.Config) {
		config.FS, config.Directory, config.CacheBytes = vfs.Default, b.TempDir(), registry.DefaultCacheBytes
	}
}

// BenchmarkLongSeries reports the size of a series with b.N claims, the first read of a view, and the time of an unfreeze
// that revokes all those claims. Run it with -benchtime 31000000x.
func BenchmarkLongSeries(b *testing.B) {
	state := newGrownSeries(b, uint64(b.N), storeOnDisk(b))
	paths, err := filepath.Glob(filepath.Join(state.Config.Directory, "*", "*.sst"))
	require.NoError(b, err)
	var byteCount int64
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(b, err)
		byteCount += info.Size()
	}
	b.ReportMetric(float64(byteCount)/float64(b.N), "disk-bytes/op")
	const viewCount = 1000
	var readTime time.Duration
	for range viewCount {
		state.Tick(1)
		start := time.Now()
		getCoverage(b, state)
		readTime += time.Since(start)
	}
	b.ReportMetric(float64(readTime)/viewCount, "ns/read")
	state.Freeze()
	start := time.Now()
	state.Unfreeze(20)
	b.ReportMetric(time.Since(start).Seconds(), "s/unfreeze")
}

// BenchmarkApplyFullSeriesClaim measures the time for which a claim at the cap delays the entries after it. Every event
// has the largest size.
func BenchmarkApplyFullSeriesClaim(b *testing.B) {
	state := newSeriesRegistry(b, storeOnDisk(b))
	state.Seal(state.NewSeriesClaim(0, 20))
	var durations []time.Duration
	for b.Loop() {
		for range 2 {
			events := newLiquidations(int(state.Chain.Head())*claim.MaxBlockMatches, claim.MaxBlockMatches)
			for i := range events {
				events[i].SetData(bytes.Repeat(events[i].Topics[3][:], 9))
			}
			state.AddBlocks(1, events...)
		}
		command := state.EncodeSeals(state.BuildSeal(state.NewSeriesClaim(state.Chain.Head()-1, state.Chain.Head())))
		start := time.Now()
		state.MustApply(command)
		durations, state.Log = append(durations, time.Since(start)), nil
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2]), "ns/op")
	b.ReportMetric(slices.Max(durations).Seconds()*1000, "ms/longest")
}
