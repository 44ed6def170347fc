package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (e envelope) isLarge() bool {
	return e.message.GetForward() != nil || len(e.message.GetPing().GetPadding()) > 0
}

// attemptWrites writes through target for 10 s, and returns the result of the last write.
func (c *cluster) attemptWrites(target *host) (err error) {
	for end := c.now + 10*time.Second; c.now < end; c.runFor(100 * time.Millisecond) {
		err = c.waitForAnswer(c.proposeTransfer(target))
	}
	return err
}

func TestLeaderThatReceivesNoWritesIsReplaced(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c := startCluster(t, voterCount)
		leader, followers := c.getRoles()
		c.intercept = func(sent envelope) bool { return sent.to == leader.id && sent.isLarge() }
		require.NoError(t, c.attemptWrites(followers[0]))
	}
}

func TestFollowerThatSendsNoWritesKeepsLeader(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	term := leader.getStatus().Term
	c.intercept = func(sent envelope) bool { return sent.from == followers[0].id && sent.isLarge() }
	require.Error(t, c.attemptWrites(followers[0]))
	require.Equal(t, term, leader.getStatus().Term)
}
