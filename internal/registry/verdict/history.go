package verdict

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// maxRangesPerPage bounds the complete ranges of a HistoryPage.
	maxRangesPerPage = 4096
	// countBatchSize bounds the positions that countEvents holds.
	countBatchSize = 1 << 14
)

// HistoryPage is a part of the proven events of a wallet.
type HistoryPage struct {
	// FirstHeight is the start of the whole history.
	FirstHeight uint64
	// Events ascends.
	Events []ledger.Event
	// CompleteRanges is the heights that this page completes and that final claims cover. They ascend, and are not adjacent.
	CompleteRanges []*bcrv1.HeightRange
	// TargetHeight is set on the last page if final claims cover every height from the policy's first through its target. It is
	// a height that meets the target.
	TargetHeight *uint64
	// HasMissedEvents is set on the last page if an event was proven after an earlier page had passed its position. The
	// CompleteRanges of all pages are then invalid.
	HasMissedEvents bool
	// Next is nil on the last page.
	Next *HistoryCursor
}

// HistoryCursor is the start of a HistoryPage, and what that page must know of the views of earlier ones. The first is zero.
type HistoryCursor struct {
	// Position has only a height and a log index.
	ledger.Position
	// MayLackEvents reports that an earlier page passed a part of the block at Height while no final claims covered it.
	MayLackEvents bool
	// PrecedesSource reports that the lookback starts before the source's first block, so the history is not complete.
	PrecedesSource               bool
	RegistryEpoch, UnfreezeEpoch uint64
	// EventCount is the number of the events of the earlier pages.
	EventCount uint64
	// FirstHeight is that of the first page, so that a lookback does not move between pages.
	FirstHeight uint64
}

// ReadHistory returns up to pageSize proven events of wallet from start on, whatever the status of the claims that hold them.
func (e *Evaluator) ReadHistory(
	ctx context.Context, view *registry.View, required *Policy, wallet common.Address, start HistoryCursor, pageSize int,
) (page HistoryPage, _ error) {
	if start != (HistoryCursor{}) && (start.RegistryEpoch != view.Epoch() || start.UnfreezeEpoch != view.UnfreezeEpoch()) {
		return page, apierror.New(apierror.FailedPrecondition, "a restore or an unfreeze has invalidated page_token: read the history from its first page")
	}
	if start != (HistoryCursor{}) && required.Lookback != 0 {
		required = new(*required)
		required.Lookback, required.FirstHeight = 0, max(required.FirstHeight, start.FirstHeight)
	}
	run, err := e.beginEvaluation(ctx, view, required)
	if err != nil {
		return page, err
	}
	defer run.releaseResources()
	run.reader.SelectWallet(wallet)
	if err := run.loadSpans(wallet, registry.StageOpen); err != nil {
		return page, err
	}
	if page.FirstHeight = run.policy.FirstHeight; start.Height < page.FirstHeight {
		start.Position = ledger.Position{Height: page.FirstHeight}
	}
	start.PrecedesSource = start.PrecedesSource || run.start.precedesSource
	endHeight := run.getEndHeight()
	remaining := claim.Range{From: start.getBound(), End: claim.Bound{Height: endHeight}}
	if page.Events, err = e.proven.ListEvents(view, e.newProvenQuery(ctx, wallet, required.Filter, pageSize+1, remaining)); err != nil {
		return page, err
	}
	if len(page.Events) > pageSize {
		page.Events, page.Next, endHeight = page.Events[:pageSize], run.newHistoryCursor(page.Events[pageSize].Position), page.Events[pageSize].Height
		final, err := run.beginSearch(path{frontier: frontier{nextHeight: endHeight}}, required.getSelection(finalLayer), comparePriorities)
		if err == nil {
			err = final.extendPath(func(end frontier) bool { return end.hasCoverage })
		}
		if err != nil {
			return page, err
		}
		page.Next.MayLackEvents = !final.hasCoverage || start.MayLackEvents && start.Height == endHeight
	}
	if !view.IsFrozen() { // No claim counts as coverage during a freeze.
		err = run.addCoverage(ctx, &page, wallet, start, endHeight)
	}
	if page.Next != nil {
		page.Next.EventCount, page.Next.FirstHeight = start.EventCount+uint64(len(page.Events)), page.FirstHeight
		page.Next.PrecedesSource = start.PrecedesSource
	}
	return page, err
}

