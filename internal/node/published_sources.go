package node

import (
	"fmt"
	"net"
	"net/url"

	"github.com/wuyan-lending/bcr/genesis"
)

// listPublishedSources returns the source URLs for GetRegistry: Config.PublicSourceURLs, or else those of Config.SourceURLs
// that have no credentials and that a client of clientURL can reach.
func listPublishedSources(config Config, clientURL string) (published []string, _ error) {
	if len(config.PublicSourceURLs) == 1 && config.PublicSourceURLs[0] == "none" {
		return nil, nil
	}
	for i, text := range config.PublicSourceURLs {
		if parsed, err := genesis.ParseURL(text); err != nil || parsed.User != nil {
			return nil, fmt.Errorf("--public-source: URL %d must have the form http://host:port or https://host:port, without credentials", i+1)
		}
	}
	own, err := genesis.ParseURL(clientURL)
	if err != nil || len(config.PublicSourceURLs) > 0 {
		return config.PublicSourceURLs, err
	}
	for _, text := range config.SourceURLs {
		parsed, err := genesis.ParseURL(text)
		// A path or query may hold an API key.
		if err == nil && parsed.User == nil && len(parsed.Path) <= 1 && parsed.RawQuery == "" && (isLoopback(own) || !isLoopback(parsed)) {
			published = append(published, text)
		}
	}
	return published, nil
}

func isLoopback(address *url.URL) bool {
	return address.Hostname() == "localhost" || net.ParseIP(address.Hostname()).IsLoopback()
}
