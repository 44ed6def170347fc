package book

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"io"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wuyan-lending/bcr/cmd/internal/display"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var csvHeader = []string{
	"line", "wallet", "verdict", "from_height", "through_height", "through_timestamp", "burn_if_refuted", "commit_index", "detail",
	"reason", "final_height", "swept_height", "required_height", "bonds_returned", "chain_id",
}

// trailingHeader follows the kept columns, whose positions v0.3.0 documented.
var trailingHeader = []string{"swept_timestamp", "swept_age_seconds"}

// changeHeader is the columns of a Follower's output.
var changeHeader = []string{"time", "line", "wallet", "verdict", "reason", "commit_index", "detail"}

// Format selects the encoding of results.
type Format struct {
	// KeptColumns is the Columns.Kept with which the entries were read.
	KeptColumns []string
	// JSONLines selects JSON Lines instead of CSV.
	JSONLines bool
	// Chains has the name of each part of a combined verdict. It is nil for the verdicts of one chain.
	Chains []string
	// IsGrouped gives one row for each value of the first of KeptColumns: that of its worst wallet, with a count.
	IsGrouped bool

	isChangeLog bool
}

// result is one output row. A 64-bit integer is a decimal string, as in the API's JSON, and is empty where it
// does not apply. Only Input can start with text from the input.
type result struct {
	Time string `json:"time,omitempty"`
	Line int    `json:"line"`
	verdictFields
	// WalletCount is the number of rows of a group.
	WalletCount int `json:"wallet_count,omitempty"`
	// Input maps each of Format.KeptColumns to its cell. Only JSON Lines uses it.
	Input map[string]string `json:"input,omitempty"`

	kind           bcrv1.VerdictKind
	sweptTimestamp uint64
	keptCells      []string
	// parts is nil unless the row has a combined verdict.
	parts *encodedParts
}

// verdictFields is what a row and a part of it have in common.
type verdictFields struct {
	Wallet           string `json:"wallet,omitempty"`
	Verdict          string `json:"verdict"`
	Chain            string `json:"chain,omitempty"`
	FromHeight       string `json:"from_height,omitempty"`
	ThroughHeight    string `json:"through_height,omitempty"`
	ThroughTimestamp string `json:"through_timestamp,omitempty"`
	BurnIfRefuted    string `json:"burn_if_refuted,omitempty"`
	CommitIndex      string `json:"commit_index,omitempty"`
	Detail           string `json:"detail,omitempty"`
	Reason           string `json:"reason,omitempty"`
	SweptTimestamp   string `json:"swept_timestamp,omitempty"`
	SweptAgeSeconds  string `json:"swept_age_seconds,omitempty"`
	FinalHeight      string `json:"final_height,omitempty"`
	SweptHeight      string `json:"swept_height,omitempty"`
	RequiredHeight   string `json:"required_height,omitempty"`
	BondsReturned    *bool  `json:"bonds_returned,omitempty"`
	ChainID          string `json:"chain_id,omitempty"`
	// PolicyVersion is only in JSON Lines.
	PolicyVersion string `json:"policy_version,omitempty"`
}

// forEntry returns r as the result of entry.
func (r result) forEntry(entry *Entry) result {
	r.Line, r.keptCells = entry.Line, entry.KeptCells
	return r
}

func newInvalidResult(entry *Entry) result {
	return result{verdictFields: verdictFields{Verdict: formatKind(Invalid), Detail: entry.Err.Error()}}.forEntry(entry)
}

func formatKind(kind bcrv1.VerdictKind) string {
	if kind == Invalid {
		return "INVALID"
	}
	return display.FormatVerdictKind(kind)
}

func newResult(commitIndex uint64, verdict *bcrv1.Verdict) result {
	row := result{kind: verdict.GetKind(), verdictFields: verdictFields{
		Wallet:         verdict.GetWallet(),
		Verdict:        formatKind(verdict.GetKind()),
		CommitIndex:    strconv.FormatUint(commitIndex, 10),
		Reason:         display.FormatVerdictReason(verdict.GetReason()),
		FinalHeight:    display.FormatOptionalHeight(verdict.FinalHeight),
		SweptHeight:    display.FormatOptionalHeight(verdict.SweptHeight),
		RequiredHeight: display.FormatOptionalHeight(verdict.RequiredHeight),
		PolicyVersion:  verdict.GetPolicyVersion(),
		Detail:         formatDetail(verdict),
	}}
	if verdict.GetChainId() != 0 {
		row.ChainID = strconv.FormatUint(verdict.GetChainId(), 10)
	}
	row.setSweptTimestamp(verdict.GetSweptTimestamp())
	if coverage := verdict.GetCoverage(); coverage != nil {
		row.FromHeight = strconv.FormatUint(coverage.GetFromHeight(), 10)
		row.ThroughHeight = strconv.FormatUint(coverage.GetThroughHeight(), 10)
		row.ThroughTimestamp = strconv.FormatUint(coverage.GetThroughTimestamp(), 10)
		row.BurnIfRefuted = strconv.FormatUint(coverage.GetBurnIfRefuted(), 10)
		row.BondsReturned = new(coverage.GetBondsReturned())
	}
	return row
}

func (r *result) setSweptTimestamp(timestamp uint64) {
	r.sweptTimestamp = timestamp
	r.formatSweptTimestamp(timestamp)
}

