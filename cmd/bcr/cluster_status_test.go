package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// recoveringReplica answers only GetReplicaStatus.
type recoveringReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	status *bcrv1.GetReplicaStatusResponse
}

func (r recoveringReplica) GetReplicaStatus(context.Context, *bcrv1.GetReplicaStatusRequest) (*bcrv1.GetReplicaStatusResponse, error) {
	return r.status, nil
}

func TestRecoveringReplicaIsFoundDespiteAnOutdatedMembership(t *testing.T) {
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	defer server.Close()
	downURL := server.URL + "/down"
	mux.Handle(bcrv1connect.NewRegistryServiceHandler(recoveringReplica{
		status: &bcrv1.GetReplicaStatusResponse{ReplicaId: 4, Voters: []*bcrv1.Replica{{Id: 1, ClientUrl: downURL}}},
	}))
	flags := clusterFlags{connectionFlags: connectionFlags{registryURLs: []string{downURL, server.URL}}}
	require.Eventually(t, func() bool {
		member, err := flags.findMember(t.Context(), 4)
		return err == nil && member.GetClientUrl() == server.URL
	}, 20*time.Second, 10*time.Millisecond)
}

func TestRestartNeedsAMajorityWithDiskSpace(t *testing.T) {
	var reports []*cliv1.ReplicaReport
	for i := range 3 {
		reports = append(reports, &cliv1.ReplicaReport{Status: &bcrv1.GetReplicaStatusResponse{Ready: true, DiskNearlyFull: i == 0}})
	}
	markRestartable(reports, len(reports))
	for i, report := range reports {
		require.Equal(t, i == 0, report.GetRestartable(), "replica index %d", i)
	}
	require.Contains(t, formatReplicas(&cliv1.ClusterStatus{Replicas: reports}), "its disk is nearly full")
}
