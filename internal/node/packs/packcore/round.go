package packcore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// A round has at most maxFetchCount fetches, and starts no further one beyond maxFetchBytes.
	maxFetchCount, maxFetchBytes = 32, 8 << 20
	// halvingPutBytes of new packs in one roundInterval halve maxFetchBytes for a round that no completion waits for.
	halvingPutBytes = 4 << 20
)

// ErrNoSpace means that a missing pack would use the disk reserve.
var ErrNoSpace = errors.New("no disk space for a missing pack")

// round checks the store, scans the table up to the packs that the state has at that moment, fetches the missing ones, and saves
// the cursor. With completions it tries every missing pack, and its result is theirs. Without, it fetches only overdue packs, and
// only until the next round is due. An inventory fetches nothing.
type round struct {
	*copier
	roundKind
	completions []*pendingCompletion
	target      Progress

	// queue has the packs that are yet to be tried.
	queue      []*missingPack
	fetchCount int
	// fetchBytes is the size of the packs in progress, and fetchedBytes of those that wait for the disk.
	fetchBytes, fetchedBytes uint64
	// err is the failure of the pack with failedNumber, the lowest that has failed.
	err          error
	failedNumber registry.PackNumber
}

// isAwaited reports whether a completion waits for the result of the round.
func (r *round) isAwaited() bool {
	return slices.ContainsFunc(r.completions, func(pending *pendingCompletion) bool { return pending.finish != nil })
}

// indexSegments checks the files only before the first segment, because on a full disk each check opens the index anew.
func (r *round) indexSegments(needsCheck func(*packstore.Store) bool) {
	store, remainingCount := r.core.config.Store, 0
	r.core.jobs.startJob(func() (err error) {
		if needsCheck != nil && needsCheck(store) {
			err = store.CheckSegments()
		}
		if err == nil {
			remainingCount, err = store.IndexNextSegment()
		}
		return err
	}, func(err error) {
		if err == nil && remainingCount > 0 {
			r.indexSegments(nil)
		} else {
			r.startScan(err)
		}
	})
}

func (r *round) startScan(storeErr error) {
	var stateErr error
	r.target, stateErr = r.core.config.State.GetProgress()
	for _, pending := range r.completions {
		if stateErr != nil || r.target.PackCount < pending.packCount {
			stateErr = errors.Join(errStateReverted, stateErr)
		}
	}
	if err := cmp.Or(storeErr, stateErr); err != nil {
		r.finishRound(r.describeJobFailure(err))
		return
	}
	r.scanTable(r.target, r.continueScan)
}

func (r *round) describeJobFailure(err error) error {
	switch {
	case err == nil || errors.Is(err, packstore.ErrOutdated) || errors.Is(err, packstore.ErrBacklog):
		return err
	case errors.Is(err, errStateReverted):
		return r.core.describeLag(err)
	default:
		return blockingError{fmt.Errorf("the packs of replica %d: %w", r.core.config.ID, err)}
	}
}

func (r *round) continueScan(err error) {
	switch {
	case err != nil:
		r.finishRound(r.describeJobFailure(err))
	case r.scannedNumber < r.target.PackCount && len(r.missing)-r.lostCount < maxMissingCount:
		r.scanTable(r.target, r.continueScan)
	default:
		r.addDamaged(r.startFetches)
	}
}

func (r *round) startFetches() {
	now, environment := r.core.environment.Now(), r.core.environment
	if archivedCount, _ := r.findMissing(r.target.ArchivedNumber + 1); archivedCount > 0 { // The peers may have evicted them.
		r.missing = r.missing[archivedCount:]
		r.removeStored()
	}
	if r.isInventory {
		r.saveCursor(func(err error) { r.finishRound(r.describeJobFailure(err)) })
		return
	}
	for _, pack := range r.missing {
		// A recovering replica may not know the members yet, so it could take a pack for lost.
		if len(r.completions) > 0 || now >= pack.retryTime && r.core.pendingPuts[pack.Name] == 0 && !environment.IsRecovering() {
			r.queue = append(r.queue, pack)
		}
	}
	r.roundTime = now + roundInterval
	r.continueFetches()
}

