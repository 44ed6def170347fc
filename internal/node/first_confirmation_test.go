package node_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// delayedSource confirms the head after delayMs.
type delayedSource struct {
	headerSource
	delayMs atomic.Int64
}

func (s *delayedSource) ConfirmHead(ctx context.Context, request *bcrv1.ConfirmHeadRequest) (*bcrv1.ConfirmHeadResponse, error) {
	if err := wait.Sleep(ctx, time.Duration(s.delayMs.Load())*time.Millisecond); err != nil {
		return nil, err
	}
	return s.headerSource.ConfirmHead(ctx, request)
}

func TestRestartedReplicaBlamesItsSourcesOnlyAfterTheyHadTimeToAnswer(t *testing.T) {
	source := new(delayedSource)
	runOnInjectedTime(t, node.Config{Sources: []bcrv1connect.SourceServiceClient{source}}, func(t *testing.T, cluster *memoryCluster) {
		request := &bcrv1.GetVerdictRequest{Wallet: testPayee, Policy: &bcrv1.Policy{Filter: testFilter.ToProto(), AllowNonstandard: true}}
		for _, test := range []struct {
			delayMs       int64
			isUnconfirmed bool
		}{{1250, false}, {60_000, true}} {
			source.delayMs.Store(test.delayMs)
			cluster.stopReplica[0]()
			cluster.startReplica[0]()
			var first *bcrv1.GetVerdictResponse
			cluster.waitUntil(func() bool {
				first, _ = cluster.newDirectClient(0).GetVerdict(t.Context(), request)
				return first != nil
			})
			require.Equal(t, test.isUnconfirmed, first.GetVerdict().GetReason() == bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED, first)
		}
	})
}
