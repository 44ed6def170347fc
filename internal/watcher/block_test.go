package watcher_test

import (
	"context"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/shardhash"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

type proveFunction func(context.Context, *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error)

// fakeShard is one of the two shards of a source.
type fakeShard struct {
	bcrv1connect.UnimplementedSourceServiceHandler
	description *bcrv1.GetSourceResponse
	prove       proveFunction
	// isStarting fails GetSource.
	isStarting atomic.Bool
	proofCount atomic.Int64
}

func (s *fakeShard) GetSource(context.Context, *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	if s.isStarting.Load() {
		return nil, apierror.New(apierror.Unavailable, "the shard is starting")
	}
	return s.description, nil
}

func (s *fakeShard) ProveEvents(ctx context.Context, request *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error) {
	s.proofCount.Add(1)
	return s.prove(ctx, request)
}

// startShards makes two shards the watcher's sources. The second of those stores all blocks of the fixture.
func (f *fixture) startShards(proveAtOwner proveFunction) (first, owner *fakeShard) {
	description := &bcrv1.GetSourceResponse{ShardCount: 2, Source: &bcrv1.SourceDescriptor{SourceId: f.chain.Source.ID.Hex(), FirstHeight: f.chain.Source.FirstHeight}}
	first, owner = &fakeShard{description: description, prove: f.source.ProveEvents}, &fakeShard{description: description, prove: proveAtOwner}
	var urls []string
	for _, shard := range []*fakeShard{first, owner} {
		_, handler := bcrv1connect.NewSourceServiceHandler(shard)
		server := httptest.NewServer(handler)
		f.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	description.ShardUrlHashes = []uint64{shardhash.HashURL(urls[1]), shardhash.HashURL(urls[0])}
	var err error
	f.config.Sources, err = client.NewSources(urls, "")
	require.NoError(f, err)
	return first, owner
}

// refuteUntilAsked seals a false claim whenever all earlier ones are refuted, until owner has had a request.
func (f *fixture) refuteUntilAsked(owner *fakeShard) {
	require.Eventually(f, func() bool {
		if len(readLocked(f.registry, &f.registry.refuted)) < len(readLocked(f.registry, &f.registry.claims)) {
			return false
		}
		isAsked := owner.proofCount.Load() > 0
		if !isAsked {
			f.sealClaim(statusOpen, 2)
		}
		return isAsked
	}, time.Minute, time.Millisecond)
}

func TestFaultyOwnerOfABlockPreventsNoRefutation(t *testing.T) {
	for name, editAnswer := range map[string]func(context.Context, *bcrv1.ProveEventsResponse){
		"is silent": func(ctx context.Context, _ *bcrv1.ProveEventsResponse) { <-ctx.Done() },
		"denies":    func(_ context.Context, response *bcrv1.ProveEventsResponse) { response.Proofs = nil },
		"forges":    func(_ context.Context, response *bcrv1.ProveEventsResponse) { response.Proofs[0].Header.Timestamp++ },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			first, owner := f.startShards(func(ctx context.Context, request *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error) {
				response, err := f.source.ProveEvents(ctx, request)
				editAnswer(ctx, response)
				return response, err
			})
			_, err := f.config.Sources[0].GetSource(t.Context(), &bcrv1.GetSourceRequest{})
			require.NoError(t, err)
			f.startWatcher()
			f.refuteUntilAsked(owner)
			require.Positive(t, first.proofCount.Load())
		})
	}
}

func TestWatcherFindsTheShardsOfASourceThatStartedAfterIt(t *testing.T) {
	f := newFixture(t)
	first, owner := f.startShards(f.source.ProveEvents)
	first.isStarting.Store(true)
	require.NoError(t, client.NewSourceSet(f.config.Sources...).CheckURLs(t.Context()))
	first.isStarting.Store(false)
	f.startWatcher()
	f.refuteUntilAsked(owner)
}
