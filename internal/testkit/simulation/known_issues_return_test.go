package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Expected to fail: three running replicas of five should accept writes. The test passes while they first wait until one of them has
// applied the log that it missed.
func TestKnownIssueWritesWaitForAReturningReplica(t *testing.T) {
	meter, killed := cutPowerDuringReturn(t, 1)
	meter.runFor(time.Second) // The writes that had committed are answered.

	meter.latencies = nil
	isWriteAnswered := func() bool { return len(meter.latencies) > 0 }
	require.False(t, meter.runUntil(3*time.Second, isWriteAnswered))
	require.False(t, killed.isReady())
	require.True(t, meter.runUntil(6*time.Second, isWriteAnswered))
}

// Expected to fail: a restarted replica should serve within 10 s. The test passes while one that applies more slowly than before its
// crash needs longer, because the leader has paced the log by its former speed.
func TestKnownIssueReplicaThatReturnsSlowerServesLate(t *testing.T) {
	meter, killed, _ := killLeaderUnderLoad(t, 100)
	meter.runFor(13 * time.Second)
	killed.extraEntryApplyDelay = meter.entryApplyDelay / 2
	killed.startProcess()
	require.False(t, meter.runUntil(10*time.Second, killed.isReady))
	require.True(t, meter.runUntil(20*time.Second, killed.isReady))
}
