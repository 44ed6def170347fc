package admission

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// The first host queues as many refutations as it can, and each other one about its guaranteed share.
func TestBurstOfQueuedRefutationsStopsTheClockOnlyFromAHostForEachShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		row := *findLimits(refuteProcedure, false)
		gate := NewGate(Config{})
		handler := gate.WrapProcedure(refuteProcedure, false, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_ = RunTask(request.Context(), nil) // It never gets a worker.
		}))
		gate.workers[row.workers].addIdle(-gate.workers[row.workers].idleCount)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		hostCount := 0
		for ; !gate.IsShedding(refuteProcedure); hostCount++ {
			requestCount := row.capacityBytes / row.overheadBytes / shareCount
			if hostCount == 0 {
				requestCount *= shareCount
			}
			for isAdmitted := true; isAdmitted && requestCount > 0; requestCount-- {
				isAdmitted, _ = startRequest(handler, newRequest(ctx, newHost(hostCount).name+":1"))
			}
		}
		t.Logf("%d hosts", hostCount)
		require.GreaterOrEqual(t, hostCount, shareCount*9/10)
	})
}
