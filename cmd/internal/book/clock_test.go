package book_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// policyRecorder keeps the policy of each request.
type policyRecorder struct {
	cleanRegistry
	policies []*bcrv1.Policy
}

func (r *policyRecorder) BatchGetVerdicts(ctx context.Context, request *bcrv1.BatchGetVerdictsRequest) (*bcrv1.BatchGetVerdictsResponse, error) {
	r.policies = append(r.policies, request.GetPolicy())
	return r.cleanRegistry.BatchGetVerdicts(ctx, request)
}

func (r *policyRecorder) followVerdicts(_ context.Context, request *bcrv1.StreamVerdictsRequest, _ func(*bcrv1.StreamVerdictsResponse) error) error {
	r.policies = append(r.policies, request.GetPolicy())
	return nil
}

func TestEachRequestHasTheCurrentClock(t *testing.T) {
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		requirement, registry := builtin.ToProtoAtTime(time.Now()), new(policyRecorder)
		time.Sleep(80 * time.Second)
		_, err := book.Underwriter{Registry: registry, Policy: requirement, ReportProgress: func(int) {}}.WriteVerdicts(t.Context(), listEntries(1), io.Discard)
		require.NoError(t, err)
		require.NoError(t, book.Follower{FollowVerdicts: registry.followVerdicts, Policy: requirement}.WriteChanges(t.Context(), listEntries(1), io.Discard))
		require.Len(t, registry.policies, 2)
		for _, actual := range registry.policies {
			require.Equal(t, builtin.ToProtoAtTime(time.Now()).String(), actual.String())
		}
	})
}
