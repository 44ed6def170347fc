package sealing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/sealing"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

func TestSealFromAGatewayHasTheSameCommand(t *testing.T) {
	state := registrytest.New(t)
	template := state.NewClaim(0, 0)
	state.AddBlocks(3, ledgertest.NewEvent(template.Filter.Terms()[0], *template.Subject))
	head := state.Chain.Head()
	var sent []*sealing.Candidate
	for i, statement := range []*claim.Claim{state.NewClaim(0, head), state.NewSeriesClaim(0, head), template} {
		sent = append(sent, &sealing.Candidate{Seal: *state.BuildSeal(statement), IsVerified: true, RequiredAttestorEpoch: 4})
		sent[i].InlineBody, sent[i].AbsentAtIndex, sent[i].PrecedingTimestamp = nil, 0, 5
		sent[i].FirstUnseenSequence = 6
		sent[i].Checkpoint.Height += uint64(i)
	}
	require.NotEmpty(t, sent[0].Members.LastMatches)
	require.NotEmpty(t, sent[1].Members.Members)
	encoded, err := sealing.EncodeCandidates(2, sent)
	require.NoError(t, err)
	received, err := sealing.DecodeCandidates(3, encoded)
	require.NoError(t, err)
	for i, expected := range sent {
		expected.Gateway = registry.Gateway{ID: 3, RegistryEpoch: 2}
		require.Equal(t, registry.EncodeSeal(&expected.Seal), registry.EncodeSeal(&received[i].Seal))
		require.Equal(t, expected.Members.Body, received[i].Members.Body)
		require.Equal(t, expected.RequiredAttestorEpoch, received[i].RequiredAttestorEpoch)
	}
	for length := range encoded {
		require.NotPanics(t, func() { _, _ = sealing.DecodeCandidates(3, encoded[:length]) })
	}
}
