package index

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

// segmentPeer serves one segment of height 1000.
type segmentPeer []byte

func (p segmentPeer) GetCoverage(context.Context) (Coverage, error) {
	info := SegmentInfo{Name: formatSegmentName(HeightRange{1000, 1000}, segmentExtension), Size: uint64(len(p))}
	return Coverage{SourceID: testSource.ID, Shard: Shard{Count: 1}, Segments: []SegmentInfo{info}}, nil
}

func (p segmentPeer) CopySegment(_ context.Context, _ SegmentInfo, output io.Writer) error {
	_, err := output.Write(p)
	return err
}

// encodeAliasedFormat2 returns a format 2 segment whose slotCount slots refer to one record of postingCount postings.
func encodeAliasedFormat2(t *testing.T, slotCount int, postingCount uint64) segmentPeer {
	summary := segmentSummary{SourceID: testSource.ID, Shard: Shard{Count: 1}, HeightRange: HeightRange{1000, 1000}, PostingCount: postingCount}
	slots := make([]slot, slotCount)
	for i := range slots {
		binary.LittleEndian.PutUint32(slots[i][:], uint32(i+1))
		slots[i][common.AddressLength] = 1
	}
	slices.SortFunc(slots, func(left, right slot) int {
		return newHashedAddress(left.address()).compare(newHashedAddress(right.address()))
	})
	var record bitBuffer
	record.reserveBits(64 + postingCount)
	record[0] = packWidths(1, 0) | 1<<12 | packWidths(0, 38)<<14 | (postingCount-1)<<26
	for i := range postingCount / 64 {
		record[1+i] = 1<<64 - 1
	}
	data, _ := binary.Append(nil, binary.LittleEndian, slots)
	data, _ = binary.Append(data, binary.LittleEndian, []uint64(record))
	var output bytes.Buffer
	encoder := segmentEncoder{output: &output}
	encoder.writeData(data)
	for range 1 << computePartitionBits(postingCount) {
		encoder.partitionTable = partition{slotCount: uint64(slotCount)}.appendEntry(encoder.partitionTable)
	}
	key := new(listKey)
	key.setSlots(claim.Topic1.Mask())
	require.NoError(t, encoder.finish([]tableKey{{listKey: key}}, &summary))
	file := output.Bytes()[:output.Len()-crc32.Size]
	binary.LittleEndian.PutUint32(file[len(file)-4:], format2Version)
	return appendChecksum(file, file[len(file)-footerSize:])
}

func requireDownloadRefused(t *testing.T, peer segmentPeer) {
	_, err := Download(t.Context(), t.TempDir(), peer, nil)
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
}

func TestDownloadRefusesSlotsThatShareARecord(t *testing.T) {
	requireDownloadRefused(t, encodeAliasedFormat2(t, 2000, 1<<19))
}

func TestDownloadRefusesMorePostingsAtOneHeightThanABlockHas(t *testing.T) {
	requireDownloadRefused(t, encodeAliasedFormat2(t, 1, 2*maxHeightPostings))
}
