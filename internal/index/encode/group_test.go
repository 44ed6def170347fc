package encode

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/search"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// newUniformRecord returns a record whose lists have similar lengths, and so form dense groups.
func newUniformRecord(t require.TestingT, seed, heightCount uint64, keyCount, maxListLength int) *syntheticRecord {
	return encodeSyntheticRecord(t, seed, heightCount, keyCount, func(random *rand.Rand) int {
		return maxListLength - random.IntN(maxListLength)/2
	})
}

func drawUniformRecord(t *rapid.T) *syntheticRecord {
	heightCount := uint64(1) << rapid.IntRange(0, 40).Draw(t, "heightCountLog2")
	return newUniformRecord(t, rapid.Uint64().Draw(t, "seed"), heightCount,
		rapid.IntRange(1, 700).Draw(t, "keyCount"), rapid.IntRange(1, 200).Draw(t, "maxListLength"))
}

func TestCountsAreExactInDenseGroups(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { drawUniformRecord(t).requireExactCounts(t) })
}

func TestHeightsAreExactInDenseGroups(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		synthetic := drawUniformRecord(t)
		for range 4 {
			scope, expected := synthetic.drawScope(t)
			actual, err := new(search.Searcher).AppendHeights(nil, synthetic.Target, &scope, math.MaxInt)
			require.NoError(t, err)
			slices.Sort(actual)
			slices.Sort(expected)
			require.True(t, slices.Equal(expected, actual))
		}
	})
}

func TestCorruptPageOfADenseGroupNeverChangesACount(t *testing.T) {
	newUniformRecord(t, 3, 1000, 300, 1500).requireCorruptPagesDetected(t)
}

func TestCorruptPageOfADenseGroupNeverChangesHeights(t *testing.T) {
	synthetic := newUniformRecord(t, 3, 1000, 40, 3000)
	for range 8 {
		scope, expected := synthetic.drawScope(t)
		slices.Sort(expected)
		synthetic.requireUnchangedOrCorrupt(t, func() (bool, error) {
			actual, err := new(search.Searcher).AppendHeights(nil, synthetic.Target, &scope, math.MaxInt)
			slices.Sort(actual)
			return slices.Equal(expected, actual), err
		})
	}
}

func TestCorruptPageOfADenseGroupNeverChangesAMerge(t *testing.T) {
	synthetic := newUniformRecord(t, 3, 1000, 256, 300)
	expected := bytes.Clone(synthetic.Data)
	for _, windowPostings := range []uint64{10_000, defaultWindowPostings} {
		synthetic.requireUnchangedOrCorrupt(t, func() (bool, error) {
			merged, err := mergeInMemory(windowPostings, synthetic.Segment)
			return err == nil && bytes.Equal(expected, merged.Data), err
		})
	}
}

func TestFormGroup(t *testing.T) {
	newLists := func(firstKeyID, keyDistance, count uint64) (lists []listSummary) {
		for i := range uint64(300) {
			lists = append(lists, listSummary{firstKeyID + i*keyDistance, count})
		}
		return lists
	}
	for name, test := range map[string]struct {
		lists            []listSummary
		expectedLength   int
		expectedTagWidth uint64
	}{
		"similar lists":      {newLists(0, 1, 100), 256, segment.MaxDenseTagWidth},
		"dominant list":      {append([]listSummary{{0, 10_000}}, newLists(1, 1, 100)...), 1, 0},
		"infrequent keys":    {newLists(segment.FrequentKeyCount, 1, 100), 1, 0},
		"short lists":        {newLists(0, 1000, 2), 16, 14},
		"very distant lists": {newLists(0, 1<<22, 1), 4, segment.MaxSparseTagWidth},
	} {
		group, length := formGroup(test.lists)
		require.Equal(t, test.expectedLength, length, name)
		require.Equal(t, test.expectedTagWidth, group.TagWidth, name)
	}
}

// selectKeys returns the scope of all heights of the given keys, and its count.
func (r *syntheticRecord) selectKeys(t *testing.T, keyIDs ...int) (scope claim.Scope, count uint64) {
	var terms []claim.Term
	for _, keyID := range keyIDs {
		terms, count = append(terms, r.terms[keyID]), count+uint64(len(r.lists[keyID]))
	}
	filter, err := claim.NewFilter(terms)
	require.NoError(t, err)
	return claim.Scope{Subject: &r.subject, ThroughHeight: r.Summary.Through, Filter: filter}, count
}

func (r *syntheticRecord) requireCountOfKeys(t *testing.T, keyIDs ...int) {
	scope, expected := r.selectKeys(t, keyIDs...)
	count, err := countInSegment(r.Target, scope)
	require.NoError(t, err)
	require.Equal(t, expected, count)
}

func TestKeyRangeAtABatchBoundaryIsCountedOnce(t *testing.T) {
	var keyIDs []int
	for keyID := 0; keyID < 30_000; keyID += 300 {
		keyIDs = append(keyIDs, keyID, keyID+1, keyID+2)
	}
	newUniformRecord(t, 3, 1000, 30_000, 1).requireCountOfKeys(t, keyIDs...)
}

func TestCorruptPageOfAKeyFilterNeverChangesACount(t *testing.T) {
	synthetic := newUniformRecord(t, 3, 1000, 30_000, 1)
	scope, expected := synthetic.selectKeys(t, 5000, 15_000, 25_000)
	synthetic.requireUnchangedOrCorrupt(t, func() (bool, error) {
		count, err := countInSegment(synthetic.Target, scope)
		return count == expected, err
	})
}
