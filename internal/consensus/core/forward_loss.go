package core

import (
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/clock"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const (
	// forwardLossTimeout is the time after its expiry from which a forward is lost rather than delayed by load.
	forwardLossTimeout = time.Second
	// forwardLossWindow is the time within which a second loss shows a lasting fault rather than one reset connection.
	forwardLossWindow = time.Minute
	// maxContactAge allows for the interval between ticks, and for a round trip.
	maxContactAge = 5 * clock.TickInterval / 2
	// forwardProbeBytes gives each ping several packets of any usual MTU.
	forwardProbeBytes = 16 << 10
)

// forwardMonitor replaces a leader that commits its ticks but does not receive this follower's writes, as when large
// packets to it are dropped. Such a leader still credits the clock. To rule out its own network, the follower counts only the forwards
// during which it stayed in contact with the leader, and first sends large pings to the others.
type forwardMonitor struct {
	// overdue is the oldest forward that has expired without a receipt and is not counted as lost yet, or nil.
	overdue *forward
	// lastLost is the last forward that was counted, or nil.
	lastLost *forward
	// interruptedAt is the last time that the contact with the leader was older than maxContactAge.
	interruptedAt time.Duration
}

func (c *Core) monitorForwards(now time.Duration) {
	monitor := &c.proposals.monitor
	if now-c.quorum.contactAt > maxContactAge {
		monitor.interruptedAt = now
	}
	lost, previous := monitor.overdue, monitor.lastLost
	if lost == nil || now-lost.sentAt < c.getProgressTimeout()+forwardLossTimeout {
		return
	}
	if monitor.overdue = nil; lost.sentAt < monitor.interruptedAt {
		return
	}
	monitor.lastLost = lost
	if c.leadership != nil || previous == nil || previous.term != c.election.term || lost.sentAt-previous.sentAt > forwardLossWindow {
		return
	}
	c.startPingRound(&pb.Ping{Padding: make([]byte, forwardProbeBytes)}, func([]uint64) {
		c.config.Logger.Warn("replacing a leader that does not receive forwarded writes", "leader", c.election.leaderID)
		c.RequestHandover(AnyVoter)
	})
}
