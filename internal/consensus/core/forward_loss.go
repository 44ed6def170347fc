package core

import "time"

const (
	// forwardLossTimeout is the time after its expiry from which a forward is lost rather than delayed by load.
	forwardLossTimeout = time.Second
	// forwardLossWindow is the time within which a second loss shows a lasting fault rather than one reset connection.
	forwardLossWindow = time.Minute
	// forwardProbeBytes gives each follower's ping several packets of any usual MTU.
	forwardProbeBytes = 16 << 10
)

// forwardMonitor replaces a leader that commits its ticks but does not receive this follower's writes, as when large
// packets to it are dropped. The follower first sends large pings to the others, to rule out its own network.
type forwardMonitor struct {
	// overdue is the oldest forward that has expired without a receipt and is not counted as lost yet, or nil.
	overdue *forward
	// lastLost is the last forward that was counted, or nil.
	lastLost *forward
}

func (c *Core) monitorForwards(now time.Duration) {
	monitor := &c.proposals.monitor
	lost, previous := monitor.overdue, monitor.lastLost
	if lost == nil || now-lost.sentAt < c.getProgressTimeout()+forwardLossTimeout {
		return
	}
	monitor.overdue, monitor.lastLost = nil, lost
	if c.leadership != nil || previous == nil || previous.term != c.election.term || lost.sentAt-previous.sentAt > forwardLossWindow {
		return
	}
	c.startPingRound(forwardProbeBytes*uint64(len(c.listOtherFollowers())), func(time.Duration) {
		c.config.Logger.Warn("replacing a leader that does not receive forwarded writes", "leader", c.election.leaderID)
		c.RequestHandover(AnyVoter)
	})
}
