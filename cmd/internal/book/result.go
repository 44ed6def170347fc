package book

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/wuyan-lending/bcr/cmd/internal/display"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var csvHeader = []string{
	"line", "wallet", "verdict", "from_height", "through_height", "through_timestamp", "burn_if_refuted", "commit_index", "detail",
	"reason", "final_height", "swept_height", "required_height", "bonds_returned", "chain_id",
}

// result is one output row. A 64-bit integer is a decimal string, as in the API's JSON, and is empty where it
// does not apply. Only Input can start with text from the input.
type result struct {
	Line             int    `json:"line"`
	Wallet           string `json:"wallet,omitempty"`
	Verdict          string `json:"verdict"`
	FromHeight       string `json:"from_height,omitempty"`
	ThroughHeight    string `json:"through_height,omitempty"`
	ThroughTimestamp string `json:"through_timestamp,omitempty"`
	BurnIfRefuted    string `json:"burn_if_refuted,omitempty"`
	CommitIndex      string `json:"commit_index,omitempty"`
	Detail           string `json:"detail,omitempty"`
	Reason           string `json:"reason,omitempty"`
	FinalHeight      string `json:"final_height,omitempty"`
	SweptHeight      string `json:"swept_height,omitempty"`
	RequiredHeight   string `json:"required_height,omitempty"`
	BondsReturned    *bool  `json:"bonds_returned,omitempty"`
	ChainID          string `json:"chain_id,omitempty"`
	// Input maps each of Underwriter.KeptColumns to its cell. Only JSON Lines uses it.
	Input map[string]string `json:"input,omitempty"`

	kind bcrv1.VerdictKind
}

func formatKind(kind bcrv1.VerdictKind) string {
	if kind == Invalid {
		return "INVALID"
	}
	return display.FormatVerdictKind(kind)
}

func newResult(line int, commitIndex uint64, verdict *bcrv1.Verdict) result {
	row := result{
		Line:           line,
		Wallet:         verdict.GetWallet(),
		Verdict:        formatKind(verdict.GetKind()),
		CommitIndex:    strconv.FormatUint(commitIndex, 10),
		Reason:         display.FormatVerdictReason(verdict.GetReason()),
		FinalHeight:    display.FormatOptionalHeight(verdict.FinalHeight),
		SweptHeight:    display.FormatOptionalHeight(verdict.SweptHeight),
		RequiredHeight: display.FormatOptionalHeight(verdict.RequiredHeight),
		kind:           verdict.GetKind(),
	}
	if verdict.GetChainId() != 0 {
		row.ChainID = strconv.FormatUint(verdict.GetChainId(), 10)
	}
	if coverage := verdict.GetCoverage(); coverage != nil {
		row.FromHeight = strconv.FormatUint(coverage.GetFromHeight(), 10)
		row.ThroughHeight = strconv.FormatUint(coverage.GetThroughHeight(), 10)
		row.ThroughTimestamp = strconv.FormatUint(coverage.GetThroughTimestamp(), 10)
		row.BurnIfRefuted = strconv.FormatUint(coverage.GetBurnIfRefuted(), 10)
		row.BondsReturned = new(coverage.GetBondsReturned())
	}
	var details []string
	if event := verdict.GetEvent(); event != nil {
		details = append(details, display.FormatEvent(event))
	}
	for _, gap := range verdict.GetGaps() {
		details = append(details, "not covered: "+display.FormatGap(gap))
	}
	if verdict.GetRemedy() != "" {
		details = append(details, verdict.GetRemedy())
	}
	row.Detail = strings.Join(details, ", ")
	return row
}

func (u Underwriter) encodeResults(output io.Writer, entries []Entry, results []result, isFirstBatch bool) error {
	if u.JSONLines {
		encoder := json.NewEncoder(output)
		for i := range results {
			if len(u.KeptColumns) > 0 {
				results[i].Input = make(map[string]string)
			}
			for column, cell := range entries[i].KeptCells {
				results[i].Input[u.KeptColumns[column]] = cell
			}
			if err := encoder.Encode(&results[i]); err != nil {
				return err
			}
		}
		return nil
	}
	records := make([][]string, 0, 1+len(results))
	if isFirstBatch {
		records = append(records, u.buildCSVHeader())
	}
	for i, row := range results {
		var bondsReturned string
		if row.BondsReturned != nil {
			bondsReturned = strconv.FormatBool(*row.BondsReturned)
		}
		record := []string{
			strconv.Itoa(row.Line), row.Wallet, row.Verdict, row.FromHeight, row.ThroughHeight, row.ThroughTimestamp, row.BurnIfRefuted, row.CommitIndex,
			// Where the semicolon is the list separator, a spreadsheet starts a new cell after one.
			strings.ReplaceAll(row.Detail, ";", `\x3b`),
			row.Reason, row.FinalHeight, row.SweptHeight, row.RequiredHeight, bondsReturned, row.ChainID,
		}
		for _, cell := range entries[i].KeptCells {
			record = append(record, escapeFormula(cell))
		}
		records = append(records, record)
	}
	return csv.NewWriter(output).WriteAll(records)
}

// buildCSVHeader prefixes the name of a kept column with "input_" if another column has that name.
func (u Underwriter) buildCSVHeader() []string {
	header := slices.Clone(csvHeader)
	for _, name := range u.KeptColumns {
		for slices.ContainsFunc(header, func(existing string) bool { return strings.EqualFold(existing, name) }) {
			name = "input_" + name
		}
		header = append(header, escapeFormula(name))
	}
	return header
}

// formulaPattern matches the start of a formula, at the start of a cell or after another list separator.
var formulaPattern = regexp.MustCompile(`(^|[;\t\r\n])([ "]*[=+@-])`)

// escapeFormula inserts the apostrophe with which a spreadsheet keeps a cell as text.
func escapeFormula(cell string) string {
	if !strings.ContainsAny(cell, "=+@-") {
		return cell
	}
	return formulaPattern.ReplaceAllString(cell, "$1'$2")
}
