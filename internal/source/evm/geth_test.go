package evm

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/prover"
	"github.com/wuyan-lending/bcr/internal/testkit/gethtest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

func TestLiquidationOnGethIsProvenOnceFinalized(t *testing.T) {
	borrower := common.Address{0xb0}
	backend, url := gethtest.Start(t, gethtest.Config{
		ChainID: 1337, Pool: common.HexToAddress("0x87870Bca3F3fD6335C3F4ce8392D69350B4fA4E2"), Borrowers: []common.Address{{0xa0}, borrower},
	})
	backend.Commit()
	directory := t.TempDir()
	// The node dates each block a second after its parent, which is in the future for an attestor. So the source has none.
	endpoint := newTestEndpoint(t, url)
	endpoint.getTime = func() time.Time { return time.Now().Add(time.Hour) }
	_, err := source.Init(directory, source.InitOptions{ExternalKeys: sourcetest.NewChain(0).Attestors.PublicKeys})
	require.NoError(t, err)
	chain, err := OpenChain(t.Context(), directory, 0, endpoint)
	require.NoError(t, err)
	built := sourcetest.Build(t, directory, chain)
	require.EqualValues(t, 1, built.Headers.NextHeight())

	const finalizedHeight = initialConcurrency*blocksPerConcurrentRequest + gethtest.EpochLength
	for range finalizedHeight {
		backend.Commit()
	}
	require.NoError(t, built.Build(t.Context(), sourcetest.IgnoreProgress))
	checkpoint, err := built.Headers.BuildCheckpoint(1, built.Headers.NextHeight()-1)
	require.NoError(t, err)
	require.EqualValues(t, finalizedHeight, checkpoint.Height)
	require.Zero(t, built.Index.NextHeight())
	require.NoError(t, built.Index.SetCheckpoint(checkpoint, built.GetAttestors())) // In place of an attestation.
	require.NoError(t, built.Build(t.Context(), sourcetest.IgnoreProgress))

	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, err)
	scope := claim.Scope{SourceID: checkpoint.SourceID, ThroughHeight: finalizedHeight, Subject: &borrower, Filter: builtin.Filter}
	proofs, err := (&prover.Prover{Blocks: chain, Headers: built.Headers, Index: built.Index}).FindOmissions(t.Context(), scope, finalizedHeight, nil)
	require.NoError(t, err)
	require.Len(t, proofs, 1)
	require.Equal(t, ledger.Position{Height: 1, TxIndex: 1, LogIndex: 1}, proofs[0].Event.Position)
	require.NoError(t, scope.VerifyOmission(built.Headers.Source(), checkpoint, nil, &proofs[0]))
}
