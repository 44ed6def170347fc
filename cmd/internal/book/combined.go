package book

import (
	"context"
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

func (u Underwriter) fetchCombinedResults(ctx context.Context, batchIndex int, wallets []string) ([]result, error) {
	var verdicts []*bcrv1.CombinedVerdict
	var err error
	if u.CombinedCertifier != nil {
		verdicts, err = u.CombinedCertifier.CertifyBatch(ctx, batchIndex, wallets)
	} else {
		verdicts, err = u.Combined.GetVerdicts(ctx, wallets)
	}
	results := make([]result, len(verdicts))
	for i, verdict := range verdicts {
		row := &results[i]
		row.Wallet, row.kind, row.parts = verdict.GetWallet(), verdict.GetKind(), verdict.GetParts()
		row.Verdict, row.Chain, row.Reason = formatKind(row.kind), verdict.GetChain(), display.FormatVerdictReason(verdict.GetReason())
		row.setSweptTimestamp(verdict.GetSweptTimestamp())
		for _, part := range row.parts {
			if part.GetChain() == row.Chain {
				row.Detail = formatDetail(part.GetVerdict())
			}
		}
	}
	return results, err
}

func listPartResults(parts []*bcrv1.VerdictPart) (results []partResult) {
	for _, part := range parts {
		fields := newResult(part.GetCommitIndex(), part.GetVerdict()).verdictFields
		fields.Chain = part.GetChain()
		results = append(results, partResult{part.GetRegistryId(), fields})
	}
	return results
}

func (f Format) listPartColumns() (names []string) {
	for _, chain := range f.Chains {
		for _, name := range partHeader {
			names = append(names, chain+"_"+name)
		}
	}
	return names
}

func (f Format) appendPartCells(record []string, parts []*bcrv1.VerdictPart) []string {
	if len(parts) == 0 {
		return append(record, make([]string, len(f.Chains)*len(partHeader))...)
	}
	for _, part := range parts {
		verdict := part.GetVerdict()
		record = append(record, formatKind(verdict.GetKind()), display.FormatVerdictReason(verdict.GetReason()),
			display.FormatOptionalHeight(verdict.SweptHeight), strconv.FormatUint(part.GetCommitIndex(), 10))
	}
	return record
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
		row.Chain, row.parts, row.CommitIndex = change.GetChain(), change.GetParts(), ""
	}
	for _, part := range row.parts {
		if part.GetChain() == row.Chain {
			row.CommitIndex = strconv.FormatUint(part.GetCommitIndex(), 10)
		}
	}
	return row
}
