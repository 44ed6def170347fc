package harness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
)

func TestNoQuorumWaitCountsOnlyTheOutageOnRunningReplicas(t *testing.T) {
	attempt := history.Call{Interval: history.Interval{End: 3 * time.Second}, Reason: apierror.OutcomeUnknown}
	pausedAttempt := attempt
	pausedAttempt.ReplicaIndex = 1
	analysis := &checker.Analysis{
		History:      &history.History{SealWrites: []history.Write{{Call: attempt}, {Call: pausedAttempt}}},
		Availability: history.Availability{{Start: 2 * time.Second, End: 5 * time.Second}},
	}
	pause := Fault{Kind: faults.Pause, ReplicaIDs: []uint64{2}, StartMs: 2000, EndMs: 5000}
	require.Equal(t, latency.Summary{P50: 1000, P99: 1000, Max: 1000, Count: 1}, summarizeNoQuorumWaits(analysis, []Fault{pause}))
}
