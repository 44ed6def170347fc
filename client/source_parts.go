package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/base/multiplex"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// A client that knows every shard of a source takes each one's part of a claim from it, so that the proofs cross the network once.
// The measurements are in journal/claim-parts.md.
const (
	// A lone claim of fewer than minLoneMembers is not worth a request to each shard. With minBusyClaims in progress, it shares those.
	minLoneMembers, minBusyClaims = 1000, 16
	// maxMembersInProgress bounds the memory of the parts, the connections, and the queue at the shards. Claims wait for it in order.
	maxMembersInProgress = 50 * claim.MaxMembers
	// After partsTimeout or another failure, the source gathers the parts itself. If the shard has answered nothing for that long, it also
	// does so for the claims of the next maxDemotion.
	partsTimeout = 10 * time.Second
	// A part reads blocksPerHedgeStep tables in the time that hedgeDelayPerBlock allows for a whole block.
	blocksPerHedgeStep = 8
	// fullBatchMembers holds a worker of a shard for a few milliseconds.
	fullBatchMembers = 2 * multiplex.MaxPartMembers
)

// prepareInParts returns a complete response to request. prepare sends a request to the sources of s.
func (s *SourceSet) prepareInParts(
	ctx context.Context, request *bcrv1.PrepareClaimRequest, prepare func(*bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, Source, error),
) (*bcrv1.PrepareClaimResponse, Source, error) {
	if err := s.CheckURLs(ctx); err != nil { // The first check also finds the shards.
		return nil, Source{}, err
	}
	routes := s.getRoutes()
	defer func() {
		if s.isLookupDue() {
			s.findShards(ctx)
		}
	}()
	if routes == nil || !routes.canFetchParts() || !request.GetOmitTypedData() || request.GetMinMembersInParts() != 0 || credential.GetSourceIssuer(ctx) != nil {
		return prepare(request)
	}
	listing := &bcrv1.PrepareClaimRequest{
		Claim: request.GetClaim(), Builtin: request.GetBuiltin(), CompressMembers: request.GetCompressMembers(), OmitTypedData: true, MinMembersInParts: minLoneMembers,
	}
	defer routes.callCount.Add(-1)
	if max(routes.callCount.Add(1), countClaims(ctx)) >= minBusyClaims {
		listing.MinMembersInParts = 1
	}
	response, source, err := prepare(listing)
	if err != nil || response.GetMemberBlocks() == nil {
		return response, source, err
	}
	if _, isListed := routes.findShard(source); !isListed { // The blocks of another operator's source may be divided in another way.
		return prepare(request)
	}
	if err = routes.fetchParts(ctx, source, response, request.GetCompressMembers()); err == nil {
		return response, source, nil
	}
	if ctx.Err() != nil || apierror.ReasonOf(err) == apierror.Overloaded { // The source would need the same shard, and more work.
		return nil, Source{}, apierror.From(err)
	}
	return prepare(request)
}

func (r *shardRoutes) canFetchParts() bool {
	failedAt := r.partFailedAt.Load()
	return len(r.replicas) == int(r.shardCount) && (failedAt == nil || time.Since(*failedAt) >= maxDemotion)
}

// fetchParts completes the response of lister, which has MemberBlocks.
func (r *shardRoutes) fetchParts(ctx context.Context, lister Source, response *bcrv1.PrepareClaimResponse, isCompressed bool) error {
	if response.GetClaim() == nil {
		return newMissingFieldError("claim")
	}
	weight := int64(min(memberproof.SumCounts(response.GetMemberBlocks().GetCounts()), claim.MaxMembers))
	if err := lister.membersInProgress.Acquire(ctx, weight); err != nil {
		return err
	}
	defer lister.membersInProgress.Release(weight)
	ctx, cancel := context.WithTimeout(ctx, partsTimeout)
	defer cancel()
	proof, err := memberproof.GatherParts(ctx, response.GetMemberBlocks(), r.shardCount, isCompressed,
		func(ctx context.Context, shardIndex uint32, request *bcrv1.ProveMembersRequest) (claim.ProvenMembers, error) {
			request.Scope = response.GetClaim().GetScope()
			return r.provePart(ctx, shardIndex, request)
		})
	response.MemberBlocks, response.ProvenMembers = nil, proof.ProvenMembers
	response.Claim.MemberCount, response.Claim.MembersRoot = proof.MemberCount, proof.MembersRoot.Hex()
	return err
}

func (r *shardRoutes) provePart(ctx context.Context, shardIndex uint32, request *bcrv1.ProveMembersRequest) (claim.ProvenMembers, error) {
	replicas := r.replicas[shardIndex]
	part, _, err := CallSources(ctx, replicas, uint64(len(request.GetHeights())/blocksPerHedgeStep),
		func(ctx context.Context, replica Source) (*bcrv1.ProveMembersResponse, error) {
			return replica.parts.proveMembers(ctx, request)
		})
	if err != nil && apierror.ReasonOf(err) == apierror.Unavailable && !errors.Is(ctx.Err(), context.Canceled) &&
		!slices.ContainsFunc(replicas.sources, func(replica Source) bool { return replica.health.hasSucceededWithin(partsTimeout) }) {
		r.partFailedAt.Store(new(time.Now()))
	}
	return part.GetProvenMembers(), err
}

// partProver calls the ShardService of one source.
type partProver struct {
	service bcrv1connect.ShardServiceClient
	calls   batcher[*bcrv1.ProveMembersRequest, bcrv1.ProveMembersResponse]
}

func newPartProver(service bcrv1connect.ShardServiceClient) *partProver {
	prover := &partProver{service: service}
	prover.calls.maxCallCount, prover.calls.fullBytes, prover.calls.maxDelay = multiplex.MaxShardQueries, fullBatchMembers, maxSourceBatchDelay
	prover.calls.send = prover.sendBatch
	return prover
}

// proveMembers repeats a call alone if its batch has no response for it. It owns request.
func (p *partProver) proveMembers(ctx context.Context, request *bcrv1.ProveMembersRequest) (*bcrv1.ProveMembersResponse, error) {
	defer p.calls.finishCall()
	if targetSize, memberCount := p.calls.startCall(ctx), memberproof.SumCounts(request.GetCounts()); targetSize > 1 && memberCount <= multiplex.MaxPartMembers {
		if joined, results := p.calls.joinBatch(ctx, request, int(memberCount), targetSize); joined != nil {
			if response, _, err := joined.waitForResult(ctx, results); err == nil || apierror.ReasonOf(err) == apierror.Overloaded {
				return response, err
			}
		}
	}
	return p.service.ProveMembers(ctx, request)
}

func (p *partProver) sendBatch(sent *batch[*bcrv1.ProveMembersRequest, bcrv1.ProveMembersResponse]) error {
	response, err := p.service.BatchProveMembers(sent.ctx, &bcrv1.BatchProveMembersRequest{Requests: sent.requests})
	if err != nil || len(response.GetResponses()) != len(sent.requests) || len(response.GetSucceeded()) != len(sent.requests) {
		return err
	}
	for index, part := range response.GetResponses() {
		if response.GetSucceeded()[index] {
			sent.results[index] <- part
		}
	}
	return nil
}
