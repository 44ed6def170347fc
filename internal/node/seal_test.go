package node_test

import (
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

// measureDirectories returns the total size of one subdirectory of the data of all replicas.
func (c *testCluster) measureDirectories(name string) (byteCount int64) {
	for _, replica := range c.ListReplicas() {
		root := filepath.Join(provision.GetDataDirectory(replica.Directory), name)
		require.NoError(c.t, filepath.Walk(root, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				byteCount += info.Size()
			}
			return err
		}))
	}
	return byteCount
}

func TestUnfundedAccountStoresNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	draft := cluster.draftClaim(largestHistory)
	draft.key = cluster.fundAccount(1)
	draft.Authorization = cluster.newAuthorization(draft.key)
	initialSize := cluster.measureDirectories("bodies")
	for range 3 {
		request, _ := draft.sign()
		for _, err := range []error{
			getError(cluster.client.SubmitClaim(t.Context(), request)),
			getError(cluster.client.SubmitTransfer(t.Context(), cluster.signTransfer(draft.key, 2))),
		} {
			requireReason(t, apierror.InsufficientFunds, err)
			require.False(t, apierror.From(err).Stored)
		}
	}
	require.Equal(t, initialSize, cluster.measureDirectories("bodies"))
}

func TestMinimumBondGrowsWithTheSizeOfAClaim(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	draft := cluster.draftClaim(largestHistory)
	minBond := cluster.Genesis.Limits.GetMinBond(draft.Filter, draft.proven.GetMembersSize())
	require.Greater(t, minBond, uint64(1000))
	for _, draft.Bond = range []uint64{2, minBond - 1} {
		request, _ := draft.sign()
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
	request, _ := cluster.draftClaim(inlineHistory).sign()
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
