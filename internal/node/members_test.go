package node_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/node"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestStreamMembersSendsEveryMemberInSmallMessages(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		transport := &http.Transport{DialContext: cluster.network.DialContext}
		reader := newHTTP2Client(t, cluster.urls[0], transport, connect.WithGRPC())
		for _, subject := range []history{emptyHistory, inlineHistory, largestHistory} {
			stream, err := reader.StreamMembers(t.Context(), &bcrv1.StreamMembersRequest{ClaimId: cluster.sealClaim(cluster.draftClaim(subject)).GetClaimId()})
			require.NoError(t, err)
			var height uint64
			for stream.Receive() {
				require.LessOrEqual(t, proto.Size(stream.Msg()), 1<<20)
				require.EqualValues(t, subject.eventCount, stream.Msg().GetMemberCount())
				for _, member := range stream.Msg().GetMembers() {
					height++
					require.Equal(t, height, member.GetPosition().GetHeight())
				}
			}
			require.NoError(t, stream.Err())
			require.Equal(t, subject.eventCount, height)
		}
	})
}
