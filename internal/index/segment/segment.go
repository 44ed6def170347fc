package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/edsrzf/mmap-go"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sys/unix"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

// A segment file has these sections. The first three are its data.
//
//	partitions, key table, partition table, the CRC-32C of each page of the data, footer, the CRC-32C of the footer
//
// Its bytes depend only on the source id, the shard and the blocks, not on how it was built or merged.
const (
	FormatVersion = 3
	PageSize      = PageBits / 8
	PageBits      = 1 << pageBitsLog2
	pageBitsLog2  = 15
)

// Format2Version is that of a segment that is opened only to be migrated.
const Format2Version = 2

// The marker and size of a footer, and the table of every checksum.
var (
	Magic      = [8]byte([]byte("bcrindex"))
	FooterSize = binary.Size(Footer{})
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Summary is the part of the footer that is known before the data is encoded.
type Summary struct {
	SourceID common.Hash
	Shard    Shard
	HeightRange
	EventCount   uint64
	PostingCount uint64
}

// Footer is the fixed-size section that locates the others.
type Footer struct {
	Summary          Summary
	KeyCount         uint64
	KeysOffset       uint64
	PartitionsOffset uint64
	DataSize         uint64
	Magic            [8]byte
	Version          uint32
}

// Segment is an open segment, in a mapped file or on the heap. It is safe for concurrent use until close.
type Segment struct {
	Footer
	Name     string
	Data     BitString
	isMapped bool
	// fileInfo describes the file when it was mapped.
	fileInfo os.FileInfo

	HeightCount   uint64
	KeyWidth      uint64
	PartitionBits uint64

	verifiedPages atomic.Pointer[verifiedPages]
	IsCorrupt     atomic.Bool
}

// CountPages returns the number of pages that size bytes take.
func CountPages(size uint64) uint64 { return (size + PageSize - 1) / PageSize }

// AppendChecksum appends the CRC-32C of data to checksums.
func AppendChecksum(checksums, data []byte) []byte {
	return binary.LittleEndian.AppendUint32(checksums, crc32.Checksum(data, castagnoli))
}

func matchesChecksum(data, checksum []byte) bool {
	return crc32.Checksum(data, castagnoli) == binary.LittleEndian.Uint32(checksum)
}

// Open maps the segment file name in directory.
func Open(directory, name string) (*Segment, error) {
	file, err := os.Open(filepath.Join(directory, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return Map(file, name)
}

// Map maps a segment file and checks that it has the heights of name. The mapping outlives file.
func Map(file *os.File, name string) (*Segment, error) {
	fileInfo, err := file.Stat()
	if err != nil {
		return nil, err
	}
	mapping, err := mmap.Map(file, mmap.RDONLY, 0)
	if err != nil {
		return nil, fmt.Errorf("map index segment %s: %w", name, err)
	}
	var opened *Segment
	err = CatchPageFaults(func() (err error) { opened, err = Decode(name, mapping); return err }, &Segment{Name: name, Data: BitString(mapping)})
	if heights, _ := ParseName(name); err == nil && heights != opened.Summary.HeightRange {
		err = opened.markCorrupt("it has " + opened.Summary.String())
	}
	if err != nil {
		return nil, errors.Join(err, mapping.Unmap())
	}
	opened.isMapped, opened.fileInfo = true, fileInfo
	opened.AdviseMemory(mappingAdvice)
	return opened, nil
}

// Decode checks the footer of data. The segment aliases data.
func Decode(name string, data []byte) (*Segment, error) {
	decoded := &Segment{Name: name, Data: data}
	footerStart := len(data) - FooterSize - crc32.Size
	if footerStart < 0 {
		return nil, decoded.markCorrupt("it is shorter than a footer")
	}
	if _, err := binary.Decode(data[footerStart:], binary.LittleEndian, &decoded.Footer); err != nil {
		return nil, err
	}
	switch {
	case decoded.Magic != Magic:
		return nil, decoded.markCorrupt("it does not end with a footer")
	case decoded.Version != FormatVersion && decoded.Version != Format2Version:
		return nil, fmt.Errorf("index segment %s has format version %d, expected %d", name, decoded.Version, FormatVersion)
	case !matchesChecksum(data[footerStart:][:FooterSize], data[footerStart+FooterSize:]):
		return nil, decoded.markCorrupt("the footer does not match its checksum")
	case !decoded.isConsistent(uint64(footerStart)):
		return nil, decoded.markCorrupt("the footer's sizes or heights are out of range")
	}
	decoded.HeightCount = decoded.Summary.CountHeights()
	decoded.KeyWidth = CountBits(decoded.KeyCount)
	decoded.PartitionBits = ComputePartitionBits(decoded.Summary.PostingCount)
	return decoded, nil
}

// isConsistent bounds every field that sizes an allocation or a loop by the size of the file.
func (f *Footer) isConsistent(footerStart uint64) bool {
	return f.DataSize <= footerStart && f.DataSize+CountPages(f.DataSize)*crc32.Size == footerStart &&
		f.KeyCount <= min(f.DataSize/KeySize, MaxKeyCount) && f.Summary.PostingCount <= f.DataSize*8 &&
		f.Summary.From <= f.Summary.Through && f.Summary.Through <= ledger.MaxHeight &&
		f.Summary.Shard.Index < f.Summary.Shard.Count
}

// Close unmaps the segment.
func (s *Segment) Close() error {
	if !s.isMapped {
		return nil
	}
	return (*mmap.MMap)(&s.Data).Unmap()
}

// CloseAll closes every one of segments, also after an error.
func CloseAll[Opened io.Closer](segments []Opened) (err error) {
	for _, opened := range segments {
		err = errors.Join(err, opened.Close())
	}
	return err
}

// AdviseMemory passes a madvise hint for a mapped segment.
func (s *Segment) AdviseMemory(advice int) {
	if s.isMapped {
		_ = unix.Madvise(s.Data, advice) // A hint that is refused changes no result.
	}
}

// LoadRange asks the kernel to read up to size bytes of a mapped segment, from an offset that is a multiple of its page size.
func (s *Segment) LoadRange(offset, size uint64) {
	if s.isMapped {
		_ = unix.Madvise(s.Data[offset:min(offset+size, uint64(len(s.Data)))], loadingAdvice) // A query reports an unreadable page.
	}
}

// GetInfo describes the segment's file.
func (s *Segment) GetInfo() Info {
	return Info{HeightRange: s.Summary.HeightRange, Name: s.Name, Size: uint64(len(s.Data)), EventCount: s.Summary.EventCount}
}

func (s *Segment) markCorrupt(cause string) error {
	s.IsCorrupt.Store(true)
	return apierror.New(apierror.StorageFailure, "index segment %s is corrupt: %s", s.Name, cause)
}

// CheckIdentity returns an error unless the segment is of the given source and shard.
func (s *Segment) CheckIdentity(sourceID common.Hash, shard Shard) error {
	if s.Summary.SourceID != sourceID {
		return apierror.New(apierror.WrongSource, "index segment %s is of source %s, not %s",
			s.Name, s.Summary.SourceID, sourceID)
	}
	if s.Summary.Shard != shard {
		return apierror.New(apierror.FailedPrecondition, "index segment %s is of shard %s, not %s",
			s.Name, s.Summary.Shard, shard)
	}
	return nil
}
