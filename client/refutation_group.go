package client

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/base/multiplex"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// RefutationGroup lets the concurrent refutations of one refuter share their requests: GetClaim and Refute of a Client, and
// ProveEvents with latest_only of a source from NewSources. Each call keeps its own result, timeout and retries, and waits at most
// 12 ms for the others. The zero value is ready, and safe for concurrent use.
type RefutationGroup struct {
	size atomic.Int64
	// proofBatchers maps each *batchingSource to a *proofBatcher.
	proofBatchers sync.Map
}

type (
	refutationGroupKey struct{}
	proofBatcher       = batcher[*bcrv1.ProveEventsRequest, bcrv1.ProveEventsResponse]
)

// BindContext returns the context for the calls of the group's refutations.
func (g *RefutationGroup) BindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, refutationGroupKey{}, g)
}

// SetSize sets the number of refutations that are in progress or about to start. A request is sent once it has a call of each.
func (g *RefutationGroup) SetSize(refutationCount int) { g.size.Store(int64(refutationCount)) }

func getRefutationGroup(ctx context.Context) *RefutationGroup {
	group, _ := ctx.Value(refutationGroupKey{}).(*RefutationGroup)
	return group
}

// ProveEvents repeats a call alone if its batch has no proof for it.
func (s *batchingSource) ProveEvents(ctx context.Context, request *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error) {
	if group := getRefutationGroup(ctx); group != nil && group.size.Load() > 1 && request.GetLatestOnly() {
		if response := callInSourceBatch(ctx, group.getProofBatcher(s), request, int(group.size.Load())); response != nil {
			return response, nil
		}
	}
	return s.SourceServiceClient.ProveEvents(ctx, request)
}

func (g *RefutationGroup) getProofBatcher(source *batchingSource) *proofBatcher {
	stored, isStored := g.proofBatchers.Load(source)
	if !isStored {
		stored, _ = g.proofBatchers.LoadOrStore(source, &proofBatcher{
			maxCallCount: multiplex.MaxProvedEvents, fullBytes: maxSourceBatchBytes, send: source.sendProofBatch,
		})
	}
	return stored.(*proofBatcher)
}

func (s *batchingSource) sendProofBatch(sent *batch[*bcrv1.ProveEventsRequest, bcrv1.ProveEventsResponse]) error {
	response, err := s.BatchProveEvents(credential.CopySourceIssuer(sent.ctx, sent.callers[0]), &bcrv1.BatchProveEventsRequest{Requests: sent.requests})
	if err != nil || len(response.GetResponses()) != len(sent.requests) {
		return err
	}
	for index, proved := range response.GetResponses() {
		if len(proved.GetProofs()) > 0 {
			sent.results[index] <- proved
		}
	}
	return nil
}
