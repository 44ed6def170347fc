package main

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	maxMemberCount = 10_000
	meanReadAge    = 60
	burstSize      = 48
	pageSize       = 20
	maxBatchSize   = 1000
)

// scenarioCycle is the order in which scenarios start.
var scenarioCycle = []func(*scenario, context.Context){
	(*scenario).runHonestClaims, (*scenario).runFalseClaim, (*scenario).runReads,
	(*scenario).runEmptyClaims, (*scenario).runForgedClaim, (*scenario).runReads,
	(*scenario).runOverdraft, (*scenario).runFalseClaim, (*scenario).runReads,
	(*scenario).runWritesWithoutRetry, (*scenario).runBuiltinClaims, (*scenario).runReads,
}

// liveScenarioCycle has the scenarios that start beside those of scenarioCycle. Most concern the blocks that arrive during the run.
var liveScenarioCycle = []func(*scenario, context.Context){
	(*scenario).readCurrentVerdicts, (*scenario).requestCertificates, (*scenario).runUntrustedKeeper, (*scenario).readCurrentVerdicts,
	(*scenario).requestCertificates, (*scenario).readCurrentVerdicts, (*scenario).runMultiplexedCalls,
}

const scenariosPerLiveScenario = 2

// sendWithDuplicates is sendWithRetry with, for a third of the requests, two concurrent duplicates.
func sendWithDuplicates[Request, Response proto.Message](
	ctx context.Context, s *scenario, call method[Request, Response], request Request,
) Response {
	var duplicates sync.WaitGroup
	defer duplicates.Wait()
	for range pickElement(s.random, []int{0, 0, 2}) {
		to := s.pickWriteEndpoint(request)
		duplicates.Go(func() { sendOnce(ctx, to, call, request) })
	}
	return sendWithRetry(ctx, s.pickWriteEndpoint(request), call, request)
}

// sealClaim submits a claim of the funded account and returns its record, or nil if it is not sealed.
func (s *scenario) sealClaim(ctx context.Context, scope *bcrv1.Scope, members []*event) *bcrv1.SealedClaim {
	request := s.buildClaim(s.funded, scope, members)
	if s.random.IntN(4) == 0 {
		s.proveAtSource(ctx, request)
	}
	response := sendWithDuplicates(ctx, s, registry.SubmitClaim, request)
	if response == nil {
		return nil
	}
	s.sealed.add(request.GetClaim())
	sealed := s.getClaim(ctx, response.GetClaimId())
	if sealed != nil && s.random.IntN(4) == 0 {
		s.readSeal(ctx, sealed)
	}
	return sealed
}

// proveAtSource replaces the proven members of an honest claim with the source's compressed ones, if it answers in time.
func (s *scenario) proveAtSource(ctx context.Context, request *bcrv1.SubmitClaimRequest) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	draft := proto.CloneOf(request.GetClaim())
	draft.MemberCount, draft.MembersRoot = 0, ""
	prepared, err := callSource(ctx, s.cluster, source.PrepareClaim, &bcrv1.PrepareClaimRequest{Claim: draft, CompressMembers: true, OmitTypedData: true})
	if err == nil && int(request.GetClaim().GetMemberCount()) == len(s.chain.selectEvents(draft.GetScope())) {
		request.ProvenMembers = prepared.GetProvenMembers()
	}
}

