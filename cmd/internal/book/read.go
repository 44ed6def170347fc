// Package book underwrites a lender's book: it reads wallets from a spreadsheet's CSV and writes one verdict
// for each row.
package book

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/ethereum/go-ethereum/common"
)

const (
	maxRowCount = 10_000_000
	maxFileSize = 2 << 30
	// The column is chosen from the first sampleRowCount rows.
	sampleRowCount = 1000
)

// Columns selects columns of a book, each by its header or 1-based number.
type Columns struct {
	// Wallet may be empty if only one column can be meant.
	Wallet string
	// Kept is copied to the output.
	Kept []string
}

// Entry is one row of a book.
type Entry struct {
	// Line is the line of the file on which the row starts.
	Line   int
	Wallet common.Address
	// Err is set if the row has no valid wallet.
	Err error
	// KeptCells has one cell for each of Columns.Kept.
	KeptCells []string
}

type row struct {
	line  int
	cells []string
}

// getCell returns the text of a cell without its padding, and without a text formula around it.
func (r row) getCell(column int) string {
	if column >= len(r.cells) {
		return ""
	}
	cell := strings.TrimFunc(r.cells[column], isPadding)
	if formula, isText := strings.CutPrefix(cell, `="`); isText && strings.HasSuffix(formula, `"`) {
		return strings.TrimFunc(formula[:len(formula)-1], isPadding)
	}
	return cell
}

func (r row) countCells(isMatch func(cell string) bool) (count int) {
	for column := range r.cells {
		if isMatch(r.getCell(column)) {
			count++
		}
	}
	return count
}

// findCells returns the columns whose cell is text, in any letter case.
func (r row) findCells(text string) (columns []int) {
	for column := range r.cells {
		if strings.EqualFold(r.getCell(column), text) {
			columns = append(columns, column)
		}
	}
	return columns
}

func (r row) toEntry(walletColumn int, keptColumns []int, chainIDs []uint64) Entry {
	entry := Entry{Line: r.line, KeptCells: make([]string, len(keptColumns))}
	entry.Wallet, entry.Err = parseWallet(r.getCell(walletColumn), chainIDs)
	for i, column := range keptColumns {
		if column < len(r.cells) {
			entry.KeptCells[i] = strings.Clone(r.cells[column]) // A cell shares the memory of its whole row.
		}
	}
	return entry
}

// Read returns an entry for every row of a UTF-8 CSV that is below the header and not blank. chainIDs are those of the registries.
func Read(input io.Reader, columns Columns, chainIDs ...uint64) ([]Entry, error) {
	limited := &io.LimitedReader{R: input, N: maxFileSize + 1}
	reader, err := newCSVReader(limited)
	if err != nil {
		return nil, err
	}
	rows, err := readRows(reader)
	if err != nil {
		return nil, err
	}
	layout, err := detectLayout(rows, columns.Wallet)
	if err != nil {
		return nil, err
	}
	keptColumns := make([]int, len(columns.Kept))
	for i, name := range columns.Kept {
		if keptColumns[i], err = layout.findColumn(name); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(rows, func(r row) bool { return keptColumns[i] < len(r.cells) }) {
			return nil, fmt.Errorf("the file has no column %s", name)
		}
	}
	// Appending to one slice would spend most of the time on copies.
	var chunks [][]Entry
	entryCount := 0
	for rows = rows[layout.firstRow:]; ; {
		chunk := make([]Entry, len(rows))
		for i, row := range rows {
			if err := layout.checkRow(row); err != nil {
				return nil, err
			}
			chunk[i] = row.toEntry(layout.walletColumn, keptColumns, chainIDs)
		}
		chunks, entryCount = append(chunks, chunk), entryCount+len(chunk)
		rows, err = readRows(reader)
		if entryCount > maxRowCount || limited.N == 0 {
			return nil, fmt.Errorf("the file is past the limit of %d rows or %d bytes", maxRowCount, int64(maxFileSize))
		}
		if err != nil {
			return nil, err
		}
		if len(rows) == 0 {
			break
		}
	}
	if entryCount == 0 {
		return nil, errors.New("the file has no rows below its header")
	}
	return slices.Concat(chunks...), nil
}

// readRows returns the next sampleRowCount rows that are not blank, or fewer at the end of the file.
func readRows(reader *csv.Reader) ([]row, error) {
	var rows []row
	for len(rows) < sampleRowCount {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		hasText := func(cell string) bool { return strings.TrimFunc(cell, isPadding) != "" }
		if line, _ := reader.FieldPos(0); slices.ContainsFunc(cells, hasText) {
			rows = append(rows, row{line, cells})
		}
	}
	return rows, nil
}

// isPadding matches white space, invisible formatting characters, and the apostrophe that marks a cell as text.
func isPadding(character rune) bool {
	return unicode.IsSpace(character) || unicode.Is(unicode.Cf, character) || character == '\''
}
