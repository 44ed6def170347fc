package client

import (
	"context"

	"github.com/wuyan-lending/bcr/internal/urllist"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// newSourceGuard needs no answer from a source that is down, because each request or verification names the source id.
func newSourceGuard(sources []Source) *urllist.Guard {
	var servers []urllist.Server
	for _, source := range sources {
		servers = append(servers, urllist.Server{Name: source.Name, FetchIdentity: func(ctx context.Context) (urllist.Identity, error) {
			response, err := source.GetSource(ctx, &bcrv1.GetSourceRequest{})
			return urllist.Identity{ID: response.GetSource().GetSourceId()}, err
		}})
	}
	return urllist.NewGuard(urllist.Source, servers)
}

// CheckURLs fails with WrongSource if the URLs given to NewSources report different source ids. CallSources calls it, and a
// daemon should at its start. It sends no request once it has succeeded.
func (s *SourceSet) CheckURLs(ctx context.Context) error {
	for _, source := range s.sources {
		if err := source.guard.Check(ctx); err != nil {
			return err
		}
	}
	return nil
}
