package clock

import "time"

// MaxGain is the most by which the clock may advance faster than real time between two linearizable reads.
const MaxGain = 500 * time.Millisecond

// gainLimiter bounds how far the clock catches up after credit was late. It is a leaky bucket that credit fills and real
// time drains. A read may lack the credit of every tick that is not known to be committed, so the level never drains below that.
type gainLimiter struct {
	// level is the highest gain over any earlier read that a read of the last proposed tick can show at updatedAt.
	level, updatedAt time.Duration
	// unreported holds the ticks with credit that no replica has reported as applied, oldest first.
	unreported []tickCredit
}

type tickCredit struct {
	sequence uint64
	credit   time.Duration
}

// limitCredit returns the part of credit, in whole milliseconds, that the tick with the given sequence number may carry.
func (g *gainLimiter) limitCredit(now time.Duration, sequence uint64, credit, steadyLatency time.Duration) time.Duration {
	// The credit of one steadyLatency is always in flight. A limit below that would slow the clock on a slow path.
	limit := max(MaxGain, steadyLatency+2*TickInterval)
	g.level = min(g.level, limit)
	g.drainLevel(now)
	if credit = min(credit, limit-g.level).Truncate(time.Millisecond); credit <= 0 {
		return 0
	}
	g.level += credit
	g.unreported = append(g.unreported, tickCredit{sequence, credit})
	return credit
}

// addReport records that a replica has applied the tick with the given sequence number, which is therefore committed.
func (g *gainLimiter) addReport(now time.Duration, sequence uint64) {
	g.drainLevel(now)
	for len(g.unreported) > 0 && g.unreported[0].sequence <= sequence {
		g.unreported = g.unreported[1:]
	}
}

func (g *gainLimiter) drainLevel(now time.Duration) {
	var unreportedCredit time.Duration
	for _, tick := range g.unreported {
		unreportedCredit += tick.credit
	}
	g.level, g.updatedAt = max(g.level-(now-g.updatedAt), unreportedCredit), now
}
