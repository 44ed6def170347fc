package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const walletsPerStream = 10_000

// FollowVerdicts passes each change of the verdicts on any number of distinct wallets to handle, across replica failures.
// It opens one stream for each 10,000 wallets, spread over the replicas. Calls of handle for different streams are
// concurrent, and those for one wallet are in order.
//
// It returns an error when handle does, when ctx ends, when the request is refused, or when no replica has served one of
// the streams for Config.RetryTimeout. To resume, set request.Cursors to the last cursor of each wallet.
func (c *Client) FollowVerdicts(ctx context.Context, request *bcrv1.StreamVerdictsRequest, handle func(*bcrv1.StreamVerdictsResponse) error) error {
	startTime := time.Now()
	shards, err := splitVerdictRequest(request)
	if err != nil {
		return err
	}
	return c.followShards(ctx, request, startTime, shards, func(*bcrv1.StreamVerdictsRequest) verdictHandler { return handle })
}

type verdictHandler = func(*bcrv1.StreamVerdictsResponse) error

// followShards follows each of the shards of request with a handler of its own. The policy's clock was current at startTime.
func (c *Client) followShards(
	ctx context.Context, request *bcrv1.StreamVerdictsRequest, startTime time.Time, shards []*bcrv1.StreamVerdictsRequest,
	newHandler func(shard *bcrv1.StreamVerdictsRequest) verdictHandler,
) error {
	openStream := func(ctx context.Context, shard *bcrv1.StreamVerdictsRequest) (*connect.ServerStreamForClient[bcrv1.StreamVerdictsResponse], error) {
		if shard.Policy = proto.CloneOf(request.GetPolicy()); shard.GetPolicy().GetNowTimestamp() != 0 {
			shard.Policy.NowTimestamp += uint64(time.Now().Unix() - startTime.Unix())
		}
		return c.StreamVerdicts(ctx, shard)
	}
	group, ctx := errgroup.WithContext(ctx)
	replicaIndex := int(c.replicas.startFailover(ctx, false).index)
	for _, shard := range shards {
		ctx := WithFirstReplica(ctx, replicaIndex%len(c.replicas.urls))
		if !c.config.StartsAtFirstReplica {
			replicaIndex++
		}
		handle := newHandler(shard)
		group.Go(func() error {
			return followStream(ctx, c, openStream, shard, c.config.AttemptTimeout, avoidUnconfirmed(len(c.replicas.urls), func(response *bcrv1.StreamVerdictsResponse) error {
				advanceCursors(shard, response)
				return handle(response)
			}))
		})
	}
	return group.Wait()
}

// splitVerdictRequest returns requests, without a policy, for consecutive ranges of the sorted wallets.
func splitVerdictRequest(request *bcrv1.StreamVerdictsRequest) (shards []*bcrv1.StreamVerdictsRequest, _ error) {
	type followedWallet struct {
		address string
		cursor  uint64
	}
	wallets, cursors := make([]followedWallet, len(request.GetWallets())), request.GetCursors()
	if len(wallets) == 0 || len(cursors) != 0 && len(cursors) != len(wallets) {
		return nil, apierror.New(apierror.InvalidArgument, "cannot follow %d wallets with %d cursors", len(wallets), len(cursors))
	}
	for i, address := range request.GetWallets() {
		if _, err := hexfield.ParseAddress("wallet", address); err != nil {
			return nil, fmt.Errorf("wallets[%d]: %w", i, err)
		}
		if wallets[i].address = strings.ToLower(address); len(cursors) > 0 {
			wallets[i].cursor = cursors[i]
		}
	}
	slices.SortFunc(wallets, func(left, right followedWallet) int { return strings.Compare(left.address, right.address) })
	for i, wallet := range wallets {
		if i > 0 && wallet.address == wallets[i-1].address {
			return nil, apierror.New(apierror.InvalidArgument, "wallets repeats %s", wallet.address)
		}
		if i%walletsPerStream == 0 {
			shards = append(shards, new(bcrv1.StreamVerdictsRequest))
		}
		shard := shards[len(shards)-1]
		shard.Wallets, shard.Cursors = append(shard.Wallets, wallet.address), append(shard.Cursors, wallet.cursor)
	}
	return shards, nil
}

func advanceCursors(shard *bcrv1.StreamVerdictsRequest, response *bcrv1.StreamVerdictsResponse) {
	for _, change := range response.GetChanges() {
		for _, wallet := range change.GetWallets() {
			if index, isFollowed := slices.BinarySearch(shard.GetWallets(), wallet); isFollowed {
				shard.Cursors[index] = change.GetCursor()
			}
		}
	}
}
