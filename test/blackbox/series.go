package main

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const meanLiquidationAge = 20

// findSeries returns the active series of the built-in filter, or nil.
func (l *load) findSeries(response *bcrv1.ListSeriesResponse) *bcrv1.Series {
	for _, series := range response.GetSeries() {
		if slices.Equal(decodeFilter(encodeFilter(series.GetDefinition().GetFilter())), l.chain.builtinTerms) && !series.GetRetired() {
			return series
		}
	}
	return nil
}

// followLiquidations adds the wallets that new source blocks liquidate to l.liquidated, until ctx ends.
func (l *load) followLiquidations(ctx context.Context) {
	for height := l.chain.getEndHeight(); sleepFor(ctx, retryInterval); {
		response, err := callSource(ctx, l.cluster, source.GetBlocks, &bcrv1.GetBlocksRequest{FromHeight: height, ThroughHeight: height})
		latest := newChain()
		if err != nil || latest.addBlock(response.GetBlocks()[0]) != nil {
			continue
		}
		for key := range latest.byMatch {
			if slices.Contains(l.chain.builtinTerms, key.term) {
				l.liquidated.add(hexutil.Encode(key.subject[:]))
			}
		}
		height++
	}
}

// runUntrustedKeeper races the keepers for the next range of the series with a claim that has no members. If that is
// false, it refutes the claim within 2 s, and submits the omission as evidence.
func (s *scenario) runUntrustedKeeper(ctx context.Context) {
	listed, _ := sendOnce(ctx, s.pickEndpoint(), registry.ListSeries, &bcrv1.ListSeriesRequest{})
	listed, _ = sendOnce(ctx, s.pickEndpoint(), registry.ListSeries,
		&bcrv1.ListSeriesRequest{AfterCheckpointHeight: new(listed.GetCheckpoint().GetHeight())})
	series, scope := s.findSeries(listed), s.buildScope("", s.chain.builtinTerms...)
	scope.FromHeight, scope.ThroughHeight = series.GetTipHeight()+1, listed.GetCheckpoint().GetHeight()
	scope.FromLogIndex = series.GetTipLogIndex()
	if gaps := series.GetGaps(); len(gaps) > 0 {
		scope.FromLogIndex, scope.EndLogIndex = gaps[0].GetFromLogIndex(), gaps[0].GetEndLogIndex()
		scope.FromHeight, scope.ThroughHeight = gaps[0].GetFromHeight(), gaps[0].GetThroughHeight()
	}
	if scope.GetFromHeight() > scope.GetThroughHeight() || scope.GetFromHeight() < s.chain.firstHeight {
		return
	}
	request := s.buildClaim(s.funded, scope, nil)
	request.Claim.Bond, request.Claim.WindowMs = series.GetDefinition().GetBond(), series.GetDefinition().GetWindowMs()
	request.Signature = s.funded.signDigest(computeClaimID(request.GetClaim()))
	response := sendWithDuplicates(ctx, s, registry.SubmitClaim, request)
	if response == nil {
		return
	}
	s.sealed.add(request.GetClaim())
	sealed := s.getClaim(ctx, response.GetClaimId())
	var omissions *bcrv1.FindOmissionsResponse
	retryUntil(ctx, func() bool {
		omissions, _ = callSource(ctx, s.cluster, source.FindOmissions,
			&bcrv1.FindOmissionsRequest{Scope: scope, CheckpointHeight: sealed.GetCheckpoint().GetHeight()})
		return omissions != nil
	})
	if proofs := omissions.GetProofs(); len(proofs) > 0 && sleepFor(ctx, time.Duration(s.random.Int64N(int64(2*time.Second)))) {
		sendRefutation(ctx, s.pickEndpoint(), sealed, proofs[0])
		sendWithRetry(ctx, s.pickEndpoint(), registry.SubmitEvidence, &bcrv1.SubmitEvidenceRequest{ClaimId: sealed.GetClaimId(), Proof: proofs[0]})
	}
}
