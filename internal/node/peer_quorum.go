package node

import (
	"context"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const peerQuorumTimeout = 3 * time.Second

// haveOthersQuorum reports whether another replica answers a linearizable read. The caller runs no Raft meanwhile, so the replicas
// that discard their data on this answer are a minority.
func (n *node) haveOthersQuorum() bool {
	document := n.identity.Genesis
	var urls []string
	for _, initial := range document.Replicas {
		urls = append(urls, initial.ClientURL)
	}
	if n.replica != nil {
		for _, member := range n.replica.GetStatus().Membership.Members {
			urls = append(urls, member.ClientURL)
		}
	}
	slices.Sort(urls)
	urls = slices.DeleteFunc(slices.Compact(urls), func(url string) bool { return url == n.identity.ClientURL })
	others, err := client.New(client.Config{ReplicaURLs: urls, CACertificate: document.CACertificate, DialContext: n.config.Network.DialContext})
	if err != nil {
		return false
	}
	defer others.Close()
	ctx, cancel := context.WithTimeout(context.Background(), peerQuorumTimeout)
	defer cancel()
	state, err := others.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	return err == nil && state.GetRegistryId() == document.RegistryID.Hex()
}
