package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// withholdingSource serves no header while isWithholding is set.
type withholdingSource struct {
	headerSource
	isWithholding atomic.Bool
}

func (s *withholdingSource) GetHeaders(ctx context.Context, request *bcrv1.GetHeadersRequest) (*bcrv1.GetHeadersResponse, error) {
	if s.isWithholding.Load() {
		return nil, errors.New("the source withholds its headers")
	}
	return s.headerSource.GetHeaders(ctx, request)
}

func TestEmptyReplicaServesVerdictsBeforeItHasAnyHeader(t *testing.T) {
	source := new(withholdingSource)
	runOnInjectedTime(t, node.Config{Sources: []bcrv1connect.SourceServiceClient{source}}, func(t *testing.T, c *memoryCluster) {
		clean := c.draftClaim(emptyHistory)
		clean.ThroughHeight, clean.WindowMs = externalHistory.eventCount, minWindowMs
		c.sealClaim(clean)
		c.sealClaim(c.draftClaim(externalHistory))
		c.waitUntil(func() bool { return c.getRegistry().GetOpenClaimCount() == 1 })
		source.isWithholding.Store(true)
		for index, config := range c.configs {
			c.stopReplica[index]()
			require.NoError(t, os.RemoveAll(filepath.Join(provision.GetDataDirectory(config.DataDirectory), provision.HeadersDirectory)))
		}
		for _, startReplica := range c.startReplica {
			startReplica()
		}
		c.replaceDisk(0)

		policy := &bcrv1.Policy{Filter: testFilter.ToProto(), AllowNonstandard: true, Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: clean.ThroughHeight}}
		policy.MinBond, policy.MinWindowMs = testBond, minWindowMs
		for subject, expected := range map[history]bcrv1.VerdictKind{
			emptyHistory: bcrv1.VerdictKind_VERDICT_KIND_CLEAN, externalHistory: bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND,
		} {
			response, err := c.newDirectClient(0).GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{Wallet: subject.wallet.Hex(), Policy: policy})
			require.NoError(t, err)
			require.Equal(t, expected, response.GetVerdict().GetKind(), response)
		}
		require.Zero(t, c.readMetric(c.httpClient, c.urls[0], "bcr_headers_verified"))
	})
}
