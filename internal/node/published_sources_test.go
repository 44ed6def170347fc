package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyReachableSourcesWithoutSecretsArePublished(t *testing.T) {
	config := Config{SourceURLs: []string{"http://127.0.0.1:7400", "https://user:key@a:7400", "https://a:7400/key", "https://a:7400?key=1", "https://b:7400"}}
	for clientURL, expected := range map[string][]string{
		"https://a:7401": {"https://b:7400"}, "http://localhost:7401": {"http://127.0.0.1:7400", "https://b:7400"},
	} {
		published, err := listPublishedSources(config, clientURL)
		require.NoError(t, err)
		require.Equal(t, expected, published)
	}
	for value, expected := range map[string][]string{"none": nil, "https://c/source": {"https://c/source"}} {
		config.PublicSourceURLs = []string{value}
		published, err := listPublishedSources(config, "https://a:7401")
		require.NoError(t, err)
		require.Equal(t, expected, published)
	}
	config.PublicSourceURLs = []string{"https://user:key@c"}
	_, err := listPublishedSources(config, "https://a:7401")
	require.EqualError(t, err, "--public-source: URL 1 must have the form http://host:port or https://host:port, without credentials")
}
