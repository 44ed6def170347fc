package watcher

import (
	"context"
	"errors"
	"slices"

	"github.com/wuyan-lending/bcr/internal/index"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxSeriesEvidence bounds the omissions of one series claim that a watcher submits. The claim is no coverage after
// the first one, and the claim that fills its gap proves them all.
const maxSeriesEvidence = 256

// needsEvidence reports whether a claim with a surplus may be left, once settled, with an unrecorded omission that
// can change a verdict. A refutation records one omission.
func (c *sealedClaim) needsEvidence() bool {
	if c.status == statusRefuted {
		return c.surplus > 1 || !c.isCounted
	}
	return c.status != statusVoid
}

func (s *sweeper) submitEvidence(ctx context.Context, evidence *task) outcome {
	if err := s.Indexes.evidenceSlots.Acquire(ctx, 1); err != nil {
		return outcome{err: err}
	}
	defer s.Indexes.evidenceSlots.Release(1)
	if stored := &evidence.claims[0]; !stored.isCounted {
		checked := s.recountClaim(ctx, *stored)
		if stored.surplus, stored.isCounted = max(stored.surplus, checked.surplus), checked.isCounted; checked.endsDispute() {
			return outcome{}
		}
	}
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
	if errors.Is(err, errNoSurplus) {
		err = nil
	}
	if err == nil && !disputed.isCounted && disputed.needsEvidence() {
		err = errors.New("the first index has not counted the claim")
	}
	if err != nil && finder.isCheckpointRevoked(ctx, disputed) { // The claim is no coverage, and no source may have its chain.
		return outcome{}
	}
	evidence.claims[0].isCounted = false // A retry counts again.
	return outcome{err: err}
}

// isCheckpointRevoked reports whether a replica confirms that an unfreeze has revoked the checkpoint of sealed.
func (f *omissionFinder) isCheckpointRevoked(ctx context.Context, sealed sealedClaim) bool {
	response, err := f.Registry.GetCheckpoint(ctx, &bcrv1.GetCheckpointRequest{
		Consistency: sealed.getConsistency(), AttestorEpoch: f.checkpoint.AttestorEpoch, Height: f.checkpoint.Height,
	})
	return err == nil && response.GetRevoked()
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
	if err != nil {
		return err
	}
	for height := range heights {
		if err := f.submitLatestInBlock(ctx, height, height == getPosition(proofs[0]).Height); err != nil {
			return err
		}
	}
	return nil
}

// submitLatestInBlock stores the last event of each term at height, unless it is a member. wasProved reports that a
// source's answer for that block is stored. An answer can lack a term, so if a surplus remains, the block itself decides.
func (f *omissionFinder) submitLatestInBlock(ctx context.Context, height uint64, wasProved bool) error {
	if hasSurplus, err := f.hasSurplusAt(ctx, height); err != nil || !hasSurplus {
		return err
	}
	if !wasProved {
		if proofs, err := f.proveBlock(ctx, height, index.ListLogIndexes(f.excluded, height)); err == nil {
			if err := f.submitProofs(ctx, proofs); err != nil {
				return err
			}
		}
		return f.submitLatestInBlock(ctx, height, true)
	}
	matches, err := f.readMatches(ctx, height)
	for err == nil {
		missing := f.listOmitted(height, matches.lastOfEachTerm)
		if len(missing) == 0 {
			return nil
		}
		others := slices.DeleteFunc(slices.Clone(matches.all), func(logIndex uint32) bool { return slices.Contains(missing, logIndex) })
		var proofs []*bcrv1.EventProof
		if proofs, err = f.proveBlock(ctx, height, others); err == nil {
			err = f.submitProofs(ctx, proofs)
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
