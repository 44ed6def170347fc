package registry

import (
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/walletrecord"
)

// maxStartDelayMs is far above the start delay of any tick. A window starts at most this long before that of an earlier claim.
const maxStartDelayMs = 60_000

// SpanVisitor receives a span that is valid only during the call. It must not use the WalletReader that calls it.
type SpanVisitor func(*Span) error

// VisitRecord visits, in seal order, spans that together include each claim on the wallet exactly once.
func (w *WalletReader) VisitRecord(visit SpanVisitor) error {
	row, err := w.loadRow()
	if err == nil {
		w.spans, err = walletrecord.AppendRecord(w.spans[:0], w.readNode, getHead(row))
	}
	if err != nil {
		return w.view.database.RecordFailure(err)
	}
	return w.visitSpans(visit)
}

// IsFirstClaim reports whether the claim with sequence, which has a subject, is the first on that wallet.
func (w *WalletReader) IsFirstClaim(sequence Sequence) (bool, error) {
	isFirst, err := walletrecord.IsFirstClaim(w.readNode, sequence)
	return isFirst, w.view.database.RecordFailure(err)
}

// VisitChildren visits the spans that group summarizes.
func (w *WalletReader) VisitChildren(group *Span, visit SpanVisitor) (err error) {
	if w.spans, err = walletrecord.AppendChildren(w.spans[:0], w.readNode, group); err != nil {
		return w.view.database.RecordFailure(err)
	}
	return w.visitSpans(visit)
}

// visitSpans visits w.spans with what has changed since they were stored: the series, and the claims that are no longer coverage.
func (w *WalletReader) visitSpans(visit SpanVisitor) error {
	row, err := w.loadRow()
	var nextLoss Sequence
	for i := 0; i < len(w.spans) && err == nil; i++ {
		span := &w.spans[i]
		if span.FilterID != 0 {
			span.SetPriority(w.view.isSeriesFilter(span.FilterID))
		}
		if row.HasLoss && span.IsContiguous {
			if nextLoss < span.FirstSequence {
				if nextLoss, err = w.findLoss(span.FirstSequence); err != nil {
					return err
				}
			}
			span.IsContiguous = nextLoss > span.LastSequence
		}
		err = visit(span)
	}
	return err
}

// findLoss returns the wallet's first claim from first on that is no longer coverage, or the highest sequence.
func (w *WalletReader) findLoss(first Sequence) (Sequence, error) {
	w.keys.ResetTarget(keyspace.LossSection, w.wallet, uint64(first))
	key, _, err := w.keys.AdvanceToTarget(keyspace.LossSection, len(w.keys.Target), 0)
	if key == nil {
		return math.MaxUint64, err
	}
	return Sequence(keyspace.ReadNumber(key, 0)), nil
}

// GetMaxSequence returns a sequence above which no claim on a wallet has reached stage.
func (v *View) GetMaxSequence(stage Stage) (Sequence, error) {
	switch stage {
	case StageFinal:
		return v.maxFinalSequence, nil
	case StageSwept:
		sweptSequence, err := v.GetSweptSequence()
		return max(sweptSequence, v.maxFinalSequence), err
	default:
		return v.LastSequence(), nil
	}
}

// GetMaxSealedTimestamp bounds the timestamps of the blocks of every claim that was sealed after an earlier view of v's Lineage.
func (v *View) GetMaxSealedTimestamp() uint64 { return v.maxSealedTimestamp }

// CoversRange reports whether the claims of span cover its whole range for its filter, and have reached stage. The answer
// is exact for one claim. For a group, false means that its children must be examined.
func (w *WalletReader) CoversRange(span *Span, stage Stage) (bool, error) {
	switch {
	case !span.IsContiguous || w.view.settings.IsRevoked(span.MinAttestorEpoch, span.MaxCheckpointHeight):
		return false, nil
	case stage == StageOpen || span.LastSequence <= w.view.counters.SettledThrough:
		return true, nil
	case stage == StageSwept:
		if sweptSequence, err := w.view.GetSweptSequence(); err != nil || span.LastSequence <= sweptSequence {
			return err == nil, err
		}
	}
	if span.IsGroup() || span.LastSequence > w.view.maxFinalSequence {
		return false, nil
	}
	return w.settled.ContainsClaim(span.LastSequence)
}

// MayHaveStage reports whether a claim of group may have reached stage. No claim is final before the end of its window.
func (w *WalletReader) MayHaveStage(group *Span, stage Stage) (bool, error) {
	switch stage {
	case StageOpen:
		return true, nil
	case StageSwept:
		if sweptSequence, err := w.view.GetSweptSequence(); err != nil || group.FirstSequence <= sweptSequence {
			return true, err
		}
	}
	counters := &w.view.counters
	if isSettled := group.FirstSequence <= counters.SettledThrough; isSettled || group.FirstSequence > counters.StartedThrough {
		return isSettled, nil
	}
	start, err := w.view.loadWindowStart(&w.windowStarts, group.FirstSequence)
	return addSaturating(start, group.MinWindowMs) <= addSaturating(counters.ClockMs, maxStartDelayMs), err
}

// GetMinDeadline returns a lower bound on the deadlines of the open claims of span, which is exact for one claim.
func (w *WalletReader) GetMinDeadline(span *Span) (ClockReading, error) {
	start, err := w.findOpenWindowStart(span.FirstSequence)
	if span.IsGroup() {
		start -= min(start, maxStartDelayMs)
	}
	return addSaturating(start, span.MinWindowMs), err
}

// GetMaxDeadline is GetMinDeadline for the upper bound.
func (w *WalletReader) GetMaxDeadline(span *Span) (ClockReading, error) {
	start, err := w.findOpenWindowStart(span.LastSequence)
	if span.IsGroup() {
		start = addSaturating(start, maxStartDelayMs)
	}
	return addSaturating(start, span.MaxWindowMs), err
}

// HasStartedWindows reports whether a tick has started the window of every claim of span.
func (v *View) HasStartedWindows(span *Span) bool {
	return span.LastSequence <= v.counters.StartedThrough
}

// findOpenWindowStart returns the start of an open claim's window, or the clock if no tick has started it.
func (w *WalletReader) findOpenWindowStart(sequence Sequence) (ClockReading, error) {
	if sequence > w.view.counters.StartedThrough {
		return w.view.ClockMs(), nil
	}
	start, err := w.view.loadWindowStart(&w.windowStarts, sequence)
	return max(start, w.view.counters.EpochStartMs), err
}

// ListOpenSpans returns the spans of the open claims that account has bonded on wallet, within the bounds of listCommonClaims.
func (v *View) ListOpenSpans(wallet, account common.Address) (spans []Span, _ error) {
	row, err := v.getRow(wallet)
	if err != nil {
		return nil, err
	}
	loader := v.newClaimLoader()
	defer loader.closeCursors()
	sequences, err := v.listCommonClaims(wallet, account, v.OldestOpenSequence(), Sequence(row.LastSequence))
	for _, sequence := range sequences {
		stored, err := loader.loadClaim(sequence)
		if err != nil {
			return nil, err
		}
		if (ClaimQuery{Subject: &wallet, Account: &account, Status: statusOpen}).matchesClaim(stored) && !v.settings.HasRevokedCheckpoint(stored.record) {
			spans = append(spans, walletrecord.NewSpan(stored.sequence, stored.record))
		}
	}
	return spans, err
}
