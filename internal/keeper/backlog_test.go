package keeper_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/keeper"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// newLargeBlock returns eventCount events of firstTerm at height.
func newLargeBlock(height uint64, eventCount uint32) simulated.ExtraEvent {
	return simulated.ExtraEvent{Height: height, Contract: firstTerm.Contract, Topics: []common.Hash{firstTerm.Topic0, {31: 1}}, Count: eventCount}
}

// interceptedSource calls intercept before each download of blocks.
type interceptedSource struct {
	bcrv1connect.SourceServiceClient
	intercept func(context.Context, *bcrv1.GetBlocksRequest) error
}

func (s interceptedSource) GetBlocks(ctx context.Context, request *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	if err := s.intercept(ctx, request); err != nil {
		return nil, err
	}
	return s.SourceServiceClient.GetBlocks(ctx, request)
}

func (c *testCluster) interceptDownloads(intercept func(context.Context, *bcrv1.GetBlocksRequest) error) func(*keeper.Config) {
	return func(config *keeper.Config) {
		config.Sources = []bcrv1connect.SourceServiceClient{interceptedSource{c.source, intercept}}
	}
}

// interceptedRegistry lets its functions replace the responses of the registry.
type interceptedRegistry struct {
	bcrv1connect.RegistryServiceClient
	submitClaim func(context.Context, *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error)
	editSeries  func(*bcrv1.ListSeriesResponse)
}

func (r interceptedRegistry) SubmitClaim(ctx context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
	return r.submitClaim(ctx, request)
}

func (r interceptedRegistry) ListSeries(ctx context.Context, request *bcrv1.ListSeriesRequest) (*bcrv1.ListSeriesResponse, error) {
	response, err := r.RegistryServiceClient.ListSeries(ctx, request)
	if err == nil && r.editSeries != nil {
		r.editSeries(response)
	}
	return response, err
}

// logFunc receives each line of a log.
type logFunc func(line string)

func (f logFunc) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

func TestRefusedShortClaimRepeatsNoCount(t *testing.T) {
	const remainderCount = 1000
	cluster := startCluster(t, shortInterval)
	cluster.addSeries("tail", nil, firstTerm)
	var refusedHeight, repeatCount atomic.Uint64
	// The last part of the block is delayed until its end is no recent checkpoint.
	submitClaim := func(ctx context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
		scope := request.GetClaim().GetScope()
		if request.GetClaim().GetMemberCount() != remainderCount || refusedHeight.Load() != 0 {
			return cluster.registry.SubmitClaim(ctx, request)
		}
		outdatingHeight := scope.GetFromHeight() + 4*(scope.GetThroughHeight()+1-scope.GetFromHeight())
		for wait.Sleep(ctx, pollInterval) == nil {
			if state, _ := cluster.registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{}); state.GetCheckpoint().GetHeight() >= outdatingHeight {
				break
			}
		}
		response, err := cluster.registry.SubmitClaim(ctx, request)
		if apierror.ReasonOf(err) == apierror.FailedPrecondition {
			refusedHeight.Store(scope.GetFromHeight())
		}
		return response, err
	}
	running := cluster.startKeeper(cluster.interceptDownloads(func(_ context.Context, request *bcrv1.GetBlocksRequest) error {
		if request.GetFromHeight() <= refusedHeight.Load() {
			repeatCount.Add(1)
		}
		return nil
	}), func(config *keeper.Config) {
		config.Registry = interceptedRegistry{RegistryServiceClient: cluster.registry, submitClaim: submitClaim}
		config.Logger = slog.New(slog.NewTextHandler(logFunc(func(line string) {
			assert.False(t, strings.Contains(line, "at a recent checkpoint"), "the refusal ended the keeper's readiness: %s", line)
		}), nil))
	})
	running.waitForMetric("bcr_keeper_sealed_claims_total", 1)

	// The block follows the restart of the source by 3 s, so that the keeper's first range with it is short.
	const delayBlockCount = 30
	height, err := cluster.AddEvents(t.Context(), newLargeBlock(delayBlockCount, claim.MaxSeriesMatches+remainderCount))
	require.NoError(t, err)
	cluster.waitUntilSwept(height + delayBlockCount)
	require.Equal(t, height+delayBlockCount, refusedHeight.Load())
	require.Zero(t, repeatCount.Load(), "downloads of the block after the refusal")
}

func TestBacklogIsClaimedBeforeAllOfItIsCounted(t *testing.T) {
	// Block 300 ends the first download from height 256, and the blocks after it are unavailable at first.
	const largeHeight = 300
	cluster := startCluster(t, staticInterval, newLargeBlock(largeHeight, 13_000), newLargeBlock(400, 1), newLargeBlock(900, 9000))
	cluster.addSeries("book", new(uint64), firstTerm)
	var isAvailable atomic.Bool
	running := cluster.startKeeper(cluster.interceptDownloads(func(_ context.Context, request *bcrv1.GetBlocksRequest) error {
		if from := request.GetFromHeight(); from <= largeHeight {
			request.ThroughHeight = min(request.GetThroughHeight(), largeHeight)
		} else if from <= 400 && !isAvailable.Load() {
			return apierror.New(apierror.Unavailable, "connection refused")
		}
		return nil
	}))
	running.waitForMetric("bcr_keeper_sealed_claims_total", 3)
	running.waitForMetric("bcr_keeper_source_failures_total", 3)
	expected := []claimSummary{{0, largeHeight, 4000}, {largeHeight, largeHeight, 4000}, {largeHeight, largeHeight, 4000}}
	require.Equal(t, expected, cluster.listClaims(), "no claim may pass a block that is not counted")

	isAvailable.Store(true)
	cluster.waitUntilSwept(lastHeight)
	require.Equal(t, slices.Concat(expected, []claimSummary{{largeHeight, 900, 4000}, {900, 900, 4000}, {900, lastHeight, 2001}}), cluster.listClaims())
}

func TestCountIsNotReusedInAnotherEpoch(t *testing.T) {
	for name, incrementEpoch := range map[string]func(*bcrv1.ListSeriesResponse){
		"attestor epoch": func(response *bcrv1.ListSeriesResponse) { response.Checkpoint.AttestorEpoch++ },
		"registry epoch": func(response *bcrv1.ListSeriesResponse) { response.RegistryEpoch++ },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, staticInterval)
			cluster.addSeries("tail", nil, firstTerm)
			var downloadCount, submissionCount atomic.Uint64
			registry := interceptedRegistry{
				RegistryServiceClient: cluster.registry,
				submitClaim: func(context.Context, *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
					submissionCount.Add(1)
					return nil, apierror.New(apierror.Unavailable, "connection refused")
				},
				editSeries: func(response *bcrv1.ListSeriesResponse) {
					if submissionCount.Load() >= 2 {
						incrementEpoch(response)
					}
				},
			}
			cluster.startKeeper(cluster.interceptDownloads(func(context.Context, *bcrv1.GetBlocksRequest) error {
				downloadCount.Add(1)
				return nil
			}), func(config *keeper.Config) { config.Registry = registry })
			require.Eventually(t, func() bool { return submissionCount.Load() >= 5 }, waitTimeout, pollInterval)
			require.EqualValues(t, 2, downloadCount.Load(), "expected one download in each epoch")
		})
	}
}
