package watcher

import (
	"context"
	"errors"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxSeriesEvidence bounds the omissions of one series claim that a watcher submits. The claim is no coverage after
// the first one, and the claim that fills its gap proves them all.
const maxSeriesEvidence = 256

// needsEvidence reports whether a claim with a surplus may be left, once settled, with an unrecorded omission that
// can change a verdict. A refutation records one omission.
func (c *sealedClaim) needsEvidence() bool {
	if c.status == statusRefuted {
		return c.surplus > 1
	}
	return c.status != statusVoid
}

func (s *sweeper) submitEvidence(ctx context.Context, evidence *task) outcome {
	if err := s.Indexes.evidenceSlots.Acquire(ctx, 1); err != nil {
		return outcome{err: err}
	}
	defer s.Indexes.evidenceSlots.Release(1)
	disputed := evidence.claims[0]
	finder, err := s.newOmissionFinder(ctx, disputed)
	if err != nil {
		return outcome{err: err}
	}
	wasSettled := disputed.isSettled()
	switch disputed.status = finder.status; {
	case disputed.status == statusOpen && !wasSettled: // It was deferred while it was open.
		return outcome{disputed: []sealedClaim{disputed}}
	case disputed.status == statusOpen:
		err = errors.New("the replica has not applied the claim's settlement")
	case !disputed.needsEvidence():
	case finder.scope.IsAllWallet():
		err = finder.submitLatestOmissions(ctx, int(min(disputed.surplus, maxSeriesEvidence)))
	case disputed.HasSubject || disputed.status != statusRefuted:
		err = finder.submitLatestOfEachTerm(ctx)
	}
	return outcome{err: err}
}

// submitLatestOmissions stores at least the latest omissionCount omissions. Each omission of an all-wallet claim is
// an event of its own wallet.
func (f *omissionFinder) submitLatestOmissions(ctx context.Context, omissionCount int) error {
	for omissionCount > 0 {
		proofs, err := f.proveLatestOmissions(ctx)
		if err != nil {
			return err
		}
		if err := f.submitProofs(ctx, proofs); err != nil {
			return err
		}
		omissionCount -= len(proofs)
	}
	return nil
}

// submitLatestOfEachTerm stores an omission, which ends a final claim's use as coverage, and the latest omission of
// each term, so that a refutation with a harmless event does not hide another one.
func (f *omissionFinder) submitLatestOfEachTerm(ctx context.Context) error {
	proofs, err := f.proveLatestOmissions(ctx)
	if err == nil {
		err = f.submitProofs(ctx, proofs)
	}
	if err != nil {
		return err
	}
	heights, err := f.findLatestHeightOfEachTerm(ctx)
	delete(heights, getPosition(proofs[0]).Height)
	for height := range heights {
		if proofs, err = f.proveBlock(ctx, height); err == nil {
			err = f.submitProofs(ctx, proofs)
		}
		if err != nil {
			break
		}
	}
	return err
}

// submitProofs stores proofs as late evidence, and excludes their events from later searches.
func (f *omissionFinder) submitProofs(ctx context.Context, proofs []*bcrv1.EventProof) error {
	for _, proof := range proofs {
		if _, err := f.Registry.SubmitEvidence(ctx, &bcrv1.SubmitEvidenceRequest{ClaimId: f.claimID, Proof: proof}); err != nil {
			return err
		}
		f.excludePosition(getPosition(proof))
	}
	return nil
}
