package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// ListCoveringClaims returns the open claims of this account that history relies on: those with its bond, its window and one
// of its terms, at heights that no final claim or series covers.
func (a *Account) ListCoveringClaims(ctx context.Context, history History) ([]*bcrv1.SealedClaim, error) {
	registry, err := a.client.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err != nil {
		return nil, err
	}
	scope, err := history.getScope(registry)
	if err != nil {
		return nil, err
	}
	open, err := a.listOpenClaims(ctx, history, 1)
	if err != nil {
		return nil, err
	}
	gaps, err := a.client.GetGaps(ctx, history.newGapsRequest(registry, &scope, common.Address{})) // That account has no open claim.
	return slices.DeleteFunc(open, func(sealed *bcrv1.SealedClaim) bool {
		claimed := sealed.GetClaim().GetScope()
		return !slices.ContainsFunc(gaps.GetRanges(), func(gap *bcrv1.HeightRange) bool {
			return gap.GetFromHeight() <= claimed.GetThroughHeight() && claimed.GetFromHeight() <= gap.GetThroughHeight()
		})
	}), err
}

// findRenewal returns the suffix of gaps that DefersRenewal applies to, which may be empty. Its first gap follows an open claim,
// and only final claims and series cover heights between that gap and the end of scope.
func (a *Account) findRenewal(
	ctx context.Context, history History, registry *bcrv1.GetRegistryResponse, scope claim.Scope, gaps []*bcrv1.HeightRange,
) (renewal gapGroup, _ error) {
	between, hasNewestHeights := scope, true
	withoutSeries := history
	withoutSeries.IgnoresSeries = true
	for index, gap := range slices.Backward(gaps) {
		if !history.DefersRenewal || gap.GetFromHeight() <= scope.FromHeight {
			break
		}
		if between.FromHeight = gap.GetThroughHeight() + 1; between.FromHeight <= between.ThroughHeight {
			if isCovered, err := a.isCoveredWithoutOpenClaims(ctx, history, registry, between); err != nil || !isCovered {
				return renewal, err
			}
			hasOnlyFinalClaims, err := a.isCoveredWithoutOpenClaims(ctx, withoutSeries, registry, between)
			if err != nil {
				return renewal, err
			}
			hasNewestHeights = hasNewestHeights && hasOnlyFinalClaims
		}
		renewedClaim, err := a.findRenewedClaim(ctx, history, registry, gaps[:index+1], hasNewestHeights)
		if err != nil {
			return renewal, err
		}
		if renewedClaim != nil {
			renewal = gapGroup{gaps[index:], renewedClaim}
		}
		between.ThroughHeight = gap.GetFromHeight() - 1
	}
	return renewal, nil
}

// isCoveredWithoutOpenClaims reports whether final claims cover scope, together with series unless history ignores them.
func (a *Account) isCoveredWithoutOpenClaims(ctx context.Context, history History, registry *bcrv1.GetRegistryResponse, scope claim.Scope) (bool, error) {
	gaps, err := a.client.GetGaps(ctx, history.newGapsRequest(registry, &scope, common.Address{})) // That account has no open claim.
	return err == nil && len(gaps.GetRanges()) == 0, err
}

