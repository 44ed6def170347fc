package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
)

// A replica whose disk is healthy should refuse with apierror.Overloaded. See journal/bug-slow-apply-blamed-on-disk.md.
func TestKnownIssueSlowApplyIsReportedAsAStorageFailure(t *testing.T) {
	const applyDuration = 4 * time.Second
	c := startCluster(t, 3)
	leader, followers := c.getRoles()
	slow := followers[0]
	slow.applyStalledUntil = c.now + applyDuration
	c.requireWrite(leader)
	reportsStorageFailure := func() bool { return apierror.ReasonOf(slow.process.status.Refusal) == apierror.StorageFailure }
	require.True(t, c.runUntil(applyDuration, reportsStorageFailure), "the issue is fixed: remove its row from docs/known-issues.md")
	require.ErrorContains(t, slow.process.status.Refusal, "is stalled")
	c.waitUntilReady(slow)
}
