package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/proto"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// A segment file is a header followed by frames. Integers are little-endian and checksums are CRC-32C.
//
//	header: format version (4) | marker (8) | checksum of both (4)
//	frame:  marker (8) | checksum of the rest (4) | length (4) | Record
//
// The marker is random for each segment. It lets a reader find the frames after a damaged one, and no client can
// predict it in order to embed a frame in a command.
//
// The last frame ends the file. In a reused file, from format version 2 on, the inverted marker follows it instead, and
// the next frame overwrites that. Any other bytes in that position are the remains of a frame.
const (
	formatVersion       = 2
	oldestFormatVersion = 1
	markerBytes         = 8
	headerBytes         = 4 + markerBytes + 4
	frameHeaderBytes    = markerBytes + 4 + 4
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// errTailLost reports that a segment ends in more damage than a torn write explains.
	errTailLost = errors.New("the last records of the segment are corrupt")
	// errTailUncertain reports that a segment ends in one frame that is either torn or damaged.
	errTailUncertain = errors.New("the last record of the segment is torn or corrupt")
	// errNoFrame reports that a segment has either lost its content, or never had a frame.
	errNoFrame = errors.New("the segment ends within its header")
)

type marker [markerBytes]byte

func encodeTerminator(frameMarker marker) []byte {
	return binary.LittleEndian.AppendUint64(nil, ^binary.LittleEndian.Uint64(frameMarker[:]))
}

func encodeHeader(version uint32, frameMarker marker) []byte {
	header := append(binary.LittleEndian.AppendUint32(nil, version), frameMarker[:]...)
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))
}

// readHeader returns the header of a segment, or nil if it is lost. The first frame repeats the marker, so one damaged field
// follows from the other two.
func readHeader(data []byte) []byte {
	stored := data[:headerBytes]
	version := binary.LittleEndian.Uint32(stored)
	if bytes.Equal(stored, encodeHeader(version, marker(stored[4:]))) {
		return stored
	}
	if len(data) < headerBytes+markerBytes {
		return nil
	}
	repeated := marker(data[headerBytes:])
	for candidate := uint32(oldestFormatVersion); candidate <= formatVersion; candidate++ {
		if header := encodeHeader(candidate, repeated); bytes.HasSuffix(stored, header[headerBytes-4:]) {
			return header
		}
	}
	if marker(stored[4:]) == repeated && version >= oldestFormatVersion && version <= formatVersion {
		return encodeHeader(version, repeated)
	}
	return nil
}

// encodeFrame overwrites buffer with the frame of record.
func encodeFrame(buffer []byte, frameMarker marker, record *pb.Record) ([]byte, error) {
	frame := append(buffer[:0], make([]byte, frameHeaderBytes)...)
	frame, err := proto.MarshalOptions{}.MarshalAppend(frame, record)
	if err != nil {
		return nil, err
	}
	copy(frame, frameMarker[:])
	binary.LittleEndian.PutUint32(frame[markerBytes+4:], uint32(len(frame)-frameHeaderBytes))
	binary.LittleEndian.PutUint32(frame[markerBytes:], crc32.Checksum(frame[markerBytes+4:], castagnoli))
	return frame, nil
}

// decodeSegment returns the intact records of a segment and skips the others. They are valid with errTailLost and
// errTailUncertain too.
func decodeSegment(data []byte) ([]*pb.Record, error) {
	if len(data) <= headerBytes {
		return nil, errNoFrame // The header is durable before any frame is written, so only such a file has a torn one.
	}
	header := readHeader(data)
	if header == nil {
		return nil, errTailLost
	}
	version := binary.LittleEndian.Uint32(header)
	if version < oldestFormatVersion || version > formatVersion {
		return nil, fmt.Errorf("segment has format version %d, expected %d to %d", version, oldestFormatVersion, formatVersion)
	}
	frameMarker, rest := header[4:4+markerBytes], data[headerBytes:]
	var records []*pb.Record
	damagedCount := 0 // of the frames after the last intact one
	for {
		skipped, frame, found := bytes.Cut(rest, frameMarker)
		if !found {
			break
		}
		if len(skipped) > 0 && damagedCount == 0 {
			damagedCount++ // A frame has lost its marker.
		}
		record, size := decodeFrame(frame)
		rest, damagedCount = frame[size:], damagedCount+1
		if record != nil {
			records, damagedCount = append(records, record), 0
		}
	}
	if damagedCount > 1 {
		return records, errTailLost // Each frame is durable before the next is written, so a crash tears only one.
	}
	isTerminated := len(rest) == 0 || version == oldestFormatVersion || bytes.HasPrefix(rest, encodeTerminator(marker(frameMarker)))
	if damagedCount == 1 || !isTerminated {
		return records, errTailUncertain
	}
	return records, nil
}

// decodeFrame decodes what follows a marker. It returns nil for a torn or damaged frame.
func decodeFrame(data []byte) (record *pb.Record, size uint64) {
	if len(data) < 8 {
		return nil, 0
	}
	size = 8 + uint64(binary.LittleEndian.Uint32(data[4:]))
	if size > uint64(len(data)) || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:size], castagnoli) {
		return nil, 0
	}
	record = &pb.Record{}
	if proto.Unmarshal(data[8:size], record) != nil {
		return nil, 0
	}
	return record, size
}
