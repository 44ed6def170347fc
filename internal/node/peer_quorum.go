package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const peerStatusTimeout = 2 * time.Second

// isMajorityReady reports whether the other replicas that are ready are a majority of the voters. The disk of one that has not
// recovered may be an old copy. The caller is not ready meanwhile, so the replicas that discard their data on this answer are a minority.
func (n *node) isMajorityReady() bool {
	var urls []string
	for _, initial := range n.identity.Genesis.Replicas {
		urls = append(urls, initial.ClientURL)
	}
	if n.replica != nil {
		for _, member := range n.replica.GetStatus().Membership.Members {
			urls = append(urls, member.ClientURL)
		}
	}
	var newest *bcrv1.GetReplicaStatusResponse
	for _, status := range n.fetchReadyStatuses(urls) {
		if status.GetCommitIndex() >= newest.GetCommitIndex() {
			newest = status
		}
	}
	urls = nil
	for _, voter := range newest.GetVoters() {
		urls = append(urls, voter.GetClientUrl())
	}
	return 2*len(n.fetchReadyStatuses(urls)) > len(urls)
}

// fetchReadyStatuses returns, by id, the status of each other replica at urls that is ready.
func (n *node) fetchReadyStatuses(urls []string) map[uint64]*bcrv1.GetReplicaStatusResponse {
	ctx, cancel := context.WithTimeout(context.Background(), peerStatusTimeout)
	defer cancel()
	urls = slices.Compact(slices.Sorted(slices.Values(urls)))
	statuses := make([]*bcrv1.GetReplicaStatusResponse, len(urls))
	var calls errgroup.Group
	for index, url := range urls {
		calls.Go(func() error {
			peer, err := client.New(client.Config{
				ReplicaURLs: []string{url}, CACertificate: n.identity.Genesis.CACertificate, DialContext: n.config.Network.DialContext, RetryTimeout: time.Nanosecond,
			})
			if err != nil {
				return err
			}
			defer peer.Close()
			statuses[index], err = peer.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{})
			return err
		})
	}
	_ = calls.Wait() // A replica without an answer does not count.
	ready := map[uint64]*bcrv1.GetReplicaStatusResponse{}
	for _, status := range statuses {
		if status.GetReady() && status.GetReplicaId() != n.identity.ID {
			ready[status.GetReplicaId()] = status
		}
	}
	return ready
}
