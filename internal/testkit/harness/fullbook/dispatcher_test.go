package fullbook

import (
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestGeneratorsTakeEachClaimOnce(t *testing.T) {
	for _, claimCount := range []int{1, chunkCount + 1} {
		dispatcher := new(Dispatcher)
		server := httptest.NewServer(dispatcher)
		defer server.Close()
		taken := make(chan int, 2*claimCount)
		var generators errgroup.Group
		for _, chunks := range []ChunkSource{dispatcher, RemoteDispatcher(server.URL), RemoteDispatcher(server.URL)} {
			generators.Go(func() error { return dispatchClaims(t.Context(), chunks, claimCount, taken) })
		}
		require.NoError(t, generators.Wait())
		close(taken)
		counts := make([]int, claimCount)
		for claimIndex := range taken {
			counts[claimIndex]++
		}
		require.Equal(t, slices.Repeat([]int{1}, claimCount), counts)
	}
}
