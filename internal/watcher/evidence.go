package watcher

import (
	"context"
	"errors"
	"slices"

	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxSeriesEvidence bounds the omissions of one series claim that a watcher submits. The claim is no coverage after
// the first one, and the claim that fills its gap proves them all.
const maxSeriesEvidence = 256

// maxRedundantEvidence is the most omissions of a claim that a watcher submits although they change no verdict. The other watchers
// then learn from the feed that none is left, and each of them saves a request.
const maxRedundantEvidence = 4

// needsEvidence reports whether a claim with a surplus may be left, once settled, with an unrecorded omission that
// can change a verdict. A refutation records one omission.
func (c *sealedClaim) needsEvidence() bool { return c.needsEvidenceAs(c.status) }

func (c *sealedClaim) needsEvidenceAs(status bcrv1.ClaimStatus) bool {
	if c.isCounted && len(c.stored) > 0 && uint64(len(c.stored)) >= c.surplus {
		return false
	}
	if status == statusRefuted {
		return c.surplus > 1 || !c.isCounted
	}
	return status != statusVoid
}

// isCheckableLocally reports whether the indexes and c.stored can show that c needs no evidence. The feed has no members.
func (c *sealedClaim) isCheckableLocally() bool {
	return c.isCounted && c.HasSubject && c.MemberCount == 0 && len(c.stored) > 0
}

// hasStoredEachTerm reports whether the indexes show, without a request to the registry or a source, that the latest event of each
// term is among disputed.stored.
func (w *Watcher) hasStoredEachTerm(ctx context.Context, disputed sealedClaim) bool {
	if !disputed.isCheckableLocally() {
		return false
	}
	defer w.Indexes.acquireBackgroundSlot()()
	finder := &omissionFinder{Watcher: w, scope: disputed.getScope(w.Genesis.Source.ID), excluded: disputed.stored}
	heights, err := finder.findLatestHeightOfEachTerm(ctx)
	for height := range heights {
		if hasSurplus, err := finder.hasSurplusAt(ctx, height); hasSurplus || err != nil {
			return false
		}
	}
	return err == nil && len(heights) > 0
}

// checkStoredOmissions precedes the delay of a submission of evidence, so that most claims never wait for one.
func (s *sweeper) checkStoredOmissions(ctx context.Context, check *task) outcome {
	if s.hasStoredEachTerm(ctx, check.claims[0]) {
		return outcome{}
	}
	return outcome{lackingEvidence: check.claims}
}

func (s *sweeper) submitEvidence(ctx context.Context, evidence *task) outcome {
	if !evidence.claims[0].needsEvidence() || s.hasStoredEachTerm(ctx, evidence.claims[0]) {
		return outcome{}
	}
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
		err = finder.submitWalletEvidence(ctx, disputed)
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

// submitWalletEvidence stores an omission, which ends a final claim's use as coverage, and the latest omission of
// each term, so that a refutation with a harmless event does not hide another one.
func (f *omissionFinder) submitWalletEvidence(ctx context.Context, disputed sealedClaim) error {
	members := f.excluded
	if f.excluded = addPositions(members, disputed.stored...); len(disputed.stored) == 0 {
		if err := f.submitLatestOmissions(ctx, 1); err != nil {
			return err
		}
	}
	listStored := func() []ledger.Position {
		return slices.DeleteFunc(slices.Clone(f.excluded), func(position ledger.Position) bool {
			_, isMember := slices.BinarySearchFunc(members, position, ledger.Position.Compare)
			return isMember
		})
	}
	heights, err := f.findLatestHeightOfEachTerm(ctx)
	if err != nil {
		return err
	}
	stored := listStored()
	for height := range heights {
		if err := f.submitLatestInBlock(ctx, height, len(index.ListLogIndexes(stored, height)) > 0); err != nil {
			return err
		}
	}
	wasAnnounced := len(disputed.stored) > 0
	disputed.stored = listStored()
	if remainingCount := int(disputed.surplus) - len(disputed.stored); wasAnnounced && remainingCount <= maxRedundantEvidence && !f.hasStoredEachTerm(ctx, disputed) {
		return f.submitLatestOmissions(ctx, remainingCount)
	}
	return nil
}

// submitLatestInBlock stores the last event of each term at height, unless it is a member. wasProved reports that an
// omission of that block is stored. A source's answer can lack a term, so if a surplus remains, the block itself decides.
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
		f.excluded = addPositions(f.excluded, getPosition(proof))
	}
	return nil
}
