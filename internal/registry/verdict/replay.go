package verdict

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// eventCursorBit is set in the cursors of events, and in no other.
	eventCursorBit = 1 << 62
	// An update replays maxReplayedPerUpdate events, and one more for each wallet, so that no alert waits for another's backlog.
	maxReplayedPerUpdate = 256
	// cursorScanBatchSize bounds the events that findReplayStart holds.
	cursorScanBatchSize = 1024
)

// computeEventCursor returns the cursor of a verdict whose latest event is event. It fits a signed 64-bit column.
func computeEventCursor(event *ledger.Event) uint64 {
	return xxhash.Sum64(event.AppendPacked(nil))>>1 | eventCursorBit
}

func getNextPosition(event *ledger.Event) ledger.Position {
	return ledger.Position{Height: event.Height, LogIndex: event.LogIndex + 1}
}

// replayEvents records the next events between the cursor of a resumed wallet and latest, and reports whether none remains.
// It reads only the index, which has every event that was ever a wallet's latest, so a third party's claims add no work.
func (m *Monitor) replayEvents(run *evaluation, wallet *monitoredWallet, latest *ledger.Event) (isDone bool, err error) {
	if wallet.cursor == computeEventCursor(latest) {
		return true, nil
	}
	start, hasStarted := m.replayStarts[wallet.address]
	if !hasStarted {
		if start, err = run.findReplayStart(wallet, latest.Height); err != nil {
			return false, err
		}
	}
	maxCount := 1 + max(m.replayBudget, 0)
	events, err := run.listIndexedEvents(wallet, start, latest.Height, maxCount)
	if err != nil {
		return false, err
	}
	events = slices.DeleteFunc(events, func(proven registry.ProvenEvent) bool { return proven.Event.Position == latest.Position })
	for i := range events {
		m.recordVerdict(wallet, explainReason(bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN), &events[i])
	}
	if m.replayBudget -= len(events); len(events) < maxCount {
		return true, nil
	}
	m.replayStarts[wallet.address] = getNextPosition(&events[maxCount-1].Event)
	return false, nil
}

// findReplayStart returns the position after the event of wallet's cursor, or the policy's first height if it is that of no
// proven event through throughHeight.
func (e *evaluation) findReplayStart(wallet *monitoredWallet, throughHeight uint64) (ledger.Position, error) {
	first := ledger.Position{Height: e.policy.FirstHeight}
	for start := first; wallet.cursor&eventCursorBit != 0; {
		events, err := e.listIndexedEvents(wallet, start, throughHeight, cursorScanBatchSize)
		for i := range events {
			if start = getNextPosition(&events[i].Event); computeEventCursor(&events[i].Event) == wallet.cursor {
				return start, nil
			}
		}
		if len(events) < cursorScanBatchSize {
			return first, err
		}
	}
	return first, nil
}

func (e *evaluation) listIndexedEvents(wallet *monitoredWallet, start ledger.Position, throughHeight uint64, maxCount int) ([]registry.ProvenEvent, error) {
	return e.view.ListEventsWithClaims(wallet.address, e.query, start, throughHeight, maxCount, func() error { return e.recordWork(workPerYield / 16) })
}
