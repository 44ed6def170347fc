package registry_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

func encodeRotation(state *registrytest.Registry, signerCount int) []byte {
	rotation := ledger.Rotation{SourceID: state.Chain.Source.ID, Next: state.Chain.Attestors}
	rotation.Next.Epoch++
	for _, key := range state.Chain.Keys[:signerCount] {
		rotation.Attestations = append(rotation.Attestations, rotation.Sign(key))
	}
	return registry.EncodeRotation(rotation)
}

func TestCheckpointNeedsDistinctAttestorsAndAConsistencyProof(t *testing.T) {
	state := newRegistry(t)
	state.Chain.AddBlock()
	signed := state.Chain.SignCheckpoint(21)
	requireRefusal(t, apierror.CheckpointMismatch, state.Apply(registry.EncodeCheckpoint(signed, nil)))
	requireRefusal(t, apierror.CheckpointMismatch, state.Apply(state.EncodeCheckpoint(19)))
	signed.Attestations[1] = signed.Attestations[0]
	requireRefusal(t, apierror.TooFewAttestors, state.Apply(registry.EncodeCheckpoint(signed, nil)))
	require.EqualValues(t, 20, state.View().GetRegistry().GetCheckpoint().GetHeight())
}

func TestCheckpointPastTheHeaderLimitIsRefused(t *testing.T) {
	for rulesVersion, limit := range map[uint32]uint64{4: 1 << 30, 5: 1 << 33} {
		state := newRegistryWithRules(t, rulesVersion)
		signed := state.Chain.SignCheckpoint(20)
		signed.Height = limit
		requireRefusal(t, apierror.LimitExceeded, state.Apply(registry.EncodeCheckpoint(signed, nil)))
		signed.Height-- // Its signatures are those of another height.
		require.NotEqual(t, apierror.LimitExceeded, state.Apply(registry.EncodeCheckpoint(signed, nil)).Err.Reason)
	}
}

func TestRepeatedCheckpointChangesNothing(t *testing.T) {
	state := newRegistry(t)
	require.False(t, state.MustApply(state.EncodeCheckpoint(11)).Frozen)
	require.EqualValues(t, 20, state.View().GetRegistry().GetCheckpoint().GetHeight())
}

func TestRotationReplacesTheAttestorSet(t *testing.T) {
	state := newRegistry(t)
	seal := state.Seal(state.NewClaim(0, 20), firstEvent)
	requireRefusal(t, apierror.TooFewAttestors, state.Apply(encodeRotation(state, 4)))
	state.MustApply(encodeRotation(state, 5))
	state.MustApply(encodeRotation(state, 5))
	requireRefusal(t, apierror.WrongEpoch, state.Apply(registry.EncodeCheckpoint(state.SignFork(20), nil)))

	state.Chain.Attestors.Epoch++
	state.MustApply(state.EncodeCheckpoint(20))
	response, err := state.View().GetCheckpoint(2, 20)
	require.NoError(t, err)
	require.Len(t, response.GetRotations(), 1)
	require.Nil(t, state.Refute(seal, firstEvent).Err)
}

func TestConflictWithAnEarlierAttestorEpochFreezesUnlessItIsRevoked(t *testing.T) {
	for _, height := range []uint64{11, 20} {
		state := newRegistryWithRules(t, 3)
		state.MustApply(encodeRotation(state, 5))
		state.Chain.Attestors.Epoch++
		requireRefusal(t, apierror.CheckpointMismatch, state.Apply(registry.EncodeCheckpoint(state.SignFork(height), nil)))
		state.RulesVersion = 4
		state.Apply(state.EncodeCheckpoint(20))
		require.False(t, state.View().IsFrozen())
		state.MustApply(encodeRotation(state, 5))
		state.Chain.Attestors.Epoch++
		require.True(t, state.MustApply(registry.EncodeCheckpoint(state.SignFork(height), nil)).Frozen)

		state.Unfreeze(height - 1)
		state.Apply(registry.EncodeCheckpoint(state.SignFork(height), nil))
		require.False(t, state.View().IsFrozen())
	}
}

func TestConflictNeedsTwoDifferentCheckpointsAtOneHeight(t *testing.T) {
	state := newRegistry(t)
	canonical := state.Chain.SignCheckpoint(15)
	requireRefusal(t, apierror.InvalidArgument, state.Apply(registry.EncodeConflict(canonical, canonical)))
	requireRefusal(t, apierror.InvalidArgument, state.Apply(registry.EncodeConflict(canonical, state.SignFork(16))))
	require.False(t, state.View().IsFrozen())
}

func TestFreezeStopsTheClockSealsAndRefutations(t *testing.T) {
	state := newRegistry(t)
	sealed, refused := state.Seal(state.NewClaim(0, 20), firstEvent), state.EncodeSeals(state.BuildSeal(state.NewClaim(0, 9)))
	require.True(t, state.MustApply(registry.EncodeCheckpoint(state.SignFork(11), nil)).Frozen)

	state.AdvanceClock(10 * windowMs)
	require.Zero(t, state.View().ClockMs())
	requireRefusal(t, apierror.Frozen, state.Apply(refused))
	requireRefusal(t, apierror.Frozen, state.Refute(sealed, firstEvent))
	requireRefusal(t, apierror.Frozen, state.Apply(encodeRotation(state, 7)))

	state.Unfreeze(20)
	state.MustApply(refused)
	require.Nil(t, state.Refute(sealed, firstEvent).Err)
}

