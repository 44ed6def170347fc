package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newHostContext(address string) context.Context {
	return context.WithValue(context.Background(), exchangeKey{}, &exchange{principal: getHost(address)})
}

func drainTokens(quota *Quota, address string) (count int) {
	for quota.TakeToken(newHostContext(address)) {
		count++
	}
	return count
}

func TestEachHostHasItsOwnQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quota := NewQuota(2, 10)
		require.Equal(t, 10, drainTokens(quota, "a:1"))
		require.Zero(t, drainTokens(quota, "a:2"))
		require.Equal(t, 10, drainTokens(quota, "b:1"))
		time.Sleep(3 * time.Second)
		require.Equal(t, 6, drainTokens(quota, "a:1"))
	})
}

func TestChargeAboveTheBurstIsRepaidInFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quota, ctx := NewQuota(1, 10), newHostContext("a:1")
		quota.ChargeTokens(ctx, 35)
		time.Sleep(24 * time.Second)
		require.False(t, quota.HasTokens(ctx))
		time.Sleep(2 * time.Second)
		require.True(t, quota.HasTokens(ctx))
	})
}
