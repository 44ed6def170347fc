package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// FindThroughHeight returns the last height that history claims in the state of registry. If its ThroughHeight is nil, that is the
// checkpoint's, or the tip of the series that continue history while they lag by at most its MaxLagMs.
func (c *Client) FindThroughHeight(ctx context.Context, history History, registry *bcrv1.GetRegistryResponse) (uint64, error) {
	scope, err := history.getScope(registry)
	if err != nil || history.ThroughHeight != nil || history.IgnoresSeries {
		return scope.ThroughHeight, err
	}
	listed, err := c.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
	if err != nil {
		return 0, err
	}
	tipHeight, finalHeight, err := history.findSeriesHeights(listed.GetSeries())
	if err != nil || tipHeight == 0 || tipHeight < scope.FromHeight || tipHeight >= scope.ThroughHeight {
		return scope.ThroughHeight, err
	}
	// Only the verdict's required height matters. A verdict with a proven event has none, and a random wallet has no event.
	var randomWallet common.Address
	_, _ = rand.Read(randomWallet[:]) // It never returns an error.
	response, err := c.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: hexfield.FormatAddress(randomWallet), Policy: &bcrv1.Policy{
		ChainId: registry.GetSource().GetChainId(), Filter: history.Filter.ToEncodedProto(), AllowNonstandard: true,
		FirstHeight: finalHeight, MaxLagMs: history.MaxLagMs, MaxHeadAgeMs: math.MaxInt64,
	}})
	// A series that lacks a height which verdicts already require may have no keeper.
	if verdict := response.GetVerdict(); verdict == nil || verdict.RequiredHeight == nil || verdict.GetRequiredHeight() > tipHeight {
		return scope.ThroughHeight, err
	}
	return tipHeight, nil
}

// findSeriesHeights returns the heights through which active series with the bond and window of h have claims on each of its terms,
// and final ones. A series' first height stands for a missing final height. Both are 0 if a term has no such series.
func (h History) findSeriesHeights(allSeries []*bcrv1.Series) (tipHeight, finalHeight uint64, _ error) {
	tipHeights, finalHeights := make([]uint64, len(h.Filter.Terms())), make([]uint64, len(h.Filter.Terms()))
	for _, series := range allSeries {
		definition := series.GetDefinition()
		isLate := h.MaxAgeMs != 0 && definition.GetWindowMs() >= h.MaxAgeMs
		if series.GetRetired() || isLate || definition.GetBond() < cmp.Or(h.Bond, h.MinBond) || definition.GetWindowMs() < cmp.Or(h.WindowMs, h.MinWindowMs) {
			continue
		}
		filter, err := claim.FilterFromProto(definition.GetFilter())
		if err != nil {
			return 0, 0, err
		}
		for termIndex := range h.Filter.FindSharedTerms(filter.Encode()) {
			tipHeights[termIndex] = max(tipHeights[termIndex], series.GetTipHeight())
			finalHeights[termIndex] = max(finalHeights[termIndex], series.GetFinalHeight(), definition.GetFirstHeight())
		}
	}
	return slices.Min(tipHeights), slices.Min(finalHeights), nil
}
