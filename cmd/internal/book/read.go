// Package book underwrites a lender's book: it reads wallets from a spreadsheet's CSV and writes one verdict
// for each row.
package book

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/text/transform"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
)

const (
	maxRowCount = 10_000_000
	maxFileSize = 2 << 30
	// The delimiter is chosen from the first sampleSize bytes, and the column from the first sampleRowCount rows.
	sampleSize     = 1 << 20
	sampleRowCount = 1000
)

// delimiterPattern matches a cell that holds an address, and captures the delimiters around it.
var delimiterPattern = regexp.MustCompile(`(?m)(?:^|([,;\t|]))[\pZ"']*0[xX][[:xdigit:]]{40}[\pZ"']*(?:([,;\t|])|$)`)

// workbookSignatures start a ZIP archive (.xlsx, .ods, .numbers) and a compound file (.xls).
var workbookSignatures = []string{"PK\x03\x04", "\xd0\xcf\x11\xe0"}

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

func (r row) getCell(column int) string {
	if column >= len(r.cells) {
		return ""
	}
	return strings.TrimFunc(r.cells[column], isPadding)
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

func (r row) toEntry(walletColumn int, keptColumns []int) Entry {
	entry := Entry{Line: r.line, KeptCells: make([]string, len(keptColumns))}
	entry.Wallet, entry.Err = hexfield.ParseAddress("wallet", r.getCell(walletColumn))
	for i, column := range keptColumns {
		if column < len(r.cells) {
			entry.KeptCells[i] = strings.Clone(r.cells[column]) // A cell shares the memory of its whole row.
		}
	}
	return entry
}

// Read returns an entry for every row of a UTF-8 CSV that is below the header and not blank.
func Read(input io.Reader, columns Columns) ([]Entry, error) {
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
			chunk[i] = row.toEntry(layout.walletColumn, keptColumns)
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

// newCSVReader takes as delimiter the character next to the first address.
func newCSVReader(input io.Reader) (*csv.Reader, error) {
	buffered := bufio.NewReaderSize(transform.NewReader(input, new(lineEndingNormalizer)), sampleSize)
	sample, _ := buffered.Peek(sampleSize) // The CSV reader returns a read error again.
	if slices.Contains(workbookSignatures, string(sample[:min(len(sample), 4)])) {
		return nil, errors.New("the file is a workbook such as .xlsx, or an archive: save its sheet as CSV, and pass that file")
	}
	reader := csv.NewReader(buffered)
	if match := delimiterPattern.FindSubmatch(sample); match != nil {
		reader.Comma = rune(slices.Concat(match[1], match[2], []byte{','})[0])
	}
	reader.FieldsPerRecord, reader.TrimLeadingSpace = -1, reader.Comma != '\t'
	return reader, nil
}

// lineEndingNormalizer converts CRLF, and the CR of Excel's "CSV (Macintosh)" format, to LF.
type lineEndingNormalizer struct{ previous byte }

func (n *lineEndingNormalizer) Reset() { n.previous = 0 }

func (n *lineEndingNormalizer) Transform(output, input []byte, _ bool) (writtenCount, readCount int, _ error) {
	for i, character := range input {
		if writtenCount == len(output) {
			return writtenCount, i, transform.ErrShortDst
		}
		if output[writtenCount] = character; character == '\r' {
			output[writtenCount] = '\n'
		}
		if character != '\n' || n.previous != '\r' {
			writtenCount++
		}
		n.previous = character
	}
	return writtenCount, len(input), nil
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
