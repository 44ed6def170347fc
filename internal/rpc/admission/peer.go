package admission

import (
	"context"
	"strconv"
)

// AdmitPeerCall calls handle for work that another replica requests on behalf of its client of procedure, with the context
// of a handler behind g. That replica is one principal of the procedure's class.
func (g *Gate) AdmitPeerCall(ctx context.Context, procedure string, peerID uint64, requestBytes int, handle func(context.Context) ([]byte, error)) ([]byte, error) {
	return g.admitCall(ctx, findLimits(procedure, false), "replica "+strconv.FormatUint(peerID, 10), requestBytes, handle)
}

// AdmitGatewayCall is AdmitPeerCall for a batch of claims from a gateway, which has admitted each by its client's host.
func (g *Gate) AdmitGatewayCall(ctx context.Context, gatewayID uint64, requestBytes int, handle func(context.Context) ([]byte, error)) ([]byte, error) {
	// The batch exists as a frame, decoded, and as commands.
	return g.admitCall(ctx, gatewayBatches, "gateway "+strconv.FormatUint(gatewayID, 10), 3*requestBytes, handle)
}

func (g *Gate) admitCall(ctx context.Context, row *limits, principalName string, requestBytes int, handle func(context.Context) ([]byte, error)) ([]byte, error) {
	e := &exchange{gate: g, class: g.classes[row], principal: principal{name: principalName}}
	e.memory = e.class.memory.openLease(e.principal)
	defer e.close()
	if !e.memory.acquireAmount(e.class.overheadBytes + requestBytes) {
		return nil, errFull
	}
	return handle(e.bindContext(ctx))
}
