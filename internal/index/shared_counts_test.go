package index

import (
	"hash/crc32"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
)

var sharedHeights = HeightRange{From: 1000, Through: 1199}

// clearChecksums damages every page of the only segment of reader, which is at path.
func clearChecksums(t *testing.T, reader *Reader, path string) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	dataSize := reader.segments[0].DataSize
	_, err = file.WriteAt(make([]byte, crc32.Size*segment.CountPages(dataSize)), int64(dataSize))
	require.NoError(t, err)
}

func requireSharedCounts(t *testing.T, reader *Reader, chain *randomChain, scopes []claim.Scope) {
	results := make([]CountResult, len(scopes))
	reader.countStages(scopes, results, sharing{sharesCounts: true})
	for i, result := range results {
		require.Equal(t, CountResult{Count: chain.ScanCount(scopes[i])}, result, "scope %d", i)
	}
}

func TestSharedCountsAreExactAndReadNoPage(t *testing.T) {
	chain, directory := newRandomChain(2, indextest.DefaultShape), t.TempDir()
	path := chain.writeSegments(t, directory, sharedHeights)[0]
	reader := openTestReader(t, directory)
	var scopes []claim.Scope
	for range 40 { // Neighbors differ in one field of the key.
		scope, other := chain.DrawNonEmptyScope(t, 1010, 1190), chain.DrawNonEmptyScope(t, 1010, 1190)
		variants := []claim.Scope{scope, scope, scope, scope, scope, scope}
		variants[1].FromHeight, variants[2].ThroughHeight = sharedHeights.From, sharedHeights.Through
		variants[3].Filter, variants[4].Subject, variants[5].Subject = other.Filter, other.Subject, nil
		for _, variant := range variants {
			if CheckScope(&variant) == nil {
				scopes = append(scopes, variant)
			}
		}
	}
	for end := range scopes {
		requireSharedCounts(t, reader, chain, scopes[max(0, end-2):end+1])
	}
	clearChecksums(t, reader, path)
	requireSharedCounts(t, reader, chain, scopes)
	_, err := CountScope(t.Context(), reader, scopes[0])
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
}

func TestCountOfADamagedPageIsNotShared(t *testing.T) {
	chain, directory := newRandomChain(3, indextest.DefaultShape), t.TempDir()
	path := chain.writeSegments(t, directory, sharedHeights)[0]
	reader, scopes := openTestReader(t, directory), []claim.Scope{chain.DrawNonEmptyScope(t, 1010, 1190)}
	clearChecksums(t, reader, path)
	for range 2 {
		results := make([]CountResult, 1)
		reader.countStages(scopes, results, sharing{sharesCounts: true})
		require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(results[0].Err))
	}
}

func TestCountOfAReplacedSegmentIsNotShared(t *testing.T) {
	first, second, directory := newRandomChain(4, indextest.DefaultShape), newRandomChain(5, indextest.DefaultShape), t.TempDir()
	path := first.writeSegments(t, directory, sharedHeights)[0]
	reader, scopes := openTestReader(t, directory), []claim.Scope{first.DrawNonEmptyScope(t, 1010, 1190)}
	require.NotEqual(t, first.ScanCount(scopes[0]), second.ScanCount(scopes[0]))
	requireSharedCounts(t, reader, first, scopes)
	require.NoError(t, os.Remove(path))
	second.writeSegments(t, directory, sharedHeights)
	require.NoError(t, reader.refreshSegments())
	requireSharedCounts(t, reader, second, scopes)
}

// A request that overlaps a replacement may have the counts of either chain, but never of both.
func TestSharedCountsFollowReplacementsDuringRequests(t *testing.T) {
	chains := []*randomChain{newRandomChain(6, indextest.DefaultShape), newRandomChain(7, indextest.DefaultShape)}
	directory, ctx := t.TempDir(), WithSharedCounts(t.Context())
	path := chains[0].writeSegments(t, directory, sharedHeights)[0]
	reader := openTestReader(t, directory)
	reader.getSharedCounts().nextIndex = maxSharedCounts - 100 // The ring wraps.
	scopes, expected := make([]claim.Scope, 60), [2][]uint64{}
	for i := range scopes {
		scopes[i] = chains[i%2].DrawNonEmptyScope(t, 1010, 1190)
		for j, chain := range chains {
			expected[j] = append(expected[j], chain.ScanCount(scopes[i]))
		}
	}
	require.NotEqual(t, expected[0], expected[1])
	countScopes := func() (counts []uint64) {
		results := make([]CountResult, len(scopes))
		reader.CountEvents(ctx, scopes, results)
		for _, result := range results {
			assert.NoError(t, result.Err)
			counts = append(counts, result.Count)
		}
		return counts
	}
	for round := 1; round <= 6; round++ {
		require.NoError(t, os.Rename(chains[round%2].writeSegments(t, t.TempDir(), sharedHeights)[0], path))
		var requests sync.WaitGroup
		for range 4 {
			requests.Go(func() {
				for range 20 {
					assert.Contains(t, expected, countScopes())
				}
			})
		}
		assert.NoError(t, reader.refreshSegments())
		requests.Wait()
		require.Equal(t, expected[round%2], countScopes())
	}
}
