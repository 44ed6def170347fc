package main

import (
	"context"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/urllist"
)

// checkURLLists lets a daemon refuse to start if its replicas are not of one registry, or if its sources, index servers and
// attestors are not of one source. indexLocations have the form of remote.Open.
func (f *connectionFlags) checkURLLists(ctx context.Context, indexLocations, attestorURLs []string) error {
	config, err := f.getClientConfig()
	if err != nil {
		return err
	}
	httpClient, err := f.newHTTPClient()
	if err != nil {
		return err
	}
	defer httpClient.CloseIdleConnections()
	sources, err := client.NewSources(f.sourceURLs, config.CACertificate)
	if err != nil {
		return err
	}
	var servers []urllist.Server
	for i, source := range sources {
		servers = append(servers, urllist.NewSourceServer(urllist.GetServerName(f.sourceURLs[i]), source))
	}
	for location := range strings.SplitSeq(strings.Join(indexLocations, ","), ",") {
		if strings.Contains(location, "://") && !slices.Contains(f.sourceURLs, location) {
			servers = append(servers, urllist.Server{Name: urllist.GetServerName(location), FetchIdentity: func(ctx context.Context) (urllist.Identity, error) {
				coverage, err := remote.NewClient(httpClient, location).GetCoverage(ctx)
				if coverage.SourceID == (common.Hash{}) { // An index without segments has no source.
					return urllist.Identity{}, err
				}
				return urllist.Identity{ID: coverage.SourceID.Hex()}, err
			}})
		}
	}
	for _, url := range attestorURLs {
		servers = append(servers, urllist.NewServer(httpClient, url))
	}
	var checks errgroup.Group
	checks.Go(func() error { return client.CheckReplicaURLs(ctx, config) })
	checks.Go(func() error { return urllist.NewGuard(urllist.Source, servers).Check(ctx) })
	if err := checks.Wait(); ctx.Err() == nil {
		return err
	}
	return nil // The daemon stops as after any signal.
}
