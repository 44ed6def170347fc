package node_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestCompressedClaimNeedsTheBondOfItsPackedSizeAndFitsTheSmallestBudget(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--upload-memory-bytes=1048576")
	draft := cluster.draftClaim(largestHistory)
	membersSize := draft.proven.GetMembersSize()
	body := bodycodec.CompressMembers(draft.proven[4:][:membersSize])
	draft.proven = slices.Concat(binary.BigEndian.AppendUint32(nil, 1<<24|uint32(len(body))), body, draft.proven[4+membersSize:])

	draft.Bond = cluster.Genesis.Limits.GetMinBond(draft.Filter, membersSize) - 1
	request, _ := draft.signRequest()
	requireReason(t, apierror.BondOutOfRange, getError(cluster.client.SubmitClaim(t.Context(), request)))
	request.ProvenMembers = slices.Concat(draft.proven, make([]byte, 2<<20))
	requireReason(t, apierror.InvalidProof, getError(cluster.client.SubmitClaim(t.Context(), request)))

	draft.Bond++
	response, err := cluster.client.GetBody(t.Context(), &bcrv1.GetBodyRequest{ClaimId: cluster.sealClaim(draft).GetClaimId()})
	require.NoError(t, err)
	require.Equal(t, body, response.GetBody())
}