// addCoverage sets the fields of page that say where the history is complete. page has the events from start to below endHeight.
func (e *evaluation) addCoverage(ctx context.Context, page *HistoryPage, wallet common.Address, start HistoryCursor, endHeight uint64) error {
	fromHeight := start.Height
	if start.MayLackEvents {
		fromHeight++
	}
	if err := e.addCompleteRanges(page, fromHeight, endHeight); err != nil || page.Next != nil {
		return err
	}
	// Within the epochs of start the proven events only grow, so an equal count means equal events.
	eventCount, err := e.countEvents(ctx, wallet, start.getBound())
	if err != nil {
		return err
	}
	if page.HasMissedEvents = eventCount != start.EventCount; page.HasMissedEvents {
		return nil
	}
	final, err := e.beginSearch(e.policy.getEmptyPath(), e.policy.getSelection(finalLayer), comparePriorities)
	if err == nil {
		err = final.extendPath(e.policy.isReachedBy)
	}
	if e.policy.isReachedBy(final.frontier) && !start.PrecedesSource {
		page.TargetHeight = new(min(final.nextHeight, endHeight) - 1)
	}
	return err
}

// countEvents returns the number of the proven events from the policy's first height to below end.
func (e *evaluation) countEvents(ctx context.Context, wallet common.Address, end claim.Bound) (eventCount uint64, _ error) {
	for from := (claim.Bound{Height: e.policy.FirstHeight}); from.IsBefore(end); eventCount += countBatchSize {
		positions, err := e.proven.ListPositions(e.view, e.newProvenQuery(ctx, wallet, e.policy.Filter, countBatchSize+1, claim.Range{From: from, End: end}))
		if err != nil || len(positions) <= countBatchSize {
			return eventCount + uint64(len(positions)), err
		}
		from = positions[countBatchSize]
	}
	return eventCount, nil
}

func (c *HistoryCursor) getBound() claim.Bound {
	return claim.Bound{Height: c.Height, LogIndex: c.LogIndex}
}

func (e *evaluation) newHistoryCursor(start ledger.Position) *HistoryCursor {
	return &HistoryCursor{Position: start, RegistryEpoch: e.view.Epoch(), UnfreezeEpoch: e.view.UnfreezeEpoch()}
}

// addCompleteRanges adds to page what finalLayer covers from fromHeight to below endHeight. It ends the page early if there
// are more than maxRangesPerPage ranges.
func (e *evaluation) addCompleteRanges(page *HistoryPage, fromHeight, endHeight uint64) error {
	final, err := e.beginSearch(path{frontier: frontier{nextHeight: fromHeight}}, e.policy.getSelection(finalLayer), comparePriorities)
	for ; err == nil && final.nextHeight < min(endHeight, final.endHeight); final.skipGap() {
		if fromHeight = final.nextHeight; len(page.CompleteRanges) == maxRangesPerPage {
			page.Next = e.newHistoryCursor(ledger.Position{Height: fromHeight})
			page.Events = slices.DeleteFunc(page.Events, func(event ledger.Event) bool { return event.Height >= fromHeight })
			break
		}
		if err = final.extendPath(nil); final.hasCoverage {
			page.CompleteRanges = append(page.CompleteRanges, &bcrv1.HeightRange{FromHeight: fromHeight, ThroughHeight: min(final.nextHeight, endHeight) - 1})
		}
	}
	return err
}
