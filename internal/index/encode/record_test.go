package encode

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/search"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/ledger"
)

// syntheticRecord is a segment with one record. It is encoded without blocks, so it can have any height count.
type syntheticRecord struct {
	*search.Target
	random  *rand.Rand
	subject common.Address
	// lists[i] has the heights of terms[i], and may be empty.
	terms []claim.Term
	lists [][]uint64
}

// newSyntheticRecord returns a record with lists of any order of magnitude of length.
func newSyntheticRecord(t require.TestingT, seed, heightCount uint64, keyCount, maxListLength int) *syntheticRecord {
	return encodeSyntheticRecord(t, seed, heightCount, keyCount, func(random *rand.Rand) int {
		return 1 + random.IntN(maxListLength)>>random.IntN(16)
	})
}

func encodeSyntheticRecord(t require.TestingT, seed, heightCount uint64, keyCount int, drawLength func(*rand.Rand) int) *syntheticRecord {
	synthetic := &syntheticRecord{random: rand.New(rand.NewPCG(seed, 0)), subject: common.Address{1}}
	summary := segment.Summary{Shard: segment.Shard{Count: 1}, HeightRange: segment.HeightRange{From: 0, Through: heightCount - 1}}
	keys, records := make([]segment.TableKey, keyCount), newPartitionEncoder(keyCount, &summary)
	for keyID := range keys {
		term := claim.Term{Contract: common.Address{byte(keyID >> 8), byte(keyID)}, Slot: claim.Topic1}
		keys[keyID] = segment.TableKey{ListKey: new(segment.NewListKey(&term.Topic0, &term.Contract)), KeyID: uint32(keyID)}
		keys[keyID].SetSlots(term.Slot.Mask())
		var heights []uint64
		if keyID == keyCount/2 || synthetic.random.Uint64N(4) <= seed%4 {
			heights = synthetic.drawHeights(heightCount, drawLength(synthetic.random))
			records.addCount(uint64(keyID), uint64(len(heights)))
		}
		synthetic.terms, synthetic.lists = append(synthetic.terms, term), append(synthetic.lists, heights)
	}
	require.NoError(t, records.beginRecord(segment.NewHashedAddress(&synthetic.subject)))
	windows := make(map[uint64][]keyedValue)
	for keyID, heights := range synthetic.lists {
		for _, height := range heights {
			base := height >> 32 << 32
			windows[base] = append(windows[base], newKeyedValue(uint32(keyID), uint32(height)))
			summary.PostingCount++
		}
	}
	for _, base := range slices.Sorted(maps.Keys(windows)) {
		records.appendPostings(windows[base], base)
	}
	synthetic.Target = search.NewTarget(encodeSingleRecord(t, records, keys, &summary))
	return synthetic
}

func encodeSingleRecord(t require.TestingT, records *partitionEncoder, keys []segment.TableKey, summary *segment.Summary) *segment.Segment {
	partitionBits := segment.ComputePartitionBits(summary.PostingCount)
	partitions, partitionIndex := make([]encodedPartition, 1<<partitionBits), segment.SelectPartition(records.hashes[0], partitionBits)
	partitions[partitionIndex] = records.finishPartition()
	var output bytes.Buffer
	encoder := segmentEncoder{output: &output}
	for _, encoded := range partitions {
		require.NoError(t, encoder.addPartition(encoded))
	}
	require.NoError(t, encoder.finishSegment(keys, summary))
	decoded, err := segment.Decode("synthetic", output.Bytes())
	require.NoError(t, err)
	return decoded
}

// drawHeights returns a sorted list in a cluster of any order of magnitude of width.
func (r *syntheticRecord) drawHeights(heightCount uint64, length int) []uint64 {
	heights := make([]uint64, length)
	width := 1 + (heightCount-1)>>max(r.random.IntN(20)-10, 0)
	from := r.random.Uint64N(heightCount - width + 1)
	for i := range heights {
		heights[i] = from + r.random.Uint64N(width)
	}
	slices.Sort(heights)
	return heights
}

