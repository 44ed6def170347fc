package certificate

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

// Expected to fail: Verify refuses every certificate that a signer set signs after its retirement.
func TestKnownIssueBackdatedCertificateOfRetiredSignersVerifies(t *testing.T) {
	forgery := newVectorBuilder(t)
	required := Requirements{
		RegistryID: forgery.RegistryID, ChainID: forgery.ChainID, SignerSet: forgery.trusted, PolicyHash: forgery.Policy.Hash(),
		SignerChanges: []SignerChange{{forgery.makeSet(1, 6, 7, 8), sweptTimestamp}},
		Now:           time.Unix(sweptTimestamp, 0).Add(DefaultMaxAge),
	}
	forgery.Verdict.Wallet = common.MaxAddress
	require.ErrorIs(t, forgery.Verify(required, common.MaxAddress), ErrSignatures)

	forgery.signStatement()
	require.NoError(t, forgery.Verify(required, common.MaxAddress))
	required.Now = required.Now.Add(time.Second)
	require.ErrorIs(t, forgery.Verify(required, common.MaxAddress), ErrExpired)
}
