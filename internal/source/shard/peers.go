// Package shard connects the shards of one source: it calls the others, and prepares what they fetch during a build.
//
// A shard only pulls, and only from the URLs that its operator has listed, so no caller can feed it data. Headers and blocks from
// a peer are verified against the header log, which the attestors sign. Nothing proves that a peer's part of the index is complete,
// so the shards of one source are one trust domain. journal/source-shards.md has the alternatives.
package shard

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/base/shardhash"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/protosize"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/stripe"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// QueryTimeout bounds a call that a client waits for, on all replicas of a shard together.
	QueryTimeout = 20 * time.Second
	// A call of a build waits for the callee's cores, so another replica is asked only after buildHedgeDelay.
	buildHedgeDelay, buildCallTimeout = time.Minute, 5 * time.Minute
	minRetryDelay, maxRetryDelay      = 50 * time.Millisecond, 2 * time.Second
	// maxResponseBytes fits the runs of a stripe of 100 million events.
	maxResponseBytes = 1 << 30
	warningInterval  = 10 * time.Second
)

// Peers calls the other shards of a source. It is safe for concurrent use.
type Peers struct {
	// HTTPClient reaches the URLs of the peers.
	HTTPClient connect.HTTPClient
	// URLHashes has the result of shardhash.HashURL for each URL.
	URLHashes []uint64

	sourceID common.Hash
	layout   stripe.Layout
	// replicas has the replicas of each shard, in order of preference.
	replicas      []*client.SourceSet
	batchers      []*claimBatchers
	servicesByURL map[string]bcrv1connect.ShardServiceClient
	logger        *slog.Logger
	warnings      rate.Sometimes
}

// NewPeers returns the peers of the shard of layout, without connecting. urls[i] serves shard i modulo the shard count.
func NewPeers(sourceID common.Hash, layout stripe.Layout, urls []string, caCertificate string, logger *slog.Logger) (*Peers, error) {
	if err := layout.Validate(); err != nil {
		return nil, err
	}
	shardCount := int(layout.ShardCount)
	if len(urls) == 0 || len(urls)%shardCount != 0 {
		return nil, fmt.Errorf("there are %d peers; expected the same number of URLs for each of the %d shards, this one included", len(urls), shardCount)
	}
	httpClient, err := client.NewHTTPClient(caCertificate)
	if err != nil {
		return nil, err
	}
	peers := &Peers{
		HTTPClient: credentialClient{httpClient}, sourceID: sourceID, layout: layout, servicesByURL: map[string]bcrv1connect.ShardServiceClient{},
		logger: logger, warnings: rate.Sometimes{Interval: warningInterval},
	}
	urlsByShard := make([][]string, shardCount)
	for i, url := range urls {
		peers.URLHashes = append(peers.URLHashes, shardhash.HashURL(url))
		urlsByShard[i%shardCount] = append(urlsByShard[i%shardCount], url)
		peers.servicesByURL[url] = bcrv1connect.NewShardServiceClient(peers.HTTPClient, url,
			client.WithDefaults(), connect.WithCodec(protosize.Responses), connect.WithReadMaxBytes(maxResponseBytes))
	}
	for shardIndex, shardURLs := range urlsByShard {
		replicas, err := client.NewSources(shardURLs, caCertificate)
		if err != nil {
			return nil, err
		}
		peers.replicas = append(peers.replicas, client.NewSourceSet(replicas...))
		peers.batchers = append(peers.batchers, peers.newClaimBatchers(uint32(shardIndex)))
	}
	return peers, nil
}

// GetReplicas returns the replicas of a shard.
func (p *Peers) GetReplicas(shardIndex uint32) *client.SourceSet { return p.replicas[shardIndex] }

// CallReplicas returns the first result of call on a replica of a shard. call reads about blockCount blocks. An error is that of
// DescribeFailure.
func CallReplicas[Result any](
	ctx context.Context, peers *Peers, shardIndex uint32, blockCount uint64, call func(ctx context.Context, url string) (Result, error),
) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, QueryTimeout)
	defer cancel()
	result, _, err := client.CallSources(ctx, peers.replicas[shardIndex], blockCount, func(ctx context.Context, replica client.Source) (Result, error) {
		return call(ctx, replica.URL)
	})
	return result, DescribeFailure(shardIndex, err)
}

// DescribeFailure converts the error of another shard, which may be nil. A fault of that shard becomes retryable, and never a
// StorageFailure, which would blame the caller's disk.
func DescribeFailure(shardIndex uint32, err error) error {
	if err == nil {
		return nil
	}
	switch reason := apierror.ReasonOf(err); reason {
	case apierror.RangeNotCovered, apierror.Overloaded, apierror.WrongSource, apierror.InvalidScope, apierror.LimitExceeded:
		return apierror.New(reason, "shard %d: %v", shardIndex, err)
	default:
		return apierror.New(apierror.Unavailable, "shard %d: %v", shardIndex, err)
	}
}

