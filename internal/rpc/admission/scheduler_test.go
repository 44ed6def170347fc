package admission

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"

	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// runQueuedTasks queues one task for each address behind a running one, in order, and returns the addresses in
// the order in which their tasks ran. Each task takes taskDuration.
func runQueuedTasks(workers *scheduler, taskDuration time.Duration, addresses ...string) (order []string) {
	for _, address := range append([]string{"running:1"}, addresses...) {
		go func() {
			_, _ = runTask(context.Background(), workers, getHost(address), address, func() (any, error) {
				order = append(order, address)
				time.Sleep(taskDuration)
				return nil, nil
			})
		}()
		synctest.Wait()
	}
	time.Sleep(time.Duration(len(addresses)+1) * taskDuration)
	synctest.Wait()
	return order[1:]
}

func TestSchedulerAlternatesBetweenHostsAndThenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		order := runQueuedTasks(newScheduler(1), time.Millisecond, "a:1", "a:1", "a:1", "a:2", "b:1", "b:1")
		require.Equal(t, []string{"a:1", "b:1", "a:2", "b:1", "a:1", "a:1"}, order)
	})
}

func newHandlerContext(ctx context.Context, gate *Gate, owner principal) context.Context {
	return (&exchange{gate: gate, class: gate.openClass(defaultUnary), principal: owner}).bindContext(ctx)
}

func TestDesignatedAccountsHaveWorkersThatNoHostCanTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		for _, workers := range gate.workers {
			workers.addIdle(-workers.idleCount)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		keeperCtx := newHandlerContext(ctx, gate, principal{name: "keeper", isDesignated: true})
		require.NoError(t, RunLargeTask(keeperCtx, func(yield func() error, _ Suspender) error { return yield() }))
		require.ErrorIs(t, RunTask(newHandlerContext(ctx, gate, principal{name: "host"}), nil), errCallerLeft)
	})
}

func TestLongTaskSharesItsWorkerAndEndsWithItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, ended := NewGate(Config{}), make(chan error)
		ctx, cancel := context.WithCancel(newHandlerContext(t.Context(), gate, principal{name: "slow"}))
		go func() {
			ended <- RunLongTask(ctx, func(yield func() error) (err error) {
				for ; err == nil; err = yield() {
					time.Sleep(time.Millisecond)
				}
				return err
			})
		}()
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, RunTask(newHandlerContext(t.Context(), gate, principal{name: "other"}), func() error { return nil }))
		require.LessOrEqual(t, time.Since(startTime), timeSlice)
		cancel()
		require.ErrorIs(t, <-ended, errCallerLeft)
		require.LessOrEqual(t, time.Since(startTime), 2*timeSlice)
		require.Equal(t, 1, gate.workers[controlWorkers].idleCount)
	})
}

func TestLargeTaskPrecedesOnlyTheSmallTasksOfItsOwnHost(t *testing.T) {
	const sliceCount, connectionCount = 10, 100
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var otherTaskCount atomic.Int64
		for index := range connectionCount + 1 {
			host := map[bool]string{true: "own", false: "other"}[index < connectionCount]
			connectionCtx := newHandlerContext(ctx, gate, principal{name: host})
			getExchange(connectionCtx).address = strconv.Itoa(index)
			go func() {
				for RunTask(connectionCtx, func() error { time.Sleep(timeSlice); return nil }) == nil {
					if host == "other" {
						otherTaskCount.Add(1)
					}
				}
			}()
		}
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, RunLargeTask(newHandlerContext(ctx, gate, principal{name: "own"}), func(yield func() error, _ Suspender) (err error) {
			for i := 0; i < sliceCount && err == nil; i++ {
				time.Sleep(timeSlice)
				err = yield()
			}
			return err
		}))
		require.LessOrEqual(t, time.Since(startTime), 4*(sliceCount+1)*timeSlice)
		require.GreaterOrEqual(t, otherTaskCount.Load(), int64(sliceCount/2))
		cancel()
		time.Sleep(timeSlice)
	})
}

func TestLargeVerificationIsRefusedBeforeItsClientTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		ctx, verifications := newHandlerContext(t.Context(), gate, principal{name: "host"}), gate.workers[largeVerificationWorkers]
		require.NoError(t, RunLargeVerification(ctx, func(yield func() error) error {
			time.Sleep(2 * verificationQueueTimeout) // The timeout covers only the wait.
			return yield()
		}))
		verifications.addIdle(-verifications.idleCount)
		startTime := time.Now()
		require.Equal(t, apierror.Overloaded, apierror.ReasonOf(RunLargeVerification(ctx, nil)))
		require.Equal(t, verificationQueueTimeout, time.Since(startTime))
	})
}

func TestCanceledWaiterTakesNoWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workers := newScheduler(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, workers.acquireWorker(ctx, principal{}, ""))
		require.Error(t, workers.acquireWorker(ctx, principal{}, ""))
		workers.addIdle(1)
		require.Equal(t, 1, workers.idleCount)
	})
}

func TestBulkReadsLeaveMostWorkersToClaimsWhileTheGateIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount = 8
		var isBusy atomic.Bool
		gate := NewGate(Config{IsBusy: isBusy.Load})
		gate.workers[bulkWorkers].setCapacity(workerCount)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		readerCtx := newHandlerContext(ctx, gate, principal{name: "lender"})
		getExchange(readerCtx).class = gate.openClass(findLimits(bcrv1connect.CertificateServiceCertifyBookProcedure, false))
		var runningCount atomic.Int64
		for range 2 * workerCount {
			go func() {
				for ctx.Err() == nil {
					_ = RunTask(readerCtx, func() error { runningCount.Add(1); time.Sleep(timeSlice); runningCount.Add(-1); return nil })
				}
			}()
		}
		for _, expectedCount := range []int{workerCount, workerCount / busyBulkReadDivisor, workerCount} {
			isBusy.Store(expectedCount < workerCount)
			time.Sleep(2*timeSlice + time.Microsecond)
			synctest.Wait()
			require.EqualValues(t, expectedCount, runningCount.Load())
			gate.workers[bulkWorkers].mutex.Lock()
			idleCount := gate.workers[bulkWorkers].idleCount
			gate.workers[bulkWorkers].mutex.Unlock()
			require.Equal(t, workerCount-expectedCount, idleCount)
		}
		cancel()
		time.Sleep(timeSlice)
	})
}
