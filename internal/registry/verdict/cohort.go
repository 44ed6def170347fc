package verdict

import (
	"math"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/walletversions"
)

// cohortKey is all that a Monitor retains of a wallet's coverage. It knows nothing of heads, targets or reasons.
type cohortKey struct {
	frontiers frontierSet
	// hasLaterClaims reports that a claim on the wallet may lie beyond a frontier. Any other frontier moves only with the series.
	hasLaterClaims  [layerCount]bool
	coversDataSlots bool
	lookbackKey
}

// cohort stands for the monitored wallets with one key at one view.
type cohort struct {
	outcome
	// startHeight is that of the key's start.
	startHeight uint64
	// expiry is nil unless the outcome depends on the deadlines of each wallet's open claims.
	expiry *cohortExpiry
	// successor is the cohort of these wallets at the next view, or nil if each needs a search.
	successor *cohort
	// isSuccessorLowerBound reports that claims on these wallets may cover more than the key of successor says.
	isSuccessorLowerBound bool
	hasMembers            bool
}

// cohortExpiry has the outcome of those wallets of a cohort whose open claims become final too late.
type cohortExpiry struct {
	history historyFrontiers
	outcome outcome
}

// sharedState is what changes the coverage of wallets that no entry names.
type sharedState struct {
	lineage       registry.Lineage
	commitIndex   registry.CommitIndex
	series        []registry.SeriesCoverage
	sweptSequence registry.Sequence
	// These are those of the policy's lookback, if it has one.
	latestStart lookbackStart
	minHeight   uint64
}

// sharedProgress is the difference between two sharedStates.
type sharedProgress struct {
	// previousIndex and currentIndex are the commit indexes of the two states.
	previousIndex, currentIndex registry.CommitIndex
	// hasLoss reports that any wallet may have lost coverage or events, or have older events that count.
	hasLoss bool
	// hasSweep reports that more claims on wallets are swept.
	hasSweep bool
	// hasNewStart reports that the latest start of the lookback differs.
	hasNewStart bool
	// hasSeriesDeadlineChange reports that the LastOpen of a series differs.
	hasSeriesDeadlineChange bool
	// lostHeight is the lowest height at which a series lost a stage, or math.MaxUint64.
	lostHeight uint64
	// gains has, for each stage, the heights at which a series has newly reached it.
	gains [registry.StageFinal + 1][]heightRange
}

func (e *evaluation) loadSharedState() (shared sharedState, err error) {
	view := e.view
	if e.lookback != nil {
		shared.latestStart, shared.minHeight = e.lookback.latest, e.lookback.minHeight
	}
	shared.lineage, shared.commitIndex = view.GetLineage(), view.CommitIndex()
	if shared.series, err = view.ListSeriesCoverage(); err == nil {
		shared.sweptSequence, err = view.GetSweptSequence()
	}
	return shared, err
}

func (s *sharedState) compareWith(previous *sharedState) sharedProgress {
	progress := sharedProgress{
		previousIndex: previous.commitIndex, currentIndex: s.commitIndex,
		// New watchers withdraw the sweep.
		hasLoss:     s.lineage != previous.lineage || s.sweptSequence < previous.sweptSequence || s.minHeight < previous.minHeight,
		lostHeight:  math.MaxUint64,
		hasSweep:    s.sweptSequence > previous.sweptSequence,
		hasNewStart: s.latestStart != previous.latestStart,
	}
	for i := range s.series {
		var previousRanges []registry.SeriesRange
		if i < len(previous.series) {
			previousRanges = previous.series[i].Ranges
			progress.hasSeriesDeadlineChange = progress.hasSeriesDeadlineChange || previous.series[i].LastOpen != s.series[i].LastOpen
		}
		progress.addSeriesChanges(previousRanges, s.series[i].Ranges)
	}
	return progress
}

// mayHaveChanged reports whether p may include a change of kind to the wallet with slots. view has the later state of p.
func (p *sharedProgress) mayHaveChanged(view *registry.View, slots walletversions.Slots, kind walletversions.ChangeKind) bool {
	return p.hasLoss || p.currentIndex != p.previousIndex && view.MayHaveChanged(slots, kind, p.previousIndex)
}

