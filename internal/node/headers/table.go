package headers

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/edsrzf/mmap-go"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// tableFileName carries the format version. The table is a cache, so another version starts a new file.
	tableFileName = "headers-v1.table"
	// minMappedCount sizes the first mapping, which reserves address space only.
	minMappedCount = 1 << 20

	timestampOffset = common.HashLength
	checksumOffset  = timestampOffset + 8
	entryBytes      = checksumOffset + 4
)

// entry is the table's record of one height, in big-endian order:
//
//	events root (32) | timestamp (8) | checksum (4)
//
// The checksum also covers the entry's tag, which is not stored.
type entry [entryBytes]byte

// entryTag is the context in which an entry is valid.
type entryTag struct {
	sourceID common.Hash
	height   uint64
	// generation is the number of the last unfreeze that discarded the height, or 0.
	generation int
}

func newEntry(tag entryTag, header ledger.Header) (result entry) {
	copy(result[:], header.EventsRoot[:])
	binary.BigEndian.PutUint64(result[timestampOffset:], header.Timestamp)
	binary.BigEndian.PutUint32(result[checksumOffset:], result.computeChecksum(tag))
	return result
}

func (e *entry) eventsRoot() common.Hash { return common.Hash(e[:timestampOffset]) }
func (e *entry) getTimestamp() uint64    { return binary.BigEndian.Uint64(e[timestampOffset:]) }

// isValid rejects a zero root explicitly: among millions of unwritten entries, one checksum could be zero.
func (e *entry) isValid(tag entryTag) bool {
	return e.eventsRoot() != common.Hash{} && binary.BigEndian.Uint32(e[checksumOffset:]) == e.computeChecksum(tag)
}

func (e *entry) computeChecksum(tag entryTag) uint32 {
	input := make([]byte, 0, checksumOffset+common.HashLength+16)
	input = append(append(input, e[:checksumOffset]...), tag.sourceID[:]...)
	input = binary.BigEndian.AppendUint64(input, tag.height)
	input = binary.BigEndian.AppendUint64(input, uint64(tag.generation))
	return uint32(xxhash.Sum64(input))
}

// table is a sparse file of entries. It is safe for concurrent use: a torn read fails its checksum.
//
// Lookups use a read-only mapping. Writes use system calls, so that a full disk is an error and not a signal,
// and are never synced.
type table struct {
	file *os.File
	// entries is the newest mapping, up to the length of the file.
	entries atomic.Pointer[[]byte]
	// mutex serializes the growth of entries. The earlier mappings stay, because a lookup may be reading one.
	mutex    sync.Mutex
	mappings []mmap.MMap
}

func openTable(directory string) (*table, error) {
	if err := filesystem.CreateDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, tableFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	opened := &table{file: file}
	info, err := file.Stat()
	if err == nil {
		err = opened.extendEntries(uint64(info.Size()) / entryBytes)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

// extendEntries lets lookups read at least entryCount entries, which the file must have.
func (t *table) extendEntries(entryCount uint64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	size := int(entryCount * entryBytes)
	if len(t.mappings) == 0 || size > len(t.mappings[len(t.mappings)-1]) {
		mapping, err := mmap.MapRegion(t.file, max(2*size, minMappedCount*entryBytes), mmap.RDONLY, 0, 0)
		if err != nil {
			return fmt.Errorf("map %s: %w", t.file.Name(), err)
		}
		t.mappings = append(t.mappings, mapping)
	}
	if current := t.entries.Load(); current == nil || len(*current) < size {
		t.entries.Store(new([]byte(t.mappings[len(t.mappings)-1][:size])))
	}
	return nil
}

func (t *table) closeFile() error {
	err := t.file.Close()
	for _, mapping := range t.mappings {
		err = errors.Join(err, mapping.Unmap())
	}
	return err
}

// gatherEntries copies the entry at index heights[i]-firstHeight to entries[i]. Its first loop is short enough for the cache
// misses to overlap. After an I/O error or a truncation, the remaining entries have a zero root or no valid checksum.
func (t *table) gatherEntries(firstHeight uint64, heights []uint64, entries []entry) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	mapped := *t.entries.Load()
	entryCount := uint64(len(mapped) / entryBytes)
	for i, height := range heights {
		if index := height - firstHeight; index < entryCount {
			entries[i][0], entries[i][entryBytes-1] = mapped[index*entryBytes], mapped[(index+1)*entryBytes-1]
		}
	}
	for i, height := range heights {
		if index := height - firstHeight; index < entryCount {
			copy(entries[i][:], mapped[index*entryBytes:][:entryBytes])
		}
	}
}

// readEntries fills buffer without adding its pages to the resident set. What cannot be read is zero.
func (t *table) readEntries(firstIndex uint64, buffer []byte) {
	count, _ := t.file.ReadAt(buffer, int64(firstIndex*entryBytes))
	clear(buffer[count:])
}

func (t *table) writeEntries(firstIndex uint64, entries []byte) error {
	if _, err := t.file.WriteAt(entries, int64(firstIndex*entryBytes)); err != nil {
		return err
	}
	return t.extendEntries(firstIndex + uint64(len(entries)/entryBytes))
}
