package devnet

import (
	"errors"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReservedPortsAreNotHandedOutAgain(t *testing.T) {
	first, err := reserveFreePorts(0)
	require.NoError(t, err)
	defer first.reservation.Close()
	second, err := reserveFreePorts(first.basePort)
	require.NoError(t, err)
	defer second.reservation.Close()
	require.NotEqual(t, first.basePort, second.basePort)
}

func TestBlocksOutsideTheEphemeralRangeComeFirst(t *testing.T) {
	basePorts := listBasePorts("10500\t31799\n")
	require.Len(t, basePorts, portBlockCount)
	require.ElementsMatch(t, []int{10000, 10200, 31800}, basePorts[:3])
}

func TestRecentlyUsedBlockHasATimeWaitTimer(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lists its sockets in /proc")
	}
	block, err := reserveFreePorts(0)
	require.NoError(t, err)
	defer block.reservation.Close()
	listener, err := net.Listen("tcp", formatAddress(block.basePort+1))
	require.NoError(t, err)
	defer listener.Close()
	dialed, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	require.NoError(t, errors.Join(dialErr, acceptErr))
	require.NoError(t, errors.Join(dialed.Close(), accepted.Close()))
	require.Eventually(t, func() bool { return readTimeWaitTimers()[block.basePort] > 0 }, 30*time.Second, 10*time.Millisecond)
}
