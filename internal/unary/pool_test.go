package unary

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const dialTime = time.Second

func newSlowPool() (slow *pool, dialCount *atomic.Int64) {
	dialCount = new(atomic.Int64)
	return newPool(func(context.Context) (*connection, error) {
		dialCount.Add(1)
		time.Sleep(dialTime)
		socket, _ := net.Pipe()
		return &connection{Conn: socket}, nil
	}), dialCount
}

func TestBurstOfCallsSharesFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, dialCount := newSlowPool()
		var calls errgroup.Group
		for range 100 * MaxConcurrentDials {
			calls.Go(func() error {
				acquired, err := slow.acquireConnection(t.Context(), 3*dialTime)
				if err == nil {
					time.Sleep(time.Millisecond)
					slow.releaseConnection(acquired)
				}
				return err
			})
		}
		require.NoError(t, calls.Wait())
		require.EqualValues(t, 2*MaxConcurrentDials, dialCount.Load())
		time.Sleep(dialTime) // The second round of dials ends.
	})
}

func TestDialThatOutlastsItsCallServesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, dialCount := newSlowPool()
		_, err := slow.acquireConnection(t.Context(), dialTime/2)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(dialTime)
		_, err = slow.acquireConnection(t.Context(), dialTime/2)
		require.NoError(t, err)
		require.EqualValues(t, 1, dialCount.Load())
	})
}

func TestUnusedConnectionExpiresBeforeAUsedOne(t *testing.T) {
	for hasSentRequest, expectedDialCount := range map[bool]int64{true: 1, false: 2} {
		synctest.Test(t, func(t *testing.T) {
			slow, dialCount := newSlowPool()
			defer slow.closeIdle()
			for range 2 {
				acquired, err := slow.acquireConnection(t.Context(), time.Minute)
				require.NoError(t, err)
				acquired.hasSentRequest = hasSentRequest
				slow.releaseConnection(acquired)
				time.Sleep(maxUnusedTime)
			}
			require.Equal(t, expectedDialCount, dialCount.Load())
		})
	}
}
