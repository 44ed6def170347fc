package registry_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
)

func TestConcurrentConditionalSealsLockOneBond(t *testing.T) {
	state := newRegistry(t)
	buildSeal := func(subject common.Address, firstUnseenSequence registry.Sequence) *registry.Seal {
		statement := state.NewClaim(0, 9)
		statement.Subject = &subject
		seal := state.BuildSeal(statement)
		seal.FirstUnseenSequence = firstUnseenSequence
		return seal
	}
	subject := common.Address{1}
	first := state.EncodeSeals(buildSeal(subject, 1))
	results := state.Append(statemachine.Entry{Command: first}, statemachine.Entry{Command: state.EncodeSeals(buildSeal(subject, 1))})
	require.Nil(t, results[0].Err)
	requireRefusal(t, apierror.Superseded, results[1])
	require.True(t, results[1].Err.Stored)
	require.Equal(t, bond, state.GetBalance(borrower).GetEscrowed())

	state.Restart(func() {})
	require.Equal(t, results[0], state.Apply(first), "a resend does not conflict with itself")
	refusal := state.View().CheckSealCondition(buildSeal(subject, 1))
	require.Equal(t, apierror.Superseded, apierror.ReasonOf(refusal))
	require.True(t, apierror.From(refusal).IsConclusive())

	for _, seal := range []*registry.Seal{buildSeal(common.Address{2}, 1), buildSeal(subject, 0), buildSeal(subject, 2)} {
		require.NoError(t, state.View().CheckSealCondition(seal))
		state.MustApply(state.EncodeSeals(seal))
	}
}
