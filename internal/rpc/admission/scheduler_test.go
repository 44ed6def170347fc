package admission

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runQueuedTasks queues one task for each address behind a running one, in order, and returns the addresses in
// the order in which their tasks ran. Each task takes taskDuration.
func runQueuedTasks(scheduler *Scheduler, taskDuration time.Duration, addresses ...string) (order []string) {
	for _, address := range append([]string{"running:1"}, addresses...) {
		go func() {
			_ = scheduler.Run(address, func() error {
				order = append(order, address)
				time.Sleep(taskDuration)
				return nil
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
		order := runQueuedTasks(NewScheduler(1), time.Millisecond, "a:1", "a:1", "a:1", "a:2", "b:1", "b:1")
		require.Equal(t, []string{"a:1", "b:1", "a:2", "b:1", "a:1", "a:1"}, order)
	})
}

func TestBacklogOfOneConnectionIsNotLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(1)
		runQueuedTasks(scheduler, time.Millisecond, append(slices.Repeat([]string{"a:1"}, 1000), "a:2")...)
		require.Zero(t, scheduler.GetLastLateTime())
	})
}

func TestDelayedTaskWithinItsFairShareIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(1)
		runQueuedTasks(scheduler, 2*lateThreshold, "a:1")
		require.NotZero(t, scheduler.GetLastLateTime())
	})
}
