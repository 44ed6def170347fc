package client

import (
	"bytes"
	"context"
	"github.com/wuyan-lending/bcr/internal/base/trial"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/base/multiplex"
	"github.com/wuyan-lending/bcr/internal/base/upload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// maxSourceBatchBytes leaves space for the largest call in a request to a source.
	maxSourceBatchBytes = 512 << 10
	// maxLonePreparations is below the number of calls that a source runs at once. The others wait in order, which costs the source
	// neither a connection nor a refusal, and lets no claim starve.
	maxLonePreparations = 96
	// A batch that ends within minProgressDelay resets no timer of its callers. Those expire much later.
	minProgressDelay = time.Second
)

type preparationBatch = batch[*bcrv1.PrepareClaimRequest, bcrv1.PrepareClaimResponse]

// batchingSource sends concurrent calls of PrepareClaim through BatchPrepareClaims, and those of a RefutationGroup through BatchProveEvents.
type batchingSource struct {
	bcrv1connect.SourceServiceClient
	preparations batcher[*bcrv1.PrepareClaimRequest, bcrv1.PrepareClaimResponse]
	loneSlots    *semaphore.Weighted
	parts        *partProver
}

func newBatchingSource(service bcrv1connect.SourceServiceClient) *batchingSource {
	source := &batchingSource{SourceServiceClient: service, loneSlots: semaphore.NewWeighted(maxLonePreparations)}
	source.preparations.maxCallCount, source.preparations.fullBytes = multiplex.MaxPreparedClaims, maxSourceBatchBytes
	source.preparations.send, source.preparations.maxDelay = source.sendBatch, maxSourceBatchDelay
	return source
}

var getGeneratedSourceType = sync.OnceValue(func() reflect.Type { return reflect.TypeOf(bcrv1connect.NewSourceServiceClient(nil, placeholderURL)) })

// getClaimSources is AsSourceSet, except that concurrent claims share the requests of a generated client, as they do with a result
// of NewSources. Any other implementation may have overridden PrepareClaim, which a batch would bypass. c keeps one generated client,
// and replaces it only while no other claim is in progress.
func (c *Client) getClaimSources(service bcrv1connect.SourceServiceClient) *SourceSet {
	if reflect.TypeOf(service) == getGeneratedSourceType() {
		if kept := c.generatedSource.Load(); kept == nil || kept.SourceServiceClient != service && c.claimCount.Load() <= 1 {
			c.generatedSource.CompareAndSwap(kept, newBatchingSource(service))
		}
		if kept := c.generatedSource.Load(); kept.SourceServiceClient == service {
			service = kept
		}
	}
	return AsSourceSet(service)
}

// PrepareClaim repeats a call alone if its batch has no response for it, because the claim is large or something has failed.
func (s *batchingSource) PrepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	defer s.preparations.finishCall()
	targetSize := s.preparations.startCall(ctx)
	targetSize = trial.Select(trial.Select(targetSize, 0, 1), 2, min(targetSize, 14))
	if targetSize > 1 && credential.GetSourceIssuer(ctx) == nil {
		if response := callInSourceBatch(ctx, &s.preparations, request, targetSize); response != nil {
			return response, nil
		}
	}
	if err := s.loneSlots.Acquire(ctx, 1); err != nil {
		return nil, apierror.New(apierror.Unavailable, "wait for earlier calls of the source: %v", err)
	}
	defer s.loneSlots.Release(1)
	return s.SourceServiceClient.PrepareClaim(ctx, request)
}

// callInSourceBatch returns nil if the caller must send request alone.
func callInSourceBatch[Request proto.Message, Response any](ctx context.Context, calls *batcher[Request, Response], request Request, targetSize int) (response *Response) {
	if byteCount := proto.Size(request); byteCount <= multiplex.MaxCallBytes {
		// The batch can outlive the call, after which the caller may modify its request.
		if joined, results := calls.joinBatch(ctx, proto.CloneOf(request), byteCount, targetSize); joined != nil {
			response, _, _ = joined.waitForResult(ctx, results)
		}
	}
	return response
}

func (s *batchingSource) sendBatch(sent *preparationBatch) error {
	startTime, unreportedBytes := time.Now(), 0
	ctx := context.WithValue(upload.WithOldestStartTime(sent.ctx, sent.callers), progressKey{}, func(byteCount int) {
		if unreportedBytes += byteCount; time.Since(startTime) < minProgressDelay {
			return
		}
		for _, caller := range sent.callers {
			if reportProgress, isSet := caller.Value(progressKey{}).(progressFunc); isSet {
				reportProgress(unreportedBytes)
			}
		}
		unreportedBytes = 0
	})
	request, filters := shareFilters(sent.requests)
	response, err := s.BatchPrepareClaims(ctx, request)
	if err != nil || len(response.GetResponses()) != len(sent.requests) {
		return err
	}
	for index, prepared := range response.GetResponses() {
		if scope := prepared.GetClaim().GetScope(); scope != nil && filters[index] != nil {
			scope.Filter = filters[index]
		}
		if prepared.GetClaim() != nil {
			sent.results[index] <- prepared
		}
	}
	return nil
}

// shareFilters returns a batch that has each encoded filter once, since that is most of an empty claim's request and response. It
// moves those filters from requests to removed.
func shareFilters(requests []*bcrv1.PrepareClaimRequest) (_ *bcrv1.BatchPrepareClaimsRequest, removed []*bcrv1.Filter) {
	batch := &bcrv1.BatchPrepareClaimsRequest{Requests: requests, FilterNumbers: make([]uint32, len(requests))}
	removed = make([]*bcrv1.Filter, len(requests))
	for i, request := range requests {
		scope := request.GetClaim().GetScope()
		encoded := scope.GetFilter().GetEncoded()
		if len(encoded) == 0 || len(scope.GetFilter().GetClauses()) > 0 {
			continue
		}
		index := slices.IndexFunc(batch.SharedFilters, func(shared []byte) bool { return bytes.Equal(shared, encoded) })
		if index < 0 {
			index, batch.SharedFilters = len(batch.SharedFilters), append(batch.SharedFilters, encoded)
		}
		batch.FilterNumbers[i], removed[i], scope.Filter = uint32(index+1), scope.Filter, nil
	}
	return batch, removed
}
