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

// isMajorityIntact reports whether other replicas with intact data are a majority of the voters. The caller's data is not
// intact meanwhile, so the replicas that discard theirs on this answer are a minority.
func (n *node) isMajorityIntact() bool {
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
	for _, status := range n.fetchIntactStatuses(urls) {
		if status.GetCommitIndex() >= newest.GetCommitIndex() {
			newest = status
		}
	}
	urls = nil
	for _, voter := range newest.GetVoters() {
		urls = append(urls, voter.GetClientUrl())
	}
	return 2*len(n.fetchIntactStatuses(urls)) > len(urls)
}

// fetchIntactStatuses returns, by id, the status of each other replica at urls that has intact data.
func (n *node) fetchIntactStatuses(urls []string) map[uint64]*bcrv1.GetReplicaStatusResponse {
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
	intact := map[uint64]*bcrv1.GetReplicaStatusResponse{}
	for _, status := range statuses {
		if status.GetDataIntact() && status.GetReplicaId() != n.identity.ID {
			intact[status.GetReplicaId()] = status
		}
	}
	return intact
}
