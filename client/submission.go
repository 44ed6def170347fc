package client

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"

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
	eventVersion        uint32
	// signAndSeal sets these two, with the statement's Authorization.
	id        common.Hash
	signature claim.Signature
}

// SubmitClaim fills in the statement's Authorization, signs the statement and has it sealed. The caller vouches for its
// members. It fails with FailedPrecondition if an unfreeze, which may replace the claimed blocks, precedes the seal.
func (a *Account) SubmitClaim(ctx context.Context, statement claim.Claim, provenMembers []byte) (*bcrv1.SubmitClaimResponse, error) {
	signing, err := a.client.getSigningContext(ctx)
	if err != nil {
		return nil, err
	}
	return a.signAndSeal(ctx, &submission{statement: statement, provenMembers: provenMembers, signing: signing, mayOmitProvenEvents: true})
}

func (a *Account) signAndSeal(ctx context.Context, prepared *submission) (*bcrv1.SubmitClaimResponse, error) {
	var err error
	if prepared.statement.Authorization, err = a.newAuthorization(ctx, prepared.signing); err != nil {
		return nil, err
	}
	// A restore can reuse an attestor epoch for other blocks.
	if preparedEpoch, epoch := prepared.signing.GetRegistryEpoch(), prepared.statement.RegistryEpoch; preparedEpoch != epoch {
		return nil, apierror.New(apierror.WrongEpoch,
			"the claim was prepared in registry epoch %d, and a restore has begun epoch %d: prepare it again", preparedEpoch, epoch)
	}
	prepared.id = prepared.statement.ID()
	if prepared.signature, err = eip712.Sign(prepared.id, a.key); err != nil {
		return nil, err
	}
	return a.client.sealSignedClaim(ctx, prepared)
}

func (c *Client) sealSignedClaim(ctx context.Context, prepared *submission) (*bcrv1.SubmitClaimResponse, error) {
	sendCount := 0
	return sendUntilKnown(ctx, "claim "+prepared.id.Hex(), func() (*bcrv1.SubmitClaimResponse, error) {
		if sendCount++; sendCount > 1 && !prepared.mayOmitProvenEvents {
			if err := c.checkResend(ctx, prepared); err != nil {
				return nil, err
			}
		}
		return c.submitUnlessUnfrozen(ctx, prepared)
	})
}

// submitUnlessUnfrozen binds the claim to an attestor epoch. It follows a rotation, which replaces no block, but no unfreeze.
func (c *Client) submitUnlessUnfrozen(ctx context.Context, prepared *submission) (*bcrv1.SubmitClaimResponse, error) {
	preparedEpoch := prepared.signing.GetAttestorEpoch()
	for checkpointEpoch := prepared.signing.GetCheckpointEpoch(); ; {
		seal, refusal := c.SubmitClaim(ctx, &bcrv1.SubmitClaimRequest{
			Claim: prepared.statement.ToEncodedProto(), Signature: prepared.signature.Hex(), ProvenMembers: prepared.provenMembers, AttestorEpoch: checkpointEpoch,
			FirstUnseenSequence: prepared.firstUnseenSequence, EventVersion: prepared.eventVersion,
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
	err := c.checkOmission(ctx, prepared)
	if errors.Is(err, errOmission) {
		_, err = c.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: prepared.id.Hex()})
		if apierror.ReasonOf(err) == apierror.NotFound {
			return apierror.New(apierror.FailedPrecondition, "%v, so it was not resent", errOmission)
		}
	}
	if err != nil && !apierror.IsRetryable(err) {
		return apierror.New(apierror.FailedPrecondition, "the claim was not resent: %v", err)
	}
	return err
}
