package sealing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

func TestOnlyARefusalWithARetryTimePausesClaimsAndNeverThoseOfASeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter, err := claim.NewFilter([]claim.Term{{Slot: claim.Topic1}})
		require.NoError(t, err)
		walletClaim, seriesClaim := &claim.Claim{Scope: claim.Scope{Subject: &common.Address{1}, Filter: filter}}, &claim.Claim{Scope: claim.Scope{Filter: filter}}
		var pause claimPause
		refusal := apierror.New(apierror.Overloaded, "overloaded")
		pause.recordOutcome(nil)
		pause.recordOutcome(refusal)
		require.NoError(t, pause.checkClaim(walletClaim))

		refusal.RetryAfter = time.Second
		pause.recordOutcome(refusal)
		require.Equal(t, refusal, pause.checkClaim(walletClaim))
		require.NoError(t, pause.checkClaim(seriesClaim))
		time.Sleep(refusal.RetryAfter)
		require.NoError(t, pause.checkClaim(walletClaim))
	})
}
