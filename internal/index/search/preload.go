package search

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
)

// preloadStepBytes are read from a disk in about 20 ms.
const preloadStepBytes = 4 << 20

// preloadProgress is the state of Target.RunPreloadStep.
type preloadProgress struct {
	loadedBytes uint64
	filterHash  common.Hash
	// plan is that of filterHash, or nil. A flood of other filters can evict it from the cache, which must not restart its scan.
	plan *queryPlan
}

// RunPreloadStep reads the next part of a large segment into memory, and after the last one scans for the owners of filter, unless
// that is nil. It reports whether any work was left. Only one goroutine may call it. Damage ends the scan, and fails no query.
func (t *Target) RunPreloadStep(filter *claim.Filter) (hasWorked bool) {
	progress := &t.preload
	switch {
	case !t.isLarge:
		return false
	case progress.loadedBytes < uint64(len(t.Data)):
		t.LoadRange(progress.loadedBytes, preloadStepBytes)
		progress.loadedBytes += preloadStepBytes
		return true
	case filter == nil:
		return false
	case progress.filterHash != filter.Hash():
		progress.filterHash = filter.Hash()
		progress.plan, _ = t.getPlan(filter)
	}
	if progress.plan == nil || progress.plan.owners.isEnded.Load() {
		return false
	}
	progress.plan.owners.creditCount.Add(maxScanStepCount * maxStageScopes)
	t.scanOwners(progress.filterHash, progress.plan)
	return true
}
