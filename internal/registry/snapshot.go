package registry

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/internal/registry/appendlog"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// A snapshot is snapshotHeader followed by frames, the last of which is empty:
//
//	frame:   payload size (uint32), CRC-32C of all payloads so far (uint32), payload
//	payload: pairs of a length-prefixed key and a length-prefixed value, in key order
//
// The checksum is cumulative, so it also detects a lost, repeated or reordered frame.
const (
	snapshotMagic    = "bcrstate"
	frameHeaderSize  = 8
	targetFrameBytes = 256 << 10
	// maxFrameBytes allows for the largest value, which one command must carry.
	maxFrameBytes    = 32 << 20
	targetTableBytes = 64 << 20
)

var (
	snapshotHeader = binary.BigEndian.AppendUint32([]byte(snapshotMagic), formatVersion)
	checksumTable  = crc32.MakeTable(crc32.Castagnoli)
)

// WriteSnapshot writes the newest state to writer.
func (s *Store) WriteSnapshot(writer io.Writer) error {
	view, err := s.acquireLatest()
	if err != nil {
		return err
	}
	defer view.Release()
	return view.WriteSnapshot(writer)
}

// WriteSnapshot writes v to writer in the form that Store.RestoreSnapshot reads.
func (v *View) WriteSnapshot(writer io.Writer) error {
	if _, err := writer.Write(snapshotHeader); err != nil {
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
	err := v.scanState(nil, func(key, value []byte) error {
		if len(frame) >= targetFrameBytes {
			if err := writeFrame(); err != nil {
				return err
			}
		}
		frame = protowire.AppendBytes(protowire.AppendBytes(frame, key), value)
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

// RestoreSnapshot atomically and durably replaces the state. It reads nothing past the end of the snapshot.
func (s *Store) RestoreSnapshot(reader io.Reader) error {
	err := s.createGeneration(func(db *database) error {
		builder := stateBuilder{database: db}
		if err := errors.Join(readSnapshot(reader, builder.addPair), builder.finishTable()); err != nil {
			return err
		}
		if err := builder.finishLogs(); err != nil {
			return err
		}
		err := db.pebble.Ingest(context.Background(), builder.paths)
		return cmp.Or(db.checkHealth(), err)
	})
	if err != nil {
		return fmt.Errorf("restore snapshot: %w", err)
	}
	if err := s.directory.removeQuarantine(); err != nil {
		s.config.Logger.Warn("removing quarantined state failed", "error", err)
	}
	return nil
}

// readSnapshot calls add for each pair of a snapshot, after verifying the pair's frame.
func readSnapshot(reader io.Reader, add func(key, value []byte) error) error {
	header := make([]byte, len(snapshotHeader))
	if _, err := io.ReadFull(reader, header); err != nil {
		return fmt.Errorf("read header: %w", err)
	}
	version := binary.BigEndian.Uint32(header[len(snapshotMagic):])
	if !bytes.HasPrefix(header, []byte(snapshotMagic)) || version < oldestFormatVersion || version > formatVersion {
		return fmt.Errorf("header %x is not that of a snapshot with a format version from %d to %d", header, oldestFormatVersion, formatVersion)
	}
	var payload []byte
	var checksum uint32
	for frameIndex := 0; ; frameIndex++ {
		if _, err := io.ReadFull(reader, header[:frameHeaderSize]); err != nil {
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
		if err := decodePairs(payload, add); err != nil {
			return fmt.Errorf("frame %d: %w", frameIndex, err)
		}
	}
}

func decodePairs(payload []byte, add func(key, value []byte) error) error {
	for len(payload) > 0 {
		key, keySize := protowire.ConsumeBytes(payload)
		if len(key) == 0 {
			return errors.New("key is empty or truncated")
		}
		value, valueSize := protowire.ConsumeBytes(payload[keySize:])
		if valueSize < 0 {
			return fmt.Errorf("value of key %x is truncated", key)
		}
		if err := add(key, value); err != nil {
			return err
		}
		payload = payload[keySize+valueSize:]
	}
	return nil
}

// stateBuilder writes ascending pairs to the claim files and to table files, which Pebble ingests without compacting them.
type stateBuilder struct {
	database *database
	paths    []string
	// writer is nil between tables.
	writer     *sstable.Writer
	tableBytes int
	lastKey    []byte
	// counters is that of the snapshot, whose key precedes loggedTables. recordCount counts the claim records so far.
	counters    counters
	recordCount Sequence
}

func (b *stateBuilder) addPair(key, value []byte) error {
	if bytes.Compare(key, b.lastKey) <= 0 {
		return fmt.Errorf("key %x does not follow key %x", key, b.lastKey)
	}
	b.lastKey = append(b.lastKey[:0], key...)
	if log := b.database.logs[table(key[0])]; log != nil {
		return b.addLoggedPair(log, key, value)
	}
	if table(key[0]) == countersTable {
		if _, err := binary.Decode(value, binary.BigEndian, &b.counters); err != nil {
			return fmt.Errorf("decode counters: %w", err)
		}
		// A crash discards the whole generation, so the index may merge every claim.
		b.database.index.SetDurableSequence(uint64(b.counters.LastSequence))
	}
	if b.writer == nil {
		options := b.database.options
		path := options.FS.PathJoin(b.database.directory, fmt.Sprintf("restore-%d", len(b.paths)))
		file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		b.paths = append(b.paths, path)
		b.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file),
			options.MakeWriterOptions(len(options.Levels)-1, b.database.pebble.TableFormat()))
	}
	if err := b.writer.Set(key, value); err != nil {
		return err
	}
	if b.tableBytes += len(key) + len(value); b.tableBytes < targetTableBytes {
		return nil
	}
	return b.finishTable()
}

func (b *stateBuilder) addLoggedPair(log *appendlog.Log, key, value []byte) error {
	if len(key) != 1+numberSize || Sequence(readNumber(key[1:], 0)) > b.counters.LastSequence {
		return fmt.Errorf("key %x is not that of one of the %d claims", key, b.counters.LastSequence)
	}
	if err := log.Append(readNumber(key[1:], 0), value); err != nil || table(key[0]) != claimTable {
		return err
	}
	var record registrypb.Claim
	if err := record.UnmarshalVTUnsafe(value); err != nil {
		return fmt.Errorf("value of key %x: %w", key, err)
	}
	b.recordCount++
	return b.database.indexClaim(b.recordCount, &record)
}

// finishLogs extends each log to the last claim, and syncs it.
func (b *stateBuilder) finishLogs() error {
	if b.recordCount != b.counters.LastSequence {
		return fmt.Errorf("snapshot has %d claim records, expected %d", b.recordCount, b.counters.LastSequence)
	}
	for _, log := range b.database.logs {
		if err := log.PadThrough(uint64(b.recordCount)); err != nil {
			return err
		}
	}
	return b.database.syncLogs()
}

// finishTable syncs and closes the current table, if there is one.
func (b *stateBuilder) finishTable() error {
	writer := b.writer
	if b.writer, b.tableBytes = nil, 0; writer == nil {
		return nil
	}
	return errors.Join(writer.Close(), b.database.checkHealth())
}
