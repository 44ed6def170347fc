package book

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"strings"

	"github.com/edsrzf/mmap-go"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// A cursor file is a header and a record for each entry, in ascending order of wallets: the address, a hash of the kept
// cells and the cursor. No record crosses a disk sector.
const (
	cursorFileHeader  = "bcr verdict cursors, version 01\n"
	cursorRecordBytes = len(cursorFileHeader)
	cursorOffset      = cursorRecordBytes - 8
)

// cursorTable holds the cursor of the last row of each entry of a book. Goroutines may set those of different entries concurrently.
type cursorTable struct {
	content mmap.MMap
	// isMapped is false for a table without a file.
	isMapped bool
}

// openCursorTable returns a table for entries, whose wallets ascend. Unless path is empty, the table takes its cursors from
// that file, if it exists, and replaces it.
func openCursorTable(path string, entries []*Entry) (*cursorTable, error) {
	stored, err := os.ReadFile(path)
	stored, hasHeader := bytes.CutPrefix(stored, []byte(cursorFileHeader))
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case len(stored) > 0 && !hasHeader, len(stored)%cursorRecordBytes != 0:
		return nil, fmt.Errorf("%s is not a cursor file", path)
	}
	table := &cursorTable{content: make([]byte, (1+len(entries))*cursorRecordBytes), isMapped: path != ""}
	copy(table.content, cursorFileHeader)
	for i, entry := range entries {
		for len(stored) > 0 && common.Address(stored).Cmp(entry.Wallet) < 0 {
			stored = stored[cursorRecordBytes:]
		}
		record := table.getRecord(i)
		copy(record, entry.Wallet[:])
		binary.LittleEndian.PutUint32(record[common.AddressLength:], crc32.ChecksumIEEE([]byte(strings.Join(entry.KeptCells, "\x00"))))
		stored = takeCursor(record, stored)
	}
	if !table.isMapped {
		return table, nil
	}
	if err := filesystem.ReplaceFile(path, table.content, 0o600); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	table.content, err = mmap.Map(file, mmap.RDWR, 0)
	return table, err
}

// takeCursor completes record from the first of the stored records that has its wallet and hash, and returns the others.
func takeCursor(record, stored []byte) []byte {
	for rest := stored; bytes.HasPrefix(rest, record[:common.AddressLength]); rest = rest[cursorRecordBytes:] {
		if bytes.HasPrefix(rest, record[:cursorOffset]) {
			copy(record, rest)
			copy(rest, stored[:cursorRecordBytes])
			return stored[cursorRecordBytes:]
		}
	}
	return stored
}

func (t *cursorTable) getRecord(entryIndex int) []byte {
	return t.content[(1+entryIndex)*cursorRecordBytes:][:cursorRecordBytes]
}

func (t *cursorTable) getCursor(entryIndex int) uint64 {
	return binary.LittleEndian.Uint64(t.getRecord(entryIndex)[cursorOffset:])
}

func (t *cursorTable) setCursor(entryIndex int, cursor uint64) {
	binary.LittleEndian.PutUint64(t.getRecord(entryIndex)[cursorOffset:], cursor)
}

func (t *cursorTable) syncFile() error {
	if !t.isMapped {
		return nil
	}
	return t.content.Flush()
}

func (t *cursorTable) closeFile() {
	if t.isMapped {
		_ = t.content.Unmap() // It fails only for an invalid mapping.
	}
}
