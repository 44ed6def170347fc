package client

import (
	"context"
	"errors"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/shardhash"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const shardedFirstHeight = 100

// shardedSource names urls as the peers of a source of two shards.
type shardedSource struct {
	bcrv1connect.UnimplementedSourceServiceHandler
	urls []string
}

func (s *shardedSource) GetSource(context.Context, *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	response := &bcrv1.GetSourceResponse{ShardCount: 2, Source: &bcrv1.SourceDescriptor{FirstHeight: shardedFirstHeight}}
	for _, url := range s.urls {
		response.ShardUrlHashes = append(response.ShardUrlHashes, shardhash.HashURL(url+"/"))
	}
	return response, nil
}

// startShardedSources returns the URLs of five sources. 0 and 2 serve the first shard, 3 and 4 the second, and 1 is another operator's.
func startShardedSources(t *testing.T) []string {
	served, servers, urls := make([]shardedSource, 5), make([]*httptest.Server, 5), make([]string, 5)
	for i := range served {
		_, handler := bcrv1connect.NewSourceServiceHandler(&served[i])
		servers[i] = httptest.NewUnstartedServer(handler)
		urls[i] = "http://" + servers[i].Listener.Addr().String()
	}
	served[0].urls = []string{urls[0], urls[4], urls[2], urls[3]}
	served[1].urls = []string{urls[1], urls[1]} // A fallback of another operator claims every shard.
	for _, server := range servers {
		server.Start()
		t.Cleanup(server.Close)
	}
	return urls
}

func TestBlockSourcesBeginWithItsOwnerAndKeepEveryOther(t *testing.T) {
	urls := startShardedSources(t)
	listOrder := func(listedURLs []string, blockIndex uint64) (order []int) {
		sources, err := NewSources(listedURLs, "")
		require.NoError(t, err)
		for _, source := range sources {
			_, err := source.GetSource(t.Context(), &bcrv1.GetSourceRequest{})
			require.NoError(t, err)
		}
		for _, source := range NewSourceSet(sources...).SelectBlockSources(shardedFirstHeight + blockIndex).ListSources() {
			order = append(order, slices.Index(urls, source.URL))
		}
		return order
	}
	require.Equal(t, []int{0, 2, 1, 3, 4}, listOrder(urls, shardhash.StripeLength-1))
	require.Equal(t, []int{3, 4, 0, 1, 2}, listOrder(urls, shardhash.StripeLength))
	require.Equal(t, []int{0, 2, 1, 3, 4}, listOrder(urls, 2*shardhash.StripeLength))
	require.Equal(t, []int{0, 1, 2}, listOrder(urls[:3], shardhash.StripeLength), "the set lacks the owner")
	require.Equal(t, []int{0}, listOrder(urls[:1], shardhash.StripeLength))
}

func TestOnlyFirstSourceSelectsShardOfSubject(t *testing.T) {
	urls := startShardedSources(t)
	sources, err := NewSources(urls, "")
	require.NoError(t, err)
	set := NewSourceSet(sources...)
	listOrder := func(shardIndex uint32) (order []int) {
		var subject common.Address
		for shardhash.SelectShard(&subject, 2) != shardIndex {
			subject[0]++
		}
		for _, source := range set.selectClaimSources(&subject).ListSources() {
			order = append(order, slices.Index(urls, source.URL))
		}
		return order
	}
	require.Equal(t, []int{0, 1, 2, 3, 4}, listOrder(1))
	for _, source := range sources {
		_, err := source.GetSource(t.Context(), &bcrv1.GetSourceRequest{})
		require.NoError(t, err)
	}
	require.Equal(t, []int{0, 2, 1, 3, 4}, listOrder(0))
	require.Equal(t, []int{3, 4, 1, 0, 2}, listOrder(1))
}

func TestLeastBusyReplicaOfShardIsFirst(t *testing.T) {
	set := NewSourceSet(nil, nil, nil)
	set.replicaCount = 2
	getFirstName := func() string { return set.orderSources(time.Now())[0].Name }
	require.Equal(t, "1", getFirstName())
	set.sources[0].callCount.Store(2)
	set.sources[1].callCount.Store(1)
	require.Equal(t, "2", getFirstName(), "the idle third source is no replica")
	set.sources[1].health.demote(time.Minute)
	require.Equal(t, "1", getFirstName())
}

func TestSlowClaimIsRepeatedLateIfItsSourceAnswersOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := NewSourceSet(nil, nil).selectClaimSources(nil)
		measureCall := func() time.Duration {
			startTime := time.Now()
			_, _, err := CallSources(t.Context(), set, 0, func(ctx context.Context, source Source) (any, error) {
				if source.Name == "1" {
					<-ctx.Done()
				}
				return nil, ctx.Err()
			})
			require.NoError(t, err)
			return time.Since(startTime)
		}
		require.Equal(t, minSourceHedgeDelay, measureCall())
		time.Sleep(maxDemotion)
		go func() {
			for range 2 * maxSourceHedgeDelay / (minSourceHedgeDelay / 2) {
				set.sources[0].health.recordSuccess()
				time.Sleep(minSourceHedgeDelay / 2)
			}
		}()
		require.Equal(t, maxSourceHedgeDelay, measureCall())
		time.Sleep(2 * maxSourceHedgeDelay)
	})
}

// lateSource refuses GetSource until its first claim.
type lateSource struct {
	shardedSource
	isStarted atomic.Bool
}

func (s *lateSource) GetSource(ctx context.Context, request *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	if !s.isStarted.Load() {
		return nil, errors.New("starting")
	}
	return s.shardedSource.GetSource(ctx, request)
}

func (s *lateSource) PrepareClaim(context.Context, *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	s.isStarted.Store(true)
	return new(bcrv1.PrepareClaimResponse), nil
}

func TestShardsAreFoundAlthoughFirstSourceMissedTheCheck(t *testing.T) {
	var urls []string
	for range 2 {
		_, handler := bcrv1connect.NewSourceServiceHandler(new(lateSource))
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	sources, err := NewSources(urls, "")
	require.NoError(t, err)
	set := NewSourceSet(sources...)
	_, err = set.PrepareClaim(t.Context(), &bcrv1.PrepareClaimRequest{})
	require.NoError(t, err)
	require.NotNil(t, set.getRoutes())
}
