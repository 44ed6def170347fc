package index

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

// runInBothModes runs test with the scalar code, and with the vector functions if the processor has them.
func runInBothModes(t *testing.T, test func(*testing.T)) {
	if hasVectors {
		t.Run("vector", test)
		hasVectors = false
		defer func() { hasVectors = true }()
	}
	t.Run("scalar", test)
}

// syntheticRecord is a segment with one record. It is encoded without blocks, so it can have any height count.
type syntheticRecord struct {
	*segment
	random  *rand.Rand
	subject common.Address
	// lists[i] has the heights of terms[i], and may be empty.
	terms []claim.Term
	lists [][]uint64
}

func newSyntheticRecord(t require.TestingT, seed, heightCount uint64, keyCount, maxListLength int) *syntheticRecord {
	synthetic := &syntheticRecord{random: rand.New(rand.NewPCG(seed, 0)), subject: common.Address{1}}
	summary := segmentSummary{Shard: Shard{Count: 1}, HeightRange: HeightRange{0, heightCount - 1}}
	keys, records := make([]*listKey, keyCount), newPartitionEncoder(keyCount, &summary)
	for keyID := range keys {
		term := claim.Term{Contract: common.Address{byte(keyID >> 8), byte(keyID)}, Slot: claim.Topic1}
		keys[keyID] = new(newListKey(&term.Topic0, &term.Contract))
		keys[keyID].setSlots(term.Slot.Mask())
		var heights []uint64
		if keyID == keyCount/2 || synthetic.random.Uint64N(4) <= seed%4 {
			heights = synthetic.drawHeights(heightCount, maxListLength)
			records.addCount(uint64(keyID), uint64(len(heights)))
		}
		synthetic.terms, synthetic.lists = append(synthetic.terms, term), append(synthetic.lists, heights)
	}
	require.NoError(t, records.beginRecord(newHashedAddress(&synthetic.subject)))
	for _, height := range slices.Concat(synthetic.lists...) {
		records.appendPosting(height)
		summary.PostingCount++
	}
	synthetic.segment = encodeSingleRecord(t, records, keys, &summary)
	return synthetic
}

func encodeSingleRecord(t require.TestingT, records *partitionEncoder, keys []*listKey, summary *segmentSummary) *segment {
	partitionBits := computePartitionBits(summary.PostingCount)
	partitions, partitionIndex := make([]encodedPartition, 1<<partitionBits), selectPartition(records.hashes[0], partitionBits)
	partitions[partitionIndex] = records.finishPartition()
	var output bytes.Buffer
	encoder := segmentEncoder{output: &output}
	for _, encoded := range partitions {
		require.NoError(t, encoder.addPartition(encoded))
	}
	require.NoError(t, encoder.finish(keys, summary))
	decoded, err := decodeSegment("synthetic", output.Bytes())
	require.NoError(t, err)
	return decoded
}

// drawHeights returns a sorted list of any order of magnitude of length, in a cluster of any order of magnitude of width.
func (r *syntheticRecord) drawHeights(heightCount uint64, maxLength int) []uint64 {
	heights := make([]uint64, 1+r.random.IntN(maxLength)>>r.random.IntN(16))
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
		return r.random.Uint64N(r.heightCount)
	}
	return max(list[r.random.IntN(len(list))]+r.random.Uint64N(2), 1) - 1
}

// drawScopes returns one stage of scopes and their counts.
func (r *syntheticRecord) drawScopes(t require.TestingT) (scopes []claim.Scope, expected []CountResult) {
	for range maxStageScopes {
		keyIDs := r.random.Perm(len(r.terms))[:1+r.random.IntN(min(len(r.terms), claim.MaxTerms))>>r.random.IntN(16)]
		first, second := r.drawLimit(r.lists[keyIDs[0]]), r.drawLimit(r.lists[keyIDs[0]])
		scope := claim.Scope{Subject: &r.subject, FromHeight: min(first, second), ThroughHeight: max(first, second)}
		var terms []claim.Term
		var count uint64
		for _, keyID := range keyIDs {
			fromIndex, _ := slices.BinarySearch(r.lists[keyID], scope.FromHeight)
			endIndex, _ := slices.BinarySearch(r.lists[keyID], scope.ThroughHeight+1)
			terms, count = append(terms, r.terms[keyID]), count+uint64(endIndex-fromIndex)
		}
		var err error
		scope.Filter, err = claim.NewFilter(terms)
		require.NoError(t, err)
		scopes, expected = append(scopes, scope), append(expected, CountResult{Count: count})
	}
	return scopes, expected
}

func TestCountsAreExactInListsOfAnyDensity(t *testing.T) {
	runInBothModes(t, rapid.MakeCheck(func(t *rapid.T) {
		heightCount := 1 + rapid.Uint64Range(ledger.MaxHeight/2, ledger.MaxHeight).Draw(t, "lastHeight")>>rapid.IntRange(0, 48).Draw(t, "shift")
		keyCount := rapid.IntRange(1, 2000).Draw(t, "keyCount")
		synthetic := newSyntheticRecord(t, rapid.Uint64().Draw(t, "seed"), heightCount, keyCount, 400_000/keyCount)
		// The vector functions leave unverified pages to the scalar code.
		require.NoError(t, synthetic.verifyChecksums())
		scopes, expected := synthetic.drawScopes(t)
		results := make([]CountResult, len(scopes))
		new(searcher).addCounts(scopes, results, synthetic.segment)
		require.Equal(t, expected, results)
	}))
}

func TestCorruptPageAmongVerifiedOnesNeverChangesACount(t *testing.T) {
	runInBothModes(t, func(t *testing.T) {
		for seed := range uint64(6) {
			keyCount := 1000 >> (seed % 2 * 6)
			synthetic := newSyntheticRecord(t, seed, 1000<<(2*seed), keyCount, 4_000_000/keyCount)
			scopes, expected := synthetic.drawScopes(t)
			for page := range countPages(synthetic.DataSize) {
				require.NoError(t, synthetic.verifyChecksums())
				synthetic.togglePage(page)
				for i, scope := range scopes {
					count, err := countInSegment(synthetic.segment, scope)
					require.True(t, count == expected[i].Count || apierror.ReasonOf(err) == apierror.StorageFailure, "page %d", page)
				}
				synthetic.togglePage(page)
			}
		}
	})
}

// togglePage flips one bit in each byte of a page, and marks the page unverified.
func (s *segment) togglePage(page uint64) {
	for offset := page * pageSize; offset < min((page+1)*pageSize, s.DataSize); offset++ {
		s.data[offset] ^= 1 << (offset % 8)
	}
	s.verifiedPages[page/64].And(^(1 << (page % 64)))
}
