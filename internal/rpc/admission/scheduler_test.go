package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runQueuedTasks queues one task for each address behind a running one, in order, and returns the addresses in
// the order in which their tasks ran. Each task takes taskDuration.
func runQueuedTasks(workers *scheduler, taskDuration time.Duration, addresses ...string) (order []string) {
	for _, address := range append([]string{"running:1"}, addresses...) {
		go func() {
			owner := party{name: getHost(address).name, isDesignated: address == "watcher:1"}
			_, _ = runTask(context.Background(), workers, owner, address, func() (any, error) {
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

func TestDesignatedAccountsGetEveryOtherWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		order := runQueuedTasks(newScheduler(1), time.Millisecond, "a:1", "b:1", "c:1", "watcher:1", "watcher:1")
		require.Equal(t, []string{"a:1", "watcher:1", "b:1", "watcher:1", "c:1"}, order)
	})
}

func TestCanceledWaiterTakesNoWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workers := newScheduler(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, workers.acquireWorker(ctx, party{}, ""))
		require.Error(t, workers.acquireWorker(ctx, party{}, ""))
		workers.releaseWorker()
		require.Equal(t, 1, workers.idleCount)
	})
}
