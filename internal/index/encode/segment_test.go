package encode

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/search"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
)

// A change of these bytes needs a new FormatVersion: stored segments would be misread, and would fail verification.
func TestSegmentFormatIsStable(t *testing.T) {
	run := newRandomChain(1, indextest.DefaultShape).buildRun(t, segment.HeightRange{From: 1000, Through: 1199})
	require.Equal(t, uint32(0x4501b014), crc32.ChecksumIEEE(run.Data))
}

func countInSegment(target *search.Target, scope claim.Scope) (uint64, error) {
	var results [1]search.CountResult
	new(search.Searcher).AddCounts([]claim.Scope{scope}, results[:], target)
	return results[0].Count, results[0].Err
}

// newSingleTermChain returns a chain whose block at each offset has one event for each of its subjects, and the scope
// of those events over the whole chain, without a subject.
func newSingleTermChain(t require.TestingT, subjectsByOffset [][]common.Address) (*randomChain, claim.Scope) {
	term := claim.Term{Contract: common.Address{1}, Slot: claim.Topic1}
	chain := &randomChain{new(indextest.Chain)}
	for offset, subjects := range subjectsByOffset {
		block := ledger.Block{Height: indextest.Source.FirstHeight + uint64(offset)}
		for _, subject := range subjects {
			event := ledgertest.NewEvent(term, subject)
			event.Height = block.Height
			block.Events = append(block.Events, event)
		}
		chain.Blocks = append(chain.Blocks, block)
	}
	filter, err := claim.NewFilter([]claim.Term{term})
	require.NoError(t, err)
	return chain, claim.Scope{SourceID: indextest.Source.ID, FromHeight: indextest.Source.FirstHeight, ThroughHeight: chain.GetHead(), Filter: filter}
}

func TestCountsAreExactInAClusteredList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		subject := common.Address{2}
		subjectsByOffset := make([][]common.Address, rapid.IntRange(1, 20_000).Draw(t, "blockCount"))
		offsets := rapid.SliceOfN(rapid.IntRange(0, len(subjectsByOffset)-1), 1, 30).Draw(t, "offsets")
		for _, offset := range offsets {
			subjectsByOffset[offset] = slices.Repeat([]common.Address{subject}, rapid.IntRange(0, 300).Draw(t, "eventCount"))
		}
		chain, scope := newSingleTermChain(t, subjectsByOffset)
		run := search.NewTarget(chain.buildRun(t, segment.HeightRange{From: scope.FromHeight, Through: scope.ThroughHeight}))
		for _, offset := range offsets {
			scope.Subject, scope.FromHeight = &subject, indextest.Source.FirstHeight+uint64(offset)
			count, err := countInSegment(run, scope)
			require.NoError(t, err)
			require.Equal(t, chain.ScanCount(scope), count)
		}
	})
}

func TestAddressesWithOneHomeSlotAreDistinguished(t *testing.T) {
	var colliding []common.Address
	for candidate := (common.Address{2}); len(colliding) < 400; {
		binary.BigEndian.PutUint64(candidate[1:], binary.BigEndian.Uint64(candidate[1:])+1)
		if segment.SelectPartition(segment.HashAddress(&candidate), 10) == 1023 {
			colliding = append(colliding, candidate)
		}
	}
	chain, scope := newSingleTermChain(t, [][]common.Address{colliding[200:]})
	run := search.NewTarget(chain.buildRun(t, segment.HeightRange{From: scope.FromHeight, Through: scope.ThroughHeight}))
	for i := range colliding {
		scope.Subject = &colliding[i]
		count, err := countInSegment(run, scope)
		require.NoError(t, err)
		require.EqualValues(t, i/200, count)
	}
}

func TestSubjectWithTheAddressOfADerivedOwnerIsCountedSeparately(t *testing.T) {
	key := segment.NewListKey(&common.Hash{}, &common.Address{1})
	subject := key.DeriveOwner()
	chain, scope := newSingleTermChain(t, [][]common.Address{{subject, {9}, {10}}})
	run := search.NewTarget(chain.buildRun(t, segment.HeightRange{From: scope.FromHeight, Through: scope.ThroughHeight}))
	withSubject, withoutSubject := scope, scope
	filter, err := claim.NewFilter([]claim.Term{{Contract: common.Address{1}}})
	require.NoError(t, err)
	withSubject.Subject, withoutSubject.Filter = &subject, filter
	for expected, scope := range map[uint64]claim.Scope{1: withSubject, 3: withoutSubject} {
		count, err := countInSegment(run, scope)
		require.NoError(t, err)
		require.Equal(t, expected, count)
	}
}

