package watcher

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// getStatusReadDelay returns how long an index may lack a claim's heights before the watcher reads the claim's status and
// warns. It is also the least time between two such reads of claims that do not hold a watermark. Only a watermark makes them urgent.
func (s *sweeper) getStatusReadDelay() time.Duration {
	if s.Key == nil {
		return warningInterval
	}
	return 500 * time.Millisecond
}

// backupVerificationAge is how long a backup without a key relies on a page's checksum. A watcher that is assigned the claim, or has
// a key, verifies each page after it has read it.
const backupVerificationAge = time.Minute

func (s *sweeper) newCountTask(kind taskKind, claims []sealedClaim) *task {
	return s.newTask(kind, (*sweeper).countClaims, claims)
}

// countClaims counts the claims of batch in the indexes.
func (s *sweeper) countClaims(ctx context.Context, batch *task) (result outcome) {
	unchecked, failures := s.findDisputes(ctx, batch, &result)
	if len(unchecked) == 0 {
		return result
	}
	isOverdue := time.Since(batch.creationTime) >= s.getStatusReadDelay()
	if isOverdue && failures[0].err != nil {
		s.logWarning("a claim could not be checked", fmt.Errorf("sequence %d: %w", unchecked[0].Sequence, failures[0].err))
	}
	// A settled claim need not hold the watermark, and may lie on a fork that an unfreeze has discarded, which no
	// correct index covers. The claims after the first open one cannot change the watermark.
	var remaining []sealedClaim
	canRead, canCompare := true, true
	for i, sealed := range unchecked {
		undercountingIndex := failures[i].undercountingIndex
		needsStatus := isOverdue && len(remaining) == 0 && !failures[i].isOutage() && (batch.holdsWatermark || s.statusReads.Allow())
		isUnresolved := failures[i].dependsOnStatus(needsStatus) || canCompare && undercountingIndex != nil && s.statusReads.Allow()
		if canRead && isUnresolved && !sealed.isSettled() && (undercountingIndex != nil || needsStatus) {
			response, err := s.readClaim(ctx, sealed)
			if canRead = err == nil; canRead {
				if sealed.status = response.GetClaim().GetStatus(); sealed.status == statusOpen && undercountingIndex != nil && canCompare {
					if canCompare = s.isOfClaimChain(ctx, failures[i].undercountCheckpoint, response.GetClaim(), sealed.ThroughHeight); canCompare {
						s.markIndexFaulty(undercountingIndex, sealed)
					}
				}
			}
		}
		switch {
		case failures[i].isComplete: // Another index has counted too few.
			s.countCheckedClaims(1)
		case sealed.status == statusVoid, sealed.isSettled() && undercountingIndex != nil:
		case sealed.isSettled() && batch.kind != settledWork:
			result.settled = append(result.settled, sealed)
		default:
			remaining = append(remaining, sealed)
		}
	}
	result.successors = append(result.successors, s.newRepeatedCountTasks(ctx, batch, remaining, result.failure == slowFailure)...)
	return result
}

// deleteRevokedClaims deletes the claims that end above the registry's latest checkpoint, so that an unfreeze must have revoked
// theirs. They are no coverage, and an index may lack their heights for a long time.
func (s *sweeper) deleteRevokedClaims(ctx context.Context, claims []sealedClaim) []sealedClaim {
	if len(claims) == 0 {
		return nil
	}
	registry, err := s.Registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{Consistency: claims[len(claims)-1].getConsistency()})
	if err != nil || registry.GetUnfreezeEpoch() == 0 {
		return claims
	}
	return slices.DeleteFunc(claims, func(sealed sealedClaim) bool {
		return sealed.registryEpoch == registry.GetRegistryEpoch() && sealed.ThroughHeight > registry.GetCheckpoint().GetHeight()
	})
}

// newRepeatedCountTasks halves the claims after a slow failure, which may be a proxy's timeout, because the same batch might never end in time.
func (s *sweeper) newRepeatedCountTasks(ctx context.Context, previous *task, claims []sealedClaim, hasFailedSlowly bool) (repeated []*task) {
	if previous.kind == settledWork {
		claims = s.deleteRevokedClaims(ctx, claims)
	}
	partLength := len(claims)
	if hasFailedSlowly {
		partLength = (partLength + 1) / 2
	}
	for part := range slices.Chunk(claims, max(1, partLength)) {
		repeated = append(repeated, s.newRepeatedCountTask(previous, part))
	}
	return repeated
}

func (s *sweeper) newRepeatedCountTask(previous *task, claims []sealedClaim) *task {
	repeated := s.newCountTask(repeatedCount, claims)
	if previous.kind == settledWork {
		repeated.kind = settledWork
	}
	repeated.creationTime, repeated.backoff = previous.creationTime, previous.backoff
	if previous.kind != repeatedCount && previous.kind != settledWork && !claims[0].isAssigned && s.Key == nil { // The assigned and the designated watchers retry promptly.
		repeated.backoff = wait.Backoff{Min: 2 * maxOpenRetryDelay, Max: 2 * maxOpenRetryDelay}
	}
	repeated.startTime = time.Now().Add(repeated.backoff.DrawDelay())
	return repeated
}

