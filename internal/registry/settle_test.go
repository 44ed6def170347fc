package registry_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
)

func TestRefutationSplitsTheBond(t *testing.T) {
	state := newRegistry(t)
	seal := state.Seal(state.NewClaim(0, 20), firstEvent)
	result := state.Refute(seal, firstEvent)
	require.Nil(t, result.Err)
	require.Equal(t, bond/2, result.DescribeSettlement().GetPaidAmount())

	state.AdvanceClock(windowMs)
	require.Equal(t, statusRefuted, state.GetClaim(seal.ID).GetStatus())
	require.Equal(t, bond/2, state.GetBalance(watcher).GetAvailable())
	require.Equal(t, supply-bond, state.GetBalance(borrower).GetAvailable())
	require.Equal(t, bond-bond/2, state.View().GetSupply().GetBurned())
	require.Equal(t, supply, state.View().GetSupply().GetTotal())
}

func TestInvalidRefutationDoesNotBlockAValidOne(t *testing.T) {
	state := newRegistry(t)
	seal := state.Seal(state.NewClaim(0, 20), firstEvent)
	for reason, command := range map[apierror.Reason][]byte{
		apierror.EventIsMember: state.EncodeRefutation(seal, watcher, secondEvent),
		apierror.OutOfScope:    state.EncodeRefutation(state.Seal(state.NewClaim(0, 9)), watcher, firstEvent),
		apierror.InvalidProof:  registry.EncodeRefutation(seal.ID, watcher, state.Chain.ProveEvent(firstEvent, 11)),
		apierror.NotFound:      state.EncodeRefutation(state.BuildSeal(state.NewClaim(0, 20)), watcher, firstEvent),
	} {
		simulated, changes, err := state.View().SimulateCommand(command)
		require.NoError(t, err)
		require.False(t, changes)
		requireRefusal(t, reason, simulated)
		requireRefusal(t, reason, state.Apply(command))
	}
	require.Nil(t, state.Refute(seal, firstEvent).Err)
}

func TestSimulationWritesNothing(t *testing.T) {
	state := newRegistry(t)
	seal := state.Seal(state.NewClaim(0, 20), firstEvent)
	result, changes, err := state.View().SimulateCommand(state.EncodeRefutation(seal, watcher, firstEvent))
	require.NoError(t, err)
	require.Nil(t, result.Err)
	require.True(t, changes)
	state.Tick(0)
	require.Equal(t, statusOpen, state.GetClaim(seal.ID).GetStatus())
	require.Zero(t, state.View().GetSupply().GetBurned())
}

func TestSimulatedOverdraftIsNotReportedAsStored(t *testing.T) {
	state := newRegistry(t)
	command := encodeTransfer(state, watcher, supply+1)
	for _, isStored := range []bool{false, true} {
		result, changes, err := state.View().SimulateCommand(command)
		require.NoError(t, err)
		require.Equal(t, isStored, result.Err.Stored)
		require.Equal(t, !isStored, changes)
		state.Apply(command)
	}
}

func TestFirstOfThreeHundredRefutersIsPaid(t *testing.T) {
	state := newRegistry(t)
	seal := state.Seal(state.NewClaim(0, 20), firstEvent)
	getPayee := func(index int) common.Address { return common.Address{1, byte(index >> 8), byte(index)} }
	entries := make([]statemachine.Entry, 300)
	for i := range entries {
		entries[i].Command = state.EncodeRefutation(seal, getPayee(i), firstEvent)
	}
	results := append(state.Append(entries[:150]...), state.Append(entries[150:]...)...)
	for _, result := range results[1:] {
		requireRefusal(t, apierror.ClaimSettled, result)
	}
	require.Equal(t, results[0].CommitIndex, state.MustApply(entries[0].Command).CommitIndex)
	require.Equal(t, bond/2, state.GetBalance(getPayee(0)).GetAvailable())
	require.Equal(t, supply-bond+bond/2, state.View().GetSupply().GetAvailable())
}

func TestLogOrderDecidesBetweenRefutationAndClosingTick(t *testing.T) {
	state := newRegistry(t)
	early, late := state.Seal(state.NewClaim(0, 20), firstEvent), state.Seal(state.NewClaim(0, 20), firstEvent)
	state.AdvanceClock(windowMs - 1)
	results := state.Append(
		statemachine.Entry{Command: state.EncodeRefutation(early, watcher, firstEvent)},
		statemachine.Entry{Tick: &statemachine.Tick{CreditMs: 1}},
		statemachine.Entry{Command: state.EncodeRefutation(late, watcher, firstEvent)},
	)
	require.Nil(t, results[0].Err)
	requireRefusal(t, apierror.ClaimSettled, results[2])
	require.Equal(t, statusRefuted, state.GetClaim(early.ID).GetStatus())
	require.Equal(t, statusFinal, state.GetClaim(late.ID).GetStatus())
	require.Equal(t, supply-bond, state.GetBalance(borrower).GetAvailable())
}

func TestLateEvidenceChangesNeitherStatusNorBond(t *testing.T) {
	state := newRegistry(t)
	seal := state.Seal(state.NewClaim(0, 20), firstEvent)
	requireRefusal(t, apierror.FailedPrecondition, state.SubmitEvidence(seal, firstEvent))
	state.AdvanceClock(windowMs)
	requireRefusal(t, apierror.EventIsMember, state.SubmitEvidence(seal, secondEvent))
	require.Nil(t, state.SubmitEvidence(seal, firstEvent).Err)
	require.True(t, state.GetClaim(seal.ID).GetHasLateEvidence())
	require.Equal(t, statusFinal, state.GetClaim(seal.ID).GetStatus())
	require.Equal(t, supply, state.GetBalance(borrower).GetAvailable())
}

func TestEachOmissionOfAClaimIsStoredOnce(t *testing.T) {
	state := newRegistry(t)
	seal := state.Seal(state.NewClaim(0, 20), firstEvent, secondEvent)
	require.Nil(t, state.Refute(seal, secondEvent).Err)
	decisionCount := len(state.ListDecisions(nil))
	for range 2 {
		require.Nil(t, state.SubmitEvidence(seal, firstEvent).Err)
		require.Nil(t, state.SubmitEvidence(seal, secondEvent).Err)
		require.Len(t, state.ListDecisions(nil), decisionCount+1)
	}
}
