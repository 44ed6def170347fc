package node_test

import (
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Watermarks bypass the leader's backpressure. While nothing commits, exactly those that were proposed get an unknown outcome.
func TestReplicaProposesOneWatermarkOfAWatcherAtATime(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		const watermarkCount = 20
		watcher := crypto.PubkeyToAddress(cluster.key.PublicKey)
		quorum := claim.SweepQuorum{Watchers: []common.Address{watcher}, Threshold: 1}
		require.NoError(t, getError(cluster.admin.SetSweepQuorum(t.Context(), &bcrv1.SetSweepQuorumRequest{Quorum: quorum.ToProto()})))
		cluster.waitUntil(func() bool { return cluster.getRegistry().GetCommitIndex() > watermarkCount })
		leader := cluster.stopFollowers(3)
		var proposedCount atomic.Int32
		runConcurrently(watermarkCount, func(index int) {
			watermark := claim.Watermark{Watcher: watcher, RegistryID: cluster.Genesis.RegistryID, RegistryEpoch: 1, CommitIndex: uint64(1 + index)}
			signature, err := watermark.Sign(cluster.key)
			assert.NoError(t, err)
			_, err = leader.ReportSweep(t.Context(), &bcrv1.ReportSweepRequest{Watermark: watermark.ToProto(), Signature: signature.Hex()})
			if apierror.ReasonOf(err) == apierror.OutcomeUnknown {
				proposedCount.Add(1)
			}
		})
		require.EqualValues(t, 1, proposedCount.Load())
	})
}
