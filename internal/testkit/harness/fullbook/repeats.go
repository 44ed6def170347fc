package fullbook

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
)

// RepeatedVerdicts describes the reads that the generators sent at the workload's read_rate. Latencies count from the scheduled time.
type RepeatedVerdicts struct {
	PerSecond float64         `json:"per_second"`
	Latency   latency.Summary `json:"latency_ms"`
}

// answeredClaims lists the claims that have a verdict, whose records no longer change.
type answeredClaims struct {
	mutex   sync.RWMutex
	indexes []int
	// hasClaim is closed once indexes has an element.
	hasClaim chan struct{}
}

func (a *answeredClaims) addClaim(claimIndex int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.indexes = append(a.indexes, claimIndex); len(a.indexes) == 1 {
		close(a.hasClaim)
	}
}

func (a *answeredClaims) drawClaim() int {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.indexes[rand.IntN(len(a.indexes))]
}

// repeatVerdicts reads the verdicts of random answered claims again, open-loop, from the first verdict until scheduleContext ends.
// Calls use ctx, so those in flight then still complete. A verdict of another kind than the first is a violation.
func (g *generator) repeatVerdicts(ctx, scheduleContext context.Context) {
	select {
	case <-g.answered.hasClaim:
	case <-scheduleContext.Done():
		return
	}
	schedule := load.Schedule{Start: time.Now(), Rate: g.workload.ReadRate, RequestCount: g.workload.CountRequests(g.workload.ReadRate)}
	schedule.Run(scheduleContext, func(_ int, scheduled time.Duration) {
		claimIndex, repeated := g.answered.drawClaim(), ClaimRecord{}
		if !g.repeatCall(ctx, "repeated verdict", claimIndex, func() error { return g.readVerdict(ctx, claimIndex, &repeated) }) {
			return
		}
		elapsed, expectedKind := time.Since(schedule.Start)-scheduled, g.records[claimIndex].VerdictKind
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.result.RepeatLatencies = append(g.result.RepeatLatencies, elapsed)
		if repeated.VerdictKind != expectedKind {
			g.result.Calls.CheckCondition(false, "repeated verdict %d is %v, expected %v", claimIndex, repeated.VerdictKind, expectedKind)
		}
	})
	g.result.RepeatDuration = time.Since(schedule.Start)
}

func summarizeRepeats(results []*Result) (summary RepeatedVerdicts) {
	var latencies []time.Duration
	for _, result := range results {
		if result.RepeatDuration > 0 {
			summary.PerSecond += float64(len(result.RepeatLatencies)) / result.RepeatDuration.Seconds()
			latencies = append(latencies, result.RepeatLatencies...)
		}
	}
	summary.Latency = latency.Summarize(latencies)
	return summary
}
