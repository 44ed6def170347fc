package client

import (
	"math/big"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// clipGaps returns the parts of gaps from fromHeight through throughHeight.
func clipGaps(gaps []*bcrv1.HeightRange, fromHeight, throughHeight uint64) (clipped []*bcrv1.HeightRange) {
	for _, gap := range gaps {
		if from, through := max(gap.GetFromHeight(), fromHeight), min(gap.GetThroughHeight(), throughHeight); from <= through {
			clipped = append(clipped, &bcrv1.HeightRange{FromHeight: from, ThroughHeight: through})
		}
	}
	return clipped
}

// isNeedlessSplit reports whether next continues previous, which may be nil, and one claim could have the members of both.
func isNeedlessSplit(previous, next *claim.Claim) bool {
	return previous != nil && previous.ThroughHeight+1 == next.FromHeight && previous.MemberCount+next.MemberCount <= claim.MaxMembers
}

// selectThroughHeight returns the end of the gap at which a claim with proven should end: the one that saves most against a
// claim for each gap. The members between gaps raise the minimum bond, so that need not be the last. gaps lie within the claim.
func (p *claimPlan) selectThroughHeight(gaps []*bcrv1.HeightRange, proven claim.ProvenMembers) (uint64, error) {
	throughHeight := gaps[0].GetThroughHeight()
	if len(gaps) == 1 {
		return throughHeight, nil
	}
	var positions []ledger.Position
	if len(proven) > 0 {
		var err error
		if positions, err = proven.ListPositions(); err != nil {
			return 0, err
		}
	}
	// The estimate is exact for all members, and a claim that ends earlier is prepared and selected again.
	estimateSize := func(fromHeight, throughHeight uint64) int {
		members := slices.DeleteFunc(slices.Clone(positions), func(member ledger.Position) bool {
			return member.Height < fromHeight || member.Height > throughHeight
		})
		return proven.GetMembersSize() * len(members) / max(len(positions), 1)
	}
	separateBonds, maxSaving := new(big.Int), new(big.Int)
	for _, gap := range gaps {
		separateBonds.Add(separateBonds, new(big.Int).SetUint64(p.getBond(estimateSize(gap.GetFromHeight(), gap.GetThroughHeight()))))
		mergedSize := estimateSize(gaps[0].GetFromHeight(), gap.GetThroughHeight())
		mergedBond := p.getBond(mergedSize)
		saving := new(big.Int).Sub(separateBonds, new(big.Int).SetUint64(mergedBond))
		if mergedBond >= p.getMinBond(mergedSize) && saving.Cmp(maxSaving) >= 0 {
			throughHeight, maxSaving = gap.GetThroughHeight(), saving
		}
	}
	return throughHeight, nil
}