// readSeal reads a new claim by sequence, its body, its checkpoint, and a page of recent claims under random conditions.
func (s *scenario) readSeal(ctx context.Context, sealed *bcrv1.SealedClaim) {
	sequence, checkpoint := sealed.GetSequence(), sealed.GetCheckpoint()
	sendOnce(ctx, s.pickEndpoint(), registry.GetBody,
		&bcrv1.GetBodyRequest{Consistency: s.pickConsistency(), ClaimId: sealed.GetClaimId()})
	sendOnce(ctx, s.pickEndpoint(), registry.GetClaim, &bcrv1.GetClaimRequest{Consistency: s.pickConsistency(), Sequence: sequence})
	sendOnce(ctx, s.pickEndpoint(), registry.GetCheckpoint,
		&bcrv1.GetCheckpointRequest{AttestorEpoch: checkpoint.GetAttestorEpoch(), Height: checkpoint.GetHeight()})
	sendOnce(ctx, s.pickEndpoint(), registry.ListClaims, &bcrv1.ListClaimsRequest{
		Consistency:  s.pickConsistency(),
		Subject:      pickElement(s.random, []string{"", sealed.GetClaim().GetScope().GetSubject()}),
		Account:      pickElement(s.random, []string{"", s.pickSealedClaim(meanReadAge).GetAuthorization().GetAccount()}),
		Status:       pickElement(s.random, []bcrv1.ClaimStatus{0, statusOpen, statusFinal, statusRefuted}),
		FromSequence: sequence - s.random.Uint64N(min(sequence, 10*pageSize)),
		PageSize:     1 + s.random.Uint32N(pageSize),
	})
}

func (s *scenario) getClaim(ctx context.Context, claimID string) *bcrv1.SealedClaim {
	return sendWithRetry(ctx, s.pickEndpoint(), registry.GetClaim, &bcrv1.GetClaimRequest{ClaimId: claimID}).GetClaim()
}

// proveEvent gets the proof of target under the claim's checkpoint from the source, or nil if ctx ends.
func (s *scenario) proveEvent(ctx context.Context, sealed *bcrv1.SealedClaim, target *event) (proof *bcrv1.EventProof) {
	scope := s.buildScope("", target.listMatches()[0].term)
	scope.FromHeight, scope.ThroughHeight = target.height, target.height
	request := &bcrv1.ProveEventsRequest{Scope: scope, CheckpointHeight: sealed.GetCheckpoint().GetHeight()}
	for _, other := range s.chain.selectEvents(scope) {
		if other != target {
			request.ExcludedLogIndexes = append(request.ExcludedLogIndexes, other.logIndex)
		}
	}
	retryUntil(ctx, func() bool {
		if response, err := callSource(ctx, s.cluster, source.ProveEvents, request); err == nil && len(response.GetProofs()) > 0 {
			proof = response.GetProofs()[0]
		}
		return proof != nil
	})
	return proof
}

func sendRefutation(ctx context.Context, to endpoint, sealed *bcrv1.SealedClaim, proof *bcrv1.EventProof) {
	request := &bcrv1.RefuteRequest{ClaimId: sealed.GetClaimId(), Payee: generateAddress(), Proof: proof}
	if sendWithRetry(ctx, to, registry.Refute, request) != nil {
		// A retry of the winner must succeed without a second payment.
		sendOnce(ctx, to, registry.Refute, request)
		sendOnce(ctx, to, registry.GetBalance, &bcrv1.GetBalanceRequest{Account: request.GetPayee()})
	}
}

// runHonestClaims claims a wallet's events in two parts, and contests each with a member or an event out
// of its scope.
func (s *scenario) runHonestClaims(ctx context.Context) {
	whole := s.pickNonEmptyScope()
	target := pickElement(s.random, s.chain.selectEvents(whole))
	for _, scope := range s.splitScope(whole) {
		if sealed := s.sealClaim(ctx, scope, s.chain.selectEvents(scope)); sealed != nil {
			sendRefutation(ctx, s.pickEndpoint().withForgery("no omission"), sealed, s.proveEvent(ctx, sealed, target))
		}
	}
}

// runEmptyClaims claims the history of a wallet without events, in two parts.
func (s *scenario) runEmptyClaims(ctx context.Context) {
	for _, scope := range s.splitScope(s.buildScope(generateAddress(), s.pickMatch().term, s.pickMatch().term)) {
		s.sealClaim(ctx, scope, nil)
	}
}

// runBuiltinClaims claims a wallet's history under the built-in filter, in two parts. It repeats one verdict
// request before and after each, which a stale cache would answer wrongly.
func (s *scenario) runBuiltinClaims(ctx context.Context) {
	whole := s.pickBuiltinScope()
	wallet := whole.GetSubject()
	policy := s.pickPolicy(nil, whole)
	s.readVerdict(ctx, wallet, policy)
	for _, scope := range s.splitScope(whole) {
		s.sealClaim(ctx, scope, s.chain.selectEvents(scope))
		s.readVerdict(ctx, wallet, policy)
	}
}