type method[Request, Response any] func(bcrv1connect.ShardServiceClient, context.Context, *Request) (*Response, error)

func callOwner[Request, Response any](ctx context.Context, p *Peers, height, blockCount uint64, call method[Request, Response], request *Request) (*Response, error) {
	return CallReplicas(ctx, p, p.layout.SelectOwner(height), blockCount, func(ctx context.Context, url string) (*Response, error) {
		return call(p.servicesByURL[url], ctx, request)
	})
}

// callOwnerUntilSuccess retries until ctx ends, because the shards of a build start and restart at different times.
func callOwnerUntilSuccess[Request, Response any](ctx context.Context, p *Peers, height uint64, call method[Request, Response], request *Request) (*Response, error) {
	owner := p.layout.SelectOwner(height)
	replicas := p.replicas[owner].ListSources()
	for backoff := (wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}); ; {
		response, err := parallel.CallHedged(ctx, len(replicas), buildHedgeDelay, func(ctx context.Context, index int) (*Response, error) {
			ctx, cancel := context.WithTimeout(ctx, buildCallTimeout)
			defer cancel()
			return call(p.servicesByURL[replicas[index].URL], ctx, request)
		})
		if err == nil || ctx.Err() != nil {
			return response, err
		}
		if !apierror.IsRetryable(err) {
			return nil, fmt.Errorf("fetch the stripe at height %d from shard %d: %w", height, owner, err)
		}
		p.warnings.Do(func() { p.logger.Warn("waiting for another shard", "shard", owner, "height", height, "error", err) })
		if err := backoff.Sleep(ctx); err != nil {
			return nil, err
		}
	}
}

func (p *Peers) newRange(fromHeight, throughHeight uint64) *bcrv1.StripeRange {
	return &bcrv1.StripeRange{
		SourceId: p.sourceID[:], ShardCount: p.layout.ShardCount, StripeLength: p.layout.Length, FromHeight: fromHeight, ThroughHeight: throughHeight,
	}
}

// FetchSummary returns the result of headerlog.Stripe.EncodeSummary for the stripe at fromHeight. It waits for its owner.
func (p *Peers) FetchSummary(ctx context.Context, fromHeight uint64) ([]byte, error) {
	request := &bcrv1.GetStripeRequest{Range: p.newRange(fromHeight, p.layout.GetEnd(fromHeight)-1)}
	response, err := callOwnerUntilSuccess(ctx, p, fromHeight, bcrv1connect.ShardServiceClient.GetStripe, request)
	return response.GetSummary(), err
}

// FetchRuns returns this shard's runs of heights, which lie in the stripe of stripeRoot. It waits for their owner.
func (p *Peers) FetchRuns(ctx context.Context, heights index.HeightRange, stripeRoot common.Hash) ([][]byte, error) {
	request := &bcrv1.GetRunsRequest{Range: p.newRange(heights.From, heights.Through), ShardIndex: p.layout.ShardIndex, StripeRoot: stripeRoot[:]}
	response, err := callOwnerUntilSuccess(ctx, p, heights.From, bcrv1connect.ShardServiceClient.GetRuns, request)
	return response.GetRuns(), err
}

// FetchHeaders is a headerlog.FetchFunc.
func (p *Peers) FetchHeaders(fromHeight, throughHeight uint64) ([]byte, error) {
	request := &bcrv1.ReadHeadersRequest{Range: p.newRange(fromHeight, throughHeight)}
	response, err := callOwner(context.Background(), p, fromHeight, 0, bcrv1connect.ShardServiceClient.ReadHeaders, request)
	return response.GetHeaders(), err
}

// FetchBlock overwrites block with the owner's block at height, which the caller must verify.
func (p *Peers) FetchBlock(height uint64, block *ledger.Block) error {
	request := &bcrv1.ReadBlockRequest{Range: p.newRange(height, height)}
	response, err := callOwner(context.Background(), p, height, 1, bcrv1connect.ShardServiceClient.ReadBlock, request)
	if err != nil {
		return err
	}
	return DescribeFailure(p.layout.SelectOwner(height), block.Decode(response.GetBlock()))
}

// FetchBlocks returns the packed blocks of a prefix of a range, within the stripe of fromHeight.
func (p *Peers) FetchBlocks(ctx context.Context, fromHeight, throughHeight uint64) ([][]byte, error) {
	throughHeight = min(throughHeight, p.layout.GetEnd(fromHeight)-1)
	request := &bcrv1.ReadBlocksRequest{Range: p.newRange(fromHeight, throughHeight)}
	response, err := callOwner(ctx, p, fromHeight, throughHeight-fromHeight, bcrv1connect.ShardServiceClient.ReadBlocks, request)
	return response.GetBlocks(), err
}