// drawLimit returns a random height, or one at or before a posting of list.
func (r *syntheticRecord) drawLimit(list []uint64) uint64 {
	if len(list) == 0 || r.random.IntN(3) == 0 {
		return r.random.Uint64N(r.HeightCount)
	}
	return max(list[r.random.IntN(len(list))]+r.random.Uint64N(2), 1) - 1
}

// drawScope returns a scope and the heights of its events.
func (r *syntheticRecord) drawScope(t require.TestingT) (scope claim.Scope, heights []uint64) {
	keyIDs := r.random.Perm(len(r.terms))[:1+r.random.IntN(min(len(r.terms), claim.MaxTerms))>>r.random.IntN(16)]
	first, second := r.drawLimit(r.lists[keyIDs[0]]), r.drawLimit(r.lists[keyIDs[0]])
	scope = claim.Scope{Subject: &r.subject, FromHeight: min(first, second), ThroughHeight: max(first, second)}
	var terms []claim.Term
	for _, keyID := range keyIDs {
		fromIndex, _ := slices.BinarySearch(r.lists[keyID], scope.FromHeight)
		endIndex, _ := slices.BinarySearch(r.lists[keyID], scope.ThroughHeight+1)
		terms, heights = append(terms, r.terms[keyID]), append(heights, r.lists[keyID][fromIndex:endIndex]...)
	}
	var err error
	scope.Filter, err = claim.NewFilter(terms)
	require.NoError(t, err)
	return scope, heights
}

// drawScopes returns one stage of scopes and their counts.
func (r *syntheticRecord) drawScopes(t require.TestingT) (scopes []claim.Scope, expected []search.CountResult) {
	for range 64 {
		scope, heights := r.drawScope(t)
		scopes, expected = append(scopes, scope), append(expected, search.CountResult{Count: uint64(len(heights))})
	}
	return scopes, expected
}

func (r *syntheticRecord) requireExactCounts(t require.TestingT) {
	scopes, expected := r.drawScopes(t)
	results := make([]search.CountResult, len(scopes))
	new(search.Searcher).AddCounts(scopes, results, r.Target)
	require.Equal(t, expected, results)
}

// requireUnchangedOrCorrupt calls read on the intact segment, and then with one page at a time corrupt.
func (r *syntheticRecord) requireUnchangedOrCorrupt(t *testing.T, read func() (isUnchanged bool, err error)) {
	isUnchanged, err := read()
	require.True(t, isUnchanged, err)
	for page := range segment.CountPages(r.DataSize) {
		r.togglePage(page)
		isUnchanged, err := read()
		require.True(t, isUnchanged || apierror.ReasonOf(err) == apierror.StorageFailure, "page %d", page)
		r.togglePage(page)
	}
}

func (r *syntheticRecord) requireCorruptPagesDetected(t *testing.T) {
	scopes, expected := r.drawScopes(t)
	for i, scope := range scopes {
		r.requireUnchangedOrCorrupt(t, func() (bool, error) {
			count, err := countInSegment(r.Target, scope)
			return count == expected[i].Count, err
		})
	}
}

func TestCountsAreExactInListsOfAnyDensity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		heightCount := 1 + rapid.Uint64Range(ledger.MaxHeight/2, ledger.MaxHeight).Draw(t, "lastHeight")>>rapid.IntRange(0, 48).Draw(t, "shift")
		keyCount := rapid.IntRange(1, 2000).Draw(t, "keyCount")
		newSyntheticRecord(t, rapid.Uint64().Draw(t, "seed"), heightCount, keyCount, 400_000/keyCount).requireExactCounts(t)
	})
}

func TestCorruptPageThatWasReadBeforeNeverChangesACount(t *testing.T) {
	for seed := range uint64(6) {
		keyCount := 1000 >> (seed % 2 * 6)
		newSyntheticRecord(t, seed, 1000<<(2*seed), keyCount, 4_000_000/keyCount).requireCorruptPagesDetected(t)
	}
}

// togglePage flips one bit in each byte of a page.
func (r *syntheticRecord) togglePage(page uint64) {
	for offset := page * segment.PageSize; offset < min((page+1)*segment.PageSize, r.DataSize); offset++ {
		r.Data[offset] ^= 1 << (offset % 8)
	}
}
