package client

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/shardhash"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// shardDirectory is the client of a source, and remembers the shards that it names. A set believes only its most preferred
// source: a borrower cannot tell what a source leaves out, so a fallback must not be able to promote itself.
type shardDirectory struct {
	bcrv1connect.SourceServiceClient
	shards atomic.Pointer[shardList]
}

type shardList struct {
	shardCount uint32
	urlHashes  []uint64
}

// GetSource implements SourceService. SourceSet.CheckURLs calls it at the first use of a set, so later claims find their shard.
func (d *shardDirectory) GetSource(ctx context.Context, request *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	response, err := d.SourceServiceClient.GetSource(ctx, request)
	if err == nil {
		d.shards.Store(&shardList{response.GetShardCount(), response.GetShardUrlHashes()})
	}
	return response, err
}

// selectShardOf returns a view of s that prefers the replicas of the shard of subject, which saves the source a call to that shard.
func (s *SourceSet) selectShardOf(subject *common.Address) *SourceSet {
	if len(s.sources) < 2 {
		return s
	}
	directory, hasDirectory := s.sources[0].SourceServiceClient.(*shardDirectory)
	if !hasDirectory {
		return s
	}
	shards := directory.shards.Load()
	if shards == nil || shards.shardCount == 0 {
		return s
	}
	view, shardIndex, movedCount := SourceSet{sources: s.ListSources(), slots: s.slots}, shardhash.SelectShard(subject, shards.shardCount), 0
	for i, source := range s.sources {
		if listIndex := slices.Index(shards.urlHashes, source.urlHash); listIndex >= 0 && uint32(listIndex)%shards.shardCount == shardIndex {
			copy(view.sources[movedCount+1:], view.sources[movedCount:i])
			view.sources[movedCount] = source
			movedCount++
		}
	}
	return &view
}
