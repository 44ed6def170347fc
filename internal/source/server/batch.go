package server

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/multiplex"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// maxBatchedMembers keeps each proof in a batch short, and its response small. 95% of the standard mix is below it.
	maxBatchedMembers = 100
	// The claims of a batch run concurrently, because they may wait for other shards.
	maxConcurrentPreparations = 16
	preparationBytes          = 64 << 10
)

// BatchPrepareClaims implements SourceService.
func (s *service) BatchPrepareClaims(ctx context.Context, request *bcrv1.BatchPrepareClaimsRequest) (*bcrv1.BatchPrepareClaimsResponse, error) {
	requests := request.GetRequests()
	if len(requests) > multiplex.MaxPreparedClaims {
		return nil, apierror.New(apierror.LimitExceeded, "the batch has %d requests; the limit is %d", len(requests), multiplex.MaxPreparedClaims)
	}
	if err := admission.ReserveMemory(ctx, min(len(requests), maxConcurrentPreparations)*preparationBytes); err != nil {
		return nil, err
	}
	responses := make([]*bcrv1.PrepareClaimResponse, len(requests))
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentPreparations)
	for i := range requests {
		tasks.Go(func() error {
			err := httpserver.RecoverPanic(func() (err error) {
				responses[i], err = s.prepareClaim(ctx, requests[i], maxBatchedMembers)
				return err
			})
			if err != nil { // The caller learns the cause when it repeats the request alone.
				responses[i] = new(bcrv1.PrepareClaimResponse)
			}
			return nil
		})
	}
	return &bcrv1.BatchPrepareClaimsResponse{Responses: responses}, tasks.Wait()
}