func (p *sharedProgress) addSeriesChanges(previous, current []registry.SeriesRange) {
	var bounds []uint64
	for _, covered := range slices.Concat(previous, current) {
		bounds = append(bounds, covered.FromHeight, covered.ThroughHeight+1)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	for i, height := range bounds {
		previousCount, currentCount := countStages(previous, height), countStages(current, height)
		if currentCount < previousCount {
			p.lostHeight = min(p.lostHeight, height)
		}
		for stage := previousCount; stage < currentCount; stage++ {
			p.gains[stage] = append(p.gains[stage], heightRange{height, bounds[i+1] - 1})
		}
	}
}

// countStages returns the number of stages that height has reached in ranges.
func countStages(ranges []registry.SeriesRange, height uint64) int {
	index := sort.Search(len(ranges), func(i int) bool { return ranges[i].ThroughHeight >= height })
	if index == len(ranges) || ranges[index].FromHeight > height {
		return 0
	}
	return int(ranges[index].Stage) + 1
}

func (p *sharedProgress) hasGainAt(height uint64, stage registry.Stage) bool {
	return slices.ContainsFunc(p.gains[stage], func(gain heightRange) bool { return gain.from <= height && height <= gain.through })
}

// mayExtendLayer reports whether a series may newly count at height in selected. With a long window, it counts in claimedLayer only once final.
func (p *sharedProgress) mayExtendLayer(height uint64, selected layer) bool {
	return p.hasGainAt(height, layerStages[selected]) || selected == claimedLayer && p.hasGainAt(height, registry.StageFinal)
}

// findCohortKey searches the claims of wallet, which is selected in the reader.
func (e *evaluation) findCohortKey(wallet common.Address) (cohortKey, error) {
	if err := e.loadSpans(wallet, registry.StageOpen); err != nil {
		return cohortKey{}, err
	}
	frontiers, err := e.searchLayers()
	if err != nil {
		return cohortKey{}, err
	}
	key := cohortKey{frontiers: frontiers, coversDataSlots: claim.IsIndexedInData(&wallet)}
	if key.lookbackKey, err = e.getLookbackKey(); err != nil {
		return cohortKey{}, err
	}
	// No entry names a wallet when its claim is swept, so sweptLayer must reckon with the claims of tailLayer.
	for selected, superset := range [layerCount]layer{finalLayer, claimedLayer, tailLayer, tailLayer} {
		key.hasLaterClaims[selected] = e.layerSearches[superset].claimsEndHeight > frontiers[selected].nextHeight
	}
	return key, nil
}

// joinCohort returns the cohort with key, which it adds to cohorts if necessary. The series and the start of key must be selected.
func (e *evaluation) joinCohort(cohorts map[cohortKey]*cohort, key cohortKey) *cohort {
	joined := cohorts[key]
	if joined == nil {
		joined = &cohort{outcome: e.decideCohortOutcome(&key.frontiers), startHeight: key.start.height}
		if frontiers := key.frontiers; e.dependsOnDeadlines(&frontiers) {
			frontiers[claimedLayer] = frontiers[finalLayer]
			joined.expiry = &cohortExpiry{key.frontiers.getHistory(), e.decideCohortOutcome(&frontiers)}
		}
		cohorts[key] = joined
	}
	return joined
}

func (e *evaluation) decideCohortOutcome(frontiers *frontierSet) outcome {
	decided := e.decideOutcome(frontiers)
	decided.needsWalletClaim = e.needsWalletClaim(decided.reason, frontiers)
	return decided
}

// advanceCohorts sets the successor of each of previous, and returns the successors.
func (e *evaluation) advanceCohorts(previous map[cohortKey]*cohort, progress *sharedProgress) (map[cohortKey]*cohort, error) {
	successors := make(map[cohortKey]*cohort, len(previous))
	advanceKey := e.advanceKey
	if e.lookback != nil {
		advanceKey = e.advanceLookbackKey
	}
	for key, advanced := range previous {
		advanced.successor, advanced.isSuccessorLowerBound = nil, progress.mayExtendClaims(&key)
		isKnown, err := advanceKey(&key, progress)
		if err != nil {
			return nil, err
		}
		if isKnown {
			advanced.successor = e.joinCohort(successors, key)
		}
	}
	return successors, nil
}

// mayExtendClaims reports whether p may let the claims on a wallet with key move one of its frontiers.
func (p *sharedProgress) mayExtendClaims(key *cohortKey) bool {
	for selected, end := range key.frontiers {
		if key.hasLaterClaims[selected] && p.mayExtendLayer(end.nextHeight, layer(selected)) {
			return true
		}
	}
	return p.hasSweep && key.frontiers[sweptLayer] != key.frontiers[tailLayer] && key.hasLaterClaims[sweptLayer]
}

// advanceKey moves the frontiers of key along the series, and reports whether the series alone determine them after a loss.
// The result does not apply to a wallet with a claim at or above progress.lostHeight.
func (e *evaluation) advanceKey(key *cohortKey, progress *sharedProgress) (isKnown bool, _ error) {
	if err := e.selectSeries(key.coversDataSlots, registry.StageOpen); err != nil {
		return false, err
	}
	for selected, end := range key.frontiers {
		if end.nextHeight > progress.lostHeight { // The height before the loss supplies the timestamp.
			end = frontier{nextHeight: max(progress.lostHeight, e.policy.FirstHeight+1) - 1}
		} else if !progress.mayExtendLayer(end.nextHeight, layer(selected)) {
			continue
		}
		extended, err := e.findLongestPath(path{frontier: end}, e.policy.getSelection(layer(selected)))
		if err != nil || !extended.hasCoverage && key.frontiers[selected].hasCoverage {
			return false, err
		}
		key.frontiers[selected] = extended.frontier
	}
	return true, e.recordWork(1)
}
