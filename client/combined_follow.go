package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// mergeInterval is the heartbeat interval of a replica's verdict stream.
	mergeInterval = 250 * time.Millisecond
	// streamRestartDelay follows the failure of a chain's stream on all of its replicas.
	streamRestartDelay = time.Second
)

// FollowVerdicts is Client.FollowVerdicts for the combined verdicts of wallets. cursors is empty, or has the last cursor of each
// wallet, which stands for all chains.
//
// Each change names its chain and has all parts. A chain that has confirmed nothing for 5 s, or for a shorter max_lag of at least
// 1 s, is CHAIN_UNAVAILABLE until it does. The other chains' events still arrive. It returns an error when handle does, when ctx ends,
// or when no chain has answered for Config.RetryTimeout. A resumed follower can repeat the events of a wallet that it had reported.
func (c *Combined) FollowVerdicts(ctx context.Context, wallets []string, cursors []uint64, handle func(*bcrv1.StreamVerdictsResponse) error) error {
	shards, err := splitVerdictRequest(&bcrv1.StreamVerdictsRequest{Wallets: wallets, Cursors: cursors})
	if err != nil {
		return err
	}
	return c.followShards(ctx, shards, func(*bcrv1.StreamVerdictsRequest) verdictHandler { return handle })
}

// FollowBook is Client.FollowBook for the combined verdicts of wallets. The start of an outage names its chain.
func (c *Combined) FollowBook(ctx context.Context, wallets []string, cursors []uint64, isInOutage bool, handle func(*bcrv1.StreamVerdictsResponse) error) error {
	shards, err := splitVerdictRequest(&bcrv1.StreamVerdictsRequest{Wallets: wallets, Cursors: cursors})
	if err != nil {
		return err
	}
	return c.followShards(ctx, shards, filterOutages(len(shards), isInOutage, handle))
}

func (c *Combined) followShards(ctx context.Context, shards []*bcrv1.StreamVerdictsRequest, newHandler func(*bcrv1.StreamVerdictsRequest) verdictHandler) error {
	for _, reader := range c.readers {
		if reader.connection == nil {
			_, err := reader.getPolicy(ctx)
			return err
		}
	}
	var policyReads singleflight.Group
	group, ctx := errgroup.WithContext(ctx)
	for shardIndex, shard := range shards {
		group.Go(func() error {
			ctx, cancel := context.WithCancel(ctx)
			var streams sync.WaitGroup
			defer streams.Wait()
			defer cancel()
			updates := make(chan streamUpdate)
			for chainIndex, reader := range c.readers {
				stream := chainStream{reader, chainIndex, shardIndex, newChainRequest(shard), &policyReads, updates}
				streams.Go(func() { stream.followChain(ctx) })
			}
			return mergeStreams(ctx, newVerdictMerger(c.readers, shard, time.Now()), updates, newHandler(shard))
		})
	}
	return group.Wait()
}

// mergeStreams passes updates to merger and its changes to handle, until either fails or ctx ends.
func mergeStreams(ctx context.Context, merger *verdictMerger, updates <-chan streamUpdate, handle verdictHandler) error {
	ticker := time.NewTicker(mergeInterval)
	defer ticker.Stop()
	for {
		isHeartbeat := false
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			isHeartbeat = true
		case update := <-updates:
			if err := merger.applyUpdate(update, time.Now()); err != nil {
				return err
			}
		}
		startTime := time.Now()
		if response := merger.takeChanges(startTime); isHeartbeat || len(response.GetChanges()) > 0 {
			if err := handle(response); err != nil {
				return err
			}
		}
		merger.postponeSilence(time.Since(startTime))
	}
}

// streamUpdate is a response of a chain's stream, or its failure.
type streamUpdate struct {
	chainIndex int
	response   *bcrv1.StreamVerdictsResponse
	// The response says nothing about the time after receivedTime plus lifetime.
	receivedTime time.Time
	lifetime     time.Duration
	failure      error
}

// chainStream follows one shard on one chain.
type chainStream struct {
	reader                 *chainReader
	chainIndex, shardIndex int
	// request has the chain's own cursors.
	request     *bcrv1.StreamVerdictsRequest
	policyReads *singleflight.Group
	updates     chan<- streamUpdate
}

// newChainRequest returns a request for the current verdict on each wallet of shard, after all of its events if it is resumed. A
// combined cursor does not tell a chain's part, and a part from before the restart must never count toward CLEAN.
func newChainRequest(shard *bcrv1.StreamVerdictsRequest) *bcrv1.StreamVerdictsRequest {
	request := &bcrv1.StreamVerdictsRequest{Wallets: shard.GetWallets(), Cursors: slices.Clone(shard.GetCursors())}
	for i, cursor := range request.GetCursors() {
		if cursor != 0 {
			request.Cursors[i] = UnconfirmedCursor
		}
	}
	return request
}

// followChain returns when ctx ends.
func (s chainStream) followChain(ctx context.Context) {
	for {
		err := s.followUntilFailure(ctx)
		if s.sendUpdate(ctx, streamUpdate{failure: err}) != nil || wait.Sleep(ctx, streamRestartDelay) != nil {
			return
		}
	}
}

func (s chainStream) followUntilFailure(ctx context.Context) (err error) {
	if _, err, _ = s.policyReads.Do(s.reader.name, func() (any, error) { return s.reader.getPolicy(ctx) }); err != nil {
		return err
	}
	if s.request.Policy, err = s.reader.getPolicy(ctx); err != nil {
		return err
	}
	policyTime := s.reader.bindTime
	if required := s.reader.required; required != nil {
		policyTime = time.Now()
		if reference, isBuiltin := required.IsBuiltin(); isBuiltin { // The replicas then apply a policy upgrade to the running streams.
			s.request.Policy.Builtin, s.request.Policy.Filter = reference, nil
		}
	}
	lifetime := defaultPartTimeout
	if maxLag, hasTail := getMaxLag(s.request.GetPolicy()); hasTail {
		lifetime = min(max(maxLag, 4*mergeInterval), lifetime)
	}
	registry := s.reader.connection.client
	if !registry.config.StartsAtFirstReplica {
		ctx = WithFirstReplica(ctx, (s.shardIndex+int(registry.replicas.currentIndex.Load()))%len(registry.replicas.urls))
	}
	// followShards advances the cursors of s.request, from which the next call resumes.
	original := &bcrv1.StreamVerdictsRequest{Policy: s.request.GetPolicy()}
	return registry.followShards(ctx, original, policyTime, []*bcrv1.StreamVerdictsRequest{s.request}, func(*bcrv1.StreamVerdictsRequest) verdictHandler {
		return func(response *bcrv1.StreamVerdictsResponse) error {
			return s.sendUpdate(ctx, streamUpdate{response: response, receivedTime: time.Now(), lifetime: lifetime})
		}
	})
}

func (s chainStream) sendUpdate(ctx context.Context, update streamUpdate) error {
	update.chainIndex = s.chainIndex
	select {
	case s.updates <- update:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// joinChainFailures names the chain of each failure.
func joinChainFailures(chains []mergedChain) error {
	var failures []error
	for i := range chains {
		failures = append(failures, fmt.Errorf("chain %s: %w", chains[i].reader.name, chains[i].failure))
	}
	return errors.Join(failures...)
}
