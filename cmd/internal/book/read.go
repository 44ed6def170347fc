// Package book underwrites a lender's book: it reads wallets from a spreadsheet's CSV and writes one verdict
// for each row.
package book

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	"github.com/wuyan-lending/bcr/ledger"
)

const (
	maxRowCount = 10_000_000
	maxFileSize = 2 << 30
	// The delimiter is chosen from the first sampleSize bytes, and the column from the first sampleRowCount rows.
	sampleSize     = 1 << 20
	sampleRowCount = 1000
)

// delimiterPattern matches a cell that holds an address, and captures the delimiters around it.
var delimiterPattern = regexp.MustCompile(`(?m)(?:^|([,;\t|]))[\pZ"']*0[xX][[:xdigit:]]{40}[\pZ"']*(?:([,;\t|])|\r|$)`)

// Entry is one row of a book.
type Entry struct {
	// Line is the line of the file on which the row starts.
	Line   int
	Wallet common.Address
	// Err is set if the row has no valid wallet.
	Err error
}

type row struct {
	line  int
	cells []string
}

func (r row) getCell(column int) string {
	if column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

func (r row) toEntry(column int) Entry {
	wallet, err := ledger.ParseAddress("wallet", r.getCell(column))
	return Entry{Line: r.line, Wallet: wallet, Err: err}
}

// Read returns an entry for every row of a UTF-8 CSV that is below the header and not blank. column is the
// header or the 1-based number of the wallets' column, or empty if only one column can be meant.
func Read(input io.Reader, column string) ([]Entry, error) {
	limited := &io.LimitedReader{R: input, N: maxFileSize + 1}
	reader := newCSVReader(limited)
	rows, err := readRows(reader)
	if err != nil {
		return nil, err
	}
	columnIndex, firstRow, err := locateWallets(rows, column)
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for rows = rows[firstRow:]; len(rows) > 0; {
		for _, row := range rows {
			entries = append(entries, row.toEntry(columnIndex))
		}
		rows, err = readRows(reader)
		if len(entries) > maxRowCount || limited.N == 0 {
			return nil, fmt.Errorf("the file is past the limit of %d rows or %d bytes", maxRowCount, int64(maxFileSize))
		}
		if err != nil {
			return nil, err
		}
	}
	if len(entries) == 0 {
		return nil, errors.New("the file has no rows below its header")
	}
	return entries, nil
}

// newCSVReader takes as delimiter the character next to the first address.
func newCSVReader(input io.Reader) *csv.Reader {
	buffered := bufio.NewReaderSize(input, sampleSize)
	sample, _ := buffered.Peek(sampleSize) // The CSV reader meets a read error again.
	input = buffered
	if !bytes.ContainsRune(sample, '\n') {
		input = transform.NewReader(input, runes.Map(replaceCarriageReturn))
	}
	reader := csv.NewReader(input)
	if match := delimiterPattern.FindSubmatch(sample); match != nil {
		reader.Comma = rune(slices.Concat(match[1], match[2], []byte{','})[0])
	}
	reader.FieldsPerRecord, reader.TrimLeadingSpace = -1, reader.Comma != '\t'
	return reader
}

// replaceCarriageReturn converts the line endings of Excel's "CSV (Macintosh)" format.
func replaceCarriageReturn(character rune) rune {
	if character == '\r' {
		return '\n'
	}
	return character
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
		isBlank := true
		for i, cell := range cells {
			cells[i] = strings.TrimFunc(cell, isPadding)
			isBlank = isBlank && cells[i] == ""
		}
		if line, _ := reader.FieldPos(0); !isBlank {
			rows = append(rows, row{line, cells})
		}
	}
	return rows, nil
}

// isPadding matches white space, invisible formatting characters, and the apostrophe that marks a cell as text.
func isPadding(character rune) bool {
	return unicode.IsSpace(character) || unicode.Is(unicode.Cf, character) || character == '\''
}
