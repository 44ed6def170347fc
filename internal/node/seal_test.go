package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/consensus/clock"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// measureBodies returns the size of the body files of all replicas. Their index is left out, because a timer flushes it.
func (c *testCluster) measureBodies() (byteCount int64) {
	for _, replica := range c.ListReplicas() {
		paths, err := filepath.Glob(filepath.Join(provision.GetDataDirectory(replica.Directory), "bodies", "*.bodies"))
		require.NoError(c.t, err)
		for _, path := range paths {
			info, err := os.Stat(path)
			require.NoError(c.t, err)
			byteCount += info.Size()
		}
	}
	return byteCount
}

func TestUnfundedAccountStoresNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	draft := cluster.draftClaim(largestHistory)
	draft.key = cluster.fundAccount(1)
	draft.Authorization = cluster.newAuthorization(draft.key)
	initialSize := cluster.measureBodies()
	for range 3 {
		request, _ := draft.signRequest()
		for _, err := range []error{
			getError(cluster.client.SubmitClaim(t.Context(), request)),
			getError(cluster.client.SubmitTransfer(t.Context(), cluster.signTransfer(draft.key, 2))),
		} {
			requireReason(t, apierror.InsufficientFunds, err)
			require.False(t, apierror.From(err).Stored)
		}
	}
	require.Equal(t, initialSize, cluster.measureBodies())

	cluster.sealClaim(cluster.draftClaim(largestHistory))
	require.Greater(t, cluster.measureBodies(), initialSize)
}

// An overdraft is not stored, so only REASON_EXPIRED ends the unknown outcome of an unfunded transfer.
func TestFloodOfOverdraftsReachesNoLogAndWithholdsNoOtherAnswer(t *testing.T) {
	t.Parallel()
	const floodCount = 2000
	cluster := startCluster(t)
	replica, draft := cluster.GetReplica(1), cluster.draftClaim(emptyHistory)
	cluster.client = cluster.newClient(client.Config{ReplicaURLs: []string{replica.ClientURL}, RetryTimeout: waitTimeout})
	draft.key = cluster.fundAccount(1)
	draft.Authorization = cluster.newAuthorization(draft.key)
	cluster.waitForClock(2)
	expired := claim.Transfer{Authorization: draft.Authorization, Recipient: common.HexToAddress(testPayee), Amount: 2}
	expired.ExpiryClockMs = 1
	signature, err := expired.Sign(draft.key)
	require.NoError(t, err)

	var refusedCount atomic.Int64
	startTime, startIndex := time.Now(), cluster.getRegistry().GetCommitIndex()
	repeatInBackground(t, 16, func(int) {
		request, _ := draft.signRequest()
		for _, err := range []error{
			getError(replica.Client.SubmitClaim(t.Context(), request)),
			getError(replica.Client.SubmitTransfer(t.Context(), cluster.signTransfer(draft.key, 2))),
		} {
			if apierror.ReasonOf(err) == apierror.InsufficientFunds {
				refusedCount.Add(1)
			}
		}
	})
	cluster.waitUntil(func() bool { return refusedCount.Load() > floodCount })
	cluster.sealClaim(cluster.draftClaim(emptyHistory))
	cluster.fundAccount(1)
	requireReason(t, apierror.Expired,
		getError(cluster.client.SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{Transfer: expired.ToProto(), Signature: signature.Hex()})))
	entryCount := int(cluster.getRegistry().GetCommitIndex() - startIndex)
	require.Less(t, entryCount-int(time.Since(startTime)/clock.TickInterval), floodCount/20)
}

func TestMinimumBondGrowsWithTheSizeOfAClaim(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	draft := cluster.draftClaim(largestHistory)
	minBond := cluster.Genesis.Limits.GetMinBond(draft.Filter, draft.proven.GetMembersSize())
	require.Greater(t, minBond, uint64(1000))
	for _, draft.Bond = range []uint64{2, minBond - 1} {
		request, _ := draft.signRequest()
		requireReason(t, apierror.BondOutOfRange, getError(cluster.client.SubmitClaim(t.Context(), request)))
	}
	draft.Bond = minBond
	cluster.sealClaim(draft)
	draft = cluster.draftClaim(inlineHistory)
	draft.Bond = 2
	cluster.sealClaim(draft)
}

func TestResendWithOtherProvenMembersIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	request, _ := cluster.draftClaim(inlineHistory).signRequest()
	sealed, err := cluster.client.SubmitClaim(t.Context(), request)
	require.NoError(t, err)
	valid, altered := request.GetProvenMembers(), slices.Clone(request.GetProvenMembers())
	altered[len(altered)-1] ^= 1
	for reason, proven := range map[apierror.Reason][]byte{apierror.InvalidProof: altered, apierror.MembersMismatch: nil} {
		request.ProvenMembers = proven
		requireReason(t, reason, getError(cluster.client.SubmitClaim(t.Context(), request)))
	}
	request.ProvenMembers = valid
	resent, err := cluster.client.SubmitClaim(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, sealed.GetSequence(), resent.GetSequence())
}
