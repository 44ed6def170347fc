package admission

import (
	"context"
	"strconv"
)

// AdmitPeerCall calls handle for work that another replica requests on behalf of its client of procedure, with the context
// of a handler behind g. That replica is one party of the procedure's class.
func (g *Gate) AdmitPeerCall(ctx context.Context, procedure string, peerID uint64, requestBytes int, handle func(context.Context) ([]byte, error)) ([]byte, error) {
	e := &exchange{gate: g, class: g.classes[findLimits(procedure, false)], party: party{name: "replica " + strconv.FormatUint(peerID, 10)}}
	e.memory = e.class.memory.openLease(e.party)
	defer e.close()
	if !e.memory.acquireAmount(e.class.overheadBytes + requestBytes) {
		return nil, errFull
	}
	return handle(context.WithValue(ctx, exchangeKey{}, e))
}
