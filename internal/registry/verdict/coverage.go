package verdict

import (
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxNamedIDs bounds the claim ids, and the series ids, in a verdict.
const maxNamedIDs = 16

// Page selects claims from all those of a verdict's coverage.
type Page struct{ Offset, Size uint64 }

// findMaxFirstBond returns an upper bound on the bonds at the policy's first height.
func (e *evaluation) findMaxFirstBond() (maxBond uint64) {
	for _, spans := range [...][]span{e.seriesSpans, e.walletSpans} {
		for i := range spans {
			if spans[i].FromHeight <= e.policy.FirstHeight {
				maxBond = max(maxBond, spans[i].MaxBond)
			}
		}
	}
	return maxBond
}

// maximizeBond returns the highest minimum bond with which the spans of longest's selection reach the policy's target, as
// longest does. Another claim can only raise it. The returned path reaches the target with such bonds, and ends where longest ends.
func (e *evaluation) maximizeBond(longest *search) (path, uint64, error) {
	best, low, high := longest.path, longest.lowestBond, e.findMaxFirstBond()
	// A search that prefers high bonds usually finds the result, so every other step of the binary search tests low+1.
	for stepCount := 0; low < high; stepCount++ {
		probe := longest.selection
		if probe.minBond = low + 1; stepCount > 0 && stepCount%2 == 0 {
			probe.minBond += (high - probe.minBond) / 2
		}
		candidate, err := e.beginSearch(e.policy.getEmptyPath(), probe, compareBonds)
		if err == nil {
			err = candidate.extendPath(e.policy.isReachedBy)
		}
		switch {
		case err != nil:
			return path{}, 0, err
		case e.policy.isReachedBy(candidate.frontier):
			best, low = candidate.path, candidate.lowestBond
		default:
			high = probe.minBond - 1
		}
	}
	if best.frontier == longest.frontier {
		return best, low, nil
	}
	extended, err := e.findLongestPath(best, longest.selection)
	if err != nil {
		return path{}, 0, err
	}
	return extended.path, low, nil
}

// describeCoverage returns the API form of longest, which reaches the policy's target.
func (e *evaluation) describeCoverage(longest *search) (*bcrv1.Coverage, error) {
	best, minBond, err := e.maximizeBond(longest)
	if err != nil {
		return nil, err
	}
	described := &bcrv1.Coverage{
		FromHeight:       e.policy.FirstHeight,
		ThroughHeight:    best.nextHeight - 1,
		ThroughTimestamp: best.lastTimestamp,
		BondsReturned:    longest.minStage == registry.StageFinal,
	}
	_, described.BurnIfRefuted = claim.SplitBond(minBond)
	for _, next := range best.spans {
		if described.ClaimCount = next.claimOffset; next.seriesID != 0 {
			addSeriesID(described, next.seriesID)
		} else if err := e.addClaimIDs(described, next.span, e.page); err != nil {
			return nil, err
		}
	}
	described.ClaimCount = best.claimCount
	described.IdsTruncated = described.GetIdsTruncated() || uint64(len(described.GetClaimIds())) < described.GetClaimCount()
	return described, nil
}

// addClaimIDs counts the claims of added, and names those that are in page.
func (e *evaluation) addClaimIDs(described *bcrv1.Coverage, added *span, page Page) error {
	if uint64(len(described.GetClaimIds())) == page.Size || described.GetClaimCount()+added.ClaimCount <= page.Offset {
		described.ClaimCount += added.ClaimCount
		return nil
	}
	if !added.IsGroup() {
		described.ClaimIds = append(described.ClaimIds, hexfield.FormatHex(added.ClaimID[:]))
		described.ClaimCount++
		return nil
	}
	children, err := e.readChildren(added)
	for i := 0; i < len(children) && err == nil; i++ {
		err = e.addClaimIDs(described, &children[i], page)
	}
	return err
}

func addSeriesID(described *bcrv1.Coverage, seriesID uint64) {
	switch {
	case slices.Contains(described.GetSeriesIds(), seriesID):
	case len(described.GetSeriesIds()) == maxNamedIDs:
		described.IdsTruncated = true
	default:
		described.SeriesIds = append(described.SeriesIds, seriesID)
	}
}
