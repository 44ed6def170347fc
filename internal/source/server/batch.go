package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/multiplex"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// maxBatchedMembers keeps each proof in a batch short, and its response small. 95% of the standard mix is below it.
	maxBatchedMembers = 100
	// Most requests take less time than waking a thread does, so a batch starts on its handler's goroutine. After concurrencyDelay
	// the rest run concurrently, because they may be waiting for other shards or for the disk.
	concurrencyDelay      = 3 * time.Millisecond
	maxConcurrentRequests = 16
	requestBytes          = 64 << 10
)

// BatchPrepareClaims implements SourceService.
func (s *service) BatchPrepareClaims(ctx context.Context, request *bcrv1.BatchPrepareClaimsRequest) (*bcrv1.BatchPrepareClaimsResponse, error) {
	numbers, filters := request.GetFilterNumbers(), request.GetSharedFilters()
	if len(numbers) > 0 && (len(numbers) != len(request.GetRequests()) || uint64(slices.Max(numbers)) > uint64(len(filters))) {
		return nil, apierror.New(apierror.InvalidArgument, "filter_numbers needs an element of at most %d for each of the %d requests", len(filters), len(request.GetRequests()))
	}
	for i, number := range numbers {
		if scope := request.GetRequests()[i].GetClaim().GetScope(); scope != nil && number > 0 {
			scope.Filter = &bcrv1.Filter{Encoded: filters[number-1]}
		}
	}
	responses, err := serveClientBatch(ctx, request.GetRequests(), multiplex.MaxPreparedClaims, func(element *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
		return s.prepareClaim(ctx, element, maxBatchedMembers)
	})
	for i, response := range responses[:min(len(numbers), len(responses))] {
		if scope := response.GetClaim().GetScope(); scope != nil && numbers[i] > 0 {
			scope.Filter = nil
		}
	}
	return &bcrv1.BatchPrepareClaimsResponse{Responses: responses}, err
}

// BatchProveEvents implements SourceService.
func (s *service) BatchProveEvents(ctx context.Context, request *bcrv1.BatchProveEventsRequest) (*bcrv1.BatchProveEventsResponse, error) {
	responses, err := serveClientBatch(ctx, request.GetRequests(), multiplex.MaxProvedEvents, func(element *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error) {
		element.LatestOnly = true
		return s.ProveEvents(ctx, element)
	})
	return &bcrv1.BatchProveEventsResponse{Responses: responses}, err
}

// serveClientBatch returns an empty response for each request that serve fails. The caller learns the cause when it repeats the request alone.
func serveClientBatch[Request, Response any](ctx context.Context, requests []*Request, maxCount int, serve func(*Request) (*Response, error)) ([]*Response, error) {
	if len(requests) > maxCount {
		return nil, apierror.New(apierror.LimitExceeded, "the batch has %d requests; the limit is %d", len(requests), maxCount)
	}
	if err := admission.ReserveMemory(ctx, min(len(requests), maxConcurrentRequests)*requestBytes); err != nil {
		return nil, err
	}
	responses := make([]*Response, len(requests))
	runRequests(len(requests), func(index int) {
		err := httpserver.RecoverPanic(func() (err error) {
			responses[index], err = serve(requests[index])
			return err
		})
		if err != nil {
			responses[index] = new(Response)
		}
	})
	return responses, nil
}

// runRequests calls serve for each index below count: one after another, and after concurrencyDelay up to maxConcurrentRequests at once.
func runRequests(count int, serve func(index int)) {
	var nextIndex atomic.Int64
	serveRemaining := func() {
		for index := nextIndex.Add(1) - 1; index < int64(count); index = nextIndex.Add(1) - 1 {
			serve(int(index))
		}
	}
	var workers sync.WaitGroup
	workers.Add(1)
	timer := time.AfterFunc(concurrencyDelay, func() {
		defer workers.Done()
		for range min(maxConcurrentRequests-1, count-int(nextIndex.Load())) {
			workers.Go(serveRemaining)
		}
	})
	if serveRemaining(); !timer.Stop() {
		workers.Wait()
	}
}
