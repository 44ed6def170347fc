package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/chainpolicy"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// blocksResponseBytes is the size from which GetBlocks adds no further block.
const blocksResponseBytes = 2 << 20

func (s *service) PrepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	return s.prepareClaim(ctx, request, claim.MaxMembers)
}

func (s *service) prepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest, maxMemberCount uint32) (*bcrv1.PrepareClaimResponse, error) {
	log := s.source.Headers
	statement, err := admission.ParseOnWorker(ctx, s.parseDraft, request)
	if err := cmp.Or(err, log.CheckCovered(log.Source().FirstHeight)); err != nil {
		return nil, err
	}
	if err := cmp.Or(statement.CheckSealable(log.Source(), log.NextHeight()-1), s.source.CheckAttested(statement.ThroughHeight)); err != nil {
		return nil, err
	}
	prover, maxListedCount := s.getBulkProver(ctx), maxMemberCount
	acceptsParts := request.GetMinMembersInParts() > 0 && request.GetOmitTypedData() && prover.Peers != nil
	if acceptsParts {
		maxListedCount = claim.MaxMembers
	}
	blocks, err := prover.ListMemberBlocks(ctx, &statement, maxListedCount)
	if err != nil {
		return nil, err
	}
	memberCount := index.SumCounts(blocks)
	if acceptsParts && memberCount >= uint64(request.GetMinMembersInParts()) && prover.NeedsOtherShards(blocks) {
		// A response that a proxy cuts off after its claim must not pass for one without members.
		statement.MemberCount, statement.MembersRoot = uint32(memberCount), common.Hash{}
		return &bcrv1.PrepareClaimResponse{Claim: statement.ToEncodedProto(), MemberBlocks: prover.AssignOwners(blocks)}, nil
	}
	if memberCount > uint64(maxMemberCount) {
		return nil, apierror.New(apierror.TooManyMembers, "the scope has more than %d events", maxMemberCount)
	}
	provenMembers, err := prover.ProveMemberBlocks(ctx, &statement, blocks, request.GetCompressMembers())
	if err != nil {
		return nil, err
	}
	response := &bcrv1.PrepareClaimResponse{Claim: statement.ToEncodedProto(), ProvenMembers: provenMembers}
	if !request.GetOmitTypedData() {
		response.ClaimId, response.TypedDataJson = statement.ID().Hex(), statement.TypedDataJSON()
	}
	return response, nil
}

// parseDraft fills in the fields that request may omit, and returns its claim without members.
func (s *service) parseDraft(request *bcrv1.PrepareClaimRequest) (claim.Claim, error) {
	draft := request.GetClaim()
	if draft.GetScope() == nil || draft.GetAuthorization() == nil {
		return claim.Claim{}, apierror.New(apierror.InvalidArgument, "claim.scope and claim.authorization are required")
	}
	// A claim is about the source's chain, whatever contracts its filter names.
	chainID := s.source.GetIdentity().ChainID
	filter, err := chainpolicy.ResolveChainFilter(chainID, chainID, request.GetBuiltin(), draft.Scope.GetFilter())
	if err != nil {
		return claim.Claim{}, err
	}
	var salt common.Hash
	rand.Read(salt[:])
	draft.Authorization.Salt = cmp.Or(draft.Authorization.Salt, salt.Hex())
	draft.Scope.SourceId = cmp.Or(draft.Scope.SourceId, s.source.Headers.Source().ID.Hex())
	draft.Scope.Filter = filter.ToEncodedProto()
	draft.MemberCount, draft.MembersRoot = 0, claim.EmptyMembersRoot.Hex()
	return claim.FromProto(draft)
}

func (s *service) GetHeaders(ctx context.Context, request *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	log, fromHeight, throughHeight := s.source.Headers, request.GetFromHeight(), request.GetThroughHeight()
	if err := cmp.Or(log.CheckRange(fromHeight, throughHeight), log.CheckCovered(request.GetCheckpointHeight())); err != nil {
		return nil, err
	}
	if headerCount := throughHeight - fromHeight + 1; headerCount > ledger.MaxChunkHeaders {
		return nil, apierror.New(apierror.LimitExceeded, "request is for %d headers; the limit is %d", headerCount, ledger.MaxChunkHeaders)
	}
	response := &bcrv1.GetHeadersResponse{}
	return response, s.runOnWorker(ctx, func() error { // Another shard's ReadHeaders takes no worker, so this one may wait for it.
		headers, err := log.ReadHeaders(fromHeight, throughHeight)
		if err == nil {
			response.Chunk, err = log.Source().BuildHeaderChunk(log, headers, request.GetCheckpointHeight())
		}
		return err
	})
}

func (s *service) GetBlocks(ctx context.Context, request *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	rangeErr := s.source.Headers.CheckRange(request.GetFromHeight(), request.GetThroughHeight())
	if err := cmp.Or(rangeErr, s.source.CheckAttested(request.GetThroughHeight())); err != nil {
		return nil, err
	}
	readBlocks := s.packHeldBlocks
	if !s.source.Headers.IsHeld(request.GetFromHeight()) {
		readBlocks = s.source.Peers.FetchBlocks
	}
	blocks, err := readBlocks(ctx, request.GetFromHeight(), request.GetThroughHeight())
	return &bcrv1.GetBlocksResponse{Blocks: blocks}, err
}

// packHeldBlocks returns a prefix of a range that starts with a held block.
func (s *service) packHeldBlocks(ctx context.Context, fromHeight, throughHeight uint64) (blocks [][]byte, _ error) {
	err := s.runOnWorker(ctx, func() error {
		var block ledger.Block
		var packed []byte
		for height, size := fromHeight, 0; height <= throughHeight && size < blocksResponseBytes && (size == 0 || s.source.Headers.IsHeld(height)); height++ {
			if err := s.source.Chain.ReadBlock(height, &block); err != nil {
				return err
			}
			packed = block.AppendPacked(packed[:0])
			blocks = append(blocks, bytes.Clone(packed))
			size += len(packed)
		}
		return nil
	})
	return blocks, err
}

// runOnWorker runs task once one of the prover's workers is free.
func (s *service) runOnWorker(ctx context.Context, task func() error) error {
	workers := s.getBulkProver(ctx).Workers
	if err := workers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer workers.Release(1)
	return task()
}
