package admission

import (
	"io"
	"net/http"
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

func newHandlerAtLowestConcurrency() http.Handler {
	gate := NewGate(Config{})
	handler := gate.WrapProcedure(claimProcedure, false, waitForCancellation)
	gate.classes[claims].active.public.setCapacity(getCapacityFor(minConcurrency))
	return handler
}

func TestHostThatCausesAnOverloadIsRefusedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newHandlerAtLowestConcurrency()
		require.Equal(t, minConcurrency, countAdmitted(handler, newRequest(t.Context(), "busy:1")))
		require.InDelta(t, minConcurrency/6, countAdmitted(handler, newRequest(t.Context(), "other:1")), 1)
	})
}

func TestRequestThatWaitsForItsClientIsNotActive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, stalled := newHandlerAtLowestConcurrency(), newRequest(t.Context(), "busy:1")
		stalled.Body, _ = io.Pipe()
		defer stalled.Body.Close()
		isAdmitted, _ := startRequest(handler, stalled)
		require.True(t, isAdmitted)
		require.Equal(t, minConcurrency, countAdmitted(handler, newRequest(t.Context(), "busy:1")))
	})
}
