package harness

import (
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
)

// summarizeNoQuorumWaits measures how long running replicas without a quorum held write attempts. An attempt of any
// outcome counts with its overlap with a quorum outage. A refusal outside the outages, as from an isolated replica,
// counts in full.
func summarizeNoQuorumWaits(analysis *checker.Analysis, injected []Fault) latency.Summary {
	var waits []time.Duration
	for write := range analysis.YieldWrites {
		var wait time.Duration
		for _, outage := range analysis.Availability {
			wait = max(wait, min(outage.End, write.End)-max(outage.Start, write.Start))
		}
		if wait == 0 && write.Reason == apierror.NoQuorum {
			wait = write.End - write.Start
		}
		if wait > 0 && !slices.ContainsFunc(injected, func(fault Fault) bool { return fault.pausesReplicaOf(write) }) {
			waits = append(waits, wait)
		}
	}
	return latency.Summarize(waits)
}

func (f Fault) pausesReplicaOf(call *history.Call) bool {
	isPaused := f.Kind == faults.Pause && slices.Contains(f.ReplicaIDs, uint64(call.ReplicaIndex)+1) ||
		f.Kind == faults.GatewayPause && call.ReplicaIndex >= load.FirstGatewayIndex
	return isPaused && f.StartMs < latency.ToMilliseconds(call.End) && latency.ToMilliseconds(call.Start) < f.EndMs
}
