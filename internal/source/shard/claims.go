package shard

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// maxLoneProofs bounds the connections to one shard that large claims need. A new one costs more than a proof, and a shard limits its
// handshakes, so claims that each opened one would hold their slots without progress. See journal/claim-parts.md.
const maxLoneProofs = 8

// cancellationDelay lets a call finish whose client has left, because canceling it would close its connection.
const cancellationDelay = 500 * time.Millisecond

// claimBatchers has the batchers of one shard. A listing never waits for a proof.
type claimBatchers struct {
	listings   batcher[bcrv1.ListHeightsRequest, bcrv1.ListHeightsResponse]
	proofs     batcher[bcrv1.ProveMembersRequest, bcrv1.ProveMembersResponse]
	loneProofs *semaphore.Weighted
}

func (p *Peers) newClaimBatchers(shardIndex uint32) *claimBatchers {
	batchers := &claimBatchers{loneProofs: semaphore.NewWeighted(maxLoneProofs)}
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

// ProveMembers returns the answer of the owner of the blocks of request.
func (p *Peers) ProveMembers(ctx context.Context, request *bcrv1.ProveMembersRequest) (claim.ProvenMembers, error) {
	heights := request.GetHeights()
	if shardIndex := p.layout.SelectOwner(heights[0]); isBatchable(ctx) {
		batchers := p.batchers[shardIndex]
		if memberproof.SumCounts(request.GetCounts()) <= maxBatchedMembers {
			if response, err := batchers.proofs.submitQuery(ctx, request); response != nil || err != nil {
				return response.GetProvenMembers(), err
			}
		}
		queueCtx, cancel := context.WithTimeout(ctx, QueryTimeout)
		defer cancel()
		if err := batchers.loneProofs.Acquire(queueCtx, 1); err != nil {
			return nil, DescribeFailure(shardIndex, err)
		}
		defer batchers.loneProofs.Release(1)
		var release func()
		ctx, release = delayCancellation(ctx)
		defer release()
	}
	response, err := callOwner(ctx, p, heights[0], uint64(len(heights)), bcrv1connect.ShardServiceClient.ProveMembers, request)
	return response.GetProvenMembers(), err
}

// delayCancellation returns a context that ends cancellationDelay after parent, or at the call of release.
func delayCancellation(parent context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(cancellationDelay, cancel) })
	return ctx, func() { stop(); cancel() }
}
