package bodystore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

const (
	formatVersion     = 1
	recordHeaderBytes = 53
	segmentNameFormat = "%08d.bodies"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// segmentNumber names an append-only file of records. Numbers start at 1. One that the index has held is never reused.
type segmentNumber uint32

// location is a byte offset in a segment.
type location struct {
	Segment segmentNumber
	Offset  int64
}

// recordHeader precedes each body in a segment. Its encoding is big-endian:
//
//	CRC-32C of the rest (4) | format version (1) | body CRC-32C (4) | body length (4) | keep_until_index (8) | claim id (32)
type recordHeader struct {
	bodyChecksum   uint32
	bodyBytes      uint32
	keepUntilIndex uint64
	claimID        common.Hash
}

func (h recordHeader) recordBytes() int64 { return recordHeaderBytes + int64(h.bodyBytes) }

func appendRecord(buffer []byte, claimID common.Hash, body []byte, keepUntilIndex uint64) []byte {
	encoded := append(make([]byte, 4, recordHeaderBytes), formatVersion)
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.Checksum(body, checksumTable))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(body)))
	encoded = binary.BigEndian.AppendUint64(encoded, keepUntilIndex)
	encoded = append(encoded, claimID[:]...)
	binary.BigEndian.PutUint32(encoded, crc32.Checksum(encoded[4:], checksumTable))
	return append(append(buffer, encoded...), body...)
}

func hasValidChecksum(encodedHeader []byte) bool {
	return binary.BigEndian.Uint32(encodedHeader) == crc32.Checksum(encodedHeader[4:recordHeaderBytes], checksumTable)
}

// readRecordHeader returns io.EOF at the end of the segment, also within a torn header.
func readRecordHeader(segment io.ReaderAt, offset int64) (recordHeader, error) {
	encoded := make([]byte, recordHeaderBytes)
	if _, err := segment.ReadAt(encoded, offset); isDiskFailure(err) {
		return recordHeader{}, fmt.Errorf("%w: read at offset %d: %w", ErrCorrupt, offset, err)
	} else if err != nil {
		return recordHeader{}, err
	}
	header := recordHeader{
		bodyChecksum:   binary.BigEndian.Uint32(encoded[5:]),
		bodyBytes:      binary.BigEndian.Uint32(encoded[9:]),
		keepUntilIndex: binary.BigEndian.Uint64(encoded[13:]),
		claimID:        common.Hash(encoded[21:]),
	}
	switch {
	case !hasValidChecksum(encoded):
		return header, fmt.Errorf("%w: header checksum mismatch at offset %d", ErrCorrupt, offset)
	case encoded[4] != formatVersion:
		return header, fmt.Errorf("body record has format version %d, expected %d", encoded[4], formatVersion)
	case header.bodyBytes > MaxBodyBytes:
		return header, fmt.Errorf("%w: length %d at offset %d", ErrCorrupt, header.bodyBytes, offset)
	default:
		return header, nil
	}
}

// readBody reads and verifies the body of the record at offset.
func readBody(segment io.ReaderAt, offset int64, header recordHeader) ([]byte, error) {
	body := make([]byte, header.bodyBytes)
	if _, err := segment.ReadAt(body, offset+recordHeaderBytes); err != nil {
		return nil, fmt.Errorf("%w: read at offset %d: %w", ErrCorrupt, offset, err)
	}
	if crc32.Checksum(body, checksumTable) != header.bodyChecksum {
		return nil, fmt.Errorf("%w: checksum mismatch at offset %d", ErrCorrupt, offset)
	}
	return body, nil
}

// scanRecords visits the records from offset to the end. A corrupt header ends the scan with ErrCorrupt: a
// search for the next header could mistake bytes that a client chose for one.
func scanRecords(segment io.ReaderAt, offset int64, visit func(offset int64, header recordHeader) error) error {
	for {
		header, err := readRecordHeader(segment, offset)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(offset, header)
		}
		if err != nil {
			return err
		}
		offset += header.recordBytes()
	}
}

func (s *Store) getSegmentPath(segment segmentNumber) string {
	return s.config.FS.PathJoin(s.config.Directory, fmt.Sprintf(segmentNameFormat, segment))
}

func (s *Store) listSegments() ([]segmentNumber, error) {
	names, err := s.config.FS.List(s.config.Directory)
	var segments []segmentNumber
	for _, name := range names {
		var segment segmentNumber
		if _, err := fmt.Sscanf(name, segmentNameFormat, &segment); err == nil && name == fmt.Sprintf(segmentNameFormat, segment) {
			segments = append(segments, segment)
		}
	}
	slices.Sort(segments)
	return segments, err
}
