package verdict

import (
	"context"
	"slices"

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
	if len(ranges) == 0 {
		return nil, nil
	}
	run, err := e.beginEvaluation(ctx, view, required)
	if err != nil {
		return nil, err
	}
	defer run.releaseResources()
	run.reader.SelectWallet(wallet)
	if err := run.loadSpans(wallet, registry.StageOpen); err != nil {
		return nil, err
	}
	run.eventRanges = ranges // One pass over all ranges loads each body at most once.
	start, endHeight := ledger.Position{Height: ranges[0].GetFromHeight()}, ranges[len(ranges)-1].GetThroughHeight()+1
	events, err := run.listEvents(ctx, run.readIndexInEventRanges, wallet, start, endHeight, maxProvenPositions)
	if err != nil {
		return nil, err
	}
	for i := range events {
		positions = append(positions, events[i].Position.ToProto())
	}
	return positions, nil
}

// readIndexInEventRanges is the indexReader for eventRanges, which replace its start and its last height.
func (e *evaluation) readIndexInEventRanges(
	wallet common.Address, query registry.EventQuery, _ ledger.Position, _ uint64, maxCount int, yield func() error,
) (events []ledger.Event, _ error) {
	for _, next := range e.eventRanges {
		added, err := e.view.ListProvenEvents(wallet, query, ledger.Position{Height: next.GetFromHeight()}, next.GetThroughHeight(), maxCount-len(events), yield)
		if events = append(events, added...); err != nil || len(events) == maxCount {
			return events, err
		}
	}
	return events, nil
}

// overlapsEventRanges reports whether eventRanges is nil, or includes a height from fromHeight through throughHeight.
func (e *evaluation) overlapsEventRanges(fromHeight, throughHeight uint64) bool {
	return e.eventRanges == nil || slices.ContainsFunc(e.eventRanges, func(next *bcrv1.HeightRange) bool {
		return next.GetFromHeight() <= throughHeight && fromHeight <= next.GetThroughHeight()
	})
}
