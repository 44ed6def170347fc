package server

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/cache"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/shard"
	"github.com/wuyan-lending/bcr/ledger"
)

const maxLinkedCheckpoints = 1024

// dividedIndex is the whole index of a divided source: this shard's part, and those of its peers.
//
// A response has one checkpoint for all its counts, but each shard has its own. So counts of several checkpoints get this
// shard's, once each of the others is proven to be of the same chain.
type dividedIndex struct {
	*index.ShardSet
	source *source.Source
	// linked has the pairs of this shard's checkpoint and another that are of one chain.
	linked *cache.Cache[[2]ledger.Checkpoint, struct{}]
}

func newDividedIndex(served *source.Source, own index.Index) *dividedIndex {
	layout := served.Headers.GetLayout()
	parts := make([]index.Index, layout.ShardCount)
	for shardIndex := range layout.ShardCount {
		peer := &peerIndex{peers: served.Peers, shardIndex: shardIndex, clientsByURL: map[string]*remote.Client{}}
		for _, replica := range served.Peers.GetReplicas(shardIndex).ListSources() {
			peer.clientsByURL[replica.URL] = remote.NewClient(served.Peers.HTTPClient, strings.TrimSuffix(replica.URL, "/")+remote.ForwardedPath)
		}
		parts[shardIndex] = peer
	}
	parts[layout.ShardIndex] = own
	return &dividedIndex{ShardSet: index.NewShardSet(parts), source: served, linked: cache.New[[2]ledger.Checkpoint, struct{}](maxLinkedCheckpoints)}
}

// IsForwarded implements remote.Forwarder.
func (x *dividedIndex) IsForwarded(scopes []claim.Scope) bool {
	layout := x.source.Headers.GetLayout()
	return slices.ContainsFunc(scopes, func(scope claim.Scope) bool {
		return segment.SelectShard(scope.Subject, layout.ShardCount) != layout.ShardIndex
	})
}

// CountEvents implements index.Index.
func (x *dividedIndex) CountEvents(ctx context.Context, scopes []claim.Scope, results []index.CountResult) {
	x.ShardSet.CountEvents(ctx, scopes, results)
	if results = results[:len(scopes)]; index.HaveOneCheckpoint(results) {
		return
	}
	own, failures := x.source.Index.GetCheckpoint(), map[*ledger.Checkpoint]error{}
	for i := range results {
		result := &results[i]
		if result.Err != nil {
			continue
		}
		err, isCompared := failures[result.Checkpoint]
		if !isCompared {
			shardIndex := segment.SelectShard(scopes[i].Subject, x.source.Headers.GetLayout().ShardCount)
			err = shard.DescribeFailure(shardIndex, x.linkCheckpoints(ctx, shardIndex, own, result.Checkpoint))
			failures[result.Checkpoint] = err
		}
		if result.Checkpoint = own; err != nil {
			*result = index.CountResult{Err: err}
		}
	}
}

// linkCheckpoints returns an error unless own and other, which is that of a shard, are of one chain.
func (x *dividedIndex) linkCheckpoints(ctx context.Context, shardIndex uint32, own, other *ledger.Checkpoint) error {
	if own == nil || other == nil {
		return remote.ErrNoCheckpoint
	}
	pair, log := [2]ledger.Checkpoint{*own, *other}, x.source.Headers
	if _, isLinked := x.linked.Get(pair); isLinked {
		return nil
	}
	if log.CheckCovered(other.Height) != nil {
		ctx, cancel := context.WithTimeout(ctx, shard.QueryTimeout)
		defer cancel()
		if _, err := remote.NewAttestedBlocks(x.source.Peers.GetReplicas(shardIndex), log.Source(), *own).FindCommonHeight(ctx, other); err != nil {
			return err
		}
	} else if reproduced, err := log.BuildCheckpoint(other.AttestorEpoch, other.Height); err != nil || reproduced != *other {
		return cmp.Or[error](err, apierror.New(apierror.CheckpointMismatch, "its checkpoint %d is of another chain than %s", other.Height, log.GetLayout()))
	}
	x.linked.Add(pair, struct{}{}, 1)
	return nil
}

// peerIndex is another shard's part of the index, on any of its replicas.
type peerIndex struct {
	peers        *shard.Peers
	shardIndex   uint32
	clientsByURL map[string]*remote.Client
}

// CountEvents implements index.Index. If no replica counts every scope, it returns the counts of the one that answered last.
func (x *peerIndex) CountEvents(ctx context.Context, scopes []claim.Scope, results []index.CountResult) {
	var partial atomic.Pointer[[]index.CountResult]
	counts, err := shard.CallReplicas(ctx, x.peers, x.shardIndex, 0, func(ctx context.Context, url string) (counts []index.CountResult, err error) {
		counts = make([]index.CountResult, len(scopes))
		x.clientsByURL[url].CountEvents(ctx, scopes, counts)
		for i := range counts {
			if err = cmp.Or(err, counts[i].Err); counts[i].Err == nil {
				partial.Store(&counts)
			}
		}
		return counts, err
	})
	if err != nil && partial.Load() != nil {
		counts = *partial.Load()
	}
	for i := range scopes {
		if counts == nil {
			results[i] = index.CountResult{Err: err}
		} else {
			results[i] = counts[i]
			results[i].Err = shard.DescribeFailure(x.shardIndex, counts[i].Err)
		}
	}
}

// ListHeights implements index.Index.
func (x *peerIndex) ListHeights(ctx context.Context, scope claim.Scope, limit index.Limit) ([]index.HeightCount, error) {
	response, err := x.peers.ListHeightsInBatch(ctx, x.shardIndex, scope, limit)
	if err != nil {
		return nil, err
	}
	if blocks, isValid := index.JoinHeightCounts(&scope, response.GetHeights(), response.GetCounts()); response != nil && isValid {
		return blocks, nil
	}
	return shard.CallReplicas(ctx, x.peers, x.shardIndex, 0, func(ctx context.Context, url string) ([]index.HeightCount, error) {
		return x.clientsByURL[url].ListHeights(ctx, scope, limit)
	})
}
