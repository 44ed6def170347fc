package fullbook

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// sourcePool stands for borrowers who prefer different sources. sets[i] starts with source i, and fails over to the others.
type sourcePool struct {
	sets         []*client.SourceSet
	activeCounts []atomic.Int64
	callCount    atomic.Int64
}

func newSourcePool(urls []string, caCertificate string) (*sourcePool, error) {
	sources, err := client.NewSources(urls, caCertificate)
	pool := &sourcePool{activeCounts: make([]atomic.Int64, len(sources))}
	for first := range sources {
		pool.sets = append(pool.sets, client.NewSourceSet(slices.Concat(sources[first:], sources[:first])...))
	}
	return pool, err
}

// prepareClaim calls the set with the fewest calls in progress.
func (p *sourcePool) prepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	chosen := int(p.callCount.Add(1)) % len(p.sets)
	for index := range p.sets {
		if p.activeCounts[index].Load() < p.activeCounts[chosen].Load() {
			chosen = index
		}
	}
	p.activeCounts[chosen].Add(1)
	defer p.activeCounts[chosen].Add(-1)
	return p.sets[chosen].PrepareClaim(ctx, request)
}

// claimSource is the source of one claim. It records the time of proving, and lies if the claim is false. ClaimHistory calls
// no other method than PrepareClaim.
type claimSource struct {
	bcrv1connect.SourceServiceClient
	generator *generator
	planned   *Claim
	// mutex guards the times of proving in record, because the client repeats a silent call without canceling it.
	mutex  sync.Mutex
	record *ClaimRecord
}

// recordTime extends the interval of proving to the present.
func (s *claimSource) recordTime() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.record.ProveEnd = s.generator.getElapsed()
	s.record.ProveStart = cmp.Or(s.record.ProveStart, s.record.ProveEnd)
}

// PrepareClaim implements SourceService.
func (s *claimSource) PrepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	s.recordTime()
	defer s.recordTime()
	if s.planned.IsFalse {
		return s.prepareFalseClaim(ctx, request)
	}
	return s.generator.sources.prepareClaim(ctx, request)
}

// prepareFalseClaim has a real source prove the blocks before and after that of the omission, so that it costs the source as
// much as a complete claim. It proves the rest of that one block itself.
func (s *claimSource) prepareFalseClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	var builder memberproof.Builder
	addRange := func(fromHeight, endHeight uint32) error {
		if fromHeight == endHeight {
			return nil
		}
		part := proto.CloneOf(request)
		part.Claim.Scope.FromHeight, part.Claim.Scope.ThroughHeight, part.CompressMembers = uint64(fromHeight), uint64(endHeight-1), false
		response, err := s.generator.sources.prepareClaim(ctx, part)
		if err != nil {
			return err
		}
		return addPackedMembers(&builder, response.GetProvenMembers())
	}
	if err := addRange(s.planned.FromHeight, s.planned.OmittedHeight); err != nil {
		return nil, err
	}
	var block ledger.Block
	logIndexes := s.generator.truth.listMatches(s.planned, uint64(s.planned.OmittedHeight), &block)
	builder.AddBlock(&block, slices.Delete(logIndexes, int(s.planned.OmittedOrdinal), int(s.planned.OmittedOrdinal)+1))
	if err := addRange(s.planned.OmittedHeight+1, s.planned.ThroughHeight+1); err != nil {
		return nil, err
	}
	statement := proto.CloneOf(request.GetClaim())
	statement.MemberCount, statement.MembersRoot = uint32(builder.MemberCount()), builder.MembersRoot().Hex()
	return &bcrv1.PrepareClaimResponse{Claim: statement, ProvenMembers: builder.CompressedMembers()}, nil
}

// addPackedMembers appends proven, which is in the packed form, to builder.
func addPackedMembers(builder *memberproof.Builder, proven claim.ProvenMembers) error {
	const countSize = 4
	if len(proven) < countSize {
		return nil
	}
	membersEnd := countSize + proven.GetMembersSize()
	events, err := claim.Members(proven[countSize:membersEnd]).Decode()
	if err != nil {
		return err
	}
	unread := proven[membersEnd:]
	for len(events) > 0 {
		blockEnd := 1
		for blockEnd < len(events) && events[blockEnd].Height == events[0].Height {
			blockEnd++
		}
		if len(unread) < countSize {
			return fmt.Errorf("the source's proven_members lack the event count of block %d", events[0].Height)
		}
		// Builder concatenates the multiproofs, so the last block can carry all of them.
		var multiproofs []byte
		if blockEnd == len(events) {
			multiproofs = unread[countSize:]
		}
		builder.AddProven(events[:blockEnd], binary.BigEndian.Uint32(unread), multiproofs)
		events, unread = events[blockEnd:], unread[countSize:]
	}
	return nil
}
