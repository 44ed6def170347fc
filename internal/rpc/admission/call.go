package admission

import (
	"context"
	"slices"

	"github.com/wuyan-lending/bcr/internal/encoding/protosize"
	api "github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// Call is one call of a multiplexed request. Its class limits it like a request of its own.
type Call struct {
	exchange
	parent *exchange
}

// callOverheadBytes is less than the overhead of a request, which has a connection.
// A call of sharedReadProcedures usually shares its goroutine too. The reads that arrive during an election must fit: their refusals and resends
// would take the processors from the others, and so keep the class full. See journal/overload.md.
const callOverheadBytes, sharedReadOverheadBytes = 16 * kib, 4 * kib

var sharedReadProcedures = []string{api.RegistryServiceGetVerdictProcedure, api.RegistryServicePlanClaimsProcedure, api.RegistryServiceListRequiredMembersProcedure}

// WaitToStartCalls precedes the calls of a multiplexed request, and waits until their class has a slot. An error is a refusal.
func WaitToStartCalls(ctx context.Context, procedure string, callCount int) error {
	parent := getExchange(ctx)
	parent.releaseWorker()
	return parent.acquireSlots(ctx, parent.gate.classes[findLimits(procedure, false)], callCount)
}

// StartCall admits a call of procedure whose request has byteCount bytes, and returns the context of its handler. Only the
// goroutine of the multiplexed request may call it. An error is a refusal.
func StartCall(ctx context.Context, procedure string, byteCount int) (context.Context, *Call, error) {
	parent := getExchange(ctx)
	target := parent.gate.classes[findLimits(procedure, false)]
	call := &Call{exchange: exchange{gate: parent.gate, class: target, principal: parent.principal, address: parent.address}, parent: parent}
	call.memory = target.memory.openLease(call.principal)
	overheadBytes := callOverheadBytes
	if slices.Contains(sharedReadProcedures, procedure) {
		overheadBytes = sharedReadOverheadBytes
	}
	if !call.memory.acquireAmount(overheadBytes + protosize.MaxExpansion*byteCount) {
		call.close()
		return nil, nil, errFull
	}
	parent.runningCallCount.Add(1)
	return call.bindContext(ctx), call, nil
}

// FinishCall releases the call, and charges its response to the multiplexed request, whose handler must still be running. Any
// goroutine may call it, once. It refuses only a large response, which no write has.
func (c *Call) FinishCall(responseBytes int) error {
	c.close()
	c.parent.runningCallCount.Add(-1)
	if responseBytes <= progressBytes {
		c.parent.memory.chargeAmount(responseBytes)
	} else if c.parent.largeResultBytes.Add(int64(responseBytes)) > maxTransitBytes || !c.parent.memory.extendAmount(responseBytes) {
		return errFull
	}
	return nil
}
