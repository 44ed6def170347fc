package appendlog_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/registry/appendlog"
)

const baseSequence = 7

func newConfig(fs vfs.FS, valueCount int) appendlog.Config {
	return appendlog.Config{FS: fs, Path: "/log", BaseSequence: baseSequence, LastSequence: baseSequence + uint64(valueCount), SegmentBytes: 9001}
}

func TestLogKeepsItsSyncedPrefixThroughPowerLosses(t *testing.T) {
	source, fs := rand.NewChaCha8([32]byte{1}), vfs.NewCrashableMem()
	random := rand.New(source)
	var expected [][]byte
	for range 20 {
		log, err := appendlog.Open(newConfig(fs, len(expected)))
		require.NoError(t, err)
		require.NoError(t, filesystem.SyncDirectory(fs.OpenDir, "/"))
		syncedCount := len(expected)
		for range 100 {
			// The largest values exceed the buffer.
			value := make([]byte, random.IntN([]int{1, 300, 300, 10_000}[random.IntN(4)]))
			_, _ = source.Read(value)
			for range random.IntN(3) {
				expected = append(expected, []byte{})
			}
			expected = append(expected, value)
			require.NoError(t, log.Append(baseSequence+uint64(len(expected)), value))
			if random.IntN(30) == 0 {
				require.NoError(t, log.Sync())
				syncedCount = len(expected)
			}
			for _, start := range []int{random.IntN(len(expected)), max(0, len(expected)-10)} {
				count := min(10, len(expected)-start)
				values, err := log.ReadValues(baseSequence+1+uint64(start), count)
				require.NoError(t, err)
				require.Equal(t, expected[start:start+count], values)
				value, err := log.ReadValue(values[0], baseSequence+1+uint64(start))
				require.NoError(t, err)
				require.Equal(t, expected[start], value)
			}
		}
		require.Error(t, log.Append(baseSequence+uint64(len(expected)), nil))
		fs, expected = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), expected[:syncedCount]
		require.NoError(t, log.Close())
	}
}

func TestEveryFlippedByteIsReportedAsCorruption(t *testing.T) {
	fs, values := vfs.NewMem(), []string{"first", "", "third", ""}
	log, err := appendlog.Open(newConfig(fs, 0))
	require.NoError(t, err)
	for i, value := range values {
		require.NoError(t, log.Append(baseSequence+1+uint64(i), []byte(value)))
	}
	require.NoError(t, log.Sync())
	require.NoError(t, log.Close())
	for path, size := range map[string]int64{"/log.values.0": 10, "/log.offsets.0": 64} {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content := make([]byte, size)
		_, err = file.ReadAt(content, 0)
		require.NoError(t, err)
		for offset := range size {
			_, err = file.WriteAt([]byte{content[offset] ^ 0x81}, offset)
			require.NoError(t, err)
			if log, err = appendlog.Open(newConfig(fs, len(values))); err == nil {
				for i := 0; i < len(values) && err == nil; i++ {
					_, err = log.ReadValue(nil, baseSequence+1+uint64(i))
				}
				require.ErrorIs(t, err, failstop.ErrCorrupt, "offset %d of %s", offset, path)
				_, err = log.ReadValues(baseSequence+1, len(values))
				require.NoError(t, log.Close())
			}
			require.ErrorIs(t, err, failstop.ErrCorrupt, "offset %d of %s", offset, path)
			_, err = file.WriteAt(content, 0)
			require.NoError(t, err)
		}
	}
}

func TestLinkedLogIsDurableAndIndependent(t *testing.T) {
	const valueBytes = 1000
	for _, valueCount := range []int{0, 5, 30, 31} {
		fs := vfs.NewCrashableMem()
		openLog := func(path string, valueCount int) *appendlog.Log {
			config := newConfig(fs, valueCount)
			config.Path, config.SegmentBytes = path, 10*valueBytes
			log, err := appendlog.Open(config)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, log.Close()) })
			return log
		}
		appendValues := func(log *appendlog.Log, startIndex, endIndex int, content byte) {
			for index := startIndex; index < endIndex; index++ {
				require.NoError(t, log.Append(baseSequence+1+uint64(index), bytes.Repeat([]byte{content}, valueBytes)))
			}
		}
		original := openLog("/log", 0)
		appendValues(original, 0, valueCount, 1)
		require.NoError(t, fs.MkdirAll("/linked", 0o700))
		require.NoError(t, original.LinkFiles("/linked"))
		linked := openLog("/linked/log", valueCount)
		appendValues(linked, valueCount, 50, 1)
		require.NoError(t, linked.Sync())
		appendValues(original, valueCount, 50, 2)
		require.NoError(t, errors.Join(original.Sync(), filesystem.SyncDirectory(fs.OpenDir, "/linked"), filesystem.SyncDirectory(fs.OpenDir, "/")))

		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		values, err := openLog("/linked/log", 50).ReadValues(baseSequence+1, 50)
		require.NoError(t, err)
		require.Equal(t, bytes.Repeat([]byte{1}, 50*valueBytes), bytes.Join(values, nil))
	}
}
