package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	simulatedServiceTime = 250 * time.Microsecond
	simulatedClientCount = 5000
)

// simulateOverload runs clients against one queue for 20 s, and returns the last latency.
func simulateOverload(limit *concurrencyLimit, baseLatency time.Duration) (latency time.Duration) {
	for start := time.Now(); time.Since(start) < 20*time.Second; time.Sleep(10 * time.Millisecond) {
		activeCount := min(limit.maxCount, simulatedClientCount)
		latency = max(baseLatency, time.Duration(activeCount)*simulatedServiceTime)
		limit.addSample(latency, activeCount)
	}
	return latency
}

func TestOverloadSettlesAtTheTargetDelay(t *testing.T) {
	for baseLatency, expectedLatency := range map[time.Duration]time.Duration{
		5 * time.Millisecond:   110 * time.Millisecond,
		250 * time.Millisecond: 450 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			limit := newConcurrencyLimit()
			limit.addSample(baseLatency, 1)
			require.InEpsilon(t, expectedLatency, simulateOverload(&limit, baseLatency), 0.1)
		})
	}
}

func TestThroughputRecoversAfterTheRoundTripGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 300 * time.Millisecond
		limit := newConcurrencyLimit()
		limit.addSample(time.Millisecond, 1)
		simulateOverload(&limit, roundTrip)
		require.GreaterOrEqual(t, limit.maxCount, int(roundTrip/simulatedServiceTime))
	})
}

func TestShortStallRaisesTheLatencyOnlySlightly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallTime = 500 * time.Millisecond
		limit := newConcurrencyLimit()
		limit.addSample(time.Millisecond, 1)
		for range 2 {
			time.Sleep(stallTime)
			limit.addSample(stallTime, minConcurrency)
		}
		require.Less(t, simulateOverload(&limit, time.Millisecond), 3*targetQueueDelay/2)
	})
}

func TestLeaderInAnotherSiteLeavesTheWholeTargetDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 80 * time.Millisecond
		limit := newConcurrencyLimit()
		limit.addSample(roundTrip, 1)
		require.InEpsilon(t, 2*roundTrip+targetQueueDelay, simulateOverload(&limit, 2*roundTrip), 0.1)
	})
}

func TestSlowRequestsAmongFastOnesDoNotLowerTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newConcurrencyLimit()
		for range 100 {
			limit.addSample(time.Millisecond, 1000)
			limit.addSample(time.Second, 1000)
			time.Sleep(minAdjustmentInterval / 4)
		}
		require.Equal(t, maxConcurrency, limit.maxCount)
	})
}

// newGateAtConcurrencyLimit returns a gate in which one host has as many requests as it may.
func newGateAtConcurrencyLimit(t *testing.T) (*Gate, []*ticket) {
	gate := NewGate(Limits{CapacityBytes: 1 << 20, OverheadBytes: 1})
	gate.concurrency.maxCount = minConcurrency
	tickets := admitUntilRefused(t, gate, func(i int) string { return fmt.Sprint("busy:", i) })
	require.Len(t, tickets, minConcurrency)
	return gate, tickets
}

func TestHostThatCausesAnOverloadIsRefusedFirst(t *testing.T) {
	gate, _ := newGateAtConcurrencyLimit(t)
	require.Len(t, admitUntilRefused(t, gate, func(i int) string { return fmt.Sprint("other:", i) }), minConcurrency/4)
}

func TestRequestThatWaitsForItsClientIsNotActive(t *testing.T) {
	gate, tickets := newGateAtConcurrencyLimit(t)
	gate.block(tickets[0], func() {})
	require.Len(t, admitUntilRefused(t, gate, func(int) string { return "busy:0" }), 1)
}
