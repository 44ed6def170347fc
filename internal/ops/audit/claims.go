package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/packs"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// searchStepTimeout allows for one step of the search on each replica in turn.
	searchStepTimeout = 3 * time.Minute
	// statusTimeout keeps a stopped or paused replica from costing searchStepTimeout.
	statusTimeout = 3 * time.Second
)

var errNoAnswer = errors.New("no replica answered in time")

// requireIndex lets any replica that has applied decision answer, without a read barrier.
func requireIndex(decision *bcrv1.Decision) *bcrv1.Consistency {
	return &bcrv1.Consistency{Level: &bcrv1.Consistency_MinCommitIndex{MinCommitIndex: decision.GetCursor().GetCommitIndex()}}
}

// claimCheck returns a violation of decision by the stored claim that it concerns.
type claimCheck func(ctx context.Context, decision *bcrv1.Decision, stored *bcrv1.GetClaimResponse) error

// startClaimCheck fetches the claim of a seal or a refutation and checks it in the background. If no replica answers, it aborts the audit,
// because an outage is not a violation.
func (a *auditor) startClaimCheck(ctx context.Context, decision *bcrv1.Decision) {
	claimID, check := decision.GetSeal().GetClaimId(), claimCheck(a.checkBody)
	if decision.GetSettlement() != nil {
		claimID, check = decision.GetSettlement().GetClaimId(), a.checkRefutation
	}
	a.startCheck(func() error {
		request := &bcrv1.GetClaimRequest{Consistency: requireIndex(decision), ClaimId: claimID}
		var err error
		for range 2 { // The second attempt is for an outage that ended just after the first.
			var stored *bcrv1.GetClaimResponse
			if stored, err = a.readClaimWithPositions(ctx, request); err == nil {
				err = check(ctx, decision, stored)
			}
			if !apierror.IsRetryable(err) {
				break
			}
			if _, readErr := a.readClaim(ctx, request); errors.Is(readErr, errNoAnswer) { // This distinguishes an outage from a lost body.
				return readErr
			}
		}
		if errors.Is(err, errNoAnswer) {
			return err
		}
		if err != nil {
			a.addViolation(decision.GetCursor().GetCommitIndex(), err)
			a.violationsMutex.Lock()
			defer a.violationsMutex.Unlock()
			a.failedDecisions = append(a.failedDecisions, decision)
		}
		return nil
	})
}

// readClaim adds errNoAnswer to a retryable error.
func (a *auditor) readClaim(ctx context.Context, request *bcrv1.GetClaimRequest) (*bcrv1.GetClaimResponse, error) {
	stored, err := a.registry.GetClaim(ctx, request)
	if apierror.IsRetryable(err) {
		err = fmt.Errorf("read claim %s: %w: %w", request.GetClaimId(), errNoAnswer, err)
	}
	return stored, err
}

// readClaimWithPositions takes a request without positions. Evicted ones are as unavailable as their body, so it then returns the
// error of the body, which is a violation, and not that of an outage.
func (a *auditor) readClaimWithPositions(ctx context.Context, request *bcrv1.GetClaimRequest) (*bcrv1.GetClaimResponse, error) {
	fullRequest := &bcrv1.GetClaimRequest{Consistency: request.GetConsistency(), ClaimId: request.GetClaimId(), IncludePositions: true}
	if !a.hasUnreadableBody.Load() {
		if stored, err := a.readClaim(ctx, fullRequest); !errors.Is(err, errNoAnswer) {
			return stored, err
		}
	}
	stored, err := a.readClaim(ctx, request)
	if err != nil || stored.GetClaim().GetClaim().GetMemberCount() == 0 {
		return stored, err
	}
	if _, err := a.readBody(ctx, &bcrv1.GetBodyRequest{Consistency: request.GetConsistency(), ClaimId: request.GetClaimId()}); err != nil {
		return nil, describeUnreadableBody(request.GetClaimId(), err)
	}
	return a.readClaim(ctx, fullRequest)
}

func describeUnreadableBody(claimID string, cause error) error {
	return fmt.Errorf("body of claim %s is unreadable: %w", claimID, cause)
}

const indexingRetryDelay = 50 * time.Millisecond