// runLargeClaim claims up to maxMemberCount events of a scope without a subject, and reads them all.
func (s *scenario) runLargeClaim(ctx context.Context) {
	terms := make([]term, 50)
	for i := range terms {
		terms[i] = s.pickMatch().term
		terms[i].slot = 0
	}
	scope := s.buildScope("", terms...)
	if events := s.chain.selectEvents(scope); len(events) > maxMemberCount {
		scope.ThroughHeight = events[maxMemberCount].height - 1
	}
	if sealed := s.sealClaim(ctx, scope, s.chain.selectEvents(scope)); sealed != nil {
		sendWithRetry(ctx, s.pickEndpoint(), registry.ListMembers, &bcrv1.ListMembersRequest{ClaimId: sealed.GetClaimId()})
		sendWithRetry(ctx, s.pickEndpoint(), registry.GetBody, &bcrv1.GetBodyRequest{ClaimId: sealed.GetClaimId()})
		sendWithRetry(ctx, s.pickEndpoint(), registry.GetAbsenceProof,
			&bcrv1.GetAbsenceProofRequest{ClaimId: sealed.GetClaimId(), Position: s.pickPosition(scope)})
	}
}

// runFalseClaim omits one event or all. After a forged refutation, three refuters compete, either at once
// or around the deadline. Then the omission is submitted as evidence.
func (s *scenario) runFalseClaim(ctx context.Context) {
	scope := s.pickNonEmptyScope()
	events := s.chain.selectEvents(scope)
	omitted := pickElement(s.random, events)
	isEmpty := s.random.IntN(2) == 0
	members := slices.DeleteFunc(events, func(member *event) bool { return isEmpty || member == omitted })
	sealed := s.sealClaim(ctx, scope, members)
	if sealed == nil {
		return
	}
	proof := s.proveEvent(ctx, sealed, omitted)
	if proof == nil {
		return
	}
	forgery, forged := s.forgeProof(proof)
	sendRefutation(ctx, s.pickEndpoint().withForgery(forgery), sealed, forged)
	if s.random.IntN(2) == 0 {
		s.waitForDeadline(ctx, sealed.GetClaimId())
	}
	var refuters sync.WaitGroup
	for range 3 {
		to := s.pickEndpoint()
		refuters.Go(func() { sendRefutation(ctx, to, sealed, proof) })
	}
	refuters.Wait()
	sendWithRetry(ctx, s.pickEndpoint().withForgery(forgery), registry.SubmitEvidence,
		&bcrv1.SubmitEvidenceRequest{ClaimId: sealed.GetClaimId(), Proof: forged})
	sendWithRetry(ctx, s.pickEndpoint(), registry.SubmitEvidence,
		&bcrv1.SubmitEvidenceRequest{ClaimId: sealed.GetClaimId(), Proof: proof})
}

// waitForDeadline returns within about 200 ms of the claim's deadline, or once the claim is settled.
func (s *scenario) waitForDeadline(ctx context.Context, claimID string) {
	const margin = 200 * time.Millisecond
	for {
		remaining := time.Duration(s.getClaim(ctx, claimID).GetRemainingWindowMs()) * time.Millisecond
		if remaining <= margin || !sleepFor(ctx, max(remaining-margin, retryInterval/2)) {
			break
		}
	}
	sleepFor(ctx, time.Duration(s.random.Int64N(int64(2*margin))))
}

func (s *scenario) forgeProof(proof *bcrv1.EventProof) (forgery string, forged *bcrv1.EventProof) {
	forged = proto.CloneOf(proof)
	switch choice := s.random.IntN(4); {
	case choice == 0:
		forged.Event.Position.TxIndex++
		return "altered event", forged
	case choice == 1:
		forged.EventCount++
		return "altered event count", forged
	case choice == 2 && len(forged.GetHeaderPath()) > 0:
		forged.HeaderPath[0] = hexutil.Encode(s.flipBit(parseWord(forged.GetHeaderPath()[0])))
		return "altered header path", forged
	default:
		forged.Header.Timestamp++
		return "unattested header", forged
	}
}