func (f *verdictFields) formatSweptTimestamp(timestamp uint64) {
	if timestamp != 0 {
		f.SweptTimestamp = strconv.FormatUint(timestamp, 10)
		f.SweptAgeSeconds = strconv.FormatInt(max(time.Now().Unix()-int64(timestamp), 0), 10)
	}
}

func formatDetail(verdict *bcrv1.Verdict) string {
	var details []string
	if event := verdict.GetEvent(); event != nil {
		details = append(details, display.FormatEventWithAmounts(event))
	}
	for _, gap := range verdict.GetGaps() {
		details = append(details, "not covered: "+display.FormatGap(gap))
	}
	if verdict.GetRemedy() != "" {
		details = append(details, verdict.GetRemedy())
	}
	return strings.Join(details, ", ")
}

func (f Format) encodeResults(output io.Writer, results iter.Seq[result], needsHeader bool) error {
	if f.JSONLines {
		return f.encodeJSONLines(output, results)
	}
	var line bytes.Buffer
	writer := csv.NewWriter(&line)
	writeRecord := func(record []string, parts *encodedParts) error {
		_ = writer.Write(record) // A buffer cannot fail.
		writer.Flush()
		return writeLine(output, &line, "\n", parts)
	}
	if needsHeader {
		if err := writeRecord(f.buildCSVHeader(), nil); err != nil {
			return err
		}
	}
	var record []string
	for row := range results {
		record = f.appendCells(record[:0], &row)
		if err := writeRecord(record, row.parts); err != nil {
			return err
		}
	}
	return nil
}

func (f Format) encodeJSONLines(output io.Writer, results iter.Seq[result]) error {
	var line bytes.Buffer
	encoder, input := json.NewEncoder(&line), make(map[string]string)
	var row result
	for row = range results {
		row.Input = input
		clear(input)
		for column, cell := range row.keptCells {
			input[f.KeptColumns[column]] = cell
		}
		if err := encoder.Encode(&row); err != nil {
			return err
		}
		if err := writeLine(output, &line, "}\n", row.parts); err != nil {
			return err
		}
	}
	return nil
}

func (f Format) appendCells(record []string, row *result) []string {
	line, detail := strconv.Itoa(row.Line), escapeSemicolons(row.Detail)
	switch {
	case f.isChangeLog:
		record = append(record, row.Time, line, row.Wallet, row.Verdict, row.Reason, row.CommitIndex, detail)
	case f.Chains != nil:
		record = append(record, line, row.Wallet, row.Verdict, row.Chain, row.Reason, detail, row.SweptTimestamp, row.SweptAgeSeconds)
	default:
		var bondsReturned string
		if row.BondsReturned != nil {
			bondsReturned = strconv.FormatBool(*row.BondsReturned)
		}
		record = append(record, line, row.Wallet, row.Verdict, row.FromHeight, row.ThroughHeight, row.ThroughTimestamp, row.BurnIfRefuted,
			row.CommitIndex, detail, row.Reason, row.FinalHeight, row.SweptHeight, row.RequiredHeight, bondsReturned, row.ChainID)
	}
	for _, cell := range row.keptCells {
		record = append(record, escapeFormula(cell))
	}
	if f.IsGrouped {
		record = append(record, strconv.Itoa(row.WalletCount))
	}
	switch {
	case f.isChangeLog && f.Chains != nil:
		return appendPartCells(append(record, row.Chain), row.parts, 1)
	case f.isChangeLog:
		return record
	case f.Chains != nil:
		return appendPartCells(record, row.parts, len(f.Chains)*len(partHeader))
	default:
		return append(record, row.SweptTimestamp, row.SweptAgeSeconds)
	}
}

func (f Format) buildCSVHeader() []string {
	header, trailing := slices.Clone(csvHeader), trailingHeader
	switch {
	case f.isChangeLog && f.Chains != nil:
		header, trailing = slices.Clone(changeHeader), combinedChangeHeader
	case f.isChangeLog:
		header, trailing = slices.Clone(changeHeader), nil
	case f.Chains != nil:
		header, trailing = slices.Clone(combinedHeader), f.listPartColumns(partHeader)
	}
	if f.IsGrouped {
		trailing = slices.Concat([]string{"wallet_count"}, trailing)
	}
	return f.insertKeptColumns(header, trailing)
}

// insertKeptColumns returns the whole header. It prefixes the name of a kept column with "input_" if another column has that name.
func (f Format) insertKeptColumns(header, trailing []string) []string {
	for _, name := range f.KeptColumns {
		for slices.ContainsFunc(slices.Concat(header, trailing), func(existing string) bool { return strings.EqualFold(existing, name) }) {
			name = "input_" + name
		}
		header = append(header, escapeFormula(name))
	}
	return append(header, trailing...)
}

// escapeSemicolons keeps a spreadsheet whose list separator is the semicolon from starting a new cell in detail.
func escapeSemicolons(detail string) string { return strings.ReplaceAll(detail, ";", `\x3b`) }

// formulaPattern matches the start of a formula, at the start of a cell or after another list separator.
var formulaPattern = regexp.MustCompile(`(^|[;\t\r\n])([ "]*[=+@-])`)

// escapeFormula inserts the apostrophe with which a spreadsheet keeps a cell as text.
func escapeFormula(cell string) string {
	if !strings.ContainsAny(cell, "=+@-") {
		return cell
	}
	return formulaPattern.ReplaceAllString(cell, "$1'$2")
}
