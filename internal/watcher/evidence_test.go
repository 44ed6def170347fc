package watcher_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestSourceThatRepeatsOneProofHidesNoEvidence(t *testing.T) {
	for _, hasSubject := range []bool{true, false} {
		for _, copyCount := range []int{1, 3} {
			runWithFixture(t, func(f *fixture) {
				proof := f.chain.ProveEvent(ledger.Position{Height: 4}, headHeight).ToProto()
				f.source.editProofs = func([]*bcrv1.EventProof) []*bcrv1.EventProof {
					return slices.Repeat([]*bcrv1.EventProof{proof}, copyCount)
				}
				f.config.Sources = append(f.config.Sources, &fakeSource{chain: f.chain})
				f.sealRecord(statusFinal, hasSubject, 4, nil)
				f.startWatcher()
				f.requireOutcome(1)
				require.Contains(f, readLocked(f.registry, &f.registry.evidenceHeights), uint64(2))
			})
		}
	}
}

func TestSourceThatProvesOnlyOneTermOfABlockHidesNoEvidence(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		terms := f.registry.filter.Terms()
		block := f.chain.AddBlock(ledgertest.NewEvent(terms[0], wallet), ledgertest.NewEvent(terms[1], wallet), ledgertest.NewEvent(terms[1], wallet))
		f.registry.checkpoint = f.chain.SignCheckpoint(block.Height).Checkpoint
		f.index.headHeight.Store(block.Height)
		f.source.editProofs = func(proofs []*bcrv1.EventProof) []*bcrv1.EventProof {
			return slices.DeleteFunc(proofs, func(proof *bcrv1.EventProof) bool { return proof.GetEvent().GetPosition().GetLogIndex() != 2 })
		}
		f.config.Sources = append(f.config.Sources, &fakeSource{chain: f.chain})
		f.sealClaim(statusFinal, block.Height, 2, 3, 4)
		f.startWatcher()
		f.requireOutcome(1)
		require.Equal(f, []ledger.Position{block.Events[2].Position, block.Events[0].Position}, readLocked(f.registry, &f.registry.evidencePositions))
	})
}

func TestEvidenceDoesNotRestOnTheSecondIndex(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.index.headHeight.Store(1)
		f.addIndex().missingHeight = 2
		f.sealClaim(statusOpen, 3)
		f.startWatcher()
		f.requireOutcome(1, 1)
		f.index.headHeight.Store(headHeight)
		f.requireOutcome(1, 1)
		require.Contains(f, readLocked(f.registry, &f.registry.evidenceHeights), uint64(2))
	})
}

func TestEvidenceThatNoSourceProvesIsGivenUpOnlyUnderARevokedCheckpoint(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		runWithFixture(t, func(f *fixture) {
			f.source.isWithholding.Store(true)
			f.sealClaim(statusFinal, 2)
			f.startWatcher()
			f.requireOutcome(1)
			f.registry.isCheckpointRevoked.Store(isRevoked)
			time.Sleep(time.Minute)
			requestCount := f.source.requestCount.Load()
			time.Sleep(time.Minute)
			require.Equal(f, isRevoked, f.source.requestCount.Load() == requestCount)
		})
	}
}

func TestProvableEvidenceIsSubmittedUnderARevokedCheckpoint(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.registry.isCheckpointRevoked.Store(true)
		f.sealClaim(statusFinal, 2)
		f.startWatcher()
		f.requireOutcome(1)
		require.Equal(f, []uint64{2}, readLocked(f.registry, &f.registry.evidenceHeights))
	})
}

func TestRevokedClaimsAboveTheCheckpointDoNotStopLateEvidence(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const revokedCount = 20_000 // More than the backlog of settled claims holds.
		f.config.CursorPath = filepath.Join(f.TempDir(), "cursor")
		f.sealClaim(statusFinal, 1)
		stop := f.startWatcher()
		f.requireOutcome(1)
		stop()
		f.registry.isCheckpointRevoked.Store(true)
		f.index.headHeight.Store(headHeight - 1)
		for range revokedCount {
			f.sealClaim(statusFinal, headHeight+1)
		}
		f.sealClaim(statusFinal, 2)
		f.sealClaim(statusFinal, headHeight, 2, 3)
		f.registry.oldestOpenSequence = revokedCount + 4
		f.startWatcher()
		time.Sleep(time.Minute)
		require.Equal(f, []uint64{2}, readLocked(f.registry, &f.registry.evidenceHeights))
		f.index.headHeight.Store(headHeight) // A claim under the checkpoint has waited for the index.
		time.Sleep(time.Minute)
		require.Equal(f, []uint64{2, headHeight}, readLocked(f.registry, &f.registry.evidenceHeights))
	})
}
