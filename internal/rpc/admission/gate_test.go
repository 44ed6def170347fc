package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/apierror"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// admitUntilRefused admits requests without a body, the i-th from getAddress(i), and returns their tickets.
func admitUntilRefused(t *testing.T, gate *Gate, getAddress func(i int) string) (tickets []*ticket) {
	for {
		admitted, err := gate.admit(getAddress(len(tickets)), 0)
		if err != nil {
			require.Equal(t, apierror.Overloaded, apierror.ReasonOf(err))
			return tickets
		}
		tickets = append(tickets, admitted)
	}
}

func TestShareOfCapacity(t *testing.T) {
	for name, test := range map[string]struct {
		getAddress    func(i int) string
		expectedCount int
		countsAsShed  bool
	}{
		"one connection":  {func(int) string { return "host:1" }, 50, false},
		"one host":        {func(i int) string { return fmt.Sprint("host:", i) }, 75, true},
		"one IPv6 subnet": {func(i int) string { return fmt.Sprintf("[2001:db8::%x]:1", i) }, 75, true},
		"many hosts":      {func(i int) string { return fmt.Sprint("host", i, ":1") }, 100, true},
	} {
		t.Run(name, func(t *testing.T) {
			gate := NewGate(Limits{CapacityBytes: 100, OverheadBytes: 1})
			tickets := admitUntilRefused(t, gate, test.getAddress)
			require.Len(t, tickets, test.expectedCount)
			require.Equal(t, test.countsAsShed, !gate.GetLastShedTime().IsZero())

			for _, admitted := range tickets {
				gate.release(admitted)
			}
			require.Zero(t, gate.GetUsedBytes())
			require.Empty(t, gate.hostBytes)
			require.Empty(t, gate.connectionRequests)
		})
	}
}

func TestArrivingUploadsLeaveCapacityForSmallRequests(t *testing.T) {
	gate := NewGate(Limits{CapacityBytes: 4 << 20})
	_, err := gate.admit("first:1", 2<<20)
	require.NoError(t, err)
	_, err = gate.admit("second:1", 1<<20)
	require.ErrorIs(t, err, errFull)
	_, err = gate.admit("third:1", minBufferBytes)
	require.NoError(t, err)
}

func TestStalledRequestLosesItsCapacityToANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Limits{CapacityBytes: 2, OverheadBytes: 1})
		tickets := admitUntilRefused(t, gate, func(i int) string { return fmt.Sprint("host", i, ":1") })
		progressing, stalled := tickets[0], tickets[1]
		wasAborted := false
		gate.block(progressing, t.Fail)
		gate.block(stalled, func() { wasAborted = true })
		time.Sleep(contendedStallTimeout)
		gate.block(progressing, t.Fail)

		require.Len(t, admitUntilRefused(t, gate, func(int) string { return "new:1" }), 1)
		require.True(t, wasAborted)
		require.True(t, gate.unblock(stalled))
		gate.release(stalled)
		require.Equal(t, 2, gate.GetUsedBytes())
	})
}

func TestEvictStalledSparesRequestsThatWaitForTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Limits{CapacityBytes: 100, OverheadBytes: 1})
		admitted, err := gate.admit("host:1", 0)
		require.NoError(t, err)
		gate.block(admitted, t.Fail)
		gate.unblock(admitted)
		time.Sleep(StallTimeout)
		gate.EvictStalled()
		require.Equal(t, 1, gate.GetUsedBytes())
	})
}

func TestResponseMemoryCountsAgainstTheBudget(t *testing.T) {
	gate := NewGate(Limits{CapacityBytes: 100, OverheadBytes: 1})
	admitted, err := gate.admit("first:1", 0)
	require.NoError(t, err)
	require.True(t, gate.adjust(admitted, 99))
	require.False(t, gate.adjust(admitted, 1))
	_, err = gate.admit("second:1", 0)
	require.ErrorIs(t, err, errFull)
	gate.release(admitted)
	require.Zero(t, gate.GetUsedBytes())
}