func TestTimeBeforeAnUnfreezeIsNotCredited(t *testing.T) {
	state := newRegistry(t)
	state.Freeze()
	state.Unfreeze(20)
	state.Append(statemachine.Entry{Tick: &statemachine.Tick{CreditMs: 100, StartDelayMs: 130}})
	state.Tick(100)
	state.Tick(100)
	require.EqualValues(t, 70, state.View().ClockMs())
}

func TestUnfreezeNeedsAFreezeAndANewEpoch(t *testing.T) {
	state := newRegistry(t)
	requireRefusal(t, apierror.FailedPrecondition, state.Apply(registry.EncodeUnfreeze(state.Chain.Attestors, 15)))
	state.Freeze()
	requireRefusal(t, apierror.InvalidArgument, state.Apply(registry.EncodeUnfreeze(state.Chain.Attestors, 15)))
	state.Unfreeze(15)
	state.MustApply(registry.EncodeUnfreeze(state.Chain.Attestors, 15))
	require.Equal(t, []uint64{11}, state.View().LastGoodHeights())
	require.EqualValues(t, 11, state.View().GetRegistry().GetCheckpoint().GetHeight())
}

func TestUnfreezeVoidsExactlyTheOpenClaimsOnRevokedCheckpoints(t *testing.T) {
	state := newRegistry(t)
	valid := state.Seal(state.NewClaim(0, 20), firstEvent)
	state.AddBlocks(5)
	revoked, delayed := state.Seal(state.NewClaim(0, 9)), state.BuildSeal(state.NewClaim(0, 9))
	state.Freeze()
	state.Unfreeze(22)

	require.Equal(t, statusVoid, state.GetClaim(revoked.ID).GetStatus())
	require.Equal(t, supply-bond, state.GetBalance(borrower).GetAvailable())
	requireRefusal(t, apierror.HeadersMissing, state.Apply(state.EncodeSeals(delayed)))
	require.Nil(t, state.Refute(valid, firstEvent).Err)
}

func TestClaimThatAwaitsVoidingIsNeitherRefutedNorFinalized(t *testing.T) {
	state := newRegistry(t)
	sealEmptyClaims(state, 1100)
	last := state.Seal(state.NewClaim(0, 20), firstEvent)
	state.AdvanceClock(windowMs - 1)
	state.Freeze()
	state.Unfreeze(9)
	requireRefusal(t, apierror.Frozen, state.Refute(last, firstEvent))

	state.AdvanceClock(windowMs)
	require.Equal(t, supply, state.GetBalance(borrower).GetAvailable())
	for _, decision := range state.ListDecisions(nil) {
		require.NotEqual(t, statusFinal, decision.GetSettlement().GetStatus())
	}
	requireRefusal(t, apierror.InvalidProof, state.SubmitEvidence(last, firstEvent))
}

func TestLatestCheckpointThroughAHeightIsFoundAcrossEpochs(t *testing.T) {
	state := newRegistryWithRules(t, 4) // It has checkpoints at heights 9, 11 and 20.
	state.MustApply(encodeRotation(state, len(state.Chain.Keys)))
	state.Chain.Attestors.Epoch++
	state.AddBlocks(5)
	for height, expected := range map[uint64]uint64{9: 9, 10: 9, 19: 11, 24: 20, 25: 25, math.MaxUint64: 25} {
		found, err := state.View().FindCheckpointThrough(2, height)
		require.NoError(t, err)
		require.Equal(t, expected, found.GetCheckpoint().GetCheckpoint().GetHeight(), "through height %d", height)
	}
	_, err := state.View().FindCheckpointThrough(2, 8)
	require.Equal(t, apierror.NotFound, apierror.ReasonOf(err))
}

func TestLowerCheckpointFreezesOnlyIfAHeaderChunkProvesAConflict(t *testing.T) {
	state := newRegistryWithRules(t, 3)
	const height = 15
	submitWithChunk := func(signed ledger.SignedCheckpoint, headerHeight, checkpointHeight uint64) registry.Result {
		chunk, err := state.Chain.Source.BuildHeaderChunk(state.Chain, []ledger.Header{state.Chain.Header(headerHeight)}, checkpointHeight)
		require.NoError(t, err)
		return state.Apply(registry.EncodeCheckpointWithChunk(signed, nil, chunk))
	}
	requireRefusal(t, apierror.CheckpointMismatch, submitWithChunk(state.SignFork(height), height, 20))
	state.RulesVersion = 4
	for honestHeight := state.Chain.Source.FirstHeight; honestHeight < 20; honestHeight++ {
		submitWithChunk(state.Chain.SignCheckpoint(honestHeight), honestHeight, 20)
	}
	requireRefusal(t, apierror.InvalidProof, submitWithChunk(state.Chain.SignCheckpoint(height), height-1, 20))
	requireRefusal(t, apierror.InvalidProof, submitWithChunk(state.SignFork(height), height, 19))
	unsigned := state.SignFork(height)
	unsigned.Attestations = unsigned.Attestations[:1]
	requireRefusal(t, apierror.TooFewAttestors, submitWithChunk(unsigned, height, 20))
	require.False(t, state.View().IsFrozen())

	require.True(t, submitWithChunk(state.SignFork(height), height, 20).Frozen)
	state.Unfreeze(20)
	require.Equal(t, state.Chain.Attestors.Epoch, state.View().GetRegistry().GetUnfreezeEpoch())
}