func (r *round) continueFetches() {
	windowBytes := uint64(maxFetchBytes)
	if !r.isAwaited() {
		if len(r.copier.completions) > 0 || r.core.environment.Now() >= r.roundTime {
			r.queue = nil
		}
		// New packs and their log come first. A small window of fetches slows down by itself once the link or the disk has a queue.
		windowBytes /= 1 + r.core.recentPutBytes/halvingPutBytes
	}
	for len(r.queue) > 0 && r.fetchCount < maxFetchCount && r.fetchBytes < windowBytes {
		pack := r.queue[0]
		r.queue, r.fetchCount, r.fetchBytes = r.queue[1:], r.fetchCount+1, r.fetchBytes+pack.getSize()
		r.copyPack(pack, func(err error) {
			r.fetchCount, r.fetchBytes = r.fetchCount-1, r.fetchBytes-pack.getSize()
			r.recordResult(pack, err)
			r.continueFetches()
		})
	}
	if r.fetchCount > 0 {
		return
	}
	r.removeStored()
	if r.err == nil && r.isAwaited() && r.scannedNumber < r.target.PackCount {
		r.continueScan(nil)
		return
	}
	r.saveCursor(func(err error) { r.finishRound(cmp.Or(r.describeJobFailure(err), r.err)) })
}

func (r *round) copyPack(pack *missingPack, done func(error)) {
	c, isHeld := r.core, false
	// A verification precedes the removal of a replica, which may have got a lost pack back. That needs space only if so.
	checkSpace := r.newSpaceCheck(pack.isLost && r.isVerification)
	c.jobs.startJob(func() (err error) {
		if isHeld, err = c.config.Store.IsHeld(pack.Name); isHeld || err != nil {
			return err
		}
		return checkSpace()
	}, func(err error) {
		if isHeld || err != nil {
			done(r.handleStoreResult(pack, err))
			return
		}
		c.startPackFetch(pack.Pack, true, func(content []byte, err error) {
			if errors.Is(err, ErrLost) {
				c.jobs.startJob(func() error { return c.config.Store.MarkLost(pack.Name) }, func(markErr error) { done(cmp.Or(r.describeJobFailure(markErr), err)) })
			} else if err != nil {
				done(err)
			} else {
				r.storePack(pack, content, done)
			}
		})
	})
}

// storePack records the applied index, so that a state which is being rebuilt does not take the pack for an unsealed one.
func (r *round) storePack(pack *missingPack, content []byte, done func(error)) {
	r.fetchedBytes += uint64(len(content))
	checkSpace := r.newSpaceCheck(false) // The concurrent fetches may have used the space.
	record := packstore.Record{Name: pack.Name, Content: content, KeepUntilIndex: uint64(max(r.target.AppliedIndex, r.markedIndex))}
	priority := packstore.PriorityRepair
	if r.isAwaited() {
		priority = packstore.PriorityAwaitedRepair
	}
	r.core.jobs.startJob(func() error {
		if err := checkSpace(); err != nil {
			return err
		}
		return r.core.config.Store.Put(priority, record)
	}, func(err error) {
		r.fetchedBytes, r.core.upkeep.unflushedBytes = r.fetchedBytes-uint64(len(content)), r.core.upkeep.unflushedBytes+len(content)
		done(r.handleStoreResult(pack, err))
	})
}

// newSpaceCheck returns a function for a job.
func (r *round) newSpaceCheck(isSkipped bool) func() error {
	environment, pendingBytes := r.core.environment, r.fetchedBytes
	return func() (err error) {
		switch {
		case isSkipped:
		case r.usesReserve:
			err = environment.CheckReserveSpace(pendingBytes)
		default:
			err = environment.CheckDiskSpace()
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNoSpace, err)
		}
		return nil
	}
}

// handleStoreResult starts no further fetch after a failure, because the others need the same disk.
func (r *round) handleStoreResult(pack *missingPack, err error) error {
	if err != nil && !r.isExcused(pack, err) {
		r.queue = nil
	}
	return r.describeJobFailure(err)
}

// isExcused reports whether a completion succeeds although the copy of pack has failed with err.
func (r *round) isExcused(pack *missingPack, err error) bool {
	return pack.isLost && (!r.isVerification || errors.Is(err, ErrLost) || errors.Is(err, errUnreachable))
}

func (r *round) recordResult(pack *missingPack, err error) {
	r.countMissing(pack, -1)
	if pack.isStored = err == nil; pack.isStored {
		return
	}
	if errors.Is(err, ErrLost) && !pack.isLost {
		r.core.config.Logger.Error("no replica has an intact copy of a sealed pack", "pack", pack.Name, "number", pack.Number)
		pack.isLost = true
	}
	if pack.retryTime = r.core.environment.Now() + 2*roundInterval; pack.isLost {
		pack.retryTime += lostRetryDelay
	}
	r.countMissing(pack, 1)
	if !r.isExcused(pack, err) && (r.err == nil || pack.Number < r.failedNumber) {
		r.err, r.failedNumber = err, pack.Number
	}
}

func (r *round) finishRound(err error) {
	if r.round = nil; len(r.completions) == 0 {
		r.core.logFailure("copy", err)
	}
	finishCompletions(r.completions, err)
	r.startRound()
}
