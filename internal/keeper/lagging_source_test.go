package keeper_test

import (
	"context"
	"testing"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/keeper"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// laggingSource proves no header under a checkpoint until the registry is lagBlockCount blocks past it.
type laggingSource struct {
	bcrv1connect.SourceServiceClient
	registry bcrv1connect.RegistryServiceClient
}

const lagBlockCount = 20

func (s laggingSource) GetHeaders(ctx context.Context, request *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	state, err := s.registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err != nil {
		return nil, err
	}
	if request.GetCheckpointHeight()+lagBlockCount > state.GetCheckpoint().GetHeight() {
		return nil, apierror.New(apierror.RangeNotCovered, "the source is behind")
	}
	return s.SourceServiceClient.GetHeaders(ctx, request)
}

func TestKeeperAdvancesWhileItsOnlySourceStaysBehind(t *testing.T) {
	cluster := startCluster(t, shortInterval)
	cluster.addSeries("book", nil, firstTerm)
	cluster.startKeeper(func(config *keeper.Config) { config.Sources[0] = laggingSource{cluster.source, cluster.registry} })
	cluster.waitForNewBlocks(1)
	cluster.listClaims()
}
