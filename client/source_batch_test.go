package client_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// echoSource returns each request's claim, and refuses one with the bond 0. Its batches leave the odd bonds out.
type echoSource struct {
	bcrv1connect.UnimplementedSourceServiceHandler
	editBatch                      func(*bcrv1.BatchPrepareClaimsResponse) error
	batchedCount, wrongFilterCount atomic.Int64
}

func (*echoSource) PrepareClaim(_ context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	if time.Sleep(overlapTime); request.GetClaim().GetBond() == 0 {
		return nil, connecterror.Encode(newError(apierror.InvalidScope))
	}
	return &bcrv1.PrepareClaimResponse{Claim: request.GetClaim()}, nil
}

func (s *echoSource) BatchPrepareClaims(_ context.Context, request *bcrv1.BatchPrepareClaimsRequest) (*bcrv1.BatchPrepareClaimsResponse, error) {
	time.Sleep(overlapTime)
	response := new(bcrv1.BatchPrepareClaimsResponse)
	for index, next := range request.GetRequests() {
		prepared, filter := new(bcrv1.PrepareClaimResponse), next.GetClaim().GetScope().GetFilter().GetEncoded()
		if number := request.GetFilterNumbers()[index]; number > 0 {
			filter = request.GetSharedFilters()[number-1]
		}
		if bond := next.GetClaim().GetBond(); len(filter) != int(bond%3) || len(request.GetSharedFilters()) > 2 {
			s.wrongFilterCount.Add(1)
		} else if bond != 0 && bond%2 == 0 {
			prepared.Claim = next.GetClaim()
			s.batchedCount.Add(1)
		}
		response.Responses = append(response.Responses, prepared)
	}
	return response, s.editBatch(response)
}

func TestEachConcurrentPreparationGetsItsOwnResult(t *testing.T) {
	for name, editBatch := range map[string]func(*bcrv1.BatchPrepareClaimsResponse) error{
		"partial batch": func(*bcrv1.BatchPrepareClaimsResponse) error { return nil },
		"refused batch": func(*bcrv1.BatchPrepareClaimsResponse) error {
			return connecterror.Encode(newError(apierror.Overloaded))
		},
		"short batch": func(response *bcrv1.BatchPrepareClaimsResponse) error {
			response.Responses = response.GetResponses()[1:]
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			served := &echoSource{editBatch: editBatch}
			_, handler := bcrv1connect.NewSourceServiceHandler(served)
			sources, err := client.NewSources([]string{startServer(t, handler)}, "")
			require.NoError(t, err)
			var calls sync.WaitGroup
			for bond := range uint64(100) {
				calls.Go(func() {
					encodedFilter := bytes.Repeat([]byte{1}, int(bond%3))
					request := &bcrv1.PrepareClaimRequest{Claim: &bcrv1.Claim{Bond: bond, Scope: &bcrv1.Scope{Filter: &bcrv1.Filter{Encoded: encodedFilter}}}}
					response, err := sources[0].PrepareClaim(t.Context(), request)
					assert.Len(t, response.GetClaim().GetScope().GetFilter().GetEncoded(), len(encodedFilter), "bond %d", bond)
					assert.Equal(t, encodedFilter, request.GetClaim().GetScope().GetFilter().GetEncoded(), "the request of bond %d", bond)
					assert.Equal(t, bond == 0, apierror.ReasonOf(err) == apierror.InvalidScope, "bond %d: %v", bond, err)
					assert.Equal(t, bond, response.GetClaim().GetBond())
				})
			}
			calls.Wait()
			require.Positive(t, served.batchedCount.Load())
			require.Zero(t, served.wrongFilterCount.Load())
		})
	}
}
