package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testCapacity = 8 * shareCount

// fillPool acquires leases of amount for owner until one is refused. Unless abort is nil, they are revocable.
func fillPool(shared resource, owner principal, amount int, abort func()) (leases []*lease) {
	for {
		opened := shared.openLease(owner)
		if !opened.acquireAmount(amount) {
			opened.close()
			return leases
		}
		opened.setAbort(abort, false)
		leases = append(leases, opened)
	}
}

func newHost(number int) principal { return principal{name: fmt.Sprint("host", number)} }

func TestOnlyARefusalWithinTheGuaranteedShareIsShed(t *testing.T) {
	shared := newResource(testCapacity)
	for i, expectedCount := range []int{testCapacity * 6 / 8, testCapacity / 8, testCapacity/shareCount + 1} {
		require.Len(t, fillPool(shared, newHost(i), 1, nil), expectedCount)
	}
	hostCount := 3
	for ; shared.public.lastShedTime.IsZero(); hostCount++ {
		fillPool(shared, newHost(hostCount), 1, nil)
	}
	require.Equal(t, testCapacity, shared.public.used)
	require.Greater(t, hostCount, 30)
}

func TestRevocableLeasesAreDividedEquallyBetweenHosts(t *testing.T) {
	shared := newResource(testCapacity)
	for i := range 100 {
		require.GreaterOrEqual(t, len(fillPool(shared, newHost(i), 1, func() {})), testCapacity*6/8/(i+1))
		require.LessOrEqual(t, shared.public.used, testCapacity)
	}
	require.Zero(t, shared.public.lastShedTime)
}

func TestHostsCannotTakeTheReservedCapacity(t *testing.T) {
	shared := newResource(testCapacity)
	for i := range shareCount {
		fillPool(shared, newHost(i), 1, nil)
	}
	require.Len(t, fillPool(shared, principal{isDesignated: true}, 1, t.Fail), testCapacity/reservedDivisor*6/8)
	require.Empty(t, fillPool(shared, newHost(-1), 1, nil))
}

func TestLargeRequestsLeaveCapacityForSmallOnesOfTheirHost(t *testing.T) {
	shared := newResource(64 * mib)
	fillPool(shared, newHost(1), mib, nil)
	require.Len(t, fillPool(shared, newHost(1), mib/8, nil), 64)
}

func TestStalledLeaseIsRevokedForANewOneOfItsHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newResource(testCapacity)
		leases := fillPool(shared, newHost(1), 1, nil)
		progressing, stalled, wasAborted := leases[0], leases[1], false
		defer progressing.close()
		progressing.setAbort(t.Fail, true)
		stalled.setAbort(func() { wasAborted = true }, true)
		time.Sleep(contendedStallTimeout)
		progressing.setAbort(t.Fail, true)

		require.Len(t, fillPool(shared, newHost(1), 1, nil), 1)
		require.True(t, wasAborted)
		require.False(t, stalled.setAbort(nil, false))
		stalled.close()
		require.Equal(t, len(leases), shared.public.used)
	})
}

func TestStallTimeoutSparesALeaseThatWaitsForTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leases := fillPool(newResource(testCapacity), newHost(1), 1, t.Fail)
		leases[0].setAbort(t.Fail, true)
		leases[0].setAbort(nil, false)
		time.Sleep(2 * stallTimeout)
		require.Equal(t, len(leases), leases[0].pool.used)
	})
}

func TestPoolIsEmptyAfterAnySequenceOfOperations(t *testing.T) {
	shared, random := newResource(testCapacity), rand.New(rand.NewPCG(1, 1))
	var leases []*lease
	for range 20_000 {
		opened, amount := shared.openLease(newHost(random.IntN(1+random.IntN(300)))), 1+random.IntN(20)
		if opened.acquireAmount(amount) && opened.extendAmount(amount) || opened.replaceOldest() {
			opened.setAbort(func() {}, false)
		}
		require.Less(t, shared.public.used, testCapacity+20)
		if leases = append(leases, opened); len(leases) > 500 {
			leases[0].close()
			leases = leases[1:]
		}
	}
	for _, opened := range leases {
		opened.close()
	}
	require.Zero(t, shared.public.used)
	require.Empty(t, shared.public.holders)
	require.Empty(t, shared.public.borrowers)
}
