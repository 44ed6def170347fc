package main

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	borrowerPollInterval = 100 * time.Millisecond
	preparationBatchSize = 4
)

// pollPlans sends one replica the reads that precede a signature, alone and multiplexed, until ctx ends. Half of them race the
// next seal or refutation about their wallet.
func (s *scenario) pollPlans(ctx context.Context, replica int) {
	for sleepFor(ctx, borrowerPollInterval) {
		claim := s.pickSealedClaim(pickElement(s.random, []float64{1, meanReadAge}))
		if claim.GetScope().GetSubject() == "" {
			continue
		}
		to, scope := s.pickEndpoint(), s.pickRelatedScope(claim.GetScope())
		to.replica = replica
		policy := s.pickPolicy(claim, scope)
		policy.Target = &bcrv1.Policy_ThroughHeight{ThroughHeight: scope.GetThroughHeight()}
		list := &bcrv1.ListRequiredMembersRequest{Consistency: s.pickConsistency(), Scope: scope}
		plan := &bcrv1.PlanClaimsRequest{
			Consistency: s.pickConsistency(), Wallet: scope.GetSubject(), Policy: policy,
			Account: pickElement(s.random, []string{"", s.funded.address}), SpansNoEvent: s.random.IntN(2) == 0,
		}
		if s.random.IntN(2) == 0 {
			sendOnce(ctx, to, registry.ListRequiredMembers, list)
			sendOnce(ctx, to, registry.PlanClaims, plan)
			continue
		}
		whole := &bcrv1.ListRequiredMembersRequest{Scope: claim.GetScope()}
		to.sendMultiplexed(ctx, "ListRequiredMembers", []*operation{to.beginOperation(list), to.beginOperation(whole)}, &bcrv1.ListRequiredMembersResponse{})
		to.sendMultiplexed(ctx, "PlanClaims", []*operation{to.beginOperation(plan)}, &bcrv1.PlanClaimsResponse{})
	}
}

// pickRelatedScope returns random heights of the wallet of claimed. Its terms are those of claimed, one of them, the same kinds of
// events with the wallet in another slot, or the built-in ones.
func (s *scenario) pickRelatedScope(claimed *bcrv1.Scope) *bcrv1.Scope {
	terms := listTerms(claimed.GetFilter())
	switch choice := s.random.IntN(5); {
	case choice == 0:
		terms = terms[:1]
	case choice == 1:
		terms = []term{{terms[0].contract, terms[0].topic0, 1 + terms[0].slot%(firstDataSlot-1)}}
	case choice == 2 && canHoldSubject(firstDataSlot, common.FromHex(claimed.GetSubject())):
		terms = s.chain.builtinTerms
	}
	scope := s.buildScope(claimed.GetSubject(), terms...)
	if s.random.IntN(2) == 0 {
		scope.FromHeight += s.random.Uint64N(uint64(len(s.chain.blocks)))
		scope.ThroughHeight -= s.random.Uint64N(scope.GetThroughHeight() - scope.GetFromHeight() + 1)
	}
	return scope
}

// pollPreparations has one source prepare claims that end at the attested head, alone and in batches, until ctx ends.
func (s *scenario) pollPreparations(ctx context.Context, index int) {
	for sleepFor(ctx, borrowerPollInterval) {
		reading, op := sendOnce(ctx, s.pickEndpoint(), registry.GetRegistry, &bcrv1.GetRegistryRequest{})
		if !op.isSuccess() {
			continue
		}
		batch := &bcrv1.BatchPrepareClaimsRequest{}
		for range pickElement(s.random, []int{1, preparationBatchSize}) {
			picked := s.pickMatch()
			scope := s.buildScope(hexutil.Encode(picked.subject[:]), picked.term)
			scope.FromHeight += s.random.Uint64N(uint64(len(s.chain.blocks)))
			scope.ThroughHeight = reading.GetCheckpoint().GetHeight()
			draft := &bcrv1.Claim{Authorization: s.buildAuthorization(s.funded), Scope: scope}
			batch.Requests = append(batch.Requests, &bcrv1.PrepareClaimRequest{Claim: draft, CompressMembers: true, OmitTypedData: true})
		}
		s.recordPreparations(ctx, index, batch)
	}
}

// recordPreparations sends a batch of one request through PrepareClaim, but records it as a batch too. It leaves out the proofs,
// because the root identifies the members.
func (s *scenario) recordPreparations(ctx context.Context, index int, batch *bcrv1.BatchPrepareClaimsRequest) {
	op := endpoint{cluster: s.cluster, replica: sourceIndex}.beginOperation(batch)
	op.Source = index
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	response, err := &bcrv1.BatchPrepareClaimsResponse{Responses: make([]*bcrv1.PrepareClaimResponse, 1)}, error(nil)
	if len(batch.GetRequests()) == 1 {
		response.Responses[0], err = s.sources[index].PrepareClaim(ctx, batch.GetRequests()[0])
	} else {
		response, err = s.sources[index].BatchPrepareClaims(ctx, batch)
	}
	if err == nil {
		for _, prepared := range response.GetResponses() {
			prepared.ProvenMembers = nil
		}
	}
	s.endOperation(op, response, err)
}
