package client

import (
	"context"

	"github.com/wuyan-lending/bcr/internal/urllist"
)

// newSourceGuard needs no answer from a source that is down, because each request or verification names the source id.
func newSourceGuard(sources []Source) *urllist.Guard {
	var servers []urllist.Server
	for _, source := range sources {
		servers = append(servers, urllist.NewSourceServer(source.Name, source))
	}
	return urllist.NewGuard(urllist.Source, servers)
}

// CheckSourceURLs fails with WrongSource if urls report different source ids. A SourceSet makes this check before its first
// call; this one lets a daemon refuse to start.
func CheckSourceURLs(ctx context.Context, urls []string, caCertificate string) error {
	sources, err := NewSources(urls, caCertificate)
	if err != nil {
		return err
	}
	return NewSourceSet(sources...).CheckURLs(ctx)
}

// CheckURLs is CheckSourceURLs for the members of s. It sends no request once it has succeeded.
func (s *SourceSet) CheckURLs(ctx context.Context) error {
	for _, source := range s.sources {
		if err := source.guard.Check(ctx); err != nil {
			return err
		}
	}
	return nil
}
