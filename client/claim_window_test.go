package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// The server seals 5,000 claims a second, and is offered three times that for 2 s.
func TestClaimsAboveCapacityAreSealedOldestFirstWithFewRefusals(t *testing.T) {
	const slotCount, sealTime, claimCount = 500, 100 * time.Millisecond, 30_000
	synctest.Test(t, func(t *testing.T) {
		slots := make(chan struct{}, slotCount)
		var refusalCount atomic.Int64
		answer := connect.UnaryInterceptorFunc(func(connect.UnaryFunc) connect.UnaryFunc {
			return func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
				select {
				case slots <- struct{}{}:
					time.Sleep(sealTime)
					<-slots
					return connect.NewResponse(&bcrv1.SubmitClaimResponse{}), nil
				default:
					refusalCount.Add(1)
					time.Sleep(10 * time.Millisecond)
					return nil, connecterror.Encode(newError(apierror.Overloaded))
				}
			}
		})
		registry := newClient(t, client.Config{ReplicaURLs: []string{"http://127.0.0.1:1"}, Interceptors: []connect.Interceptor{answer}})
		var claims sync.WaitGroup
		startTime, sealTimes := time.Now(), make([]time.Duration, claimCount)
		for index := range claimCount {
			if index%15 == 0 {
				time.Sleep(time.Millisecond)
			}
			claims.Go(func() {
				_, err := registry.SubmitClaim(t.Context(), &bcrv1.SubmitClaimRequest{})
				assert.NoError(t, err)
				sealTimes[index] = time.Since(startTime)
			})
		}
		claims.Wait()
		var latestTime, maxOvertaking time.Duration
		for _, sealed := range sealTimes {
			latestTime, maxOvertaking = max(latestTime, sealed), max(maxOvertaking, latestTime-sealed)
		}
		t.Logf("%v, %d refusals, overtaken by up to %v", latestTime, refusalCount.Load(), maxOvertaking)
		require.Less(t, latestTime, claimCount/slotCount*sealTime*10/9)
		require.Less(t, refusalCount.Load(), int64(claimCount/5))
		require.Less(t, maxOvertaking, 2*time.Second)
	})
}
