package watcher

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The order matters, because only the first index passes a designated watcher's claims.
func TestRepeatedIndexLocationKeepsItsFirstPosition(t *testing.T) {
	locations := []string{"verified", "https://index.example", "verified", "other", "https://index.example"}
	require.Equal(t, []string{"verified", "https://index.example", "other"}, listDistinctLocations(locations))
}
