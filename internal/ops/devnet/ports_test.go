package devnet

import (
	"testing"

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
