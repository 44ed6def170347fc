package cache_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/cache"
)

func TestCacheKeepsAtMostItsCapacity(t *testing.T) {
	squares := cache.New[int, int](100)
	for key := range 1000 {
		squares.Add(key, key*key, 10)
	}
	for key := range 990 {
		_, isCached := squares.Get(key)
		require.False(t, isCached, key)
	}
}

func TestValueInUseOutlivesAFloodOfOthers(t *testing.T) {
	names := cache.New[int, string](100)
	names.Add(-1, "in use", 10)
	for key := range 1000 {
		names.Add(key, "", 10)
		name, _ := names.Get(-1)
		require.Equal(t, "in use", name)
	}
}
