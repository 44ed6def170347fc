// Package sealing is the stateless half of a seal: the signature, the proofs and the pack of the body.
//
// A Verifier turns requests into candidates, and a Packer makes their bodies durable. They pass the candidates in batches to the
// replica's half, which checks them against the state and proposes the seals. A replica runs both halves in one process. A gateway
// runs the first, and sends the batches to a replica.
package sealing

import (
	"context"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// Candidate is a claim with a valid signature.
type Candidate struct {
	// Seal has only ID, Claim, Signature and FirstUnseenSequence, unless IsVerified.
	registry.Seal
	// IsVerified means that the members are proven. Any other candidate is only checked against the state.
	IsVerified bool
	// RequiredAttestorEpoch is that of the request, or 0.
	RequiredAttestorEpoch uint64
	// MembersSize is that of the packed members. A replica does not get the body from a gateway.
	MembersSize int
	// Pack holds the body, once that is durable.
	Pack *registry.PackReference
	// MayBeApplied means that an attempt to commit the candidate has ended without a refusal.
	MayBeApplied bool
	// Finish takes the outcome, once, on any goroutine. It does not block.
	Finish func(Outcome)

	// isExemptFromQuota means that this attempt holds an exemption of the Verifier's resendTracker.
	isExemptFromQuota bool
	// refundPrepayment is set if this attempt was charged to a resend quota before its write.
	refundPrepayment func()
}

// NeedsPack reports whether a replica can only check c, because its body is not durable yet.
func (c *Candidate) NeedsPack() bool { return c.IsVerified && c.Claim.MemberCount > 0 && c.Pack == nil }

// IsProposable reports whether a replica that accepts c proposes its seal.
func (c *Candidate) IsProposable() bool { return c.IsVerified && !c.NeedsPack() }

// Outcome is a replica's answer to a candidate. It is zero if the candidate is not verified and only its members can
// decide the answer.
type Outcome struct {
	CommitIndex registry.CommitIndex
	Sequence    registry.Sequence
	Err         error
	// WasProposed means that this attempt wrote the body or a log entry, or tried to.
	WasProposed bool
	// Placement is the answer to an accepted candidate that NeedsPack.
	Placement *packcore.Placement
}

// CommitFunc is the replica's half. It returns once it has finished every candidate, and uses none afterwards. The
// candidates of one call have at most one Pack, and fit in one command.
type CommitFunc func(ctx context.Context, candidates []*Candidate)

// ConcludeOutcome returns what the client may learn from the outcome of the last attempt. A refusal covers only that attempt, unless it
// is conclusive.
func (c *Candidate) ConcludeOutcome(last Outcome) Outcome {
	if last.Err != nil && c.MayBeApplied && c.IsVerified && !apierror.From(last.Err).IsConclusive() {
		last.Err = apierror.New(apierror.OutcomeUnknown, "an earlier attempt of the gateway may still seal the claim; last attempt: %v", last.Err)
	}
	return last
}
