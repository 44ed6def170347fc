package admission

import "context"

// Call is one call of a multiplexed request. Its class limits it like a request of its own.
type Call struct {
	exchange
	parent *exchange
}

// StartCall admits a call of procedure whose request has byteCount bytes, and returns the context of its handler. Only the
// goroutine of the multiplexed request may call it. An error is a refusal.
func StartCall(ctx context.Context, procedure string, byteCount int) (context.Context, *Call, error) {
	parent := getExchange(ctx)
	parent.releaseWorker()
	target := parent.gate.classes[findLimits(procedure, false)]
	call := &Call{exchange: exchange{gate: parent.gate, class: target, party: parent.party, address: parent.address}, parent: parent}
	err := call.openLeases()
	if err == nil && !call.memory.acquireAmount(target.overheadBytes+byteCount) {
		err = errFull
	}
	if err != nil {
		call.close()
		return nil, nil, err
	}
	parent.runningCallCount.Add(1)
	return call.startProcessing(ctx), call, nil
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
