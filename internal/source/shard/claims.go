package shard

import (
	"context"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// claimBatchers has the batchers of one shard. A listing never waits for a proof.
type claimBatchers struct {
	listings batcher[bcrv1.ListHeightsRequest, bcrv1.ListHeightsResponse]
	proofs   batcher[bcrv1.ProveMembersRequest, bcrv1.ProveMembersResponse]
}

func (p *Peers) newClaimBatchers(shardIndex uint32) *claimBatchers {
	batchers := new(claimBatchers)
	batchers.listings.send = func(ctx context.Context, queries []*bcrv1.ListHeightsRequest) ([]*bcrv1.ListHeightsResponse, error) {
		response, err := CallReplicas(ctx, p, shardIndex, 0, func(ctx context.Context, url string) (*bcrv1.BatchListHeightsResponse, error) {
			return p.servicesByURL[url].BatchListHeights(ctx, &bcrv1.BatchListHeightsRequest{Requests: queries})
		})
		return selectSucceeded(response.GetResponses(), response.GetSucceeded()), err
	}
	batchers.proofs.send = func(ctx context.Context, queries []*bcrv1.ProveMembersRequest) ([]*bcrv1.ProveMembersResponse, error) {
		response, err := CallReplicas(ctx, p, shardIndex, uint64(len(queries)), func(ctx context.Context, url string) (*bcrv1.BatchProveMembersResponse, error) {
			return p.servicesByURL[url].BatchProveMembers(ctx, &bcrv1.BatchProveMembersRequest{Requests: queries})
		})
		return selectSucceeded(response.GetResponses(), response.GetSucceeded()), err
	}
	return batchers
}

// selectSucceeded replaces each response with nil, unless it is marked. An empty listing must not stand for a failed one.
func selectSucceeded[Response any](responses []*Response, succeeded []bool) []*Response {
	for i := range responses {
		if len(succeeded) != len(responses) || !succeeded[i] {
			responses[i] = nil
		}
	}
	return responses
}

// isBatchable reports whether a query may wait for those of other callers. A designated account's goes alone, with its credential.
func isBatchable(ctx context.Context) bool {
	_, isDesignated := admission.GetAccount(ctx)
	return !isDesignated
}

// ListHeightsInBatch lists the first blocks of a claim's scope on a shard. It returns nil without an error if the caller must ask
// that shard's IndexService, as for an omission, which races a challenge window.
func (p *Peers) ListHeightsInBatch(ctx context.Context, shardIndex uint32, scope claim.Scope, limit index.Limit) (response *bcrv1.ListHeightsResponse, _ error) {
	if limit.Latest || limit.EventCount > claim.MaxMembers+1 || !isBatchable(ctx) {
		return response, nil
	}
	return p.batchers[shardIndex].listings.submitQuery(ctx, &bcrv1.ListHeightsRequest{Scope: scope.ToEncodedProto(), EventLimit: limit.EventCount})
}

// ProveMembers returns the events of scope in blocks, which have one owner, in the compressed form.
func (p *Peers) ProveMembers(ctx context.Context, scope *bcrv1.Scope, blocks []index.HeightCount) (claim.ProvenMembers, error) {
	request := &bcrv1.ProveMembersRequest{Scope: scope}
	request.Heights, request.Counts = index.SplitHeightCounts(blocks)
	if index.SumCounts(blocks) <= MaxBatchedMembers && isBatchable(ctx) {
		if response, err := p.batchers[p.layout.SelectOwner(blocks[0].Height)].proofs.submitQuery(ctx, request); response != nil || err != nil {
			return response.GetProvenMembers(), err
		}
	}
	response, err := callOwner(ctx, p, blocks[0].Height, uint64(len(blocks)), bcrv1connect.ShardServiceClient.ProveMembers, request)
	return response.GetProvenMembers(), err
}
