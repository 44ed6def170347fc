package node_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestStreamMembersSendsEveryMemberInSmallMessages(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	reader := newHTTP2Client(t, cluster.GetReplica(1).ClientURL, new(http.Transport), connect.WithGRPC(), connect.WithReadMaxBytes(1<<20))
	for _, subject := range []history{emptyHistory, inlineHistory, largestHistory} {
		stream, err := reader.StreamMembers(t.Context(), &bcrv1.StreamMembersRequest{ClaimId: cluster.sealClaim(cluster.draftClaim(subject)).GetClaimId()})
		require.NoError(t, err)
		var height uint64
		for stream.Receive() {
			require.EqualValues(t, subject.eventCount, stream.Msg().GetMemberCount())
			for _, member := range stream.Msg().GetMembers() {
				height++
				require.Equal(t, height, member.GetPosition().GetHeight())
			}
		}
		require.NoError(t, stream.Err())
		require.Equal(t, subject.eventCount, height)
	}
}
