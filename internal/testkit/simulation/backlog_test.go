package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

func TestLeaderSendsNoAppendToAFollowerWithAFullBacklog(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	stalled := followers[0]
	stalled.applyStalledUntil = c.now + 1500*time.Millisecond
	for range 30 {
		c.requireWrite(leader)
	}
	c.runFor(100 * time.Millisecond)
	appendCount := 0
	c.intercept = func(sent envelope) bool {
		if sent.to == stalled.id && sent.lane == lanes.Log {
			appendCount++
		}
		return false
	}
	c.requireWrite(leader)
	c.runFor(300 * time.Millisecond)
	require.Zero(t, appendCount)

	commitIndex := leader.getStatus().CommitIndex
	c.waitUntil("the follower has caught up", func() bool { return stalled.getStatus().AppliedIndex >= commitIndex })
}
