package prover_test

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
)

func TestLargeClaimIsValidOnAnyNumberOfSlotsAndReleasesThem(t *testing.T) {
	config, err := simulated.GetPreset("small")
	require.NoError(t, err)
	config.BlockCount, config.EventsPerBlock = 20000, 20
	directory := t.TempDir()
	chain, err := simulated.Open(directory, config, nil, 0)
	require.NoError(t, err)
	prover := sourcetest.NewProver(sourcetest.Build(t, directory, chain))
	filter, err := claim.NewFilter([]claim.Term{{Contract: chain.Token(0), Topic0: simulated.TransferTopic, Slot: claim.Topic1}})
	require.NoError(t, err)
	statement := claim.Claim{Scope: claim.Scope{SourceID: prover.Headers.Source().ID, ThroughHeight: config.BlockCount - 1, Subject: new(chain.Wallet(0)), Filter: filter}}
	blocks, err := prover.ListMemberBlocks(t.Context(), &statement, claim.MaxMembers)
	require.NoError(t, err)
	require.Greater(t, len(blocks), 5120, "the claim must divide among three slots")
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, slotCount := range []int64{1, 2, 64} {
		prover.LargeClaimSlots = semaphore.NewWeighted(slotCount)
		proven, err := prover.ProveMemberBlocks(t.Context(), &statement, blocks, true)
		require.NoError(t, err)
		_, err = statement.VerifyMembers(proven, func(height uint64) (common.Hash, error) {
			header, err := prover.Headers.ReadHeader(height)
			return header.EventsRoot, err
		})
		require.NoError(t, err)
		require.EqualValues(t, index.SumCounts(blocks), statement.MemberCount)

		_, err = prover.ProveMemberBlocks(canceled, &statement, blocks, true)
		require.ErrorIs(t, err, context.Canceled)
		for _, wrongIndex := range []int{0, len(blocks) - 1} {
			blocks[wrongIndex].Count++
			_, err = prover.ProveMemberBlocks(t.Context(), &statement, blocks, true)
			require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
			blocks[wrongIndex].Count--
		}
		require.True(t, prover.LargeClaimSlots.TryAcquire(slotCount))
	}
}
