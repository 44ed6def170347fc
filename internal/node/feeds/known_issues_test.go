package feeds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Expected to fail: every claim should be swept within 2 s. The test passes while the throttle admits a whole surge until the lag shows it.
func TestKnownIssueSurgeIsAdmittedBeforeTheSweepLags(t *testing.T) {
	const sweepRate = 500
	_, maxLag := simulateSweep(t, 7*sweepRate, 0, func(_ time.Duration, _ []time.Duration, watermark int) int { return watermark + sweepRate/10 })
	t.Logf("lag %v", maxLag)
	require.Greater(t, maxLag, 3*time.Second)
}

// Expected to fail: a subscriber that refutes nothing should leave assignments to the designated watchers. The test passes while it takes them all.
func TestKnownIssueIdleSubscriberTakesEveryAssignmentInACrash(t *testing.T) {
	feed := new(sweepFeed)
	feed.refutationRate.addEvents(minCrashRefutations, minCrashRefutations)
	feed.undesignatedCount.Store(1)
	designatedCount, idleCount := 0, 0
	designated := newSweepSubscriber(feed, 10, func(response *bcrv1.StreamSweepResponse) error {
		designatedCount += int(response.GetAssignedCount())
		return nil
	})
	designated.isDesignated = true
	for _, batch := range linkSweepBatches(10, 20, 30, 40, 50) {
		_, err := designated.sendBatches(batch, batch)
		require.NoError(t, err)
		idleCount += int(sendSweepMessage(t, feed, []*sweepBatch{batch}).GetAssignedCount())
	}
	require.Zero(t, designatedCount)
	require.Equal(t, 40, idleCount)
}
