package encode

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
)

// The skip table of a large record has pages of its own, which no other read verifies.
func TestFormat2SkipTableIsVerified(t *testing.T) {
	const listCount, listCountWidth, filterBytes = 1 << 14, 15, 3 * 8 << 10
	data, err := os.ReadFile("../testdata/format2/000000000001000-000000000001296.segment")
	require.NoError(t, err)
	clear(data[:2*filterBytes])
	binary.LittleEndian.PutUint64(data, segment.PackWidths(listCountWidth, 32)|listCount<<segment.WidthPairSize)
	original, err := segment.Decode("", data)
	require.NoError(t, err)
	checksums := data[original.DataSize:original.DataSize]
	for page := range slices.Chunk(data[:original.DataSize], segment.PageSize) {
		checksums = segment.AppendChecksum(checksums, page)
	}
	data[original.DataSize+filterBytes/segment.PageSize*4] ^= 1
	original.KeyCount = listCount
	reader := &segment.Reader{Segment: original}
	visitFormat2Record(reader, 0, func(segment.PostingGroup) {})
	require.ErrorContains(t, reader.VerifyReadPages(), "page 6 does not match")
}

// FuzzFormat2Segment is FuzzSegment for a migration.
func FuzzFormat2Segment(f *testing.F) {
	original, err := segment.Open("../testdata/format2", "000000000001297-000000000001299.tail")
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, original.Close()) })
	fuzzPatchedSegment(f, original, func(patched *segment.Segment) {
		if merged, err := NewFormat2Merger(context.Background(), patched); err == nil {
			_ = merged.WriteSegment(context.Background(), io.Discard, 1, nil)
		}
	})
}

// encodeAliasedFormat2 returns a format 2 segment whose SlotCount slots refer to one record of PostingCount postings.
func encodeAliasedFormat2(t *testing.T, slotCount int, postingCount uint64) []byte {
	summary := segment.Summary{SourceID: indextest.Source.ID, Shard: segment.Shard{Count: 1}, HeightRange: segment.HeightRange{From: 1000, Through: 1000}, PostingCount: postingCount}
	slots := make([]segment.Slot, slotCount)
	for i := range slots {
		binary.LittleEndian.PutUint32(slots[i][:], uint32(i+1))
		slots[i][common.AddressLength] = 1
	}
	slices.SortFunc(slots, func(left, right segment.Slot) int {
		return segment.NewHashedAddress(left.GetAddress()).Compare(segment.NewHashedAddress(right.GetAddress()))
	})
	var record bitBuffer
	record.reserveBits(64 + postingCount)
	record[0] = segment.PackWidths(1, 0) | 1<<12 | segment.PackWidths(0, 38)<<14 | (postingCount-1)<<26
	for i := range postingCount / 64 {
		record[1+i] = 1<<64 - 1
	}
	data, _ := binary.Append(nil, binary.LittleEndian, slots)
	data, _ = binary.Append(data, binary.LittleEndian, []uint64(record))
	var output bytes.Buffer
	encoder := segmentEncoder{output: &output}
	encoder.writeData(data)
	for range 1 << segment.ComputePartitionBits(postingCount) {
		encoder.partitionTable = segment.Partition{SlotCount: uint64(slotCount)}.AppendEntry(encoder.partitionTable)
	}
	key := new(segment.ListKey)
	key.SetSlots(claim.Topic1.Mask())
	require.NoError(t, encoder.finishSegment([]segment.TableKey{{ListKey: key}}, &summary))
	file := output.Bytes()[:output.Len()-crc32.Size]
	binary.LittleEndian.PutUint32(file[len(file)-4:], segment.Format2Version)
	return segment.AppendChecksum(file, file[len(file)-segment.FooterSize:])
}

func requireMigrationRefused(t *testing.T, data []byte) {
	decoded, err := segment.Decode("malformed", data)
	require.NoError(t, err)
	merged, err := NewFormat2Merger(t.Context(), decoded)
	if err == nil {
		err = merged.WriteSegment(t.Context(), io.Discard, 1, nil)
	}
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
}

func TestMigrationRefusesSlotsThatShareARecord(t *testing.T) {
	requireMigrationRefused(t, encodeAliasedFormat2(t, 2000, 1<<19))
}

func TestMigrationRefusesMorePostingsAtOneHeightThanABlockHas(t *testing.T) {
	requireMigrationRefused(t, encodeAliasedFormat2(t, 1, 2*maxHeightPostings))
}
