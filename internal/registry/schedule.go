package registry

import (
	"cmp"
	"math"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// Ticks move each open claim through three stages:
//
//  1. Start. The first tick after the seal starts the window. One key covers all the claims of that tick.
//  2. Queue. Once the sweep quorum has passed the seal, the claim enters deadlineTable. Watermarks pass claims in
//     seal order, so the queued claims are a prefix, and a claim that awaits the sweep costs no work.
//  3. Finalize. Claims leave deadlineTable as the clock reaches them. A refuted claim is dropped only then.
//
// Series claims have their own watermark, and their runs take the place of deadlineTable. See series_claims.go.
//
// Each stage does bounded work per tick, so that a refutation never waits long behind one. A tick that reaches a
// bound sets HasBacklog, and the leader proposes the next one early.
const (
	maxQueuedPerTick = 1024
	// A tick finalizes up to baseSettledPerTick claims, plus one for each window that it starts. Finalization thus
	// keeps up with any rate of seals, while a mass expiry leaves apply mostly idle, even on a slow follower.
	baseSettledPerTick = 128
	maxSettledPerTick  = 512
	// maxSkippedPerTick bounds the advance of SettledCount.
	maxSkippedPerTick = 4096
)

// queuePosition is a key of deadlineTable.
type queuePosition struct{ DueMs, Sequence uint64 }

var emptyQueueHead = queuePosition{DueMs: math.MaxUint64, Sequence: math.MaxUint64}

func (p queuePosition) makeKey() []byte { return deadlineTable.makeKey(p.DueMs, p.Sequence) }

func (p queuePosition) isBefore(other queuePosition) bool {
	return cmp.Or(cmp.Compare(p.DueMs, other.DueMs), cmp.Compare(p.Sequence, other.Sequence)) < 0
}

func (t *transaction) applyTick(tick *statemachine.Tick) error {
	t.counters.HasBacklog = false
	if t.settings.frozen {
		return nil
	}
	t.counters.advanceClock(tick)
	startingCount := t.counters.ClaimCount - t.counters.StartedCount
	if startingCount > 0 {
		t.counters.StartedCount = t.counters.ClaimCount
		t.putBytes(windowStartTable.makeKey(t.counters.StartedCount), appendNumbers(nil, t.counters.ClockMs+tick.StartDelayMs))
	}
	// Nothing is finalized until every claim with a revoked checkpoint is void.
	if t.counters.VoidedCount < t.counters.VoidLimit {
		return t.voidRevokedClaims()
	}
	if err := t.queueSweptClaims(); err != nil {
		return err
	}
	maxCount := min(baseSettledPerTick+startingCount, maxSettledPerTick)
	if t.rulesVersion == 0 {
		maxCount = maxSettledPerTick
	}
	finalized, err := t.finalizeDueClaims(maxCount)
	if err != nil {
		return err
	}
	finalizedInSeries, err := t.finalizeSeriesClaims()
	if err != nil {
		return err
	}
	t.appendFeed(&registrypb.FeedRecord{SettledSequences: append(finalized, finalizedInSeries...)})
	return t.skipSettledClaims()
}

// advanceClock credits tick. Refutations were refused during a freeze, so the first tick after one credits
// nothing, and its start delay, the past time that later ticks can still credit, is withheld from those.
func (c *counters) advanceClock(tick *statemachine.Tick) {
	if c.IsResuming {
		c.IsResuming, c.WithheldMs = false, tick.StartDelayMs
		return
	}
	withheld := min(c.WithheldMs, tick.CreditMs)
	c.WithheldMs -= withheld
	c.ClockMs += tick.CreditMs - withheld
}

func (t *transaction) queueSweptClaims() error {
	loader := t.newClaimLoader()
	defer loader.close()
	sweptIndex := t.settings.getSweptIndex(false)
	t.counters.QueuedCount = max(t.counters.QueuedCount, t.counters.SettledCount)
	for range maxQueuedPerTick {
		if t.counters.QueuedCount >= t.counters.StartedCount {
			return nil
		}
		next, err := loader.loadClaim(t.counters.QueuedCount + 1)
		if err != nil || next.record.GetSealIndex() > sweptIndex {
			return err
		}
		t.counters.QueuedCount++
		if next.settlement != nil || next.isInSeries() {
			continue
		}
		deadline, err := loader.loadDeadline(next)
		if err != nil {
			return err
		}
		// An overdue claim is keyed by the present, so that the head never moves back over tombstones.
		position := queuePosition{DueMs: max(deadline, t.counters.ClockMs), Sequence: next.sequence}
		t.putBytes(position.makeKey(), appendNumbers(nil, deadline))
		if position.isBefore(t.counters.QueueHead) {
			t.counters.QueueHead = position
		}
	}
	t.counters.HasBacklog = true
	return nil
}

// finalizeDueClaims dequeues up to maxCount claims, and returns the sequences of those that became final.
func (t *transaction) finalizeDueClaims(maxCount uint64) ([]uint64, error) {
	head := t.counters.QueueHead
	if head.DueMs > t.counters.ClockMs {
		return nil, nil
	}
	loader := t.newClaimLoader()
	defer loader.close()
	t.counters.QueueHead = emptyQueueHead
	var finalized []uint64
	var dequeuedCount uint64
	err := t.scanRange(head.makeKey(), deadlineTable.makeUpperBound(), func(key, value []byte) (bool, error) {
		position := queuePosition{DueMs: readNumber(key[1:], 0), Sequence: readNumber(key[1:], 1)}
		if isDue := position.DueMs <= t.counters.ClockMs; !isDue || dequeuedCount == maxCount {
			t.counters.QueueHead = position
			t.counters.HasBacklog = t.counters.HasBacklog || isDue
			return false, nil
		}
		dequeuedCount++
		t.deleteKey(key)
		due, err := loader.loadClaim(position.Sequence)
		if err != nil || due.settlement != nil {
			return true, err
		}
		finalized = append(finalized, due.sequence)
		return true, t.settleClaim(due, &registrypb.Settlement{Status: statusFinal, DeadlineClockMs: readNumber(value, 0)})
	})
	return finalized, err
}

// skipSettledClaims advances SettledCount towards the oldest open claim.
func (t *transaction) skipSettledClaims() error {
	if t.counters.SettledCount == t.counters.ClaimCount {
		return nil
	}
	limit := t.counters.SettledCount + maxSkippedPerTick
	lower, upper := settlementTable.makeKey(t.counters.SettledCount+1), settlementTable.makeKey(limit+1)
	err := t.scanRange(lower, upper, func(key, _ []byte) (bool, error) {
		isNext := readNumber(key[1:], 0) == t.counters.SettledCount+1
		if isNext {
			t.counters.SettledCount++
		}
		return isNext, nil
	})
	t.counters.HasBacklog = t.counters.HasBacklog || t.counters.SettledCount == limit
	return err
}

// resetQueue returns every open claim to the first stage, to be evaluated under new watermarks or window starts.
func (t *transaction) resetQueue() {
	t.deleteRange(deadlineTable.makeKey(), deadlineTable.makeUpperBound())
	t.counters.QueuedCount = t.counters.SettledCount
	t.counters.QueueHead = emptyQueueHead
}

// voidRevokedClaims continues the pass that an unfreeze began over the claims that were open.
func (t *transaction) voidRevokedClaims() error {
	loader := t.newClaimLoader()
	defer loader.close()
	var voided []uint64
	limit := min(t.counters.VoidLimit, t.counters.VoidedCount+maxSettledPerTick)
	for t.counters.VoidedCount < limit {
		t.counters.VoidedCount++
		next, err := loader.loadClaim(t.counters.VoidedCount)
		if err != nil {
			return err
		}
		if next.settlement != nil || !t.settings.hasRevokedCheckpoint(next.record) {
			continue
		}
		deadline, err := loader.loadDeadline(next)
		if err != nil {
			return err
		}
		if err := t.settleClaim(next, &registrypb.Settlement{Status: statusVoid, DeadlineClockMs: deadline}); err != nil {
			return err
		}
		voided = append(voided, next.sequence)
	}
	t.appendFeed(&registrypb.FeedRecord{SettledSequences: voided})
	t.counters.HasBacklog = true
	return nil
}
