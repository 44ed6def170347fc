package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// BenchmarkPrepareEmptyClaim measures the handler without HTTP.
func BenchmarkPrepareEmptyClaim(b *testing.B) {
	fixture := newFixture(b, nil)
	builtin, err := policy.Mainnet.GetBuiltin(policy.NeverLiquidated)
	require.NoError(b, err)
	service, draft := newService(fixture.source), claim.Claim{Scope: fixture.scope}
	draft.Filter = builtin.Filter
	for _, omitsTypedData := range []bool{false, true} {
		request := &bcrv1.PrepareClaimRequest{Claim: draft.ToEncodedProto(), OmitTypedData: omitsTypedData}
		b.Run(fmt.Sprint("omit_typed_data=", omitsTypedData), func(b *testing.B) {
			for b.Loop() {
				_, err := service.PrepareClaim(b.Context(), request)
				require.NoError(b, err)
			}
		})
	}
}
