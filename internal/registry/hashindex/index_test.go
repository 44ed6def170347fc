package hashindex_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/registry/hashindex"
)

// listKeys returns a key of sequence alone, one that it shares with a few, and one that it shares with half of all.
func listKeys(sequence uint64) []uint64 {
	return []uint64{rand.NewPCG(sequence, 1).Uint64(), rand.NewPCG(sequence%500, 2).Uint64(), sequence % 2 * math.MaxUint64}
}

// openIndex opens the index of a log that ends at lastSequence, and adds the missing sequences through throughSequence.
func openIndex(t *testing.T, fs vfs.FS, lastSequence, throughSequence uint64) (_ *hashindex.Index, indexedSequence uint64) {
	index, indexedSequence, err := hashindex.Open(hashindex.Config{
		FS: fs, Directory: "/", LastSequence: lastSequence, TableEntryCount: 300,
		ReportFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	for sequence := indexedSequence + 1; sequence <= throughSequence; sequence++ {
		require.NoError(t, index.Add(sequence, listKeys(sequence)...))
	}
	return index, indexedSequence
}

func waitForFiles(t *testing.T, fs vfs.FS, expected ...string) {
	require.Eventually(t, func() bool {
		names, _ := fs.List("/")
		slices.Sort(names)
		return slices.Equal(expected, names)
	}, time.Minute, time.Millisecond)
}

func TestQueriesMatchAScanThroughMergesAndPowerLosses(t *testing.T) {
	random, fs, lastSequence := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem(), uint64(0)
	for range 15 {
		throughSequence := lastSequence + 1 + random.Uint64N(1500)
		index, _ := openIndex(t, fs, lastSequence, throughSequence)
		for range 100 {
			query := hashindex.Query{
				Key:           listKeys(random.Uint64N(throughSequence + 100))[random.IntN(3)],
				FirstSequence: random.Uint64N(throughSequence) * random.Uint64N(2), LastSequence: random.Uint64N(2 * throughSequence),
				IsDescending: random.IntN(2) == 0, MaxCount: 1 + random.IntN(400),
			}
			var expected []uint64
			for sequence := max(query.FirstSequence, 1); sequence <= min(query.LastSequence, throughSequence); sequence++ {
				if slices.Contains(listKeys(sequence), query.Key) {
					expected = append(expected, sequence)
				}
			}
			if query.IsDescending {
				slices.Reverse(expected)
			}
			actual, err := index.ListSequences(query)
			require.NoError(t, err)
			require.Equal(t, expected[:min(len(expected), query.MaxCount)], actual, "%+v", query)
		}
		require.NoError(t, index.VerifyFiles(t.Context()))
		lastSequence += random.Uint64N(throughSequence - lastSequence)
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(lastSequence, 0))})
		require.NoError(t, index.Close())
	}
}

func TestCrashDiscardsNoRunOfTheDurableLog(t *testing.T) {
	fs := vfs.NewMem()
	index, _ := openIndex(t, fs, 200, 400)
	waitForFiles(t, fs, "index-1-200-600.run", "index-201-300-300.run", "index-301-400-300.run")
	require.NoError(t, index.Close())

	index, indexedSequence := openIndex(t, fs, 250, 0)
	require.EqualValues(t, 200, indexedSequence)
	waitForFiles(t, fs, "index-1-200-600.run")
	require.NoError(t, index.Close())
}

func TestEveryFlippedByteIsReportedAsCorruption(t *testing.T) {
	fs := vfs.NewMem()
	index, _ := openIndex(t, fs, 100, 100)
	waitForFiles(t, fs, "index-1-100-300.run")
	require.NoError(t, index.Close())
	index, _ = openIndex(t, fs, 100, 100)
	defer index.Close()
	file, err := fs.OpenReadWrite("/index-1-100-300.run", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content := make([]byte, index.GetSizeBytes())
	_, err = file.ReadAt(content, 0)
	require.NoError(t, err)
	for offset := range content {
		_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
		require.NoError(t, err)
		require.ErrorIs(t, index.VerifyFiles(t.Context()), failstop.ErrCorrupt)
		if sequences, err := index.ListSequences(hashindex.Query{Key: listKeys(50)[0], LastSequence: 200, MaxCount: 9}); err == nil {
			require.Equal(t, []uint64{50}, sequences)
		}
		_, err = file.WriteAt(content, 0)
		require.NoError(t, err)
	}
}
