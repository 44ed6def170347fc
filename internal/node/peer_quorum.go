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

type statusPredicate func(*bcrv1.GetReplicaStatusResponse) bool

// isStateReplaceable needs no quorum, because the log stays a witness while the state is replaced.
func (n *node) isStateReplaceable() bool {
	return n.hasMajority((*bcrv1.GetReplicaStatusResponse).GetDataIntact)
}

// isLogReplaceable counts only ready replicas. Before its recovery, a log may be an old copy or lack its last record.
func (n *node) isLogReplaceable() bool {
	return n.hasMajority((*bcrv1.GetReplicaStatusResponse).GetReady)
}

// hasMajority reports whether the other replicas that meet predicate are a majority of the voters. The caller does not meet it
// meanwhile, so the replicas that discard their data on this answer are a minority.
func (n *node) hasMajority(predicate statusPredicate) bool {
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
	for _, status := range n.fetchStatuses(urls, predicate) {
		if status.GetCommitIndex() >= newest.GetCommitIndex() {
			newest = status
		}
	}
	urls = nil
	for _, voter := range newest.GetVoters() {
		urls = append(urls, voter.GetClientUrl())
	}
	return 2*len(n.fetchStatuses(urls, predicate)) > len(urls)
}

// fetchStatuses returns, by id, the status of each other replica at urls that meets predicate.
func (n *node) fetchStatuses(urls []string, predicate statusPredicate) map[uint64]*bcrv1.GetReplicaStatusResponse {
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
	matching := map[uint64]*bcrv1.GetReplicaStatusResponse{}
	for _, status := range statuses {
		if predicate(status) && status.GetReplicaId() != n.identity.ID {
			matching[status.GetReplicaId()] = status
		}
	}
	return matching
}