// runForgedClaim submits a claim with exactly one defect, and then the other invalid writes.
func (s *scenario) runForgedClaim(ctx context.Context) {
	scope, signer := s.pickNonEmptyScope(), s.funded
	members := s.chain.selectEvents(scope)
	index := s.random.IntN(len(members))
	const alteredEncoding = "altered proven_members"
	forgery := alteredEncoding
	switch s.random.IntN(5) {
	case 0:
		altered := *members[index]
		altered.packed = s.flipBit(altered.packed)
		forgery, members[index] = "altered member", &altered
	case 1:
		forgery, members = "duplicate member", slices.Insert(members, index, members[index])
	case 2:
		forgery, scope.Subject = "member out of scope", generateAddress()
	case 3:
		forgery, signer.key = "wrong signer", generateAccount().key
	}
	request := s.buildClaim(signer, scope, members)
	if forgery == alteredEncoding {
		request.ProvenMembers = s.flipBit(request.GetProvenMembers())
	}
	sendWithRetry(ctx, s.pickWriteEndpoint(request).withForgery(forgery), registry.SubmitClaim, request)
	s.sendUnauthorizedWrites(ctx)
	s.sendForgedAttestations(ctx)
}

// sendUnauthorizedWrites sends a transfer signed by another key, and a claim and a transfer that are correctly signed
// but expired, or for another registry or epoch.
func (s *scenario) sendUnauthorizedWrites(ctx context.Context) {
	sendOnce(ctx, s.pickEndpoint().withForgery("wrong signer"), registry.SubmitTransfer,
		s.buildTransfer(account{generateAccount().key, s.funded.address}, generateAddress(), 1))
	forgery, authorization := "wrong epoch", s.buildAuthorization(s.funded)
	switch choice, clockMs := s.random.IntN(3), s.clockMs.Load(); {
	case choice == 0 && clockMs > 0:
		forgery, authorization.ExpiryClockMs = "expired", clockMs-1
	case choice == 1:
		forgery, authorization.RegistryId = "wrong registry", authorization.GetSalt()
	default:
		authorization.RegistryEpoch++
	}
	claim := s.buildClaim(s.funded, s.buildScope(generateAddress(), s.pickMatch().term), nil)
	transfer := s.buildTransfer(s.funded, generateAddress(), 1)
	claim.Claim.Authorization, transfer.Transfer.Authorization = authorization, authorization
	claim.Signature = s.funded.signDigest(computeClaimID(claim.GetClaim()))
	transfer.Signature = s.funded.signDigest(computeTransferID(transfer.GetTransfer()))
	sendOnce(ctx, s.pickWriteEndpoint(claim).withForgery(forgery), registry.SubmitClaim, claim)
	sendOnce(ctx, s.pickEndpoint().withForgery(forgery), registry.SubmitTransfer, transfer)
}

// sendForgedAttestations sends an altered checkpoint with the attestations of the original. Accepting it would freeze
// the registry.
func (s *scenario) sendForgedAttestations(ctx context.Context) {
	initial := s.initial.GetCheckpoint()
	response, op := sendOnce(ctx, s.pickEndpoint(), registry.GetCheckpoint,
		&bcrv1.GetCheckpointRequest{AttestorEpoch: initial.GetAttestorEpoch(), Height: initial.GetHeight()})
	if !op.isSuccess() {
		return
	}
	forged, to := proto.CloneOf(response.GetCheckpoint()), s.pickEndpoint().withForgery("altered checkpoint")
	forged.Checkpoint.HeadersRoot = hexutil.Encode(s.flipBit(parseWord(initial.GetHeadersRoot())))
	sendOnce(ctx, to, registry.SubmitCheckpoint, &bcrv1.SubmitCheckpointRequest{Checkpoint: forged})
	sendOnce(ctx, to, registry.SubmitConflict, &bcrv1.SubmitConflictRequest{First: response.GetCheckpoint(), Second: forged})
}

