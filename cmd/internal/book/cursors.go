package book

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/edsrzf/mmap-go"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// A cursor file is a header and a record for each wallet in ascending order: its address, padding and its cursor. No record
// crosses a disk sector.
const (
	cursorFileHeader  = "bcr verdict cursors, version 01\n"
	cursorRecordBytes = len(cursorFileHeader)
	cursorOffset      = cursorRecordBytes - 8
)

// cursorTable holds the cursor of each wallet of a book. Goroutines may set those of different wallets concurrently.
type cursorTable struct {
	content mmap.MMap
	// isMapped is false for a table without a file.
	isMapped bool
}

// openCursorTable returns a table for wallets, which ascend. Unless path is empty, the table takes its cursors from that
// file, if it exists, and replaces it.
func openCursorTable(path string, wallets []common.Address) (*cursorTable, error) {
	stored, err := os.ReadFile(path)
	stored, hasHeader := bytes.CutPrefix(stored, []byte(cursorFileHeader))
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case len(stored) > 0 && !hasHeader, len(stored)%cursorRecordBytes != 0:
		return nil, fmt.Errorf("%s is not a cursor file", path)
	}
	table := &cursorTable{content: make([]byte, (1+len(wallets))*cursorRecordBytes), isMapped: path != ""}
	copy(table.content, cursorFileHeader)
	for i, wallet := range wallets {
		for len(stored) > 0 && common.Address(stored).Cmp(wallet) < 0 {
			stored = stored[cursorRecordBytes:]
		}
		if copy(table.getRecord(i), wallet[:]); bytes.HasPrefix(stored, wallet[:]) {
			copy(table.getRecord(i), stored)
		}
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

func (t *cursorTable) getRecord(walletIndex int) []byte {
	return t.content[(1+walletIndex)*cursorRecordBytes:][:cursorRecordBytes]
}

func (t *cursorTable) getCursor(walletIndex int) uint64 {
	return binary.LittleEndian.Uint64(t.getRecord(walletIndex)[cursorOffset:])
}

func (t *cursorTable) setCursor(walletIndex int, cursor uint64) {
	binary.LittleEndian.PutUint64(t.getRecord(walletIndex)[cursorOffset:], cursor)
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
