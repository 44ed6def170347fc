package client

import (
	"context"
	"time"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// verdictClient sends GetVerdict, the one call that a lender makes at a high rate, through package unary.
type verdictClient struct {
	bcrv1connect.RegistryServiceClient
	retrier retrier
}

func (c verdictClient) GetVerdict(ctx context.Context, request *bcrv1.GetVerdictRequest) (*bcrv1.GetVerdictResponse, error) {
	response := new(bcrv1.GetVerdictResponse)
	err := c.retrier.retryCall(ctx, func(target *rotation, timeout time.Duration) (bool, error) {
		replica := target.replicas.verdictClients[target.index]
		return false, replica.Call(ctx, bcrv1connect.RegistryServiceGetVerdictProcedure, timeout, request, response)
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}