// findRenewedClaim returns the latest open claim of this account, with every term of history, that ends just before the last of
// gaps or was sealed before that gap was attested. If no series covers a later height, any earlier claim qualifies if only a series covers
// some height between the two, and no other gap lies there. It returns nil if there is none. A claim that becomes final too late for
// MaxAgeMs qualifies only if a series continues it, and no final claim has replaced it.
func (a *Account) findRenewedClaim(
	ctx context.Context, history History, registry *bcrv1.GetRegistryResponse, gaps []*bcrv1.HeightRange, hasNewestHeights bool,
) (*bcrv1.Claim, error) {
	fromHeight, earlierGaps := gaps[len(gaps)-1].GetFromHeight(), gaps[:len(gaps)-1]
	open, err := a.listOpenClaims(ctx, history, len(history.Filter.Terms()))
	if err != nil {
		return nil, err
	}
	open = slices.DeleteFunc(open, func(sealed *bcrv1.SealedClaim) bool {
		return sealed.GetClaim().GetScope().GetThroughHeight() < history.FirstHeight
	})
	newWindowMs := max(cmp.Or(history.WindowMs, history.MinWindowMs), registry.GetLimits().GetMinWindowMs())
	timely := slices.DeleteFunc(slices.Clone(open), func(sealed *bcrv1.SealedClaim) bool {
		ageMs := uint64(max(time.Now().UnixMilli()-int64(sealed.GetThroughTimestamp())*1000, 0))
		isLate := ageMs+sealed.GetRemainingWindowMs() > history.MaxAgeMs
		return isLate && newWindowMs < min(history.MaxAgeMs, sealed.GetClaim().GetWindowMs()) // Otherwise a new claim is no better.
	})
	for _, sealed := range slices.Backward(timely) {
		if sealed.GetClaim().GetScope().GetThroughHeight()+1 == fromHeight || sealed.GetCheckpoint().GetHeight() < fromHeight {
			return sealed.GetClaim(), nil
		}
	}
	// An earlier run has left the blocks after a series' tip to that series, although they were attested.
	for _, sealed := range slices.Backward(open) {
		throughHeight := sealed.GetClaim().GetScope().GetThroughHeight()
		isLaterGap := func(gap *bcrv1.HeightRange) bool { return gap.GetThroughHeight() > throughHeight }
		if hasNewestHeights && throughHeight+1 < fromHeight && !slices.ContainsFunc(earlierGaps, isLaterGap) {
			if !slices.Contains(timely, sealed) {
				claimed := claim.Scope{Filter: history.Filter, FromHeight: max(sealed.GetClaim().GetScope().GetFromHeight(), history.FirstHeight), ThroughHeight: throughHeight}
				if isReplaced, err := a.isCoveredWithoutOpenClaims(ctx, history, registry, claimed); err != nil {
					return nil, err
				} else if isReplaced {
					continue
				}
			}
			history.IgnoresSeries = true
			between := claim.Scope{Filter: history.Filter, FromHeight: throughHeight + 1, ThroughHeight: fromHeight - 1}
			gaps, err := a.client.GetGaps(ctx, history.newGapsRequest(registry, &between, a.Address()))
			if err != nil || len(gaps.GetRanges()) == 0 {
				return nil, err
			}
			return sealed.GetClaim(), nil
		}
	}
	return nil, nil
}

// listOpenClaims returns the open claims of this account on the wallet of history that have its bond, its window and at least
// minTermCount of its terms.
func (a *Account) listOpenClaims(ctx context.Context, history History, minTermCount int) (open []*bcrv1.SealedClaim, _ error) {
	for fromSequence := uint64(1); fromSequence != 0; {
		page, err := a.client.ListClaims(ctx, &bcrv1.ListClaimsRequest{
			Subject: hexfield.FormatAddress(history.Wallet), Account: hexfield.FormatAddress(a.Address()),
			Status: bcrv1.ClaimStatus_CLAIM_STATUS_OPEN, FromSequence: fromSequence,
		})
		if err != nil {
			return nil, err
		}
		for _, sealed := range page.GetClaims() {
			scope, err := claim.ScopeFromProto(sealed.GetClaim().GetScope())
			if err != nil {
				return nil, err
			}
			if sealed.GetClaim().GetBond() >= cmp.Or(history.Bond, history.MinBond) && sealed.GetClaim().GetWindowMs() >= cmp.Or(history.WindowMs, history.MinWindowMs) &&
				len(slices.Collect(history.Filter.FindSharedTerms(scope.Filter.Encode()))) >= minTermCount {
				open = append(open, sealed)
			}
		}
		fromSequence = page.GetNextSequence()
	}
	return open, nil
}
