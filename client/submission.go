package client

import (
	"context"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/eip712"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// submission is a claim that is ready to sign.
type submission struct {
	statement     claim.Claim
	provenMembers claim.ProvenMembers
	// signing is the state in which the members were counted.
	signing             signingContext
	mayOmitProvenEvents bool
	firstUnseenSequence uint64
}

// SubmitClaim fills in the statement's Authorization, signs the statement and has it sealed. The caller vouches for its
// members. It fails with FailedPrecondition if an unfreeze, which may replace the claimed blocks, precedes the seal.
func (a *Account) SubmitClaim(ctx context.Context, statement claim.Claim, provenMembers []byte) (*bcrv1.SubmitClaimResponse, error) {
	signing, err := a.client.getSigningContext(ctx)
	if err != nil {
		return nil, err
	}
	return a.signAndSeal(ctx, submission{statement: statement, provenMembers: provenMembers, signing: signing, mayOmitProvenEvents: true})
}

func (a *Account) signAndSeal(ctx context.Context, prepared submission) (*bcrv1.SubmitClaimResponse, error) {
	var err error
	if prepared.statement.Authorization, err = a.newAuthorization(ctx, prepared.signing); err != nil {
		return nil, err
	}
	// A restore can reuse an attestor epoch for other blocks.
	if preparedEpoch, epoch := prepared.signing.GetRegistryEpoch(), prepared.statement.RegistryEpoch; preparedEpoch != epoch {
		return nil, apierror.New(apierror.WrongEpoch,
			"the claim was prepared in registry epoch %d, and a restore has begun epoch %d: prepare it again", preparedEpoch, epoch)
	}
	id := prepared.statement.ID()
	signature, err := eip712.Sign(id, a.key)
	if err != nil {
		return nil, err
	}
	sendCount := 0
	return sendUntilKnown(ctx, "claim "+id.Hex(), func() (*bcrv1.SubmitClaimResponse, error) {
		if sendCount++; sendCount > 1 && !prepared.mayOmitProvenEvents {
			if err := a.client.checkResend(ctx, &prepared); err != nil {
				return nil, err
			}
		}
		return a.client.submitUnlessUnfrozen(ctx, &prepared, claim.Signature(signature).Hex())
	})
}

// submitUnlessUnfrozen binds the claim to an attestor epoch. It follows a rotation, which replaces no block, but no unfreeze.
func (c *Client) submitUnlessUnfrozen(ctx context.Context, prepared *submission, signature string) (*bcrv1.SubmitClaimResponse, error) {
	preparedEpoch := prepared.signing.GetAttestorEpoch()
	for checkpointEpoch := prepared.signing.GetCheckpointEpoch(); ; {
		seal, refusal := c.SubmitClaim(ctx, &bcrv1.SubmitClaimRequest{
			Claim: prepared.statement.ToEncodedProto(), Signature: signature, ProvenMembers: prepared.provenMembers, AttestorEpoch: checkpointEpoch,
			FirstUnseenSequence: prepared.firstUnseenSequence,
		})
		if apierror.ReasonOf(refusal) != apierror.FailedPrecondition {
			return seal, refusal
		}
		current, err := c.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
		if err != nil || current.GetUnfreezeEpoch() > preparedEpoch || current.GetCheckpoint().GetAttestorEpoch() <= checkpointEpoch {
			return nil, refusal
		}
		checkpointEpoch = current.GetCheckpoint().GetAttestorEpoch()
	}
}

// checkResend returns an error if the claim is not sealed, and omits an event that was proven after its signature. No error
// is conclusive, because an earlier attempt may still be in flight.
func (c *Client) checkResend(ctx context.Context, prepared *submission) error {
	hasOmission, err := c.detectOmission(ctx, &prepared.statement, prepared.provenMembers)
	if hasOmission {
		_, err = c.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: prepared.statement.ID().Hex()})
		if apierror.ReasonOf(err) == apierror.NotFound {
			return apierror.New(apierror.FailedPrecondition, "the claim omits an event which the registry already holds, so it was not resent")
		}
	}
	if err != nil && !apierror.IsRetryable(err) {
		return apierror.New(apierror.FailedPrecondition, "the claim was not resent: %v", err)
	}
	return err
}
