package registry_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

// v0.5.0 wrote each snapshot after a phase of releasedLogs. Those after rules versions 0 to 2 have the spans of format 2.
func TestUpgradeAtAnyIndexGivesTheStateOfAReplay(t *testing.T) {
	for _, seed := range []int{4, 7, 8, 9} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			compressed, err := os.ReadFile(fmt.Sprintf("testdata/random-%d.snapshot.zst", seed))
			require.NoError(t, err)
			snapshot, err := zstd.NewReader(bytes.NewReader(compressed), zstd.WithDecoderConcurrency(1))
			require.NoError(t, err)
			defer snapshot.Close()
			upgraded, replayed := registrytest.New(t, useSmallCache), registrytest.New(t, registrytest.FundRandomWallets)
			require.NoError(t, upgraded.Store.RestoreSnapshot(snapshot))
			require.NotZero(t, upgraded.View().GetPackCount())

			log, upgradeIndex := applyRandomLog(t, seed, releasedLogs[seed].rulesVersions), upgraded.View().CommitIndex()
			replayLog(t, replayed, log.Log[:upgradeIndex])
			require.Equal(t, hashState(t, replayed), hashState(t, upgraded))
			replayLog(t, upgraded, log.Log[upgradeIndex:])
			require.Equal(t, hashState(t, log.Registry), hashState(t, upgraded))
			require.Equal(t, log.DigestReads(log.Registry), log.DigestReads(upgraded))
		})
	}
}

// loadReleasedData returns a disk with the data directory of a release, and the edit that opens it.
func loadReleasedData(t *testing.T, directory string) (*vfs.MemFS, func(*registry.Config)) {
	document, err := genesis.Load(filepath.Join(directory, "genesis.json"))
	require.NoError(t, err)
	fs := vfs.NewCrashableMem()
	_, err = vfs.Clone(vfs.Default, fs, filepath.Join(directory, "data"), "/data", vfs.CloneSync)
	require.NoError(t, err)
	require.NoError(t, filesystem.SyncDirectory(fs.OpenDir, "/"))
	return fs, func(config *registry.Config) { config.Genesis = document }
}

func listGenerations(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List("/data/state")
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "generation-") })
}

const lastReleasedData = "../node/backup/testdata/v0.5.0"

func TestFullDiskDuringTheUpgradeKeepsTheEarlierState(t *testing.T) {
	t.Parallel()
	fs, useGenesis := loadReleasedData(t, lastReleasedData)
	intact := registrytest.New(t, useFS(fs), useGenesis)
	require.Equal(t, []string{"generation-2-format-5"}, listGenerations(t, fs))
	for allowedCount, hasFailed := int64(0), true; hasFailed; allowedCount++ {
		var remainingCount atomic.Int64
		remainingCount.Store(allowedCount)
		fs, _ = loadReleasedData(t, lastReleasedData)
		config := intact.Config
		config.FS = interceptWrites(fs, func() error {
			if remainingCount.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		store, err := registry.Open(config)
		if hasFailed = err != nil; hasFailed {
			require.ErrorIs(t, err, syscall.ENOSPC)
		} else {
			_ = store.Close() // The disk may be full by now.
		}
		reopened := registrytest.New(t, useFS(fs), useGenesis)
		requireNoQuarantine(t, fs)
		require.Equal(t, hashState(t, intact), hashState(t, reopened), "after %d writes", allowedCount)
		require.Len(t, listGenerations(t, fs), 1)
	}
}

func TestUpgradeFindsAStateWhoseNameHasAnotherFormat(t *testing.T) {
	fs, useGenesis := loadReleasedData(t, lastReleasedData)
	expected := hashState(t, registrytest.New(t, useFS(fs), useGenesis))
	for name, test := range map[string]struct {
		prefixes []string
		newName  string
	}{
		"an earlier upgrade had moved only the marker": {[]string{""}, "generation-1-format-3"},
		"it was taken out of quarantine":               {[]string{"", "marker.current.000001."}, "generation-1-format-5"},
	} {
		fs, _ = loadReleasedData(t, lastReleasedData)
		for _, prefix := range test.prefixes {
			require.NoError(t, fs.Rename("/data/state/"+prefix+"generation-1-format-4", "/data/state/"+prefix+test.newName))
		}
		require.Equal(t, expected, hashState(t, registrytest.New(t, useFS(fs), useGenesis)), name)
	}
}

func TestCorruptStateOfAnEarlierFormatIsQuarantined(t *testing.T) {
	fs, useGenesis := loadReleasedData(t, lastReleasedData)
	flipByte(t, fs, "/data/state/generation-1-format-4/claims.values.0", 10)
	require.Zero(t, registrytest.New(t, useFS(fs), useGenesis).View().CommitIndex())
	_, err := fs.Stat("/data/state/quarantine/claims.values.0")
	require.NoError(t, err)
}
