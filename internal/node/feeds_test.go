package node_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestSweepFeedHasNoGapsFromAnyStart(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		repeatInBackground(t, 8, func(worker int) {
			draft := cluster.draftClaim(emptyHistory)
			draft.Filter, _ = claim.NewFilter([]claim.Term{{Contract: common.Address{1, byte(worker)}, Topic0: testTerm.Topic0, Slot: claim.Topic1}})
			request, _ := draft.signRequest()
			_, _ = cluster.client.SubmitClaim(t.Context(), request)
		})
		// These start at the first claim, in the backlog, and ahead of the registry.
		for _, from := range []uint64{1, 7, cluster.getRegistry().GetClaimCount() + 400} {
			stream, err := cluster.newDirectClient(1).StreamSweep(t.Context(), &bcrv1.StreamSweepRequest{RegistryEpoch: 1, FromSequence: from})
			require.NoError(t, err)
			knownFilters, passedIndex := map[uint64]bool{}, uint64(0)
			for next := from; next < from+100; passedIndex = stream.Msg().GetCommitIndex() {
				require.True(t, stream.Receive(), stream.Err())
				for _, filter := range stream.Msg().GetFilters() {
					require.NotContains(t, knownFilters, filter.GetFilterId())
					knownFilters[filter.GetFilterId()] = true
				}
				records, err := claim.DecodeSweepRecords(nil, stream.Msg().GetRecords())
				require.NoError(t, err)
				for _, record := range records {
					require.Equal(t, next, record.Sequence)
					require.Greater(t, record.CommitIndex, passedIndex)
					require.Contains(t, knownFilters, record.FilterID)
					next++
				}
				require.Equal(t, next, stream.Msg().GetNextSequence())
			}
			_ = stream.Close()
		}
	})
}

func TestFeeds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	replica := cluster.GetReplica(3).Client
	refutation := cluster.sealFalseClaim(longWindowMs)

	t.Run("the sweep feed announces a refutation", func(t *testing.T) {
		stream, err := replica.StreamSweep(t.Context(), &bcrv1.StreamSweepRequest{})
		require.NoError(t, err)
		require.True(t, stream.Receive(), stream.Err())
		cluster.requireRefuted(refutation)
		for !slices.Contains(stream.Msg().GetRefutedSequences(), 1) {
			require.True(t, stream.Receive(), stream.Err())
		}
	})
	t.Run("the sweep feed announces a refutation to a subscriber that catches up", func(t *testing.T) {
		stream, err := replica.StreamSweep(t.Context(), &bcrv1.StreamSweepRequest{FromSequence: 1})
		require.NoError(t, err)
		require.True(t, stream.Receive(), stream.Err())
		require.Contains(t, stream.Msg().GetRefutedSequences(), uint64(1))
	})
	t.Run("the sweep feed refuses a sequence of another epoch", func(t *testing.T) {
		for _, epoch := range []uint64{0, 2} {
			stream, err := replica.StreamSweep(t.Context(), &bcrv1.StreamSweepRequest{RegistryEpoch: epoch, FromSequence: 2})
			require.NoError(t, err)
			require.False(t, stream.Receive())
			requireReason(t, apierror.WrongEpoch, connecterror.Decode(stream.Err()))
		}
	})
	t.Run("the decision feed ends at a future commit index", func(t *testing.T) {
		lastIndex := cluster.getRegistry().GetCommitIndex() + 3
		stream, err := replica.StreamDecisions(t.Context(), &bcrv1.StreamDecisionsRequest{ThroughCommitIndex: lastIndex})
		require.NoError(t, err)
		var decisions []*bcrv1.Decision
		var reachedIndex uint64
		for stream.Receive() {
			decisions, reachedIndex = append(decisions, stream.Msg().GetDecisions()...), stream.Msg().GetCommitIndex()
		}
		require.NoError(t, stream.Err())
		require.Equal(t, lastIndex, reachedIndex)
		require.Len(t, decisions, 3)
		assert.NotNil(t, decisions[0].GetGenesisBalance())
		assert.Equal(t, refutation.GetClaimId(), decisions[1].GetSeal().GetClaimId())
		assert.Equal(t, testPayee, decisions[2].GetSettlement().GetPayee())
	})
}
