package attestor_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
)

func TestProposalCountsEachCurrentAttestorOnce(t *testing.T) {
	chain := ledgertest.NewChain(0)
	_, foreignKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	proposal := attestor.Proposal{Current: chain.Attestors}

	require.ErrorContains(t, proposal.AddSignature(foreignKey), "not in the current attestor set")
	for _, key := range []ed25519.PrivateKey{chain.Keys[0], chain.Keys[1], chain.Keys[0]} {
		require.NoError(t, proposal.AddSignature(key))
	}
	require.Contains(t, proposal.String(), "signed by 2 of the current attestors")
}
