package book

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"slices"
	"strconv"

	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/summary"
)

var (
	// summaryHeader precedes the kept columns, and tallyHeader follows them for each kind of event.
	summaryHeader = []string{
		"line", "wallet", "result", "complete", "count", "first_timestamp", "last_timestamp", "uncounted_count", "timestamp", "chain", "reason", "detail",
	}
	tallyHeader = []string{"count", "first_timestamp", "last_timestamp"}
	// partRangeHeader follows those for each chain.
	partRangeHeader = []string{"from_height", "through_height", "commit_index"}
)

// listSummaryColumns returns the names of the cells of appendSummaryCells that precede and follow the kept ones.
func (s Summarizer) listSummaryColumns() (leading, trailing []string) {
	for kind := bcrv1.EventKind(1); kind <= bcrv1.EventKind_EVENT_KIND_OTHER; kind++ {
		for _, name := range tallyHeader {
			trailing = append(trailing, display.FormatEventKind(kind)+"_"+name)
		}
	}
	switch {
	case s.IsGrouped:
		trailing = slices.Insert(trailing, 0, "wallet_count")
	case s.Chains == nil:
		trailing = append(trailing, partRangeHeader...)
	default:
		trailing = append(trailing, s.listPartColumns(partRangeHeader)...)
	}
	return slices.Clone(summaryHeader), trailing
}

// formatNonzero returns "" for 0.
func formatNonzero(number uint64) string {
	if number == 0 {
		return ""
	}
	return strconv.FormatUint(number, 10)
}

func appendTallyCells(cells []string, tally *bcrv1.EventTally) []string {
	return append(cells, strconv.FormatUint(tally.GetCount(), 10), formatNonzero(tally.GetFirstTimestamp()), formatNonzero(tally.GetLastTimestamp()))
}

// appendSummaryCells appends the cells of row without the kept ones. An invalid row has only its leading cells, and no count.
func (s Summarizer) appendSummaryCells(cells []string, row summaryRow) []string {
	if cells = append(cells, strconv.Itoa(row.entry.Line)); row.entry.Err != nil {
		cells = append(cells, "", formatKind(Invalid), "false", "", "", "", "", "", "", "", row.entry.Err.Error())
	} else {
		counted, total := row.counted, summary.ComputeTotal(row.counted.GetTallies())
		cells = append(cells, hexfield.FormatAddress(row.entry.Wallet), s.Bounds.FormatResult(s.Bounds.Check(counted)), strconv.FormatBool(counted.GetComplete()))
		cells = append(appendTallyCells(cells, total), strconv.FormatUint(total.GetUncountedCount(), 10), formatNonzero(counted.GetTimestamp()),
			counted.GetChain(), display.FormatVerdictReason(counted.GetReason()), display.FindRemedy(counted))
	}
	if s.IsGrouped {
		cells = append(cells, strconv.Itoa(row.walletCount))
	}
	if row.entry.Err != nil {
		return cells
	}
	tallies := row.counted.GetTallies()
	for kind := bcrv1.EventKind(1); kind <= bcrv1.EventKind_EVENT_KIND_OTHER; kind++ {
		var tally *bcrv1.EventTally
		if len(tallies) > 0 && tallies[0].GetKind() == kind {
			tally, tallies = tallies[0], tallies[1:]
		}
		cells = appendTallyCells(cells, tally)
	}
	for _, part := range row.counted.GetParts() {
		cells = append(cells, strconv.FormatUint(part.GetSummary().GetFromHeight(), 10), formatNonzero(part.GetSummary().GetThroughHeight()),
			strconv.FormatUint(part.GetCommitIndex(), 10))
	}
	return cells
}

func (s Summarizer) encodeRows(output io.Writer, rows []summaryRow, needsHeader bool) error {
	leading, trailing := s.listSummaryColumns()
	if s.JSONLines {
		return s.encodeJSONRows(output, rows, slices.Concat(leading, trailing))
	}
	writer := csv.NewWriter(output) // Its Error method reports a failed write.
	if needsHeader {
		_ = writer.Write(s.insertKeptColumns(leading, trailing))
	}
	var cells, record []string
	for _, row := range rows {
		cells = s.appendSummaryCells(cells[:0], row)
		record = append(record[:0], cells[:len(leading)]...)
		record[len(leading)-1] = escapeSemicolons(record[len(leading)-1])
		for _, cell := range row.entry.KeptCells {
			record = append(record, escapeFormula(cell))
		}
		record = append(record, cells[len(leading):]...)
		_ = writer.Write(append(record, make([]string, len(leading)+len(trailing)-len(cells))...))
	}
	writer.Flush()
	return writer.Error()
}

// encodeJSONRows writes an object with the cells that are not empty, and the kept ones under input. names has no character that
// needs an escape.
func (s Summarizer) encodeJSONRows(output io.Writer, rows []summaryRow, names []string) error {
	var cells []string
	var line []byte
	input := map[string]string{}
	for _, row := range rows {
		line, cells = line[:0], s.appendSummaryCells(cells[:0], row)
		for i, cell := range cells {
			if cell == "" {
				continue
			}
			line = append(append(append(line, `,"`...), names[i]...), `":`...)
			switch names[i] {
			case "line", "complete", "wallet_count":
				line = append(line, cell...)
			case "detail":
				encoded, _ := json.Marshal(cell) // A string cannot fail.
				line = append(line, encoded...)
			default:
				line = append(append(append(line, '"'), cell...), '"')
			}
		}
		if len(s.KeptColumns) > 0 {
			clear(input)
			for column, cell := range row.entry.KeptCells {
				input[s.KeptColumns[column]] = cell
			}
			encoded, _ := json.Marshal(input) // It has only strings.
			line = append(append(line, `,"input":`...), encoded...)
		}
		line = append(line, "}\n"...)
		line[0] = '{'
		if _, err := output.Write(line); err != nil {
			return err
		}
	}
	return nil
}
