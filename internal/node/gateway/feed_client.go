package gateway

import (
	"context"
	"net"
	"slices"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
)

// newFeedClient returns the client from which a gateway relays the sweep feed. Consecutive ids start at different replicas.
func newFeedClient(config Config, registry *genesis.Genesis, gatewayID uint64) (*client.Client, error) {
	urls := config.RegistryURLs
	if len(urls) == 0 {
		urls = registry.ListClientURLs()
	}
	firstIndex := gatewayID % uint64(len(urls))
	clientConfig := client.Config{
		ReplicaURLs: slices.Concat(urls[firstIndex:], urls[:firstIndex]), StartsAtFirstReplica: true,
		CACertificate: registry.CACertificate, RegistryID: registry.RegistryID, AttemptTimeout: statusTimeout, RetryTimeout: retryTimeout,
	}
	if config.Dial != nil {
		clientConfig.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return config.Dial(ctx, 0, address) }
	}
	return client.New(clientConfig)
}
