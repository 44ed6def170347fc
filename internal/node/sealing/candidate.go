// Package sealing is the stateless half of a seal: the signature, the proofs and the encoding of the body.
//
// A Verifier turns requests into candidates, and passes them in batches to the replica's half, which checks the funds,
// makes the bodies durable and proposes the seals. A replica runs both halves in one process. A gateway runs the first,
// and sends the batches to a replica.
package sealing

import (
	"context"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// DefaultInlineBodyBytes is the default size of the largest body that travels in its log entry.
const DefaultInlineBodyBytes = 4 << 10

// Candidate is a claim with a valid signature.
type Candidate struct {
	// Seal has only ID, Claim and FirstUnseenSequence, unless IsVerified.
	registry.Seal
	// IsVerified means that the members are proven. Any other candidate is only checked against the state.
	IsVerified bool
	// RequiredAttestorEpoch is that of the request, or 0.
	RequiredAttestorEpoch uint64
	// Finish takes the outcome, once, on any goroutine. It does not block.
	Finish func(Outcome)

	// isExemptFromQuota means that this attempt holds an exemption of the Verifier's resendTracker.
	isExemptFromQuota bool
	// refundPrepayment is set if this attempt was charged to a resend quota before its write.
	refundPrepayment func()
}

// Outcome is a replica's answer to a candidate. It is zero if the candidate is not verified and only its members can
// decide the answer.
type Outcome struct {
	CommitIndex registry.CommitIndex
	Sequence    registry.Sequence
	Err         error
	// WasProposed means that this attempt wrote the body and a log entry, or tried to.
	WasProposed bool
}

// CommitFunc is the replica's half. It returns once it has finished every candidate, and uses none afterwards.
type CommitFunc func(ctx context.Context, candidates []*Candidate)
