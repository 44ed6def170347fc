package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/upload"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// claimRun proves, checks, signs and seals the claims of one call, one after another.
type claimRun struct {
	*Account
	sources *SourceSet
	// signing has the epochs from before the first call of a source.
	signing             signingContext
	windowMs            uint64
	getBond             func(membersSize int) uint64
	mayOmitProvenEvents bool
	// firstUnseenSequence, unless 0, makes the next seal conditional.
	firstUnseenSequence uint64
	// checked, unless nil, is the preparation of the next claim, which needs no further omission check.
	checked *preparation
	seals   []*bcrv1.SubmitClaimResponse
}

// claimScope seals claims over adjacent ranges that cover scope. It returns ErrRenewalDeferred instead if the first would have
// fewer than minMemberCount members.
func (r *claimRun) claimScope(ctx context.Context, scope claim.Scope, minMemberCount uint32) error {
	for previous := (*claim.Claim)(nil); ; minMemberCount = 0 {
		sealed, err := r.sealFirstClaim(ctx, scope, func(statement *claim.Claim) error {
			if statement.MemberCount < minMemberCount {
				return ErrRenewalDeferred
			}
			if previous != nil && previous.MemberCount+statement.MemberCount <= claim.MaxMembers {
				return fmt.Errorf("the source split the range at height %d without need, which would lock another bond", scope.FromHeight)
			}
			return nil
		})
		if err != nil || sealed.ThroughHeight == scope.ThroughHeight {
			return err
		}
		previous, scope.FromHeight = sealed, sealed.ThroughHeight+1
	}
}

// sealFirstClaim seals a claim from the first height of scope, unless checkSize refuses it. It turns to the next source if one
// omits a proven event, or gives an invalid proof.
func (r *claimRun) sealFirstClaim(ctx context.Context, scope claim.Scope, checkSize func(*claim.Claim) error) (*claim.Claim, error) {
	var requiredPositions []claim.Bound // It is empty until a source has omitted a proven event.
	for refusalCount := 0; ; {
		prepared, needsCheck := r.checked, false
		if r.checked = nil; prepared == nil {
			prepared, needsCheck = new(r.prepareScope(ctx, scope, requiredPositions)), !r.mayOmitProvenEvents
		}
		statement, provenMembers, err := prepared.statement, prepared.provenMembers, prepared.err
		if err != nil {
			return nil, fmt.Errorf("prepare a claim over heights %d to %d: %w", scope.FromHeight, scope.ThroughHeight, err)
		}
		hasOmission := false
		if needsCheck {
			hasOmission, err = r.client.detectOmission(ctx, &statement, provenMembers)
		}
		if hasOmission {
			// The next source may split scope at another height, so all of its events are required.
			if requiredPositions, err = r.client.listRequiredMembers(ctx, &scope); err == nil {
				continue
			}
		}
		if err := cmp.Or(err, checkSize(&statement)); err != nil {
			return nil, err
		}
		statement.Bond = r.getBond(claim.ProvenMembers(provenMembers).GetMembersSize())
		seal, err := r.signAndSeal(ctx, submission{statement, provenMembers, r.signing, r.mayOmitProvenEvents, r.firstUnseenSequence})
		if IsProofRefusal(err) {
			prepared.prover.ReportWrongAnswer()
			if refusalCount++; refusalCount < len(r.sources.sources) {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		if r.seals = append(r.seals, seal); r.firstUnseenSequence != 0 {
			r.firstUnseenSequence = seal.GetSequence() + 1
		}
		return &statement, nil
	}
}

// preparation is the result of claimRun.prepareClaim.
type preparation struct {
	statement     claim.Claim
	provenMembers []byte
	prover        Source
	err           error
}

func (r *claimRun) prepareScope(ctx context.Context, scope claim.Scope, requiredPositions []claim.Bound) preparation {
	prepared := preparation{statement: claim.Claim{Scope: scope, WindowMs: r.windowMs}}
	prepared.provenMembers, prepared.prover, prepared.err = r.prepareClaim(ctx, &prepared.statement, requiredPositions)
	return prepared
}

// prepareClaim sets the statement's member count and root, and lowers its ThroughHeight if the source splits
// the range. It also returns the source that proved the members. A source that omits one of requiredPositions has failed.
func (r *claimRun) prepareClaim(ctx context.Context, statement *claim.Claim, requiredPositions []claim.Bound) (provenMembers []byte, _ Source, _ error) {
	request := &bcrv1.PrepareClaimRequest{Claim: statement.ToEncodedProto(), CompressMembers: true, OmitTypedData: true}
	ctx = upload.WithStartTime(ctx, time.Now()) // A retry then keeps its turn at an overloaded source.
	callSources := func(request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, Source, error) {
		return CallSourcesWithTimeout(ctx, r.sources.selectClaimSources(statement.Subject), searchBlockCount,
			func(ctx context.Context, source Source) (*bcrv1.PrepareClaimResponse, error) {
				response, err := source.PrepareClaim(ctx, request)
				if err != nil {
					return nil, err
				}
				return response, checkPreparation(statement.Scope, request, response, requiredPositions)
			})
	}
	prepare := func() (*bcrv1.PrepareClaimResponse, Source, error) {
		if len(requiredPositions) > 0 { // A source must then show its members while the next one can still be asked.
			return callSources(request)
		}
		return r.sources.prepareInParts(ctx, request, callSources)
	}
	response, source, err := prepare()
	backoff, deadline := wait.Backoff{Min: minBackoff, Max: maxBackoff}, time.Now().Add(r.client.config.RetryTimeout)
	for isSourceBusyOrBehind(err) && time.Now().Before(deadline) && backoff.Sleep(ctx) == nil {
		response, source, err = prepare()
	}
	if err != nil {
		return nil, source, err
	}
	prepared := response.GetClaim()
	statement.ThroughHeight, statement.MemberCount = prepared.GetScope().GetThroughHeight(), prepared.GetMemberCount()
	statement.MembersRoot, err = hexfield.ParseHash("members_root", prepared.GetMembersRoot())
	return response.GetProvenMembers(), source, err
}

// checkPreparation returns an error unless response is a valid answer to request, which is about scope.
func checkPreparation(scope claim.Scope, request *bcrv1.PrepareClaimRequest, response *bcrv1.PrepareClaimResponse, requiredPositions []claim.Bound) error {
	prepared, err := claim.FromProto(response.GetClaim())
	if err != nil {
		return fmt.Errorf("the source returned an invalid claim: %w", err)
	}
	if prepared.ThroughHeight < scope.FromHeight || prepared.ThroughHeight > scope.ThroughHeight {
		return fmt.Errorf("the source returned through_height %d, outside the requested range", prepared.ThroughHeight)
	}
	if response.GetMemberBlocks() != nil && request.GetMinMembersInParts() == 0 {
		return errors.New("the source returned member_blocks, although min_members_in_parts is 0")
	}
	scope.ThroughHeight = prepared.ThroughHeight
	prepared.Scope = scope
	return checkProvenEvents(&prepared, response.GetProvenMembers(), requiredPositions)
}

func isSourceBusyOrBehind(err error) bool {
	reason := apierror.ReasonOf(err)
	return reason == apierror.Overloaded || reason == apierror.HeadersMissing || reason == apierror.RangeNotCovered
}