// runOverdraft races a claim and a transfer for funds that cover only one. It then adds funds and resends
// both, which must apply neither twice.
func (s *scenario) runOverdraft(ctx context.Context) {
	spender := generateAccount()
	claim := s.buildClaim(spender, s.buildScope(spender.address, s.pickMatch().term), nil)
	bond := claim.GetClaim().GetBond()
	transfer := s.buildTransfer(spender, s.funded.address, bond)
	var response *bcrv1.SubmitClaimResponse
	for range 2 {
		sendWithDuplicates(ctx, s, registry.SubmitTransfer, s.buildTransfer(s.funded, spender.address, bond))
		var group sync.WaitGroup
		to := s.pickEndpoint()
		group.Go(func() { sendWithRetry(ctx, to, registry.SubmitTransfer, transfer) })
		response = sendWithDuplicates(ctx, s, registry.SubmitClaim, claim)
		group.Wait()
		sendOnce(ctx, s.pickEndpoint(), registry.GetBalance,
			&bcrv1.GetBalanceRequest{Consistency: s.pickConsistency(), Account: spender.address})
	}
	if response != nil {
		s.sealed.add(claim.GetClaim())
	}
}

// runWritesWithoutRetry sends each replica a transfer and each gateway a claim once, so no retry hides the effect of a refused one.
func (s *scenario) runWritesWithoutRetry(ctx context.Context) {
	var group sync.WaitGroup
	for replica := range s.replicas {
		request := s.buildTransfer(s.funded, generateAddress(), s.pickBond())
		group.Go(func() {
			sendOnce(ctx, endpoint{cluster: s.cluster, replica: replica}, registry.SubmitTransfer, request)
		})
	}
	for gateway := range s.gateways {
		request := s.buildClaim(s.funded, s.buildScope(generateAddress(), s.pickMatch().term), nil)
		group.Go(func() {
			sendOnce(ctx, endpoint{cluster: s.cluster, replica: firstGatewayIndex - gateway}, registry.SubmitClaim, request)
		})
	}
	group.Wait()
}

// runReads reads a sealed claim, its account and its wallet, from random replicas at random consistency.
func (s *scenario) runReads(ctx context.Context) {
	claim := s.pickSealedClaim(meanReadAge)
	if claim == nil {
		return
	}
	claimID, scope := computeClaimID(claim), claim.GetScope()
	sendOnce(ctx, s.pickEndpoint(), registry.GetClaim,
		&bcrv1.GetClaimRequest{Consistency: s.pickConsistency(), ClaimId: claimID, IncludePositions: true})
	sendOnce(ctx, s.pickEndpoint(), registry.GetAbsenceProof,
		&bcrv1.GetAbsenceProofRequest{Consistency: s.pickConsistency(), ClaimId: claimID, Position: s.pickPosition(scope)})
	offset := s.random.Uint32N(max(claim.GetMemberCount(), 1))
	sendOnce(ctx, s.pickEndpoint(), registry.ListMembers,
		&bcrv1.ListMembersRequest{Consistency: s.pickConsistency(), ClaimId: claimID, Offset: offset, Limit: pageSize})
	sendOnce(ctx, s.pickEndpoint(), registry.GetBalance,
		&bcrv1.GetBalanceRequest{Consistency: s.pickConsistency(), Account: claim.GetAuthorization().GetAccount()})
	sendOnce(ctx, s.pickEndpoint(), registry.GetSupply, &bcrv1.GetSupplyRequest{Consistency: s.pickConsistency()})
	if scope.GetSubject() == "" {
		return
	}
	sendOnce(ctx, s.pickEndpoint(), registry.ListClaims,
		&bcrv1.ListClaimsRequest{Consistency: s.pickConsistency(), Subject: scope.GetSubject(), PageSize: pageSize})
	terms := listTerms(scope.GetFilter())
	for _, required := range []*bcrv1.Scope{scope, s.buildScope(scope.GetSubject(), terms...)} {
		s.readVerdict(ctx, scope.GetSubject(), s.pickPolicy(claim, required))
	}
	s.readBatch(ctx, claim)
}