// readBody waits while a replica is indexing its segments. After a failure it asks
// each replica directly, because the error of a.registry is that of its last attempt, which may have gone to a stopped one.
func (a *auditor) readBody(ctx context.Context, request *bcrv1.GetBodyRequest) (*bcrv1.GetBodyResponse, error) {
	if a.hasUnreadableBody.Load() {
		if response, err := a.askEachReplica(ctx, request, errNoAnswer); !errors.Is(err, errNoAnswer) {
			return response, err
		}
	}
	response, err := a.registry.GetBody(ctx, request)
	if !apierror.IsRetryable(err) {
		return response, err
	}
	return a.askEachReplica(ctx, request, err)
}

// askEachReplica returns the first body, or else the first refusal. If no replica answers, it wraps err.
func (a *auditor) askEachReplica(ctx context.Context, request *bcrv1.GetBodyRequest, err error) (*bcrv1.GetBodyResponse, error) {
	hasAnswer := false
	for _, replicaURL := range a.config.Client.ReplicaURLs {
		response, replicaErr := a.searchBody(ctx, replicaURL, request)
		if replicaErr == nil {
			return response, nil
		}
		if !hasAnswer && !errors.Is(replicaErr, errNoAnswer) {
			hasAnswer, err = true, replicaErr
		}
	}
	if !hasAnswer {
		return nil, fmt.Errorf("%w: %w", errNoAnswer, err)
	}
	a.hasUnreadableBody.Store(true)
	return nil, err
}

// searchBody asks one replica until no replica is indexing. It returns errNoAnswer if the replica is down or too slow.
func (a *auditor) searchBody(ctx context.Context, replicaURL string, request *bcrv1.GetBodyRequest) (*bcrv1.GetBodyResponse, error) {
	replica, err := a.newReplicaClient(replicaURL, 2*searchStepTimeout)
	if err != nil {
		return nil, errNoAnswer
	}
	defer replica.Close()
	statusCtx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if _, err := replica.GetReplicaStatus(statusCtx, &bcrv1.GetReplicaStatusRequest{}); err != nil {
		return nil, errNoAnswer
	}
	for {
		stepCtx, cancel := context.WithTimeout(ctx, searchStepTimeout)
		response, err := replica.GetBody(stepCtx, request)
		hasTimedOut := err != nil && stepCtx.Err() != nil
		if cancel(); hasTimedOut {
			return nil, errNoAnswer
		}
		if !packs.IsIndexing(err) {
			return response, err
		}
		if err := wait.Sleep(ctx, indexingRetryDelay); err != nil {
			return nil, errNoAnswer
		}
	}
}

// checkBody checks the members of a sealed claim against its signed root and its stored positions.
func (a *auditor) checkBody(ctx context.Context, decision *bcrv1.Decision, stored *bcrv1.GetClaimResponse) error {
	sealed := decision.GetSeal()
	var members claim.Members
	response, err := a.readBody(ctx, &bcrv1.GetBodyRequest{Consistency: requireIndex(decision), ClaimId: sealed.GetClaimId()})
	if err == nil {
		members, err = packcodec.DecompressBody(response.GetBody())
	}
	if err != nil {
		return describeUnreadableBody(sealed.GetClaimId(), err)
	}
	if root, err := members.ComputeRoot(); err != nil || root.Hex() != sealed.GetClaim().GetMembersRoot() {
		return fmt.Errorf("body of claim %s does not match its members_root", sealed.GetClaimId())
	}
	if positions, err := members.ListPositions(); err != nil || !bytes.Equal(stored.GetPositions(), claim.EncodePositions(positions)) {
		return fmt.Errorf("positions of claim %s differ from those of its members", sealed.GetClaimId())
	}
	return nil
}

// checkRefutation verifies the omission that a settlement paid for.
func (a *auditor) checkRefutation(_ context.Context, decision *bcrv1.Decision, stored *bcrv1.GetClaimResponse) error {
	settlement := decision.GetSettlement()
	statement, statementErr := claim.FromProto(stored.GetClaim().GetClaim())
	checkpoint, checkpointErr := ledger.CheckpointFromProto(stored.GetClaim().GetCheckpoint())
	proof, proofErr := ledger.EventProofFromProto(settlement.GetOmission())
	err := errors.Join(statementErr, checkpointErr, proofErr)
	if err == nil {
		err = statement.VerifyOmission(a.source, checkpoint, stored.GetPositions(), &proof)
	}
	if err != nil {
		return fmt.Errorf("refutation of claim %s is invalid: %w", settlement.GetClaimId(), err)
	}
	return nil
}
