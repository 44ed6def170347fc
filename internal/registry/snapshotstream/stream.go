// Package snapshotstream encodes the keys and values of a state as a checksummed, self-delimiting stream:
//
//	stream:  "bcrstate", format version (uint32), frames, of which the last is empty
//	frame:   payload size (uint32), CRC-32C of all payloads so far (uint32), payload
//	payload: pairs of a length-prefixed key and a length-prefixed value
//
// The checksum is cumulative, so it also detects a lost, repeated or reordered frame.
package snapshotstream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	magic            = "bcrstate"
	frameHeaderSize  = 8
	targetFrameBytes = 256 << 10
	// maxFrameBytes allows for the largest value, which one command must carry.
	maxFrameBytes = 32 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Visitor receives a pair, which is valid only during the call. The key is not empty.
type Visitor func(key, value []byte) error

// Flush takes the Visitor of Write, and passes the pairs so far to the writer, and then calls its Flush method if it has one.
func Flush(visit Visitor) error { return visit(nil, nil) }

// Write writes the stream of the pairs that scan visits.
func Write(writer io.Writer, formatVersion uint32, scan func(Visitor) error) error {
	if _, err := writer.Write(binary.BigEndian.AppendUint32([]byte(magic), formatVersion)); err != nil {
		return err
	}
	frame := make([]byte, frameHeaderSize)
	var checksum uint32
	writeFrame := func() error {
		payload := frame[frameHeaderSize:]
		checksum = crc32.Update(checksum, checksumTable, payload)
		binary.BigEndian.PutUint32(frame, uint32(len(payload)))
		binary.BigEndian.PutUint32(frame[4:], checksum)
		_, err := writer.Write(frame)
		frame = frame[:frameHeaderSize]
		return err
	}
	err := scan(func(key, value []byte) error {
		if key == nil {
			if len(frame) > frameHeaderSize {
				if err := writeFrame(); err != nil {
					return err
				}
			}
			if buffered, isBuffered := writer.(interface{ Flush() error }); isBuffered {
				return buffered.Flush()
			}
			return nil
		}
		if len(frame) >= targetFrameBytes {
			if err := writeFrame(); err != nil {
				return err
			}
		}
		frame = Pairs(frame).Append(key, value)
		return nil
	})
	if err != nil {
		return err
	}
	if err := writeFrame(); err != nil {
		return err
	}
	return writeFrame()
}

// ReadHeader returns the format version of a stream, which must be from 1 to maxFormatVersion.
func ReadHeader(reader io.Reader, maxFormatVersion uint32) (formatVersion uint32, _ error) {
	header := make([]byte, len(magic)+4)
	if _, err := io.ReadFull(reader, header); err != nil {
		return 0, fmt.Errorf("read header: %w", err)
	}
	formatVersion = binary.BigEndian.Uint32(header[len(magic):])
	if !bytes.HasPrefix(header, []byte(magic)) || formatVersion < 1 || formatVersion > maxFormatVersion {
		return 0, fmt.Errorf("header %x is not that of a snapshot with a format version from 1 to %d", header, maxFormatVersion)
	}
	return formatVersion, nil
}

// ReadPairs follows ReadHeader. It visits each pair after verifying its frame, and reads nothing past the end of the stream.
func ReadPairs(reader io.Reader, visit Visitor) error {
	header := make([]byte, frameHeaderSize)
	var payload []byte
	var checksum uint32
	for frameIndex := 0; ; frameIndex++ {
		if _, err := io.ReadFull(reader, header); err != nil {
			return fmt.Errorf("read frame %d: %w", frameIndex, err)
		}
		size := binary.BigEndian.Uint32(header)
		if size > maxFrameBytes {
			return fmt.Errorf("frame %d has %d bytes, above the limit of %d", frameIndex, size, maxFrameBytes)
		}
		payload = slices.Grow(payload[:0], int(size))[:size]
		if _, err := io.ReadFull(reader, payload); err != nil {
			return fmt.Errorf("read frame %d: %w", frameIndex, err)
		}
		if checksum = crc32.Update(checksum, checksumTable, payload); checksum != binary.BigEndian.Uint32(header[4:]) {
			return fmt.Errorf("frame %d has a wrong checksum", frameIndex)
		}
		if size == 0 {
			return nil
		}
		if err := Pairs(payload).Visit(visit); err != nil {
			return fmt.Errorf("frame %d: %w", frameIndex, err)
		}
	}
}

// Pairs is the payload of a frame.
type Pairs []byte

// Append returns p with a copy of a further pair.
func (p Pairs) Append(key, value []byte) Pairs {
	return protowire.AppendBytes(protowire.AppendBytes(p, key), value)
}

// Visit visits each pair in order.
func (p Pairs) Visit(visit Visitor) error {
	for payload := []byte(p); len(payload) > 0; {
		key, keySize := protowire.ConsumeBytes(payload)
		if len(key) == 0 {
			return errors.New("key is empty or truncated")
		}
		value, valueSize := protowire.ConsumeBytes(payload[keySize:])
		if valueSize < 0 {
			return fmt.Errorf("value of key %x is truncated", key)
		}
		if err := visit(key, value); err != nil {
			return err
		}
		payload = payload[keySize+valueSize:]
	}
	return nil
}
