package admission

import (
	"context"

	"github.com/wuyan-lending/bcr/internal/encoding/protosize"
)

// Call is one call of a multiplexed request. Its class limits it like a request of its own.
type Call struct {
	exchange
	parent *exchange
}

// callOverheadBytes is less than the overhead of a request, which has a connection.
const callOverheadBytes = 16 * kib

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
	if !call.memory.acquireAmount(callOverheadBytes + protosize.MaxExpansion*byteCount) {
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
