package main

import (
	"math"
	"slices"
	"sort"
	"time"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Both limits are from P2 in docs/guarantees.md.
const (
	// maxCommitLatency is the longest interruption that does not stop the challenge clock.
	maxCommitLatency = 400 * time.Millisecond
	maxClockGain     = 500 * time.Millisecond
)

type outage struct{ start, end time.Duration }

func isProbe(op *operation) bool {
	_, ok := op.Request.Message.(*bcrv1.GetReplicaStatusRequest)
	return ok
}

// findOutages returns the periods in which no response showed a new commit index, less maxCommitLatency.
// A period ends at the last time at which a majority was probed without progress, so a pause of the checker
// itself is no outage.
func (c *checker) findOutages() []outage {
	probeStarts := make([]timeline[time.Duration, time.Duration], c.replicaCount)
	for _, op := range c.operations {
		if isProbe(op) && op.Replica >= 0 {
			probeStarts[op.Replica] = probeStarts[op.Replica].appendValue(op.End, op.Start)
		}
	}
	var outages []outage
	for i := 1; i < len(c.knownIndex); i++ {
		var lastStarts []time.Duration
		for _, starts := range probeStarts {
			lastStarts = append(lastStarts, starts.getAt(c.knownIndex[i].key-1))
		}
		slices.Sort(lastStarts)
		start, end := c.knownIndex[i-1].key+maxCommitLatency, lastStarts[(c.replicaCount-1)/2]
		if start < end {
			outages = append(outages, outage{start, end})
			c.coverage["outages"]++
			c.coverage["outage milliseconds"] += int((end - start).Milliseconds())
		}
	}
	return outages
}

// computeQuorumTime returns the time up to instant that is outside outages.
func computeQuorumTime(outages []outage, instant time.Duration) time.Duration {
	quorumTime := instant
	for _, period := range outages {
		quorumTime -= max(0, min(instant, period.end)-period.start)
	}
	return quorumTime
}

func (c *checker) checkClock() {
	outages := c.findOutages()
	// minLead is the least upper bound, among earlier readings, of the clock less the quorum time.
	minLead := time.Duration(math.MaxInt64 / 2)
	for _, op := range c.operations {
		if response, ok := op.Response.Message.(*bcrv1.GetRegistryResponse); ok {
			clock := time.Duration(response.GetClockMs()) * time.Millisecond
			gain := clock - computeQuorumTime(outages, op.End) - minLead
			c.expect(ruleClockRate, op, gain <= maxClockGain, "the clock gained %v", gain)
			minLead = min(minLead, clock-computeQuorumTime(outages, op.Start))
		}
	}
	for id, claim := range c.claims {
		if claim.settlement.GetStatus() == statusFinal {
			c.checkWindow(id, claim, outages)
		}
	}
}

// checkWindow bounds the time for which a final claim was open: from its first attempt that was not refused,
// to the first response that showed the commit index of its settlement.
func (c *checker) checkWindow(id string, claim *claimState, outages []outage) {
	windowMs := claim.seal.GetClaim().GetWindowMs()
	c.expect(ruleClockWindow, nil, claim.settlement.GetClockMs() >= claim.sealClockMs+windowMs,
		"claim %s with window %d ms was open from %d to %d ms", id, windowMs, claim.sealClockMs, claim.settlement.GetClockMs())
	if len(c.attempts[id]) == 0 {
		return // Another client sent it, at an unknown time.
	}
	end := c.knownIndex[sort.Search(len(c.knownIndex)-1, func(i int) bool {
		return c.knownIndex[i].value >= claim.settlement.GetCommitIndex()
	})].key
	start := end
	for _, op := range c.attempts[id] {
		if !op.isRefusal() {
			start = min(start, op.Start)
		}
	}
	openTime := computeQuorumTime(outages, end) - computeQuorumTime(outages, start)
	c.expect(ruleRealWindow, nil, openTime >= time.Duration(windowMs)*time.Millisecond,
		"claim %s with window %d ms was open for %v outside outages, from %v to %v", id, windowMs, openTime, start, end)
}
