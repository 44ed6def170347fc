package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node/health"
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
	markRestartable(reports, len(reports), nil)
	for i, report := range reports {
		require.Equal(t, i == 0, report.GetRestartable(), "replica index %d", i)
	}
	require.Contains(t, formatReplicas(&cliv1.ClusterStatus{Replicas: reports}), "its disk is nearly full")
}

// partitionedReplica is a ready voter that gets no answer from the voters at unreachableURLs.
type partitionedReplica struct {
	recoveringReplica
	unreachableURLs []string
}

func (r partitionedReplica) GetHealth(context.Context, *bcrv1.GetHealthRequest) (*bcrv1.GetHealthResponse, error) {
	link := &bcrv1.Link{Name: "replicas"}
	for _, url := range r.unreachableURLs {
		link.Members = append(link.Members, &bcrv1.LinkMember{Name: url, Problem: health.NoAnswer})
	}
	return &bcrv1.GetHealthResponse{Health: &bcrv1.Health{Links: []*bcrv1.Link{link}}}, nil
}

func TestRestartNeedsAVoterThatReachesAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		unreachableIndexes map[int][]int
		expected           []bool
	}{
		"no fault":               {nil, []bool{true, true, true}},
		"one link":               {map[int][]int{1: {2}, 2: {1}}, []bool{false, true, true}},
		"one direction":          {map[int][]int{2: {1}}, []bool{false, true, true}},
		"one link of five":       {map[int][]int{1: {2}, 2: {1}}, []bool{true, true, true, true, true}},
		"two pairs and a bridge": {map[int][]int{1: {3, 4}, 2: {3, 4}}, []bool{false, true, true, true, true}},
	} {
		t.Run(name, func(t *testing.T) {
			mux := http.NewServeMux()
			server := httptest.NewServer(mux)
			defer server.Close()
			var voters []*bcrv1.Replica
			for i := range test.expected {
				voters = append(voters, &bcrv1.Replica{Id: uint64(i + 1), ClientUrl: fmt.Sprintf("%s/%d", server.URL, i)})
			}
			for i, voter := range voters {
				var replica partitionedReplica
				replica.status = &bcrv1.GetReplicaStatusResponse{ReplicaId: voter.GetId(), Ready: true, Voters: voters}
				for _, index := range test.unreachableIndexes[i] {
					replica.unreachableURLs = append(replica.unreachableURLs, voters[index].GetClientUrl())
				}
				_, handler := bcrv1connect.NewRegistryServiceHandler(replica)
				mux.Handle(fmt.Sprintf("/%d/", i), http.StripPrefix(fmt.Sprintf("/%d", i), handler))
			}
			flags := clusterFlags{connectionFlags: connectionFlags{registryURLs: []string{voters[0].GetClientUrl()}}}
			require.EventuallyWithT(t, func(collect *assert.CollectT) { // A busy machine can exceed replicaStatusTimeout.
				status, err := flags.fetchClusterStatus(t.Context())
				require.NoError(collect, err)
				var actual []bool
				for _, report := range status.GetReplicas() {
					actual = append(actual, report.GetRestartable())
				}
				require.Equal(collect, test.expected, actual)
			}, 20*time.Second, 10*time.Millisecond)
		})
	}
}
