package verdict

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// A page of a history ends once it has visited maxHistorySteps heights, or claims with maxHistoryMembers members.
const maxHistorySteps, maxHistoryMembers = 1024, 10_000

// HistoryPage is a part of the events of a wallet.
type HistoryPage struct {
	// Events ascends.
	Events []ledger.Event
	// Heights is those that this page completes, or nil.
	Heights *bcrv1.HeightRange
	// Next is the height and log index at which the next page starts, or nil.
	Next *ledger.Position
}

// historyExtent is the heights from fromHeight to below endHeight, which final spans cover for every term.
type historyExtent struct {
	fromHeight, endHeight uint64
	// No height from endHeight to below nextHeight is covered.
	nextHeight uint64
	// bodies has the claims on the wallet among those spans.
	bodies map[registry.Sequence]registry.Body
}

// ReadHistory returns up to pageSize events of wallet from start on, at heights that final claims cover as required demands.
func (e *Evaluator) ReadHistory(
	ctx context.Context, view *registry.View, required *Policy, wallet common.Address, start ledger.Position, pageSize int,
) (page HistoryPage, _ error) {
	run, err := e.beginEvaluation(ctx, view, required)
	if err != nil {
		return page, err
	}
	defer run.reader.Close()
	run.reader.SelectWallet(wallet)
	covered, err := run.loadCoverage(wallet, registry.StageOpen)
	if err != nil {
		return page, err
	}
	lastHeight := uint64(ledger.MaxHeight)
	if required.TargetTimestamp == 0 {
		lastHeight = required.TargetHeight
	}
	extent, err := run.findHistoryExtent(&covered, max(start.Height, required.FirstHeight), lastHeight)
	if extent.fromHeight > start.Height {
		start = ledger.Position{Height: extent.fromHeight}
	}
	if err == nil && extent.fromHeight < extent.endHeight {
		page.Events, err = run.listEvents(ctx, wallet, &extent, start, pageSize+1)
	}
	if len(page.Events) > pageSize {
		page.Events, page.Next, extent.endHeight = page.Events[:pageSize], &page.Events[pageSize].Position, page.Events[pageSize].Height
	} else if extent.nextHeight <= lastHeight {
		page.Next = &ledger.Position{Height: extent.nextHeight}
	}
	if extent.fromHeight < extent.endHeight {
		page.Heights = &bcrv1.HeightRange{FromHeight: extent.fromHeight, ThroughHeight: extent.endHeight - 1}
	}
	return page, err
}

// findHistoryExtent returns the first covered heights from height through lastHeight, within the limits of a page.
func (e *evaluation) findHistoryExtent(covered *coverage, height, lastHeight uint64) (historyExtent, error) {
	extent := historyExtent{height, height, height, make(map[registry.Sequence]registry.Body)}
	for step, memberCount := 0, uint32(0); step < maxHistorySteps && memberCount < maxHistoryMembers && extent.nextHeight <= lastHeight; step++ {
		spans := covered.findFinalSpans(extent.nextHeight, e.policy.MinBond)
		if spans == nil {
			extent.nextHeight = covered.findNextFinalHeight(extent.nextHeight, e.policy.MinBond)
			continue
		}
		if extent.fromHeight == extent.endHeight {
			extent.fromHeight = extent.nextHeight
		} else if extent.endHeight < extent.nextHeight {
			break
		}
		extent.endHeight = lastHeight + 1
		for _, next := range spans {
			extent.endHeight = min(extent.endHeight, next.ThroughHeight+1)
			if _, isKnown := extent.bodies[next.Sequence]; isKnown || next.seriesID != 0 {
				continue
			}
			body, err := e.view.GetBody(next.Sequence)
			if err != nil {
				return extent, err
			}
			extent.bodies[next.Sequence], memberCount = body, memberCount+body.MemberCount
		}
		extent.nextHeight = extent.endHeight
	}
	return extent, nil
}

// findFinalSpans returns final spans of at least minBond that cover height for every term, or nil. It prefers a series.
func (c *coverage) findFinalSpans(height, minBond uint64) (spans []*span) {
	addSpan := func(source *layerSet) bool {
		blocks := source[finalLayer].blocks
		at, isCovered := blocks.findSegment(height)
		if isCovered = isCovered && blocks.getSegment(at).span.Bond >= minBond; isCovered {
			spans = append(spans, blocks.getSegment(at).span)
		}
		return isCovered
	}
	if slices.ContainsFunc(c.full, addSpan) {
		return spans
	}
	for i := range c.classes {
		if !slices.ContainsFunc(c.classes[i].partial, addSpan) {
			return nil
		}
	}
	return spans
}

// findNextFinalHeight returns the lowest height above height at which a final span of at least minBond starts to count
// for any term, or math.MaxUint64.
func (c *coverage) findNextFinalHeight(height, minBond uint64) uint64 {
	nextHeight := uint64(math.MaxUint64)
	c.visitEnvelopes(finalLayer, func(source *envelope) { nextHeight = min(nextHeight, source.findCoveredHeight(height, minBond)) })
	return nextHeight
}

// comparePositions ignores the transaction index, which the start of a page lacks.
func comparePositions(left, right ledger.Position) int {
	return cmp.Or(cmp.Compare(left.Height, right.Height), cmp.Compare(left.LogIndex, right.LogIndex))
}

// listEvents returns the first maxCount matching events in extent from start on. The state indexes every member of a series
// claim, but only the last members of a claim on a wallet, whose body has the others.
func (e *evaluation) listEvents(ctx context.Context, wallet common.Address, extent *historyExtent, start ledger.Position, maxCount int) ([]ledger.Event, error) {
	events, err := e.view.ListProvenEvents(wallet, registry.NewEventQuery(e.policy.Filter), start, extent.endHeight-1, maxCount)
	if err != nil {
		return nil, err
	}
	for _, body := range extent.bodies {
		if body.MemberCount == 0 {
			continue
		}
		members, err := e.loadMembers(ctx, body)
		if err != nil {
			return nil, err
		}
		decoded, err := members.Decode()
		if err != nil {
			return nil, err
		}
		events = append(events, slices.DeleteFunc(decoded, func(event ledger.Event) bool {
			return comparePositions(event.Position, start) < 0 || event.Height >= extent.endHeight || !e.policy.Filter.Matches(&event, &wallet)
		})...)
		slices.SortFunc(events, func(left, right ledger.Event) int { return comparePositions(left.Position, right.Position) })
		events = slices.CompactFunc(events, func(left, right ledger.Event) bool { return left.Position == right.Position })
		events = events[:min(len(events), maxCount)]
	}
	return events, nil
}