func TestFlippedBitNeverChangesACount(t *testing.T) {
	chain, heights := newRandomChain(2, indextest.DefaultShape), segment.HeightRange{From: 1000, Through: 1199}
	data, scope := chain.buildRun(t, heights).Data, chain.DrawNonEmptyScope(t, 1010, 1190)
	expected := chain.ScanCount(scope)
	for offset := len(data) - 1; offset >= 0; offset -= 7 {
		data[offset] ^= 1 << (offset % 8)
		if corrupt, err := segment.Decode("corrupt", data); err == nil {
			count, err := countInSegment(search.NewTarget(corrupt), scope)
			require.True(t, count == expected || apierror.ReasonOf(err) == apierror.StorageFailure, "offset %d", offset)
			require.Error(t, corrupt.VerifyChecksums(), "offset %d", offset)
		}
		data[offset] ^= 1 << (offset % 8)
	}
}

func TestSegmentOfAnotherVersionIsRefused(t *testing.T) {
	data := newRandomChain(3, indextest.DefaultShape).buildRun(t, segment.HeightRange{From: 1000, Through: 1000}).Data
	binary.LittleEndian.PutUint32(data[len(data)-2*crc32.Size:], 99)
	_, err := segment.Decode("future", data)
	require.ErrorContains(t, err, "format version 99")
}

// FuzzSegment patches a segment and recomputes its checksums, as a hostile peer could. Queries and merges may then
// give any result, but must return.
func FuzzSegment(f *testing.F) {
	chain := newRandomChain(4, indextest.Shape{BlockCount: 300, MaxBlockEvents: 12, AddressCount: 3, TopicCount: 2})
	original, next := chain.buildRun(f, segment.HeightRange{From: 1000, Through: 1289}), chain.buildRun(f, segment.HeightRange{From: 1290, Through: 1299})
	var scopes []claim.Scope
	for range 8 {
		scopes = append(scopes, chain.DrawNonEmptyScope(f, 1130, 1270))
	}
	fuzzPatchedSegment(f, original, func(patched *segment.Segment) { readArbitrarySegments(scopes, patched, next) })
}

// FuzzDenseGroups is FuzzSegment for a record with count rows.
func FuzzDenseGroups(f *testing.F) {
	synthetic := newUniformRecord(f, 3, 1000, 80, 60)
	scopes, _ := synthetic.drawScopes(f)
	fuzzPatchedSegment(f, synthetic.Segment, func(patched *segment.Segment) { readArbitrarySegments(scopes[:16], patched) })
}

// readArbitrarySegments queries the first of segments and merges all, and ignores the results.
func readArbitrarySegments(scopes []claim.Scope, segments ...*segment.Segment) {
	var finder search.Searcher
	finder.AddCounts(scopes, make([]search.CountResult, len(scopes)), search.NewTarget(segments[0]))
	for i := range scopes {
		_, _ = finder.AppendHeights(nil, search.NewTarget(segments[0]), &scopes[i], 1000)
	}
	_, _ = mergeInMemory(defaultWindowPostings, segments...)
	_, _ = mergeInMemory(1, segments...)
}

func fuzzPatchedSegment(f *testing.F, original *segment.Segment, read func(patched *segment.Segment)) {
	for offset := 0; offset < len(original.Data); offset += 61 {
		f.Add(uint16(offset), bytes.Repeat([]byte{0xff}, 1+offset%9))
	}
	f.Fuzz(func(_ *testing.T, offset uint16, patch []byte) {
		data := bytes.Clone(original.Data)
		copy(data[int(offset)%len(data):], patch)
		checksums := data[original.DataSize:original.DataSize]
		for page := range slices.Chunk(data[:original.DataSize], segment.PageSize) {
			checksums = segment.AppendChecksum(checksums, page)
		}
		footerEnd := len(data) - crc32.Size
		patched, err := segment.Decode("patched", segment.AppendChecksum(data[:footerEnd], data[footerEnd-segment.FooterSize:footerEnd]))
		if err == nil {
			read(patched)
		}
	})
}

func TestBitThatFlipsAfterAQueryNeverChangesItsAnswer(t *testing.T) {
	chain := newRandomChain(2, indextest.DefaultShape)
	run := search.NewTarget(chain.buildRun(t, segment.HeightRange{From: 1000, Through: 1199}))
	for range 12 {
		scope := chain.DrawNonEmptyScope(t, 1010, 1190)
		var finder search.Searcher
		expected, err := finder.AppendHeights(nil, run, &scope, 1<<20) // This caches the plan and the owner filter.
		require.NoError(t, err)
		for offset := chain.Random.Uint64N(7); offset < run.DataSize; offset += 7 {
			run.Data[offset] ^= 1 << (offset % 8)
			count, countErr := countInSegment(run, scope)
			heights, listErr := finder.AppendHeights(nil, run, &scope, 1<<20)
			require.True(t, int(count) == len(expected) || apierror.ReasonOf(countErr) == apierror.StorageFailure, "offset %d", offset)
			require.True(t, slices.Equal(expected, heights) || apierror.ReasonOf(listErr) == apierror.StorageFailure, "offset %d", offset)
			run.Data[offset] ^= 1 << (offset % 8)
		}
	}
}
