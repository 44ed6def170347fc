package verdict

import (
	"cmp"
	"container/heap"
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxRangesPerPage bounds the complete ranges of a HistoryPage.
const maxRangesPerPage = 4096

// HistoryPage is a part of the proven events of a wallet.
type HistoryPage struct {
	// Events ascends.
	Events []ledger.Event
	// CompleteRanges is the heights that this page completes and that final claims cover. They ascend, and are not adjacent.
	CompleteRanges []*bcrv1.HeightRange
	// TargetHeight is set on the last page if final claims cover every height from the policy's first through its target. It is
	// a height that meets the target.
	TargetHeight *uint64
	// Next is nil on the last page.
	Next *HistoryCursor
}

// HistoryCursor is the start of a HistoryPage, and what that page must know of the views of earlier ones. The first is zero.
type HistoryCursor struct {
	// Position has only a height and a log index.
	ledger.Position
	// MayLackEvents reports that an earlier page passed a part of the block at Height while no final claims covered it.
	MayLackEvents                bool
	RegistryEpoch, UnfreezeEpoch uint64
}

// ReadHistory returns up to pageSize proven events of wallet from start on, whatever the status of the claims that hold them.
func (e *Evaluator) ReadHistory(
	ctx context.Context, view *registry.View, required *Policy, wallet common.Address, start HistoryCursor, pageSize int,
) (page HistoryPage, _ error) {
	if start != (HistoryCursor{}) && (start.RegistryEpoch != view.Epoch() || start.UnfreezeEpoch != view.UnfreezeEpoch()) {
		return page, apierror.New(apierror.FailedPrecondition, "a restore or an unfreeze has invalidated page_token: read the history from its first page")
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
	if start.Height < required.FirstHeight {
		start.Position = ledger.Position{Height: required.FirstHeight}
	}
	endHeight := uint64(ledger.MaxHeight + 1)
	if required.TargetTimestamp == 0 {
		endHeight = required.TargetHeight + 1
	}
	if page.Events, err = run.listEvents(ctx, wallet, start.Position, endHeight, pageSize+1); err != nil {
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
	if view.IsFrozen() { // No claim counts as coverage.
		return page, nil
	}
	if start.MayLackEvents {
		start.Height++
	}
	if err := run.addCompleteRanges(&page, start.Height, endHeight); err != nil || page.Next != nil {
		return page, err
	}
	final, err := run.beginSearch(required.getEmptyPath(), required.getSelection(finalLayer), comparePriorities)
	if err == nil {
		err = final.extendPath(required.isReachedBy)
	}
	if required.isReachedBy(final.frontier) {
		page.TargetHeight = new(min(final.nextHeight, endHeight) - 1)
	}
	return page, err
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

// comparePositions ignores the transaction index, which the start of a page lacks.
func comparePositions(left, right ledger.Position) int {
	return cmp.Or(cmp.Compare(left.Height, right.Height), cmp.Compare(left.LogIndex, right.LogIndex))
}

// listEvents returns the first maxCount proven events from start to below endHeight. The state indexes every omission and
// every member of a series claim, but only the last members of a claim on a wallet, whose body has the others.
func (e *evaluation) listEvents(ctx context.Context, wallet common.Address, start ledger.Position, endHeight uint64, maxCount int) ([]ledger.Event, error) {
	events, err := e.view.ListProvenEvents(wallet, e.query, start, endHeight-1, maxCount, func() error { return e.recordWork(workPerYield / 16) })
	candidates, loadedRoots := spanHeap{compare: compareStarts}, make(map[common.Hash]bool)
	addCandidates := func(spans []span) {
		for i := range spans {
			if spans[i].HasMembers && spans[i].ThroughHeight >= start.Height {
				heap.Push(&candidates, &spans[i])
			}
		}
	}
	var deletedSpans []span
	if err == nil {
		err = e.view.VisitDeletedSpans(wallet, e.yield, func(stored *registry.Span) error { return e.appendSpan(&deletedSpans, stored) })
		addCandidates(deletedSpans)
	}
	for addCandidates(e.walletSpans); err == nil && candidates.Len() > 0; {
		next := heap.Pop(&candidates).(*span)
		if next.FromHeight >= endHeight || len(events) == maxCount && next.FromHeight > events[maxCount-1].Height {
			break
		}
		var members []ledger.Event
		members, err = e.readSpan(ctx, next, loadedRoots)
		addCandidates(next.children)
		members = slices.DeleteFunc(members, func(event ledger.Event) bool {
			return comparePositions(event.Position, start) < 0 || event.Height >= endHeight ||
				e.view.IsRevoked(&next.Span, event.Height) || !e.policy.Filter.Matches(&event, &wallet)
		})
		if len(members) > 0 {
			events = append(events, members[:min(len(members), maxCount)]...)
			slices.SortFunc(events, func(left, right ledger.Event) int { return comparePositions(left.Position, right.Position) })
			events = slices.CompactFunc(events, func(left, right ledger.Event) bool { return left.Position == right.Position })
			events = events[:min(len(events), maxCount)]
		}
	}
	return events, err
}

// readSpan loads the children of a group, or returns the members of a claim unless their root is in loadedRoots. A claim
// without a term of the policy counts too, because an event can have the wallet in two slots.
func (e *evaluation) readSpan(ctx context.Context, next *span, loadedRoots map[common.Hash]bool) ([]ledger.Event, error) {
	if next.IsGroup() {
		_, err := e.loadChildren(next)
		return nil, err
	}
	filter, err := e.view.GetFilter(next.FilterID)
	if err := cmp.Or(err, e.yield()); err != nil || !e.query.SharesEventKind(filter) {
		return nil, err
	}
	body, err := e.view.GetBody(next.LastSequence)
	if err != nil || body.MemberCount == 0 || loadedRoots[body.MembersRoot] {
		return nil, err
	}
	loadedRoots[body.MembersRoot] = !e.view.IsRevoked(&next.Span, next.ThroughHeight)
	members, err := e.loadMembers(ctx, body)
	if err != nil {
		return nil, err
	}
	return members.Decode()
}
