package book

import (
	"bufio"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/transform"
)

const (
	delimiters = ",;\t|"
	// The delimiter is chosen from the first sampleSize bytes.
	sampleSize = 1 << 20
)

// workbookSignatures start a ZIP archive (.xlsx, .ods, .numbers) and a compound file (.xls).
var workbookSignatures = []string{"PK\x03\x04", "\xd0\xcf\x11\xe0"}

// newCSVReader takes as delimiter the character next to the first address.
func newCSVReader(input io.Reader) (*csv.Reader, error) {
	buffered := bufio.NewReaderSize(transform.NewReader(input, new(dialectNormalizer)), sampleSize)
	sample, _ := buffered.Peek(sampleSize) // The CSV reader returns a read error again.
	if slices.Contains(workbookSignatures, string(sample[:min(len(sample), 4)])) {
		return nil, errors.New("the file is a workbook such as .xlsx, or an archive: save its sheet as CSV, and pass that file")
	}
	reader := csv.NewReader(buffered)
	if delimiter, found := findDelimiter(string(sample)); found {
		reader.Comma = rune(delimiter)
	}
	reader.FieldsPerRecord, reader.TrimLeadingSpace = -1, reader.Comma != '\t'
	return reader, nil
}

// findDelimiter finds the first address that is a cell of text by itself. It returns the delimiter before it, or else the one after
// it, or else a comma.
func findDelimiter(text string) (delimiter byte, found bool) {
	isQuoteOrPadding := func(character rune) bool { return character == '"' || character == '=' || isPadding(character) }
	for line := range strings.Lines(text) {
		for start := 0; start < len(line); {
			end := len(line)
			if length := strings.IndexAny(line[start:], delimiters); length >= 0 {
				end = start + length
			}
			switch {
			case !hasAddressSyntax(strings.TrimFunc(line[start:end], isQuoteOrPadding)):
				start = end + 1
			case start > 0:
				return line[start-1], true
			case end < len(line):
				return line[end], true
			default:
				return ',', true
			}
		}
	}
	return 0, false
}

// dialectNormalizer converts what spreadsheets and their exporters write to the CSV that encoding/csv reads. CRLF, and the CR of
// Excel's "CSV (Macintosh)" format, become LF. An unquoted text formula such as ="007" becomes a quoted cell.
type dialectNormalizer struct {
	previous byte
	isQuoted bool
}

func (n *dialectNormalizer) Reset() { *n = dialectNormalizer{} }

func (n *dialectNormalizer) Transform(output, input []byte, isAtEOF bool) (writtenCount, readCount int, _ error) {
	for i, character := range input {
		if writtenCount == len(output) {
			return writtenCount, i, transform.ErrShortDst
		}
		output[writtenCount] = character
		isDropped := false
		switch character {
		case '\r':
			output[writtenCount] = '\n'
		case '\n':
			isDropped = n.previous == '\r'
		case '"':
			n.isQuoted = !n.isQuoted
		case '=':
			if i+1 == len(input) && !isAtEOF {
				return writtenCount, i, transform.ErrShortSrc
			}
			isDropped = !n.isQuoted && n.previous != '"' && i+1 < len(input) && input[i+1] == '"'
		}
		if n.previous = character; !isDropped {
			writtenCount++
		}
	}
	return writtenCount, len(input), nil
}
