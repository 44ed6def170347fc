package harness

import (
	"context"
	"fmt"
	"sort"
	"time"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
)

// ArchiveReport describes the archive of a run.
type ArchiveReport struct {
	// DirectShare is that of the gateways' pack bytes that went straight to the archive, since their last start.
	DirectShare float64 `json:"direct_share"`
	// Delay is the time from a seal's acknowledgement until the archive has the log through it, which is what the loss of the site
	// would cost. The proxy of a run with faults measures it.
	Delay latency.Summary `json:"delay_ms,omitzero"`
	// RecoveryMs has, for each fault, the time from its end until the archive had every seal that was acknowledged by then.
	RecoveryMs []float64 `json:"recovery_ms,omitempty"`
}

// checkArchive adds a failed restore to the failures of recorded.
func (c *cluster) checkArchive(ctx context.Context, recorded *history.History, injected []Fault) *ArchiveReport {
	var directBytes, totalBytes float64
	for _, url := range c.gatewayURLs {
		if byRoute := c.ScrapeMetrics(ctx, url)["bcr_packs_written_bytes_total"]; len(byRoute) == 2 { // In the order of the labels
			directBytes, totalBytes = directBytes+byRoute[0], totalBytes+byRoute[0]+byRoute[1]
		}
	}
	var claimCount uint64
	for i := range recorded.Decisions {
		if recorded.Decisions[i].Kind == history.Seal {
			claimCount++
		}
	}
	if err := c.injector.CheckRestores(ctx, c.local, recorded.Setup.FinalCommitIndex, claimCount); err != nil {
		recorded.Failures = append(recorded.Failures, fmt.Sprint("restore the archive: ", err))
	}
	report := &ArchiveReport{DirectShare: directBytes / max(totalBytes, 1)}
	if prefixes := joinRanges(c.injector.ListArchivedRanges()); len(prefixes) > 0 {
		report.addDelays(recorded, injected, prefixes)
	}
	return report
}

func (r *ArchiveReport) addDelays(recorded *history.History, injected []Fault, prefixes []faults.ArchivedRange) {
	r.RecoveryMs = make([]float64, len(injected))
	var delays []time.Duration
	for _, write := range recorded.SealWrites {
		index := sort.Search(len(prefixes), func(i int) bool { return prefixes[i].LastIndex >= write.CommitIndex })
		if !write.IsSuccess() || index == len(prefixes) { // The restore has failed in the second case.
			continue
		}
		archivedTime := prefixes[index].Time.Sub(recorded.Setup.StartTime)
		delays = append(delays, max(archivedTime-write.End, 0))
		for i, fault := range injected {
			if latency.ToMilliseconds(write.End) <= fault.EndMs {
				r.RecoveryMs[i] = max(r.RecoveryMs[i], latency.ToMilliseconds(archivedTime)-fault.EndMs)
			}
		}
	}
	r.Delay = latency.Summarize(delays)
}

// joinRanges takes ranges in the order of their times, and returns the range from index 0 that was complete at each.
func joinRanges(ranges []faults.ArchivedRange) (prefixes []faults.ArchivedRange) {
	var lastIndex uint64
	for count := range ranges {
		for hasGrown := true; hasGrown; {
			hasGrown = false
			for _, stored := range ranges[:count+1] {
				if stored.AfterIndex <= lastIndex && lastIndex < stored.LastIndex {
					lastIndex, hasGrown = stored.LastIndex, true
				}
			}
		}
		prefixes = append(prefixes, faults.ArchivedRange{LastIndex: lastIndex, Time: ranges[count].Time})
	}
	return prefixes
}
