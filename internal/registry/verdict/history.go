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

const (
	// maxRangesPerPage bounds the complete ranges of a HistoryPage.
	maxRangesPerPage = 4096
	// countBatchSize bounds the events that countEvents holds, and maxLoadedRoots the bodies that listEvents recognizes as read.
	countBatchSize, maxLoadedRoots = 1 << 13, 1 << 14
)

// HistoryPage is a part of the proven events of a wallet.
type HistoryPage struct {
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
	MayLackEvents                bool
	RegistryEpoch, UnfreezeEpoch uint64
	// EventCount is the number of the events of the earlier pages.
	EventCount uint64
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
	if page.Events, err = run.listEvents(ctx, view.ListProvenEvents, wallet, start.Position, endHeight, pageSize+1); err != nil {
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
		page.Next.EventCount = start.EventCount + uint64(len(page.Events))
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
	eventCount, err := e.countEvents(ctx, wallet, start.Position)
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
	if e.policy.isReachedBy(final.frontier) {
		page.TargetHeight = new(min(final.nextHeight, endHeight) - 1)
	}
	return err
}

// countEvents returns the number of the proven events from the policy's first height to below end.
func (e *evaluation) countEvents(ctx context.Context, wallet common.Address, end ledger.Position) (eventCount uint64, _ error) {
	for start := (ledger.Position{Height: e.policy.FirstHeight}); comparePositions(start, end) < 0; eventCount += countBatchSize {
		events, err := e.listEvents(ctx, e.view.ListEventPositions, wallet, start, end.Height+1, countBatchSize+1)
		events = slices.DeleteFunc(events, func(event ledger.Event) bool { return comparePositions(event.Position, end) >= 0 })
		if err != nil || len(events) <= countBatchSize {
			return eventCount + uint64(len(events)), err
		}
		start = events[countBatchSize].Position
	}
	return eventCount, nil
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

// indexReader is View.ListProvenEvents or View.ListEventPositions.
type indexReader func(
	wallet common.Address, query registry.EventQuery, start ledger.Position, throughHeight uint64, maxCount int, yield func() error,
) ([]ledger.Event, error)

// memberSpans has the spans whose members listEvents has yet to read.
type memberSpans struct {
	// ordered lets a page end without the bodies that start after it. overflow is a stack of the spans for which it had no room.
	// They are read first, so it has a few for each level of groups.
	ordered  spanHeap
	overflow []*span
}

// addSpans adds those of spans that have members and reach fromHeight.
func (m *memberSpans) addSpans(run *evaluation, spans []span, fromHeight uint64) {
	for i := range spans {
		next := &spans[i]
		if !next.HasMembers || next.ThroughHeight < fromHeight {
			continue
		}
		if next.isTransient {
			next = new(*next) // A pointer into spans would retain all of them.
		}
		if run.reserveSpans(4*m.ordered.Len()) == nil {
			heap.Push(&m.ordered, next)
		} else {
			m.overflow = append(m.overflow, next)
		}
	}
}

// popSpan removes the next span that starts below endHeight, or returns nil.
func (m *memberSpans) popSpan(endHeight uint64) (next *span) {
	for last := len(m.overflow) - 1; last >= 0; last-- {
		if next, m.overflow = m.overflow[last], m.overflow[:last]; next.FromHeight < endHeight {
			return next
		}
	}
	if m.ordered.Len() == 0 || m.ordered.spans[0].FromHeight >= endHeight {
		return nil
	}
	return heap.Pop(&m.ordered).(*span)
}

// listEvents returns the first maxCount proven events from start to below endHeight. The state indexes every omission and
// every member of a series claim, but only the last members of a claim on a wallet, whose body has the others.
func (e *evaluation) listEvents(
	ctx context.Context, readIndex indexReader, wallet common.Address, start ledger.Position, endHeight uint64, maxCount int,
) ([]ledger.Event, error) {
	events, err := readIndex(wallet, e.query, start, endHeight-1, maxCount, func() error { return e.recordWork(workPerYield / 16) })
	candidates, loadedRoots := memberSpans{ordered: spanHeap{compare: compareStarts}}, make(map[common.Hash]bool)
	var deletedSpans []span
	if err == nil {
		err = e.view.VisitDeletedSpans(wallet, e.yield, func(stored *registry.Span) error { return e.appendSpan(&deletedSpans, stored) })
		candidates.addSpans(e, deletedSpans, start.Height)
	}
	defer func() { e.spanCount -= len(deletedSpans) }()
	for candidates.addSpans(e, e.walletSpans, start.Height); err == nil; {
		if len(events) == maxCount {
			endHeight = events[maxCount-1].Height + 1
		}
		next := candidates.popSpan(endHeight)
		if next == nil {
			break
		}
		if !e.overlapsEventRanges(next.FromHeight, next.ThroughHeight) {
			continue
		}
		if next.IsGroup() {
			var children []span
			children, err = e.readChildren(next)
			candidates.addSpans(e, children, start.Height)
			continue
		}
		var members []ledger.Event
		members, err = e.readSpan(ctx, next, loadedRoots)
		members = slices.DeleteFunc(members, func(event ledger.Event) bool {
			return comparePositions(event.Position, start) < 0 || event.Height >= endHeight || !e.overlapsEventRanges(event.Height, event.Height) ||
				e.view.IsRevoked(&next.Span, event.Height) || !e.policy.Filter.Matches(&event, &wallet)
		})
		events = mergeEvents(events, members, maxCount)
	}
	return events, err
}

// mergeEvents returns the first maxCount distinct events of events and added, which both ascend. It may modify events.
func mergeEvents(events, added []ledger.Event, maxCount int) []ledger.Event {
	compareEvents := func(left, right ledger.Event) int { return comparePositions(left.Position, right.Position) }
	knownCount := len(events)
	for _, event := range added[:min(len(added), maxCount)] {
		if _, isKnown := slices.BinarySearchFunc(events[:knownCount], event, compareEvents); !isKnown {
			events = append(events, event.Clone()) // A member aliases its body, which a request must not retain while it yields.
		}
	}
	if len(events) > knownCount {
		slices.SortFunc(events, compareEvents)
	}
	return events[:min(len(events), maxCount)]
}

// readSpan returns the members of a claim unless their root is in loadedRoots. A claim
// without a term of the policy counts too, because an event can have the wallet in two slots.
func (e *evaluation) readSpan(ctx context.Context, next *span, loadedRoots map[common.Hash]bool) ([]ledger.Event, error) {
	filter, err := e.view.GetFilter(next.FilterID)
	if err := cmp.Or(err, e.yield()); err != nil || !e.query.SharesEventKind(filter) {
		return nil, err
	}
	body, err := e.view.GetBody(next.LastSequence)
	if err != nil || body.MemberCount == 0 || loadedRoots[body.MembersRoot] {
		return nil, err
	}
	if len(loadedRoots) == maxLoadedRoots {
		clear(loadedRoots)
	}
	loadedRoots[body.MembersRoot] = !e.view.IsRevoked(&next.Span, next.ThroughHeight)
	members, err := e.loadMembers(ctx, body)
	if err != nil {
		return nil, err
	}
	return members.Decode()
}
