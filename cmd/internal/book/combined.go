package book

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"strconv"
	"strings"

	"github.com/wuyan-lending/bcr/cmd/internal/display"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var (
	// combinedHeader replaces csvHeader for several chains. The kept columns follow, and then partHeader for each chain.
	combinedHeader = []string{"line", "wallet", "verdict", "chain", "reason", "detail", "swept_timestamp", "swept_age_seconds"}
	partHeader     = []string{"verdict", "reason", "swept_height", "commit_index"}
	// combinedChangeHeader follows the kept columns of a Follower. It names no chain, so a log can continue after one is added.
	combinedChangeHeader = []string{"chain", "parts"}
)

// partResult is one chain's part of a row in JSON Lines.
type partResult struct {
	RegistryID string `json:"registry_id"`
	verdictFields
}

// encodedParts is the parts of a combined verdict in one Format. The rows of wallets with the same parts share it.
type encodedParts struct {
	// lineEnd replaces the end of a row's line: the closing brace, if any, and the newline.
	lineEnd string
	// unclaimedChains has the names of the parts that are HISTORY_UNCLAIMED.
	unclaimedChains []string
}

func (u Underwriter) fetchCombinedResults(ctx context.Context, batchIndex int, wallets []string) ([]result, error) {
	if u.CombinedCertifier != nil {
		verdicts, err := u.CombinedCertifier.CertifyBatch(ctx, batchIndex, wallets)
		return u.newCombinedResults(verdicts), err
	}
	outlines, indexes, err := u.Combined.GetOutlines(ctx, wallets)
	distinct, results := u.newCombinedResults(outlines), make([]result, len(indexes))
	for i, index := range indexes {
		results[i] = distinct[index]
		results[i].Wallet = wallets[i]
	}
	return results, err
}

func (f Format) newCombinedResults(verdicts []*bcrv1.CombinedVerdict) []result {
	results := make([]result, len(verdicts))
	for i, verdict := range verdicts {
		row := &results[i]
		row.Wallet, row.kind, row.parts = verdict.GetWallet(), verdict.GetKind(), f.encodeParts(verdict.GetParts())
		row.Verdict, row.Chain, row.Reason = formatKind(row.kind), verdict.GetChain(), display.FormatVerdictReason(verdict.GetReason())
		row.setSweptTimestamp(verdict.GetSweptTimestamp())
		for _, part := range verdict.GetParts() {
			if part.GetChain() == row.Chain {
				row.Detail = formatDetail(part.GetVerdict())
			}
			if row.kind != bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND && part.GetVerdict().GetReason() == bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED {
				row.parts.unclaimedChains = append(row.parts.unclaimedChains, part.GetChain())
			}
		}
	}
	return results
}

func (f Format) encodeParts(parts []*bcrv1.VerdictPart) *encodedParts {
	encoded := new(encodedParts)
	switch {
	case f.JSONLines:
		results := make([]partResult, len(parts))
		for i, part := range parts {
			verdict := part.GetVerdict()
			results[i] = partResult{part.GetRegistryId(), verdictFields{
				Verdict: formatKind(verdict.GetKind()), Chain: part.GetChain(), CommitIndex: strconv.FormatUint(part.GetCommitIndex(), 10),
				Detail: formatDetail(verdict), Reason: display.FormatVerdictReason(verdict.GetReason()),
				SweptHeight: display.FormatOptionalHeight(verdict.SweptHeight), PolicyVersion: verdict.GetPolicyVersion(),
			}}
			results[i].formatSweptTimestamp(verdict.GetSweptTimestamp())
		}
		array, _ := json.Marshal(results) // It has only strings.
		encoded.lineEnd = `,"parts":` + string(array) + "}\n"
	case f.isChangeLog:
		encoded.lineEnd = "," + formatParts(parts) + "\n" // No name of a chain, kind or reason needs quotes.
	default:
		cells := make([]string, 0, len(parts)*len(partHeader))
		for _, part := range parts {
			verdict := part.GetVerdict()
			cells = append(cells, formatKind(verdict.GetKind()), display.FormatVerdictReason(verdict.GetReason()),
				display.FormatOptionalHeight(verdict.SweptHeight), strconv.FormatUint(part.GetCommitIndex(), 10))
		}
		encoded.lineEnd = "," + strings.Join(cells, ",") + "\n"
	}
	return encoded
}

func (f Format) listPartColumns(header []string) (names []string) {
	for _, chain := range f.Chains {
		for _, name := range header {
			names = append(names, chain+"_"+name)
		}
	}
	return names
}

// appendPartCells appends cellCount empty cells for a row without parts. Those of other rows are in their lineEnd.
func appendPartCells(record []string, parts *encodedParts, cellCount int) []string {
	if parts == nil {
		return append(record, make([]string, cellCount)...)
	}
	return record
}

// writeLine empties line, which ends with lineEnd, and writes it with parts, unless that is nil.
func writeLine(output io.Writer, line *bytes.Buffer, lineEnd string, parts *encodedParts) error {
	if parts != nil {
		line.Truncate(line.Len() - len(lineEnd))
		line.WriteString(parts.lineEnd)
	}
	_, err := line.WriteTo(output)
	return err
}

// formatParts returns a cell such as "ethereum:CLEAN:81 base:UNKNOWN:0", with each part's commit index.
func formatParts(parts []*bcrv1.VerdictPart) string {
	texts := make([]string, len(parts))
	for i, part := range parts {
		texts[i] = part.GetChain() + ":" + formatKind(part.GetVerdict().GetKind()) + ":" + strconv.FormatUint(part.GetCommitIndex(), 10)
	}
	return strings.Join(texts, " ")
}

// newChangeResult returns the row of change without a wallet. The commit index of a combined change is that of its chain.
func (f Format) newChangeResult(commitIndex uint64, change *bcrv1.VerdictChange) result {
	row := newResult(commitIndex, &bcrv1.Verdict{Kind: change.GetKind(), Reason: change.GetReason(), Event: change.GetEvent()})
	if f.Chains != nil {
		row.Chain, row.CommitIndex = change.GetChain(), ""
	}
	if len(change.GetParts()) > 0 {
		row.parts = f.encodeParts(change.GetParts())
	}
	for _, part := range change.GetParts() {
		if part.GetChain() == row.Chain {
			row.CommitIndex = strconv.FormatUint(part.GetCommitIndex(), 10)
		}
	}
	return row
}