func (s *scenario) readVerdict(ctx context.Context, wallet string, policy *bcrv1.Policy) {
	sendOnce(ctx, s.pickEndpoint(), registry.GetVerdict, &bcrv1.GetVerdictRequest{
		Consistency: s.pickConsistency(), Wallet: wallet, Policy: policy, OmitFullGapTerms: s.random.IntN(2) == 0,
	})
	sendOnce(ctx, s.pickEndpoint(), registry.GetGaps,
		&bcrv1.GetGapsRequest{Consistency: s.pickConsistency(), Wallet: wallet, Policy: policy})
}

// runVerdictBurst reads one verdict burstSize times at once from one replica: before a claim about the wallet,
// during its submission, and as soon as it is acknowledged.
func (s *scenario) runVerdictBurst(ctx context.Context) {
	scope, to := s.buildScope(generateAddress(), s.pickMatch().term), s.pickEndpoint()
	to.protocol = fastVerdictProtocol
	claim := s.buildClaim(s.funded, scope, nil)
	request := &bcrv1.GetVerdictRequest{Wallet: scope.GetSubject(), Policy: s.pickPolicy(nil, scope), OmitFullGapTerms: true}
	var readers sync.WaitGroup
	defer readers.Wait()
	startBurst := func() {
		for range burstSize {
			readers.Go(func() { sendOnce(ctx, to, registry.GetVerdict, request) })
		}
	}
	startBurst()
	readers.Wait()
	startBurst()
	if sendWithRetry(ctx, s.pickEndpoint(), registry.SubmitClaim, claim) != nil {
		startBurst()
		s.sealed.add(claim.GetClaim())
	}
}

// pollVerdicts reads the verdicts of the latest claimed wallets until ctx ends, so the reads race the next seal
// or refutation about each.
func (s *scenario) pollVerdicts(ctx context.Context, replica int) {
	const interval = 25 * time.Millisecond
	to := endpoint{cluster: s.cluster, replica: replica, protocol: fastVerdictProtocol}
	for sleepFor(ctx, interval) {
		if scope := s.pickSealedClaim(1).GetScope(); scope.GetSubject() != "" {
			policy := s.pickPolicy(nil, s.buildScope(scope.GetSubject(), listTerms(scope.GetFilter())...))
			sendOnce(ctx, to, registry.GetVerdict,
				&bcrv1.GetVerdictRequest{Wallet: scope.GetSubject(), Policy: policy, OmitFullGapTerms: true})
		}
	}
}

// readBatch reads the verdicts of claim's wallet, of other claimed wallets and of unknown ones, with repeats. The
// policy has random heights, and half of the time the terms of every picked claim about the first wallet.
func (s *scenario) readBatch(ctx context.Context, claim *bcrv1.Claim) {
	wallet, terms := claim.GetScope().GetSubject(), listTerms(claim.GetScope().GetFilter())
	wallets, mergesTerms := []string{wallet, generateAddress()}, s.random.IntN(2) == 0
	// Most batches are small, and 1 in 50 has maxBatchSize wallets.
	for range maxBatchSize / (1 + 10*s.random.IntN(50)) {
		other := s.pickSealedClaim(meanReadAge).GetScope()
		wallets = append(wallets, cmp.Or(other.GetSubject(), generateAddress()))
		if mergesTerms && other.GetSubject() == wallet {
			isKnown := func(item term) bool { return slices.Contains(terms, item) }
			terms = append(terms, slices.DeleteFunc(listTerms(other.GetFilter()), isKnown)...)
		}
	}
	s.random.Shuffle(len(wallets), reflect.Swapper(wallets))
	scope := s.buildScope(wallet, terms...)
	scope.FromHeight += s.random.Uint64N(uint64(len(s.chain.blocks)))
	scope.ThroughHeight -= s.random.Uint64N(scope.GetThroughHeight() - scope.GetFromHeight() + 1)
	policy := s.pickPolicy(claim, scope)
	sendOnce(ctx, s.pickEndpoint(), registry.BatchGetVerdicts,
		&bcrv1.BatchGetVerdictsRequest{Consistency: s.pickConsistency(), Wallets: wallets, Policy: policy})
	s.readVerdict(ctx, wallet, policy)
}
