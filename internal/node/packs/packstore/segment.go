package packstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"syscall"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
)

const (
	formatVersion     = 1
	versionOffset     = 4
	recordHeaderBytes = 53
	segmentNameFormat = "%08d.bodies"
	noOffset          = math.MaxInt64

	pageBytes = 4 << 10
	// maxFailedPageCount bounds the slow reads that follow one failed read.
	maxFailedPageCount = 16
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)

	errChecksum  = errors.New("checksum mismatch")
	errOtherPack = errors.New("the record holds another pack")
)

// segmentNumber names an append-only file of records. Numbers start at 1.
type segmentNumber uint32

// recordHeader precedes each pack in a segment. Its encoding is big-endian:
//
//	CRC-32C of the rest (4) | format version (1) | content CRC-32C (4) | content size (4) | keep_until_index (8) | name (32)
//
// A release without packs wrote each body as such a record, under the id of its claim.
type recordHeader struct {
	contentChecksum, contentBytes uint32
	keepUntilIndex                uint64
	name                          common.Hash
}

func newRecordHeader(name common.Hash, content []byte, keepUntilIndex uint64) recordHeader {
	return recordHeader{crc32.Checksum(content, checksumTable), uint32(len(content)), keepUntilIndex, name}
}

func (h recordHeader) getRecordBytes() int64 { return recordHeaderBytes + int64(h.contentBytes) }

func (h recordHeader) appendEncoding(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, 0, 0, 0, 0, formatVersion)
	buffer = binary.BigEndian.AppendUint32(buffer, h.contentChecksum)
	buffer = binary.BigEndian.AppendUint32(buffer, h.contentBytes)
	buffer = append(binary.BigEndian.AppendUint64(buffer, h.keepUntilIndex), h.name[:]...)
	binary.BigEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+versionOffset:], checksumTable))
	return buffer
}

// decodeHeader reports whether encoded starts with a valid header.
func decodeHeader(encoded []byte) (header recordHeader, isValid bool) {
	if len(encoded) < recordHeaderBytes || encoded[versionOffset] != formatVersion ||
		binary.BigEndian.Uint32(encoded) != crc32.Checksum(encoded[versionOffset:recordHeaderBytes], checksumTable) {
		return header, false
	}
	header = recordHeader{binary.BigEndian.Uint32(encoded[5:]), binary.BigEndian.Uint32(encoded[9:]), binary.BigEndian.Uint64(encoded[13:]), common.Hash(encoded[21:])}
	return header, header.contentBytes <= packcodec.MaxBytes
}

// isIntact reports whether content starts with the record's own.
func (h recordHeader) isIntact(content []byte) bool {
	return len(content) >= int(h.contentBytes) && crc32.Checksum(content[:h.contentBytes], checksumTable) == h.contentChecksum
}

// extendDigest adds a counted record to a segment's digest. Equal digests mean that an indexing has found the same records again.
func extendDigest(digest uint32, name common.Hash) uint32 {
	return crc32.Update(digest, checksumTable, name[:])
}

// readCopy also returns what it could read if it fails.
func (s *Store) readCopy(name common.Hash, stored packCopy, selected Range) (content []byte, err error) {
	path := s.getSegmentPath(stored.Segment)
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s at offset %d: %w", path, stored.Offset, err)
		}
	}()
	file, err := s.config.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if selected != (Range{}) {
		size := max(0, min(int64(selected.Size), int64(stored.Size)-int64(selected.Offset)))
		return readAvailablePages(file, make([]byte, size), int64(stored.Offset)+recordHeaderBytes+int64(selected.Offset))
	}
	record, err := readAvailablePages(file, make([]byte, recordHeaderBytes+int(stored.Size)), int64(stored.Offset))
	content = record[min(recordHeaderBytes, len(record)):]
	switch header, isValid := decodeHeader(record); {
	case err != nil:
		return content, err
	case isValid && header.name != name:
		return nil, errOtherPack
	case !isValid || header.contentBytes != stored.Size || !header.isIntact(content):
		return content, errChecksum
	default:
		return content, nil
	}
}

// readAvailablePages fills buffer from the offset start, and returns its part before the end of the file. Unreadable pages
// are zero, and the error is that of the first failed read.
func readAvailablePages(file io.ReaderAt, buffer []byte, start int64) ([]byte, error) {
	count, err := file.ReadAt(buffer, start)
	if err == nil || errors.Is(err, io.EOF) {
		return buffer[:count], nil
	}
	clear(buffer)
	end, failedCount := start+int64(len(buffer)), 0
	for page := start - start%pageBytes; page < end && failedCount < maxFailedPageCount; page += pageBytes {
		from := max(page, start)
		if _, pageErr := file.ReadAt(buffer[from-start:min(page+pageBytes, end)-start], from); pageErr != nil {
			failedCount++
		}
	}
	return buffer, err
}

// isDiskFailure reports whether err comes from the disk, as opposed to the content or the absence of a file.
func isDiskFailure(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && errno != syscall.ENOENT
}

func (s *Store) getSegmentPath(segment segmentNumber) string {
	return s.config.FS.PathJoin(s.config.Directory, fmt.Sprintf(segmentNameFormat, segment))
}

// parseSegmentName returns 0 for the name of any other file.
func parseSegmentName(name string) (segment segmentNumber) {
	if _, err := fmt.Sscanf(name, segmentNameFormat, &segment); err != nil || name != fmt.Sprintf(segmentNameFormat, segment) {
		return 0
	}
	return segment
}
