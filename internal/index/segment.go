package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/edsrzf/mmap-go"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sys/unix"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/cache"
	"github.com/wuyan-lending/bcr/ledger"
)

// A segment file has these sections. The first three are its data.
//
//	partitions, key table, partition table, the CRC-32C of each page of the data, footer, the CRC-32C of the footer
//
// Its bytes depend only on the source id, the shard and the blocks, not on how it was built or merged.
const (
	formatVersion = 3
	pageSize      = pageBits / 8
	pageBits      = 1 << pageBitsLog2
	pageBitsLog2  = 15
)

var (
	segmentMagic = [8]byte([]byte("bcrindex"))
	footerSize   = binary.Size(footer{})
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
)

// segmentSummary is the part of the footer that is known before the data is encoded.
type segmentSummary struct {
	SourceID common.Hash
	Shard    Shard
	HeightRange
	EventCount   uint64
	PostingCount uint64
}

type footer struct {
	Summary          segmentSummary
	KeyCount         uint64
	KeysOffset       uint64
	PartitionsOffset uint64
	DataSize         uint64
	Magic            [8]byte
	Version          uint32
}

// segment is an open segment, in a mapped file or on the heap. It is safe for concurrent use until close.
type segment struct {
	footer
	name     string
	data     bitString
	isMapped bool

	heightCount   uint64
	keyWidth      uint64
	partitionBits uint64

	// verificationRecords is a direct-mapped table of the latest verification of each page.
	verificationRecords []atomic.Uint64
	isCorrupt           atomic.Bool
	planCache           *cache.Cache[common.Hash, *queryPlan]
	getOwnerFilter      func() ownerFilter
}

func countPages(size uint64) uint64 { return (size + pageSize - 1) / pageSize }

func appendChecksum(checksums, data []byte) []byte {
	return binary.LittleEndian.AppendUint32(checksums, crc32.Checksum(data, castagnoli))
}

func matchesChecksum(data, checksum []byte) bool {
	return crc32.Checksum(data, castagnoli) == binary.LittleEndian.Uint32(checksum)
}

func openSegment(directory, name string) (*segment, error) {
	file, err := os.Open(filepath.Join(directory, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return mapSegment(file, name)
}

// mapSegment maps a segment file and checks that it has the heights of name. The mapping outlives file.
func mapSegment(file *os.File, name string) (*segment, error) {
	mapping, err := mmap.Map(file, mmap.RDONLY, 0)
	if err != nil {
		return nil, fmt.Errorf("map index segment %s: %w", name, err)
	}
	opened, err := decodeSegment(name, mapping)
	if heights, _ := parseSegmentName(name); err == nil && heights != opened.Summary.HeightRange {
		err = opened.markCorrupt("it has " + opened.Summary.String())
	}
	if err != nil {
		return nil, errors.Join(err, mapping.Unmap())
	}
	opened.isMapped = true
	opened.advise(mappingAdvice)
	return opened, nil
}

// decodeSegment checks the footer of data. The segment aliases data.
func decodeSegment(name string, data []byte) (*segment, error) {
	decoded := &segment{name: name, data: data}
	footerStart := len(data) - footerSize - crc32.Size
	if footerStart < 0 {
		return nil, decoded.markCorrupt("it is shorter than a footer")
	}
	if _, err := binary.Decode(data[footerStart:], binary.LittleEndian, &decoded.footer); err != nil {
		return nil, err
	}
	switch {
	case decoded.Magic != segmentMagic:
		return nil, decoded.markCorrupt("it does not end with a footer")
	case decoded.Version != formatVersion && decoded.Version != format2Version:
		return nil, fmt.Errorf("index segment %s has format version %d, expected %d", name, decoded.Version, formatVersion)
	case !matchesChecksum(data[footerStart:][:footerSize], data[footerStart+footerSize:]):
		return nil, decoded.markCorrupt("the footer does not match its checksum")
	case !decoded.isConsistent(uint64(footerStart)):
		return nil, decoded.markCorrupt("the footer's sizes or heights are out of range")
	}
	decoded.heightCount = decoded.Summary.countHeights()
	decoded.keyWidth = countBits(decoded.KeyCount)
	decoded.partitionBits = computePartitionBits(decoded.Summary.PostingCount)
	decoded.verificationRecords = make([]atomic.Uint64, min(countPages(decoded.DataSize), maxVerificationRecords))
	decoded.planCache = cache.New[common.Hash, *queryPlan](planCacheBytes)
	decoded.getOwnerFilter = sync.OnceValue(decoded.buildOwnerFilter)
	return decoded, nil
}

// isConsistent bounds every field that sizes an allocation or a loop by the size of the file.
func (f *footer) isConsistent(footerStart uint64) bool {
	return f.DataSize <= footerStart && f.DataSize+countPages(f.DataSize)*crc32.Size == footerStart &&
		f.KeyCount <= min(f.DataSize/keySize, maxKeyCount) && f.Summary.PostingCount <= f.DataSize*8 &&
		f.Summary.From <= f.Summary.Through && f.Summary.Through <= ledger.MaxHeight &&
		f.Summary.Shard.Index < f.Summary.Shard.Count
}

func (s *segment) close() error {
	if !s.isMapped {
		return nil
	}
	return (*mmap.MMap)(&s.data).Unmap()
}

func closeSegments(segments []*segment) (err error) {
	for _, opened := range segments {
		err = errors.Join(err, opened.close())
	}
	return err
}

// advise passes a madvise hint for a mapped segment.
func (s *segment) advise(advice int) {
	if s.isMapped {
		_ = unix.Madvise(s.data, advice) // A hint that is refused changes no result.
	}
}

func (s *segment) getInfo() SegmentInfo {
	return SegmentInfo{s.Summary.HeightRange, s.name, uint64(len(s.data)), s.Summary.EventCount}
}

func (s *segment) markCorrupt(cause string) error {
	s.isCorrupt.Store(true)
	return apierror.New(apierror.StorageFailure, "index segment %s is corrupt: %s", s.name, cause)
}

// checkIdentity returns an error unless the segment is of the given source and shard.
func (s *segment) checkIdentity(sourceID common.Hash, shard Shard) error {
	if s.Summary.SourceID != sourceID {
		return apierror.New(apierror.WrongSource, "index segment %s is of source %s, not %s",
			s.name, s.Summary.SourceID, sourceID)
	}
	if s.Summary.Shard != shard {
		return apierror.New(apierror.FailedPrecondition, "index segment %s is of shard %s, not %s",
			s.name, s.Summary.Shard, shard)
	}
	return nil
}
