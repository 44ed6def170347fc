package verdict

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const maxProvenPositions = 64

// ListProvenPositions returns the positions of the first maxProvenPositions events that ReadHistory has in ranges, which ascend.
func (e *Evaluator) ListProvenPositions(
	ctx context.Context, view *registry.View, required *Policy, wallet common.Address, ranges []*bcrv1.HeightRange,
) (positions []*bcrv1.Position, _ error) {
	run, err := e.beginEvaluation(ctx, view, required)
	if err != nil {
		return nil, err
	}
	defer run.releaseResources()
	run.reader.SelectWallet(wallet)
	if err := run.loadSpans(wallet, registry.StageOpen); err != nil {
		return nil, err
	}
	for _, next := range ranges {
		events, err := run.listEvents(ctx, view.ListProvenEvents, wallet, ledger.Position{Height: next.GetFromHeight()}, next.GetThroughHeight()+1, maxProvenPositions-len(positions))
		if err != nil {
			return nil, err
		}
		for i := range events {
			positions = append(positions, events[i].Position.ToProto())
		}
		if len(positions) == maxProvenPositions {
			break
		}
	}
	return positions, nil
}
