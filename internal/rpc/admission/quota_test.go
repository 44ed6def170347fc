package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func drainTokens(quota *Quota, address string) (count int) {
	for quota.TakeToken((&Exchange{ticket: &ticket{address: address}}).NewContext(context.Background(), nil)) {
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
