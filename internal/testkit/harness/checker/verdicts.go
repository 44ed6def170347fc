package checker

import (
	"slices"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func acceptEveryClaim(*Outcome) bool { return true }
func acceptNoClaim(*Outcome) bool    { return false }

// checkVerdicts recomputes each verdict from the oracle's claims and their statuses at the verdict's commit index.
func (a *Analysis) checkVerdicts(result *Result) {
	wallets := a.indexWallets()
	for read := range a.Verdicts {
		if !read.IsSuccess() || a.foreignSubjects[read.Policy.Subject] {
			continue
		}
		switch wallet := wallets.getRecord(read.Policy); {
		case wallet.hasProvenEvent(read.CommitIndex, read.Policy.FromHeight):
			result.CheckCondition(read.Kind == eventsFound && read.Height >= read.Policy.FromHeight && wallet.hasProvenEvent(read.CommitIndex, read.Height),
				"the verdict %+v has the wrong kind or height; expected %v", read, eventsFound)
		case read.MaxLag == 0:
			checkPastVerdict(result, &wallet, read)
		default:
			a.checkCurrentVerdict(result, &wallet, read)
		}
	}
}

// checkPastVerdict checks a verdict without a tail on a wallet without a proven event.
func checkPastVerdict(result *Result, wallet *walletRecord, read *history.VerdictRead) {
	expected, countsWhileOpen := unknown, acceptNoClaim
	if wallet.isCovered(read, read.Policy.ThroughHeight+1, acceptNoClaim) {
		expected = clean
	} else if wallet.isCovered(read, read.Policy.ThroughHeight+1, acceptEveryClaim) {
		expected, countsWhileOpen = pending, acceptEveryClaim
	}
	isHeightCovered := expected == unknown || (read.Height >= read.Policy.ThroughHeight && wallet.isCovered(read, read.Height+1, countsWhileOpen))
	result.CheckCondition(read.Kind == expected && isHeightCovered, "the verdict %+v has the wrong kind or height; expected %v", read, expected)
}

// checkCurrentVerdict checks a verdict with a tail on a wallet without a proven event. The feed shows neither watermarks
// nor the head that a replica requires, so this takes the verdict's own heights, and checkCleanVerdicts bounds them.
func (a *Analysis) checkCurrentVerdict(result *Result, wallet *walletRecord, read *history.VerdictRead) {
	mayBeSwept := func(outcome *Outcome) bool { return a.findSweepOutageEnd(outcome.Seal) <= read.End }
	result.CheckCondition(wallet.isCovered(read, read.FinalEnd, acceptNoClaim) && wallet.isCovered(read, read.SweptEnd, mayBeSwept),
		"the verdict %+v overstates its final or swept height", read)
	isClaimed := wallet.isCovered(read, read.RequiredEnd, acceptEveryClaim)
	var isJustified bool
	switch {
	case read.Kind == clean:
		isJustified = read.FinalEnd > read.Policy.FromHeight && read.RequiredEnd > 0 && read.SweptEnd >= read.RequiredEnd
	case read.Kind == pending:
		isJustified = isClaimed && !wallet.isCovered(read, read.RequiredEnd, acceptNoClaim)
	case read.VerdictReason == bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED && read.UsesReplicaClock && a.mayHaveClockAhead(read):
		isJustified = read.Kind == unknown // A replica whose wall clock is ahead has a target above the required height.
	case read.VerdictReason == bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED || read.VerdictReason == bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED:
		isJustified = read.Kind == unknown && !isClaimed
	default:
		isJustified = read.Kind == unknown
	}
	result.CheckCondition(isJustified, "the claims at its commit index do not justify the kind of the verdict %+v", read)
}

// mayHaveClockAhead reports whether read overlaps a fault that set a replica's wall clock ahead.
func (a *Analysis) mayHaveClockAhead(read *history.VerdictRead) bool {
	return slices.ContainsFunc(a.ClockSkews, func(skew history.Interval) bool { return skew.Start <= read.End && read.Start <= skew.End })
}
