package harness

import (
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
)

// addSettlements needs SealedPerSecond.
func (r *Report) addSettlements(analysis *checker.Analysis, loadDuration time.Duration) {
	var settlementTimes, delays []time.Duration
	firstFinalization := history.Never
	for _, outcome := range analysis.Outcomes {
		if outcome.Seal == nil || outcome.Settlement == nil {
			continue
		}
		settled := analysis.FindCommitInterval(outcome.Settlement.CommitIndex).End
		settlementTimes = append(settlementTimes, settled)
		if outcome.IsFinal() {
			firstFinalization = min(firstFinalization, settled)
			delays = append(delays, measureSettlement(analysis, outcome.Seal, outcome.Settlement)-time.Duration(outcome.Seal.WindowMs)*time.Millisecond)
		}
	}
	if len(delays) == 0 {
		firstFinalization = 0
	}
	r.FinalizationDelay, r.SettledPerSecond = latency.Summarize(delays), measureSettledRate(settlementTimes, firstFinalization, loadDuration)
	r.ClaimsPerSecond = min(r.SealedPerSecond, r.SettledPerSecond)
}

// measureSettledRate computes Report.SettledPerSecond.
func measureSettledRate(settlementTimes []time.Duration, firstFinalization, loadDuration time.Duration) float64 {
	if len(settlementTimes) == 0 {
		return 0
	}
	if firstFinalization > loadDuration/2 {
		return float64(len(settlementTimes)) / max(loadDuration, slices.Max(settlementTimes)-firstFinalization).Seconds()
	}
	duringLoad := slices.DeleteFunc(settlementTimes, func(settled time.Duration) bool { return settled < firstFinalization || settled >= loadDuration })
	return float64(len(duringLoad)) / (loadDuration - firstFinalization).Seconds()
}
