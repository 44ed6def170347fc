package sealing

import (
	"cmp"
	"context"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/headers"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// A claim with precheckBytes of proofs and members takes 2 ms to verify, so the state is asked first.
const precheckBytes = 256 << 10

var errNoOutcome = apierror.New(apierror.Internal, "the replica neither sealed nor refused a verified claim")

// Submission is one call of SubmitClaim.
type Submission struct {
	// Context is the one that the admission gate gave to the call.
	Context context.Context
	Request *bcrv1.SubmitClaimRequest
	// Respond takes the result, once, on any goroutine. It must not block.
	Respond func(*bcrv1.SubmitClaimResponse, error)
}

// Verifier is the stateless half. It is safe for concurrent use.
type Verifier struct {
	headers         *headers.Store
	commit          CommitFunc
	quotas          writeQuotas
	verifiedMembers prometheus.Counter
	pause           claimPause
}

// NewVerifier returns a Verifier that checks proofs against table, and passes its candidates to commit.
func NewVerifier(table *headers.Store, commit CommitFunc, metrics prometheus.Registerer) *Verifier {
	return &Verifier{
		headers: table, commit: commit, quotas: newWriteQuotas(),
		verifiedMembers: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
			Name: "bcr_verified_members_total", Help: "Members whose proofs this process verified.",
		}),
	}
}

// verification is the progress of one submission.
type verification struct {
	Submission
	candidate Candidate
	// membersErr is why candidate is not verified. The state's answer takes precedence over it.
	membersErr error
}

// SubmitClaims returns once it has responded to every submission. They come from one admitted request, whose context is
// ctx. Small claims share one worker and one batch, and no slow claim delays them.
func (v *Verifier) SubmitClaims(ctx context.Context, submissions []Submission) {
	var slowTasks sync.WaitGroup
	defer slowTasks.Wait()
	batch := make([]*Candidate, 0, len(submissions))
	refusal := admission.RunLongTask(ctx, func(yield func() error) error {
		for ; len(submissions) > 0; submissions = submissions[1:] {
			if err := yield(); err != nil {
				return err
			}
			work := &verification{Submission: submissions[0]}
			if err := httpserver.RecoverPanic(func() error { return v.verifySignature(work) }); err != nil {
				work.Respond(nil, err)
			} else if view, err := v.headers.GetViewWithHeight(work.candidate.Claim.ThroughHeight); err != nil || work.needsPrecheck() {
				slowTasks.Go(func() { v.submitAfterPrecheck(work) })
			} else {
				work.membersErr = v.verifyMembers(work, view, func() error { return nil })
				batch = append(batch, &work.candidate)
			}
		}
		return nil
	})
	for _, unstarted := range submissions {
		unstarted.Respond(nil, refusal)
	}
	if len(batch) > 0 {
		admission.StartCommitWait(ctx, len(batch))
		v.commit(ctx, batch)
	}
}

// verifySignature sets the fields of an unverified candidate.
func (v *Verifier) verifySignature(work *verification) error {
	statement, statementErr := claim.FromProto(work.Request.GetClaim())
	signature, signatureErr := claim.ParseSignature(work.Request.GetSignature())
	if err := cmp.Or(statementErr, signatureErr); err != nil {
		return err
	}
	if refusal := v.pause.checkClaim(&statement); refusal != nil {
		return refusal
	}
	work.candidate.ID, work.candidate.Claim, work.candidate.Signature = statement.ID(), &statement, signature
	work.candidate.RequiredAttestorEpoch = work.Request.GetAttestorEpoch()
	work.candidate.FirstUnseenSequence = registry.Sequence(work.Request.GetFirstUnseenSequence())
	work.candidate.Finish = func(outcome Outcome) { v.finishSubmission(work, outcome) }
	return signature.VerifySigner(work.candidate.ID, statement.Account)
}

func (w *verification) getProvenMembers() claim.ProvenMembers { return w.Request.GetProvenMembers() }

func (w *verification) getDecompressedBytes() int {
	if proven := w.getProvenMembers(); proven.IsCompressed() {
		return proven.GetMembersSize()
	}
	return 0
}

// needsPrecheck also holds for every all-wallet claim, because all but one of the keepers lose each range.
func (w *verification) needsPrecheck() bool {
	return len(w.getProvenMembers())+w.getDecompressedBytes() >= precheckBytes || w.candidate.Claim.IsAllWallet()
}

// submitAfterPrecheck waits for headers and verifies members only if the state has no other answer.
func (v *Verifier) submitAfterPrecheck(work *verification) {
	var outcome Outcome
	unverified := work.candidate
	unverified.Finish = func(checked Outcome) { outcome = checked }
	if v.commit(work.Context, []*Candidate{&unverified}); outcome != (Outcome{}) {
		v.finishSubmission(work, outcome)
		return
	}
	view, err := v.headers.WaitForHeight(work.Context, work.candidate.Claim.ThroughHeight)
	if err == nil {
		err = admission.RunLargeVerification(work.Context, func(yield func() error) error { return v.verifyMembers(work, view, yield) })
	}
	if err != nil {
		work.Respond(nil, err)
		return
	}
	v.commit(work.Context, []*Candidate{&work.candidate})
}

// verifyMembers checks every proof against view, and completes the candidate. It calls yield between groups of proofs.
func (v *Verifier) verifyMembers(work *verification, view *headers.View, yield func() error) error {
	candidate := &work.candidate
	if err := v.quotas.checkClaim(work.Context, candidate); err != nil {
		return err
	}
	if byteCount := work.getDecompressedBytes(); byteCount > 0 {
		if err := admission.ReserveMemory(work.Context, byteCount); err != nil {
			return err
		}
	}
	return httpserver.RecoverPanic(func() (err error) {
		if candidate.ThroughTimestamp, err = view.GetTimestamp(candidate.Claim.ThroughHeight); err != nil {
			return err
		}
		if candidate.Claim.NeedsPrecedingTimestamp() {
			if candidate.PrecedingTimestamp, err = view.GetTimestamp(candidate.Claim.ThroughHeight - 1); err != nil {
				return err
			}
		}
		candidate.Members, err = candidate.Claim.VerifyForSeal(work.getProvenMembers(), func(heights []uint64, roots []common.Hash) error {
			return cmp.Or(yield(), view.GetEventsRoots(heights, roots))
		})
		if err != nil {
			return err
		}
		if err := v.quotas.checkBody(work.Context, candidate); err != nil {
			return err
		}
		candidate.Checkpoint, candidate.MembersSize, candidate.IsVerified = view.Checkpoint, candidate.Members.MembersSize, true
		v.verifiedMembers.Add(float64(candidate.Claim.MemberCount))
		return nil
	})
}

func (v *Verifier) finishSubmission(work *verification, outcome Outcome) {
	outcome = work.candidate.ConcludeOutcome(outcome)
	v.pause.recordOutcome(outcome.Err)
	v.quotas.chargeOutcome(work.Context, &work.candidate, outcome)
	if outcome.Err != nil || outcome.Sequence == 0 {
		work.Respond(nil, cmp.Or(outcome.Err, work.membersErr, error(errNoOutcome)))
		return
	}
	_, burned := claim.SplitBond(work.candidate.Claim.Bond)
	work.Respond(&bcrv1.SubmitClaimResponse{
		CommitIndex: uint64(outcome.CommitIndex), ClaimId: work.candidate.ID.Hex(), Sequence: uint64(outcome.Sequence), BurnIfRefuted: burned,
	}, nil)
}
