package verdict

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/provenset"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const maxProvenPositions = 64

// UseProvenSet makes e read proven events through set, which changes no result. Call it before any other method.
func (e *Evaluator) UseProvenSet(set *provenset.Set) { e.proven = set }

func (e *Evaluator) newProvenQuery(ctx context.Context, wallet common.Address, filter *claim.Filter, maxCount int, ranges ...claim.Range) *provenset.Query {
	return &provenset.Query{
		Wallet: wallet, Filter: filter, EventQuery: e.getEventQuery(filter), Ranges: ranges, MaxCount: maxCount, Yield: getYield(ctx),
		LoadMembers: func(body registry.Body) (claim.Members, error) { return e.loadMembers(ctx, body) },
	}
}

// ListRequiredMembers returns the positions of the proven events in scope, which has a subject. It stops after one more than a
// claim can have. reserveMemory receives the growth of its buffers.
func (e *Evaluator) ListRequiredMembers(ctx context.Context, view *registry.View, scope *claim.Scope, reserveMemory func(int) error) ([]claim.Bound, error) {
	query := e.newProvenQuery(ctx, *scope.Subject, scope.Filter, claim.MaxMembers+1, scope.GetRange())
	query.ReserveMemory = reserveMemory
	return e.proven.ListPositions(view, query)
}

// ListProvenPositions returns the positions of the first maxProvenPositions events that ReadHistory has in ranges, which ascend.
func (e *Evaluator) ListProvenPositions(
	ctx context.Context, view *registry.View, required *Policy, wallet common.Address, ranges []*bcrv1.HeightRange,
) (positions []*bcrv1.Position, _ error) {
	query := e.newProvenQuery(ctx, wallet, required.Filter, maxProvenPositions)
	for _, next := range ranges {
		query.Ranges = append(query.Ranges, claim.Range{From: claim.Bound{Height: next.GetFromHeight()}, End: claim.Bound{Height: next.GetThroughHeight() + 1}})
	}
	events, err := e.proven.ListEvents(view, query)
	for i := range events {
		positions = append(positions, events[i].Position.ToProto())
	}
	return positions, err
}
