package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/internal/base/shardhash"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// maxForwardingShards bounds the other shards that are asked last about a subject. They only forward to its shard, so they help if
// the caller's own route is broken, and otherwise multiply the work of a slow source.
const maxForwardingShards = 2

// shardDirectory is the client of a source, and remembers the shards that it names. A set believes only its most preferred
// source: a borrower cannot tell what a source leaves out, so a fallback must not be able to promote itself.
type shardDirectory struct {
	bcrv1connect.SourceServiceClient
	shards atomic.Pointer[shardList]
	// lookups limits findShards.
	lookups *rate.Limiter
}

type shardList struct {
	shardCount  uint32
	firstHeight uint64
	urlHashes   []uint64
}

// GetSource implements SourceService. SourceSet.CheckURLs calls it at the first use of a set, so claims find their shard.
func (d *shardDirectory) GetSource(ctx context.Context, request *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	response, err := d.SourceServiceClient.GetSource(ctx, request)
	if err != nil {
		return nil, err
	}
	listed := &shardList{response.GetShardCount(), response.GetSource().GetFirstHeight(), response.GetShardUrlHashes()}
	if known := d.shards.Load(); known == nil || !known.equals(listed) {
		d.shards.Store(listed)
	}
	return response, nil
}

// isLookupDue reports whether the first source missed SourceSet.CheckURLs, and has answered another call since. The caller then calls findShards.
func (s *SourceSet) isLookupDue() bool {
	directory := s.getDirectory()
	return directory != nil && directory.shards.Load() == nil && s.sources[0].health.hasSucceededWithin(time.Second) && directory.lookups.Allow()
}

// findShards asks the first source for its shards.
func (s *SourceSet) findShards(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = s.getDirectory().GetSource(ctx, &bcrv1.GetSourceRequest{}) // Calls succeed without the shards too.
}

// getDirectory returns nil unless s has several sources, of which NewSources has created the first.
func (s *SourceSet) getDirectory() (directory *shardDirectory) {
	if len(s.sources) > 1 {
		directory, _ = s.sources[0].SourceServiceClient.(*shardDirectory)
	}
	return directory
}

func (l *shardList) equals(other *shardList) bool {
	return l.shardCount == other.shardCount && l.firstHeight == other.firstHeight && slices.Equal(l.urlHashes, other.urlHashes)
}

// findShard returns the shard that source serves, if it is listed.
func (l *shardList) findShard(source Source) (shardIndex uint32, isListed bool) {
	listIndex := slices.Index(l.urlHashes, source.urlHash)
	return uint32(listIndex) % l.shardCount, listIndex >= 0
}

// shardRoutes is a SourceSet arranged by a shardList.
type shardRoutes struct {
	*shardList
	// replicas has the sources of each shard. preferring has those first, and then the others that are worth asking.
	// reordered has those first, and then all others.
	replicas, preferring, reordered map[uint32]*SourceSet
	// callCount counts the preparations in progress that accept parts.
	callCount atomic.Int64
	// partFailedAt is when a part of a claim last failed on a shard that answers nothing else either, or nil.
	partFailedAt atomic.Pointer[time.Time]
}

// getRoutes returns nil unless s has several sources, of which the first has named shards.
func (s *SourceSet) getRoutes() *shardRoutes {
	directory := s.getDirectory()
	if directory == nil {
		return nil
	}
	shards, routes := directory.shards.Load(), s.routes.Load()
	if shards == nil || shards.shardCount == 0 {
		return nil
	}
	if routes == nil || routes.shardList != shards {
		routes = s.newRoutes(shards)
		s.routes.Store(routes)
	}
	return routes
}

func (s *SourceSet) newRoutes(shards *shardList) *shardRoutes {
	routes := &shardRoutes{shardList: shards, replicas: map[uint32]*SourceSet{}, preferring: map[uint32]*SourceSet{}, reordered: map[uint32]*SourceSet{}}
	for _, source := range s.sources {
		if shardIndex, isListed := shards.findShard(source); isListed {
			if routes.replicas[shardIndex] == nil {
				routes.replicas[shardIndex] = &SourceSet{isForClaims: true}
			}
			routes.replicas[shardIndex].sources = append(routes.replicas[shardIndex].sources, source)
		}
	}
	for preferredIndex, replicas := range routes.replicas {
		replicas.replicaCount = len(replicas.sources)
		view := &SourceSet{sources: replicas.ListSources(), slots: s.slots, isForClaims: true, replicaCount: replicas.replicaCount}
		reordered := &SourceSet{sources: replicas.ListSources(), slots: s.slots, replicaCount: replicas.replicaCount}
		var forwarding []Source
		for _, source := range s.sources {
			shardIndex, isListed := shards.findShard(source)
			if !isListed || shardIndex != preferredIndex {
				reordered.sources = append(reordered.sources, source)
			}
			if !isListed {
				view.sources = append(view.sources, source)
			} else if source.onlyForwards = true; shardIndex != preferredIndex && len(forwarding) < maxForwardingShards {
				forwarding = append(forwarding, source)
			}
		}
		view.sources = append(view.sources, forwarding...)
		routes.preferring[preferredIndex], routes.reordered[preferredIndex] = view, reordered
	}
	return routes
}

// selectClaimSources returns a view of s that prefers the replicas of the shard of subject, which saves the source a call to that shard.
func (s *SourceSet) selectClaimSources(subject *common.Address) *SourceSet {
	if routes := s.getRoutes(); routes != nil {
		if view := routes.preferring[shardhash.SelectShard(subject, routes.shardCount)]; view != nil {
			return view
		}
	}
	return &SourceSet{sources: s.sources, slots: s.slots, isForClaims: true}
}

// SelectBlockSources returns a view of s with all its sources, and first the replicas of the shard that stores the block at height.
// Any other shard must fetch that block and its headers to prove an event in it. See journal/market-crash.md.
func (s *SourceSet) SelectBlockSources(height uint64) *SourceSet {
	if s.isLookupDue() {
		go s.findShards(context.Background()) // A refutation has a deadline, so it does not wait.
	}
	routes := s.getRoutes()
	if routes == nil {
		return s
	}
	owner := shardhash.SelectStripeOwner(height-routes.firstHeight, shardhash.StripeLength, routes.shardCount)
	return cmp.Or(routes.reordered[owner], s)
}