// findDisputes adds the claims with a surplus to result, and returns those that it could not check. A merged batch that an index fails
// has no result but its parts.
func (s *sweeper) findDisputes(ctx context.Context, batch *task, result *outcome) (unchecked []sealedClaim, failures []checkResult) {
	s.waitForSplitCounts(ctx, batch.claims)
	isBackup := s.Key == nil && !s.isSeries && len(batch.claims) > 0 && !batch.claims[0].isAssigned
	// Without a slot, repeated counts would fill the run queue, and time out the comparison that they wait for. A first count has one.
	if batch.kind == settledWork || isBackup && batch.kind == repeatedCount {
		defer s.Indexes.acquireBackgroundSlot()()
	}
	if isBackup { // If a repeated or deferred count cost more than a first one, a watcher that has fallen behind would stay behind.
		ctx = index.WithSharedVerification(ctx, backupVerificationAge)
	}
	checker := s.takeChecker()
	defer checker.returnToPool()
	checker.isMerged, checker.mayAwait = batch.parts != nil, batch.kind <= backupCount && !s.isSeries
	results := checker.checkClaims(ctx, batch.claims, comparisonWaitTimeout)
	surplusCount, awaitingCount := 0, 0
	for i := range results {
		if surplusCount += int(min(results[i].surplus, 1)); results[i].isAwaiting {
			awaitingCount++
		}
	}
	var waitingIndexes []int
	if isBackup && batch.packed != nil {
		waitingIndexes = make([]int, 0, surplusCount)
	}
	awaiting, comparisons := make([]sealedClaim, 0, awaitingCount), make([]*chainComparison, 0, awaitingCount)
	for i := range results {
		switch sealed, checked := &batch.claims[i], &results[i]; {
		case checked.surplus == 1 && checked.isCounted && sealed.split == nil && waitingIndexes != nil:
			waitingIndexes = append(waitingIndexes, i)
		case checked.surplus > 0:
			if sealed.surplus, sealed.isCounted = checked.surplus, checked.isCounted; sealed.needsEvidence() {
				result.disputed = append(result.disputed, *sealed)
			}
		case checked.isAwaiting:
			awaiting, comparisons = append(awaiting, *sealed), append(comparisons, checked.comparison)
		case !checked.isComplete || checked.undercountingIndex != nil:
			unchecked, failures = append(unchecked, *sealed), append(failures, *checked)
		}
	}
	if result.countDuration, result.failure = checker.countDuration, checker.failure; checker.isMerged && result.failure != noFailure {
		result.disputed, result.successors = nil, batch.parts // The index that failed may be the only correct one.
		return nil, nil
	}
	result.waits = s.newPackedWaits(batch, waitingIndexes)
	if awaitingCount > 0 {
		result.successors = []*task{s.newComparisonWait(batch, awaiting, comparisons)}
	}
	s.countCheckedClaims(len(batch.claims) - len(unchecked) - awaitingCount)
	return unchecked, failures
}

// newComparisonWait returns a task that passes each of claims once its element of comparisons proves it, and has the others counted again.
// Every block starts a comparison, which is slowest under load, so a further count of all claims in that time would add to the load.
func (s *sweeper) newComparisonWait(previous *task, claims []sealedClaim, comparisons []*chainComparison) *task {
	waiting := s.newTask(comparisonWait, func(_ *sweeper, _ context.Context, waiting *task) (result outcome) {
		var unproven []sealedClaim
		for i, comparison := range comparisons {
			if comparison.waitUntil(comparison.startTime.Add(awaitedComparisonTimeout)); comparison.checkHeight(claims[i].ThroughHeight) != nil {
				claims[i].comparisons = comparison.repeatForEach(s.comparisonSources.ListSources())
				unproven = append(unproven, claims[i])
			}
		}
		if s.countCheckedClaims(len(claims) - len(unproven)); len(unproven) > 0 {
			result.successors = []*task{s.newRepeatedCountTask(waiting, unproven)}
		}
		return result
	}, claims)
	waiting.creationTime = previous.creationTime
	return waiting
}

// recountClaim counts a disputed claim again, because the count that disputed it may have been wrong.
func (s *sweeper) recountClaim(ctx context.Context, disputed sealedClaim) checkResult {
	checker := s.takeChecker()
	defer checker.returnToPool()
	return checker.checkClaims(ctx, []sealedClaim{disputed}, queryTimeout)[0]
}

// countCheckedClaims counts each claim once, although both sweepers check a series claim.
func (s *sweeper) countCheckedClaims(claimCount int) {
	if !s.isSeries {
		s.metrics.checkedClaims.Add(float64(claimCount))
	}
}

// markIndexFaulty marks an index as faulty: it has fewer events than an open claim has members.
func (w *Watcher) markIndexFaulty(faulty *namedIndex, sealed sealedClaim) {
	if !faulty.isFaulty.Swap(true) {
		w.metrics.indexFaults.Inc()
		w.Logger.Error("the index lacks proven events and no longer passes claims; rebuild it and restart",
			"index", faulty.name, "sequence", sealed.Sequence, "from_height", sealed.FromHeight, "through_height", sealed.ThroughHeight)
	}
}

func (s *sweeper) countPackedClaims(ctx context.Context, packed *task) outcome {
	if s.Key == nil && !s.isSeries {
		defer s.Indexes.acquireBackgroundSlot()()
	}
	buffer := claimBufferPool.Get().(*[]sealedClaim)
	defer claimBufferPool.Put(buffer)
	*buffer = packed.appendClaims((*buffer)[:0])
	packed.claims = *buffer
	return s.countClaims(ctx, packed)
}
